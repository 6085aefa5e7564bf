package history

import (
	"time"

	"harborline/internal/sync/item"
)

// Arrears is how much history has come that the archiver has yet to get to. History can come faster than it
// is archived, and would then all be in memory, so a connection that brings it waits for the next sweep.
type Arrears struct {
	items int
	// Sweeping is set while Sweep runs.
	Sweeping bool
	// Until is when connections stop waiting for that sweep, since they carry other things too.
	Until time.Time
}

// Pay follows a sweep, which archived so many items. One that had other work counts too.
func (a *Archiver) Pay(archived int) {
	a.node.process.Lock()
	defer a.node.process.Unlock()
	if !a.Arrears.Until.IsZero() {
		a.node.process.Progressed()
	}
	a.Arrears = Arrears{items: max(0, a.Arrears.items-max(archived, a.batch/4))}
}

// Owe counts an item of history, and returns how long its connection should wait at most.
func (a *Archiver) Owe(it *item.Item) time.Duration {
	n, x := a.node, &a.Arrears
	n.process.Lock()
	defer n.process.Unlock()
	allowed := a.batch
	if n.cfg.Community {
		allowed *= hostArrears
	}
	if it.Kind == item.Erasure {
		x.items += len(it.Sealed) / len(item.ID{}) / ghostsPerItem
	} else if it.Kind == item.Version && len(it.Parents) > 0 {
		x.items++
	}
	if x.items = min(x.items, 4*allowed); a.file == nil || x.items <= allowed || !x.Sweeping && !n.disk.WantsSweep(n.process.Now()) {
		return 0
	}
	if x.Until.IsZero() {
		x.Until = n.process.Now().Add(MaxArrearsWait)
		n.process.WakeAt(n.process.Now())
	}
	return x.Until.Sub(n.process.Now())
}
