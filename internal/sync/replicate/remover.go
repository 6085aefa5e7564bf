package replicate

import (
	"cmp"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// The device that removes a writer vouches for all that it had of theirs. But it may have been cut off from an earlier
// removal, and have a late edit. So it vouches only once its cut is confirmed, when it has every cut that was confirmed before.
// Until then it goes on showing what it showed.

// ownRemoval is what this device knows of a signer from having cut it.
type ownRemoval struct {
	// had is how far the store had got, or zero if the signer was first cut by another.
	had store.Ref
	// awaited is set until the hosts have confirmed it.
	awaited bool
}

// ownRemovals returns a function that gives each signer's.
func (sc *scope) ownRemovals() func(*signer) ownRemoval {
	known := map[*signer]ownRemoval{}
	return func(sg *signer) ownRemoval {
		if _, ok := known[sg]; !ok {
			known[sg] = sc.ownRemovalOf(sg)
		}
		return known[sg]
	}
}

func (sc *scope) ownRemovalOf(sg *signer) (r ownRemoval) {
	s, came := sc.s, sc.s.arrivals.atCut
	if !s.arrivals.anyOwn || s.graph.IsHost(s.n.self) {
		return r
	}
	all := s.graph.CutsEnding(sg.device, sc.id, sg.grants)
	own := slices.DeleteFunc(slices.Clone(all), func(id authority.RecordID) bool { return !came[id].own })
	rival := func(id authority.RecordID) bool {
		return !slices.ContainsFunc(own, func(made authority.RecordID) bool { return s.graph.Covers([]authority.RecordID{id}, made) })
	}
	if len(own) == 0 || slices.ContainsFunc(all, rival) {
		return r
	}
	first := slices.MinFunc(own, func(a, b authority.RecordID) int { return cmp.Compare(came[a].had, came[b].had) })
	return ownRemoval{came[first].had, s.pending.find(first) != nil && s.pending.voters().Len() > 0}
}

// vouchesFor reports whether the remover may now vouch for what an item supported. Another's vouch does not wait:
// it is for a writer who left earlier, and a change of hosts can stay unconfirmed for long.
func (r ownRemoval) vouchesFor(e *entry) bool {
	return e.ref <= r.had && (!r.awaited || e.kind == item.Vouch)
}

// holdOver supports the versions that counted until this device's own cuts, while those are awaited.
func (sc *scope) holdOver() {
	s := sc.s
	if !slices.ContainsFunc(s.pending.list, func(p *pending) bool { return s.arrivals.atCut[p.id].own }) {
		return
	}
	removalOf := sc.ownRemovals()
	for _, e := range slices.Backward(sc.entries) {
		if e.kind != item.Version || e.signer.live || len(e.unsupported()) == 0 {
			continue
		}
		if r := removalOf(e.signer); r.awaited && e.ref <= r.had {
			e.doc.speakFor(e)
			sc.heldOver = true
		}
	}
}

// afterOwnCut follows the confirmation of one of this device's cuts.
func (s *space) afterOwnCut() {
	for _, sc := range s.scopes {
		if sc.heldOver && sc.held && !sc.staleSupport {
			sc.recountAndTell(sc.inTime())
		}
	}
}
