package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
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
	sealedBy map[item.ID][]*entry
	ranks    []uint64
	// sweepAt is when to look, or zero, and sweptAfter the latest cut when that was booked.
	sweepAt    time.Time
	sweptAfter authority.RecordID
}

func (x *spentEnvelopes) addEpoch(e *entry, seals []item.ID) {
	for _, earlier := range seals {
		put(&x.sealedBy, earlier, append(x.sealedBy[earlier], e))
	}
	at, _ := slices.BinarySearch(x.ranks, e.rank)
	x.ranks = slices.Insert(x.ranks, at, e.rank)
	x.sweepSoon(e.scope.s)
}

// sweepSoon waits a while, so that a run of removals costs one pass.
func (x *spentEnvelopes) sweepSoon(s *space) {
	if x.sweepAt.IsZero() && len(s.envelopes) > 0 {
		x.sweepAt = s.wakeIn(spentEnvelopesStay)
	}
}

// entrusted returns an epoch's envelopes for the owners, if a device is an owner's.
func (s *space) entrusted(epoch *entry, to identity.DeviceID) []*entry {
	if list := s.envelopes[address{epoch, item.Owners(s.id)}]; len(list) > 0 && s.graph.IsOwner(to) {
		return list
	}
	return nil
}

// envelopesFor returns all of an epoch's envelopes that a device is due.
func (s *space) envelopesFor(epoch *entry, to identity.DeviceID) []*entry {
	return slices.Concat(s.envelopes[address{epoch, to}], s.entrusted(epoch, to))
}

// unsavedTrust returns the envelopes that this device has left for the owners, and that no host is known to have.
func (sc *scope) unsavedTrust() (list []*entry) {
	for _, epoch := range sc.keysAndNotes {
		list = append(list, sc.s.envelopes[address{epoch, item.Owners(sc.s.id)}]...)
	}
	return slices.DeleteFunc(list, func(e *entry) bool { return e.signer.device != sc.s.n.self || e.saved() || e.beyondHandOver() })
}

// isSpent applies the rules above.
func (sc *scope) isSpent(epoch item.ID, to identity.DeviceID, rank uint64, inUse []item.ID) bool {
	g, x := sc.s.graph, &sc.spent
	if to == sc.s.n.self || to == item.Owners(sc.s.id) {
		return false
	}
	return g.DeviceLevel(to, sc.id) < authority.Read || len(inUse) == 0 && len(x.ranks) > keptEpochs && slices.ContainsFunc(x.sealedBy[epoch], func(later *entry) bool {
		return rank <= later.rank && later.rank < x.ranks[len(x.ranks)-keptEpochs] && g.DeviceLevel(later.signer.device, sc.id) == authority.Admin
	})
}

func (sc *scope) tickEnvelopes() {
	s, x := sc.s, &sc.spent
	if x.sweptAfter != s.lastCut {
		x.sweptAfter = s.lastCut
		x.sweepSoon(s)
	}
	if !s.due(x.sweepAt) {
		return
	}
	if x.sweepAt = (time.Time{}); !sc.held {
		return
	}
	var job removal
	for at, list := range s.envelopes {
		if at.epoch.scope != sc {
			continue
		}
		s.envelopes[at] = slices.DeleteFunc(list, func(e *entry) bool {
			if sc.isSpent(at.epoch.id, at.to, e.rank, sc.keyLinks.named[e]) {
				e.leave()
				delete(sc.keyLinks.named, e)
				job.refs = append(job.refs, e.ref)
			}
			return e.erased
		})
		if len(s.envelopes[at]) == 0 {
			delete(s.envelopes, at)
		}
	}
	if len(job.refs) > 0 {
		sc.entries, sc.keysAndNotes = slices.DeleteFunc(sc.entries, isErased), slices.DeleteFunc(sc.keysAndNotes, isErased)
		slices.Sort(job.refs)
		s.n.disk.remove(job)
	}
}
