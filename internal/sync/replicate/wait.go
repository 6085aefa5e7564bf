package replicate

import "context"

// broadcast wakes every goroutine that waits. The node's lock guards it.
type broadcast struct{ ch chan struct{} }

func (b *broadcast) next() <-chan struct{} {
	if b.ch == nil {
		b.ch = make(chan struct{})
	}
	return b.ch
}

func (b *broadcast) fire() {
	if b != nil && b.ch != nil {
		close(b.ch)
		b.ch = nil
	}
}

// wait calls done under the lock, again after each time that the node makes
// progress or the broadcast that done returned fires, until it returns nil.
func (n *Node) wait(ctx context.Context, done func() (*broadcast, error)) error {
	for {
		n.lock()
		b, err := done()
		if b != nil && err == nil && n.closed {
			err = ErrClosed
		}
		if b == nil || err != nil {
			n.unlock()
			return err
		}
		own, progress := b.next(), n.progress.next()
		n.unlock()
		select {
		case <-own:
		case <-progress:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
