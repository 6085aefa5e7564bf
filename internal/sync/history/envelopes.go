package history

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Each removal makes an epoch, and an envelope for every reader. Most are soon of no use.
// An envelope for another device is spent, and is neither kept nor taken, if:
//
//  1. that device may no longer read the scope; or
//  2. it was made before an admin's epoch that seals its epoch, and keptEpochs more have followed.
//     One that names the epochs in use stays, since its device may join much later.
//
// Both follow from the records and the epochs, so hosts agree. A device that returns after months needs only
// the latest epoch's envelope, which opens all before it. If it lacks a key it asks, and the answer is not spent.

// keptEpochs is how many generations of envelopes outlast the next, for readers whom that has yet to reach.
const keptEpochs = 4

// spentEnvelopes finds and drops those of one scope.
type spentEnvelopes struct {
	// sealedBy has, for an epoch, the later ones that seal it. ranks are those of all the epochs, ascending.
	sealedBy map[item.ID][]*Entry
	ranks    []uint64
	// sweepAt is when to look, or zero, and sweptAfter the latest revocation when that was booked.
	sweepAt    time.Time
	sweptAfter authority.RecordID
}

func (x *spentEnvelopes) addEpoch(e *Entry, seals []item.ID) {
	for _, earlier := range seals {
		collect.Put(&x.sealedBy, earlier, append(x.sealedBy[earlier], e))
	}
	at, _ := slices.BinarySearch(x.ranks, e.Rank)
	x.ranks = slices.Insert(x.ranks, at, e.Rank)
	x.sweepSoon(e.Scope.Space)
}

// sweepSoon waits a while, so that a run of removals costs one pass.
func (x *spentEnvelopes) sweepSoon(s *Space) {
	if x.sweepAt.IsZero() && len(s.Envelopes) > 0 {
		x.sweepAt = s.effects.WakeIn(spentEnvelopesStay)
	}
}

// Entrusted returns an epoch's envelopes for the owners, if a device is an owner's.
func (s *Space) Entrusted(epoch *Entry, to identity.DeviceID) []*Entry {
	if list := s.Envelopes[Address{epoch, item.Owners(s.id)}]; len(list) > 0 && s.auth.Graph().IsOwner(to) {
		return list
	}
	return nil
}

// EnvelopesFor returns all of an epoch's envelopes that a device is due.
func (s *Space) EnvelopesFor(epoch *Entry, to identity.DeviceID) []*Entry {
	return slices.Concat(s.Envelopes[Address{epoch, to}], s.Entrusted(epoch, to))
}

// UnsavedTrust returns the envelopes that this device has left for the owners, and that no host is known to have.
func (sc *Scope) UnsavedTrust() (list []*Entry) {
	for _, epoch := range sc.KeysAndNotes {
		list = append(list, sc.Space.Envelopes[Address{epoch, item.Owners(sc.Space.id)}]...)
	}
	return slices.DeleteFunc(list, func(e *Entry) bool { return e.Signer.Device != sc.Space.n.self || e.Saved() || e.BeyondHandOver() })
}

// IsSpent applies the rules above.
func (sc *Scope) IsSpent(epoch item.ID, to identity.DeviceID, rank uint64, inUse []item.ID) bool {
	g, x := sc.Space.auth.Graph(), &sc.spent
	if to == sc.Space.n.self || to == item.Owners(sc.Space.id) {
		return false
	}
	return g.DeviceLevel(to, sc.ID) < authority.Read || len(inUse) == 0 && len(x.ranks) > keptEpochs && slices.ContainsFunc(x.sealedBy[epoch], func(later *Entry) bool {
		return rank <= later.Rank && later.Rank < x.ranks[len(x.ranks)-keptEpochs] && g.DeviceLevel(later.Signer.Device, sc.ID) == authority.Admin
	})
}

// TickEnvelopes drops the spent ones, when that is due.
func (sc *Scope) TickEnvelopes() {
	s, x := sc.Space, &sc.spent
	if x.sweptAfter != s.auth.LastRevocation() {
		x.sweptAfter = s.auth.LastRevocation()
		x.sweepSoon(s)
	}
	if !s.effects.Due(x.sweepAt) {
		return
	}
	if x.sweepAt = (time.Time{}); !sc.Held {
		return
	}
	var job Removal
	for at, list := range s.Envelopes {
		if at.Epoch.Scope != sc {
			continue
		}
		s.Envelopes[at] = slices.DeleteFunc(list, func(e *Entry) bool {
			if sc.IsSpent(at.Epoch.ID, at.To, e.Rank, sc.KeyLinks.Named[e]) {
				e.leave()
				delete(sc.KeyLinks.Named, e)
				job.Refs = append(job.Refs, e.Ref)
			}
			return e.Erased
		})
		if len(s.Envelopes[at]) == 0 {
			delete(s.Envelopes, at)
		}
	}
	if len(job.Refs) > 0 {
		sc.Entries, sc.KeysAndNotes = slices.DeleteFunc(sc.Entries, IsErased), slices.DeleteFunc(sc.KeysAndNotes, IsErased)
		slices.Sort(job.Refs)
		s.n.disk.Remove(job)
	}
}
