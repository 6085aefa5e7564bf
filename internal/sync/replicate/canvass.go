package replicate

import (
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

// canvass settles, in a space without hosts, a removal that only its removed signer has brought. A colleague may have confirmed it
// in time, so an owner's device asks every member's device whether it has the signer's removal. An answer follows all its sender's records.
// Once all have answered and none has brought the record, none ever will, and this device votes it void.
type canvass struct {
	// open has the first such record of each signer.
	open map[identity.DeviceID]*authority.Record
	// answered has the devices that have each ender.
	answered map[authority.RecordID][]identity.DeviceID
	// void are the records that the next vote is to name.
	void []authority.RecordID
}

// begin follows the keeping out of a record.
func (cv *canvass) begin(s *space, r *authority.Record) {
	if cv.open[r.Signer()] != nil || !s.Hostless() || !s.graph.IsOwner(s.n.self) || s.late.verdict(r) != votes.Unjudged {
		return
	}
	collect.Put(&cv.open, r.Signer(), r)
	for _, c := range s.channels {
		cv.ask(c)
	}
	s.reroute()
	s.wakeIn(0)
}

func (cv *canvass) ask(c *channel) {
	if len(cv.questions(c.space, c.link.peer)) > 0 {
		c.checks.due = true
		c.wake()
	}
}

// questions returns the enders that a device has yet to answer about.
func (cv *canvass) questions(s *space, device identity.DeviceID) (enders []authority.RecordID) {
	for _, signer := range slices.SortedFunc(maps.Keys(cv.open), codec.CompareIDs) {
		enders = append(enders, cv.unanswered(s, cv.open[signer], device)...)
	}
	return enders
}

func (cv *canvass) unanswered(s *space, r *authority.Record, device identity.DeviceID) []authority.RecordID {
	if device == s.n.self || s.graph.Membership(device) != authority.Member {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.graph.Enders(r)), func(id authority.RecordID) bool { return slices.Contains(cv.answered[id], device) })
}

// onKept takes a device's word that it has some records.
func (cv *canvass) onKept(s *space, device identity.DeviceID, ids []authority.RecordID) {
	for _, id := range cv.questions(s, device) {
		if slices.Contains(ids, id) {
			collect.Put(&cv.answered, id, append(cv.answered[id], device))
			s.wakeIn(0)
		}
	}
}

// call reaches some of those who have yet to answer.
func (cv *canvass) call(s *space) {
	if len(cv.open) == 0 {
		return
	}
	awaited := slices.DeleteFunc(slices.Clone(s.graph.Members()), func(device identity.DeviceID) bool { return len(cv.questions(s, device)) == 0 })
	for _, device := range awaited[:min(len(awaited), directReach)] {
		s.routes.reach(device, protocol.Quiet, otherBackoff)
	}
}

func (cv *canvass) tick(s *space) {
	for signer, r := range cv.open {
		awaited := func(device identity.DeviceID) bool { return len(cv.unanswered(s, r, device)) > 0 }
		if !s.graph.Has(r.ID()) && s.Hostless() {
			if slices.ContainsFunc(s.graph.Members(), awaited) {
				continue
			}
			cv.void = append(cv.void, r.ID())
			s.voting.recheck()
		}
		delete(cv.open, signer)
		s.reroute()
	}
}

// voided returns what a vote names as void beyond the graph's. It does so until the records are here, so that they never come into force anywhere.
func (cv *canvass) voided(s *space, last *votes.Vote) []authority.RecordID {
	if cv.void = s.absent(cv.void); last == nil || !s.Hostless() {
		return cv.void
	}
	return slices.Compact(codec.SortIDs(append(s.absent(slices.Clone(last.Void)), cv.void...)))
}
