package replicate

import (
	"context"

	"harborline/internal/sync/item"
)

// arrears is how much history has come that the archiver has yet to get to. History can come faster than it
// is archived, and would then all be in memory, so a connection that brings it waits for the next sweeps.
type arrears struct {
	items int
	// sweeping is set while Sweep runs.
	sweeping bool
}

// pay follows a sweep, which archived so many items. One that had other work counts too, so that no wait is long.
func (a *archiver) pay(archived int) {
	a.node.lock()
	defer a.node.unlock()
	if a.arrears.items > 0 {
		a.node.progress.fire()
	}
	a.arrears = arrears{items: max(0, a.arrears.items-max(archived, a.batch/4))}
}

// awaitArchiver follows the reading of an item from a connection.
func (n *Node) awaitArchiver(ctx context.Context, it *item.Item, history bool) error {
	a, weight := &n.archiver, 0
	switch {
	case a.file == nil || !history:
	case it.Kind == item.Erasure:
		weight = len(it.Sealed) / item.OriginSize / ghostsPerItem // A target takes as much as an origin.
	case it.Kind == item.Version:
		weight = min(len(it.Parents), 1)
	}
	if weight == 0 {
		return nil
	}
	return n.wait(ctx, func() (*broadcast, error) {
		allowed := a.batch
		if n.cfg.Community {
			allowed *= hostArrears
		}
		a.arrears.items, weight = min(a.arrears.items+weight, 4*allowed), 0
		if a.arrears.items <= allowed || !a.arrears.sweeping && !n.disk.wantsSweep(n.now) {
			return nil, nil
		}
		n.wakeAt(n.now)
		return &n.progress, nil
	})
}
