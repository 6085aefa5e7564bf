package history

import (
	"cmp"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/store"
)

// Meetings are the messages that tie other members' stopwatches to this device's, in a space without hosts.
// A remover that cannot order a write against its revocation asks the other writers for theirs, since those may form a chain.
type Meetings struct {
	// own has this device's, by their senders. They are in the store.
	own map[identity.DeviceID][]storedMeeting
	// Told has what other devices have said of theirs since the start.
	Told map[identity.DeviceID]clocks.Diary
	// Wanted is set while a witness's word is in doubt. Questions counts such words, so that each is asked about once on a channel.
	Wanted    bool
	Questions int
}

type storedMeeting struct {
	clocks.Meeting
	ref store.Ref
}

// keepMeeting takes in one that is in the store. Those on either side of this device's own revocations are never forgotten.
func (s *Space) keepMeeting(m storedMeeting) {
	list := s.Moments.Meetings.own[m.From]
	list = append(list, m)
	var met []clocks.Meeting
	for _, m := range list {
		met = append(met, m.Meeting)
	}
	nextToRevocation := func(i int) bool {
		for _, made := range s.Moments.Made {
			if list[i-1].ref < made.ref && made.ref < list[i+1].ref {
				return true
			}
		}
		return false
	}
	if i := clocks.LeastTelling(met, nextToRevocation); i >= 0 {
		s.n.disk.Discard(list[i].ref)
		list = slices.Delete(list, i, i+1)
	}
	collect.Put(&s.Moments.Meetings.own, m.From, list)
}

// IsRemover reports whether a device may have made one of the space's revocations.
func (s *Space) IsRemover(device identity.DeviceID) bool {
	for id := range s.Arrivals.AtRevocation {
		if revocation := s.auth.Graph().Record(id); revocation != nil && mayHaveMade(device, revocation) {
			return true
		}
	}
	return false
}

// With returns this device's meetings with some others, the earliest first.
func (ms *Meetings) With(wanted func(identity.DeviceID) bool) (met []clocks.Meeting) {
	var all []storedMeeting
	for device, list := range ms.own {
		if wanted(device) {
			all = append(all, list...)
		}
	}
	slices.SortFunc(all, func(a, b storedMeeting) int { return cmp.Compare(a.ref, b.ref) })
	for _, m := range all {
		met = append(met, m.Meeting)
	}
	return met
}

// chainsTo goes only by the word of those who may write in the scope, and so could vouch there.
func (sc *Scope) chainsTo(ours clocks.Moment) clocks.Chains {
	s := sc.Space
	writes := func(device identity.DeviceID) bool {
		return s.auth.Graph().DeviceLevel(device, sc.ID) >= authority.Write
	}
	others := map[identity.DeviceID]clocks.Diary{}
	for device, diary := range s.Moments.Meetings.Told {
		if writes(device) {
			others[device] = diary
		}
	}
	return clocks.ChainsTo(ours, clocks.Diary{Now: s.Moment(), Met: s.Moments.Meetings.With(writes)}, others)
}

// askAbout follows a hearing, with the witnesses' words that it could not order.
func (s *Space) askAbout(doubted []*DatedReceipt) {
	ms := &s.Moments.Meetings
	if ms.Wanted = len(doubted) > 0; !ms.Wanted {
		ms.Told = nil
	}
	for _, r := range doubted {
		if !r.askedAbout {
			r.askedAbout, ms.Questions = true, ms.Questions+1
			s.effects.WakeIn(0)
		}
	}
}
