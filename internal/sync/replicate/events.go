package replicate

import (
	"harborline/internal/base/await"
	"harborline/internal/sync/observe"
)

type eventQueue struct {
	list  []observe.Event
	bytes int
	ready await.Bell
	// spare is an empty list that has been used before.
	spare []observe.Event
}

func (n *Node) emit(e observe.Event) {
	if n.cfg.Observe == nil && e.Handled == nil {
		return
	}
	n.events.list = append(n.events.list, e)
	n.events.bytes += e.Size()
	n.events.ready.Ring()
}

// Dispatch hands the waiting events to the observer, and reports whether there
// were any. Only one goroutine may call it.
func (n *Node) Dispatch() bool {
	n.lock()
	list := n.events.list
	n.events.list, n.events.spare = n.events.spare, nil
	n.unlock()
	for _, e := range list {
		if n.cfg.Observe != nil {
			n.cfg.Observe(e)
		}
	}
	n.lock()
	defer n.unlock()
	if n.events.bytes > maxEventBytes {
		n.progress.fire()
	}
	for _, e := range list {
		n.events.bytes -= e.Size()
		if e.Handled != nil {
			e.Handled()
		}
	}
	if clear(list); cap(list) <= maxSpareEvents {
		n.events.spare = list[:0]
	}
	return len(list) > 0
}
