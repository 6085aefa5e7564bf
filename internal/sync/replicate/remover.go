package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// The device that removes a writer vouches for all that it had of theirs. But it may have been cut off from an earlier
// removal, and have a late edit. So it vouches only once its cut is confirmed, when it has every cut that was confirmed before.
// Until then it goes on showing what it showed.

// ownRemoval is what this device knows of a cut from having made it. It is zero for another's.
type ownRemoval struct {
	// had is how far the store had got.
	had store.Ref
	// awaited is set until the hosts have confirmed it.
	awaited bool
}

// standsBehind reports whether this device is the remover in a cut.
func (s *space) standsBehind(cut *authority.Record) bool {
	return cut.Signer() == s.n.self || s.putOff.relayedBy(cut)
}

// removersArrival returns when a cut came. A colleague's relay of a retirement that was put off dates from this device's own.
func (s *space) removersArrival(cut authority.RecordID) cutArrival {
	first, r := s.arrivals.atCut[cut], s.graph.Record(cut)
	if made, known := s.madeHere(cut); known && !first.own { // Someone has relayed this device's notice.
		first.had, first.own = made.ref, true
	}
	if r == nil || !s.putOff.relayedBy(r) {
		return first
	}
	for id, came := range s.arrivals.atCut {
		if other := s.graph.Record(id); other != nil && other.Kind() == authority.KindRetire && other.Chain().Device() == r.Chain().Device() && came.had < first.had {
			first = came
		}
	}
	first.own = true
	return first
}

func (s *space) ownRemoval(cut authority.RecordID) ownRemoval {
	came := s.removersArrival(cut)
	if !came.own || s.graph.IsHost(s.n.self) {
		return ownRemoval{}
	}
	return ownRemoval{came.had, s.pending.find(cut) != nil && s.pending.voters().Len() > 0}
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
	deadlinesOf := deadlines()
	for _, e := range slices.Backward(sc.entries) {
		if e.kind != item.Version || e.signer.live || len(e.unsupported()) == 0 {
			continue
		}
		all := deadlinesOf(e)
		awaited := func(d deadline) bool { return d.own.awaited && e.ref <= d.own.had }
		if slices.ContainsFunc(all, awaited) && !slices.ContainsFunc(all, func(d deadline) bool { return !awaited(d) && !d.metBy(e) }) {
			e.doc.speakFor(e)
			sc.heldOver = true
		}
	}
}

// afterOwnCut follows the confirmation of one of this device's cuts.
func (s *space) afterOwnCut() {
	for _, sc := range s.scopes {
		switch {
		case !sc.heldOver || sc.staleSupport:
		case sc.held:
			sc.recountAndTell(sc.inTime())
		default: // It is recounted if the device is let back in.
			sc.staleSupport = true
		}
	}
}
