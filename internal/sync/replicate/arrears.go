package replicate

import (
	"context"
	"time"

	"harborline/internal/sync/item"
)

// arrears is how much history has come that the archiver has yet to get to. History can come faster than it
// is archived, and would then all be in memory, so a connection that brings it waits for the next sweep.
type arrears struct {
	items int
	// sweeping is set while Sweep runs.
	sweeping bool
	// until is when connections stop waiting for that sweep, since they carry other things too.
	until time.Time
}

// pay follows a sweep, which archived so many items. One that had other work counts too.
func (a *archiver) pay(archived int) {
	a.node.lock()
	defer a.node.unlock()
	if !a.arrears.until.IsZero() {
		a.node.progress.fire()
	}
	a.arrears = arrears{items: max(0, a.arrears.items-max(archived, a.batch/4))}
}

// owe counts an item of history, and returns how long its connection should wait at most.
func (a *archiver) owe(it *item.Item) time.Duration {
	n, x := a.node, &a.arrears
	n.lock()
	defer n.unlock()
	allowed := a.batch
	if n.cfg.Community {
		allowed *= hostArrears
	}
	if it.Kind == item.Erasure {
		x.items += len(it.Sealed) / len(item.ID{}) / ghostsPerItem
	} else if it.Kind == item.Version && len(it.Parents) > 0 {
		x.items++
	}
	if x.items = min(x.items, 4*allowed); a.file == nil || x.items <= allowed || !x.sweeping && !n.disk.wantsSweep(n.now) {
		return 0
	}
	if x.until.IsZero() {
		x.until = n.now.Add(maxArrearsWait)
		n.wakeAt(n.now)
	}
	return x.until.Sub(n.now)
}

// await follows the reading of an item of history from a connection.
func (a *archiver) await(ctx context.Context, it *item.Item) {
	patience := a.owe(it)
	if patience <= 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = a.node.wait(ctx, func() (*broadcast, error) { // The connection goes on either way.
		if a.arrears.until.IsZero() {
			return nil, nil
		}
		return &a.node.progress, nil
	})
}
