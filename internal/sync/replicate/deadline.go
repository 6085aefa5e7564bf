package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/store"
)

// firstCuts returns the cuts that ended a signer's right. One that follows another is left out, since it was confirmed no sooner.
func (sc *scope) firstCuts(sg *signer) []authority.RecordID {
	return firstOf(sc.s.graph, sc.s.graph.CutsEnding(sg.device, sc.id, sg.level(), sg.grants))
}

// lastingCuts is firstCuts for the route that lasted longer here. An heir can have ended first, by a cut
// that the one which left it had not seen. Work is in time if it is older than the end of either.
func (sc *scope) lastingCuts(sg *signer) []authority.RecordID {
	g, came := sc.s.graph, sc.s.arrivals.atCut
	heirs := sc.firstCuts(sg)
	own := firstOf(g, g.CutsEndingRoute(sg.device, sc.id, sg.level(), sg.grants))
	cameFirst := func(ofHeirs authority.RecordID) bool {
		return !slices.ContainsFunc(own, func(cut authority.RecordID) bool { return came[cut].had <= came[ofHeirs].had })
	}
	if len(own) > 0 && slices.ContainsFunc(heirs, cameFirst) {
		return own
	}
	return heirs
}

func firstOf(g *authority.Graph, all []authority.RecordID) []authority.RecordID {
	return slices.DeleteFunc(slices.Clone(all), func(cut authority.RecordID) bool {
		return slices.ContainsFunc(all, func(other authority.RecordID) bool { return other != cut && g.Covers([]authority.RecordID{cut}, other) })
	})
}

// deadline is a cut that an item must be older than, and what this node's own store shows about that.
type deadline struct {
	cut authority.RecordID
	// inTime is the last entry that is known to be from before the cut was confirmed.
	inTime store.Ref
	// had is the last entry from before the cut first came here.
	had store.Ref
	own ownRemoval
	// hostless is set if the space had no hosts to date the cut.
	hostless bool
}

// deadlines returns a function that gives an item's, and works them out once for each signer.
func deadlines() func(*entry) []deadline {
	known := map[*signer][]deadline{}
	return func(e *entry) []deadline {
		sc, sg := e.scope, e.signer
		list, ok := known[sg]
		if !ok {
			for _, cut := range sc.lastingCuts(sg) {
				list = append(list, sc.deadline(cut))
			}
			known[sg] = list
		}
		return list
	}
}

// metBy reports whether an item is known to be from before the cut was confirmed.
func (d deadline) metBy(e *entry) bool {
	ev := &e.scope.s.evidence
	stored := e.ref <= d.inTime && (!e.own() || d.hostless) // An author who is let back in is no witness for itself.
	return stored || d.own.vouchesFor(e) || ev.before[precedence{e.id, d.cut}]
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

// deadline works out a cut's. Without hosts no lease orders the store against it, so having had an item first is enough only if its signer left by choice.
func (sc *scope) deadline(cut authority.RecordID) deadline {
	s := sc.s
	came := s.arrivals.atCut[cut]
	d := deadline{cut: cut, had: came.had, own: s.ownRemoval(cut), hostless: len(s.graph.HostingAt(cut).Hosts) == 0}
	if !d.hostless {
		d.inTime = came.leased
	} else if sc.isLeaving(cut) {
		d.inTime = came.had
	}
	return d
}

// isLeaving reports whether a cut ended its own signer's right to write or to comment.
func (sc *scope) isLeaving(cut authority.RecordID) bool {
	g := sc.s.graph
	signer := g.Record(cut).Signer()
	person, known := g.PersonOf(signer)
	return known && slices.ContainsFunc(g.GrantsTo(authority.Audience{Person: person}), func(grant authority.Grant) bool {
		return slices.ContainsFunc([]authority.Level{authority.Write, authority.Comment}, func(level authority.Level) bool {
			return slices.Contains(g.CutsEnding(signer, sc.id, level, []authority.RecordID{grant.ID}), cut)
		})
	})
}

// cameBefore reports whether an item was here before any of some cuts.
func cameBefore(e *entry, all []deadline) bool {
	return !slices.ContainsFunc(all, func(d deadline) bool { return e.ref > d.had })
}
