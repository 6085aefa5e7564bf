package replicate

import (
	"context"

	"harborline/internal/sync/observe"
)

// AwaitObserver returns once the observer has been told of all that has happened so far, or when ctx ends.
// To find out, it sends the observer an event of no kind.
func (n *Node) AwaitObserver(ctx context.Context) {
	told := make(chan struct{})
	n.lock()
	n.emit(observe.Event{Handled: func() { close(told) }})
	n.unlock()
	select {
	case <-told:
	case <-ctx.Done():
	}
}
