package replicate

import (
	"cmp"
	"slices"
)

// A start that finds much history outside the archive, as after an upgrade, archives it while it reads the store.
// The graph comes last, so every author counts as live. That leaves an archive like one from before a cut or
// an erasure, and the rest of the start recalls what should not be there, as it would from that.

// keepUp follows each entry that a start reads.
func (a *archiver) keepUp() {
	if a.file == nil || a.news < startArrears*cmp.Or(a.node.cfg.ArchiveBatch, a.fullBatch()) || !a.mayGoOn() {
		return
	}
	n := a.node
	n.cfg.Log.Info("indexing old versions before serving", "items", n.stats.Items)
	for _, s := range n.order {
		for _, sc := range s.scopes {
			defer sc.presumeSettled()()
		}
	}
	for a.wanted() && a.mayGoOn() {
		if err := a.writeChanges(n.cfg.Store.Last()); err != nil {
			a.failed(err)
			a.postpone()
		}
		a.grow()
	}
}

// presumeSettled gives every version support, and closes the orders that have nothing left to destroy. It returns what undoes that.
func (sc *scope) presumeSettled() (undo func()) {
	sc.sortBySeq()
	for _, d := range sc.documents {
		for _, e := range d.versions {
			d.support(e)
			e.buildOnAncestors()
		}
	}
	spent := slices.DeleteFunc(slices.Clone(sc.erasures.open), func(o *order) bool {
		return o.stage != enacted || len(o.Targets) == 0 || sc.holdsTargetsOf(o) || !o.salvaged()
	})
	for _, o := range spent {
		o.stage, o.closed = destroyed, true
	}
	return func() {
		for _, o := range spent {
			o.stage, o.closed = enacted, false
		}
		sc.tidy()
		for _, d := range sc.documents {
			d.dropSupport()
			d.doubts.reconsider()
		}
	}
}

// sortBySeq puts in their place the keys and notes that a start has found.
func (sc *scope) sortBySeq() {
	if sc.past != nil {
		slices.SortFunc(sc.entries, bySeq)
		slices.SortFunc(sc.keysAndNotes, bySeq)
	}
}
