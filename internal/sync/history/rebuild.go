package history

import (
	"cmp"
	"slices"
)

// A start that finds much history outside the archive, as after an upgrade, archives it while it reads the store.
// The graph comes last, so every author counts as live. That leaves an archive like one from before a revocation or
// an erasure, and the rest of the start recalls what should not be there, as it would from that.

// KeepUp follows each entry that a start reads.
func (a *Archiver) KeepUp() {
	if a.file == nil || a.News < startArrears*cmp.Or(a.node.cfg.ArchiveBatch, a.fullBatch()) || !a.mayGoOn() {
		return
	}
	n := a.node
	n.cfg.Log.Info("indexing old versions before serving", "items", n.ItemCount)
	for _, s := range n.order {
		for _, sc := range s.Scopes {
			defer sc.presumeSettled()()
		}
	}
	for a.Wanted() && a.mayGoOn() {
		if err := a.writeChanges(n.cfg.Store.Last()); err != nil {
			a.failed(err)
			a.postpone()
		}
		a.Grow()
	}
}

// presumeSettled gives every version support, and closes the orders that have nothing left to destroy. It returns what undoes that.
func (sc *Scope) presumeSettled() (undo func()) {
	sc.SortBySeq()
	for _, d := range sc.Documents {
		for _, e := range d.Versions {
			d.support(e)
			e.buildOnAncestors()
		}
	}
	spent := slices.DeleteFunc(slices.Clone(sc.Erasures.Open), func(o *Order) bool {
		return o.Stage != Enacted || len(o.Targets) == 0 || sc.holdsTargetsOf(o) || !o.salvaged()
	})
	for _, o := range spent {
		o.Stage, o.closed = Destroyed, true
	}
	return func() {
		for _, o := range spent {
			o.Stage, o.closed = Enacted, false
		}
		sc.tidy()
		for _, d := range sc.Documents {
			d.dropSupport()
			d.doubts.reconsider()
		}
	}
}

// SortBySeq puts in their place the keys and notes that a start has found.
func (sc *Scope) SortBySeq() {
	if sc.Past != nil {
		slices.SortFunc(sc.Entries, BySeq)
		slices.SortFunc(sc.KeysAndNotes, BySeq)
	}
}
