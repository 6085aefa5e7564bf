package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/store"
)

// firstCuts returns the cuts that ended a signer's right. One that follows another is left out, since it was confirmed no sooner.
func (sc *scope) firstCuts(sg *signer) []authority.RecordID {
	g := sc.s.graph
	all := g.CutsEnding(sg.device, sc.id, sg.grants)
	return slices.DeleteFunc(slices.Clone(all), func(cut authority.RecordID) bool {
		return slices.ContainsFunc(all, func(other authority.RecordID) bool { return other != cut && g.Covers([]authority.RecordID{cut}, other) })
	})
}

// deadline is a cut that an item must be older than, and what this node's own store shows about that.
type deadline struct {
	cut authority.RecordID
	// inTime is the last entry that is known to be from before the cut was confirmed.
	inTime store.Ref
	own    ownRemoval
}

// deadlines returns a function that gives an item's, and works them out once for each signer.
func deadlines() func(*entry) []deadline {
	known := map[*signer][]deadline{}
	return func(e *entry) []deadline {
		sc, sg := e.scope, e.signer
		list, ok := known[sg]
		if !ok {
			for _, cut := range sc.firstCuts(sg) {
				list = append(list, deadline{cut, sc.s.arrivals.inTimeFor(cut), sc.s.ownRemoval(cut)})
			}
			known[sg] = list
		}
		return list
	}
}

// metBy reports whether an item is known to be from before the cut was confirmed.
func (d deadline) metBy(e *entry) bool {
	ev := &e.scope.s.evidence
	stored := e.ref <= d.inTime && (!e.own() || len(ev.space.graph.Hosts()) == 0) // An author who is let back in is no witness for itself.
	return stored || d.own.vouchesFor(e) || ev.before[precedence{e.id, d.cut}] || ev.hasTestimony(e, d.cut)
}

// inTime returns a test of whether an item whose signer has been cut is known to be from before that was confirmed.
// Where cuts crossed, it must be older than each, and the proof may differ from one to the next.
func (sc *scope) inTime() func(*entry) bool {
	deadlinesOf := deadlines()
	return func(e *entry) bool {
		all := deadlinesOf(e)
		return len(all) > 0 && !slices.ContainsFunc(all, func(d deadline) bool { return !d.metBy(e) })
	}
}

// inTimeFor returns the last entry of the store that is known to be from before a cut was confirmed.
func (as *arrivals) inTimeFor(cut authority.RecordID) store.Ref {
	if len(as.space.graph.HostingAt(cut).Hosts) == 0 { // Nobody could have confirmed it.
		return as.atCut[cut].had
	}
	return as.atCut[cut].leased
}
