package history

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// The device that removes a writer vouches for all that it had of theirs. But it may have been disconnected from an earlier
// removal, and have a late edit. So it vouches only once its revocation is confirmed, when it has every revocation that was confirmed before.
// Until then it goes on showing what it showed.

// ownRemoval is what this device knows of a revocation from having made it. It is zero for another's.
type ownRemoval struct {
	// had is how far the store had got.
	had store.Ref
	// awaited is set until the hosts have confirmed it.
	awaited bool
}

// StandsBehind reports whether this device is the remover in a revocation.
func (s *Space) StandsBehind(revocation *authority.Record) bool {
	return revocation.Signer() == s.n.self || s.auth.Relays(revocation)
}

// removersArrival returns when a revocation came. A colleague's relay of a retirement that was put off dates from this device's own.
func (s *Space) removersArrival(revocation authority.RecordID) RevocationArrival {
	first, r := s.Arrivals.AtRevocation[revocation], s.auth.Graph().Record(revocation)
	if made, known := s.madeHere(revocation); known && !first.Own { // Someone has relayed this device's notice.
		first.Had, first.Own = made.ref, true
	}
	if r == nil || !s.auth.Relays(r) {
		return first
	}
	for id, came := range s.Arrivals.AtRevocation {
		if other := s.auth.Graph().Record(id); other != nil && other.Kind() == authority.KindRetire && other.Chain().Device() == r.Chain().Device() && came.Had < first.Had {
			first = came
		}
	}
	first.Own = true
	return first
}

func (s *Space) ownRemoval(revocation authority.RecordID) ownRemoval {
	came := s.removersArrival(revocation)
	if !came.Own || s.auth.Graph().IsHost(s.n.self) {
		return ownRemoval{}
	}
	return ownRemoval{came.Had, s.auth.IsPending(revocation) && s.auth.Voters().Len() > 0}
}

// vouchesFor reports whether the remover may now vouch for what an item supported. Another's vouch does not wait:
// it is for a writer who left earlier, and a change of hosts can stay unconfirmed for long.
func (r ownRemoval) vouchesFor(e *Entry) bool {
	return e.Ref <= r.had && (!r.awaited || e.Kind == item.Vouch)
}

// holdOver supports the versions that counted until this device's own revocations, while those are awaited.
func (sc *Scope) holdOver() {
	s := sc.Space
	if !s.auth.AwaitsOwnRevocation() {
		return
	}
	deadlinesOf := Deadlines()
	for _, e := range slices.Backward(sc.Entries) {
		if e.Kind != item.Version || e.Signer.Live || len(e.unsupported()) == 0 {
			continue
		}
		all := deadlinesOf(e)
		awaited := func(d Deadline) bool { return d.own.awaited && e.Ref <= d.own.had }
		if slices.ContainsFunc(all, awaited) && !slices.ContainsFunc(all, func(d Deadline) bool { return !awaited(d) && !d.metBy(e) }) {
			e.Doc.speakFor(e)
			sc.heldOver = true
		}
	}
}

// afterOwnRevocation follows the confirmation of one of this device's revocations.
func (s *Space) afterOwnRevocation() {
	for _, sc := range s.Scopes {
		switch {
		case !sc.heldOver || sc.StaleSupport:
		case sc.Held:
			sc.RecountAndTell(sc.InTime())
		default: // It is recounted if the device is let back in.
			sc.StaleSupport = true
		}
	}
}
