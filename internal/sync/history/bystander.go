package history

import (
	"crypto/sha256"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/protocol"
)

// A remover that may not write in a scope cannot vouch there: a reader who applies a change of owners, or a device that the space is kept off.
// So witness.go's rules run the other way. A writer who stays asks the remover when it made the revocation, and vouches itself for what it surely had by then.

// Inquiry is a question about a revocation, for a device that may have made it.
type Inquiry struct {
	// Made is as in [protocol.AskWhen].
	Made [32]byte
	Of   identity.DeviceID
}

func keyOf(revocation *authority.Record) [32]byte {
	if revocation.Signer() == (identity.DeviceID{}) {
		return sha256.Sum256(revocation.Notice().Marshal())
	}
	return revocation.ID()
}

// inquire notes whom this writer must ask about the revocations of a signer.
func (sc *Scope) inquire(sg *Signer) {
	s, g := sc.Space, sc.Space.auth.Graph()
	if !s.Hostless() || !sc.Held || sc.VouchLevel() != authority.Write {
		return
	}
	for _, id := range sc.lastingRevocations(sg) {
		for _, device := range g.Makers(g.Record(id)) {
			if q := (Inquiry{keyOf(g.Record(id)), device}); g.Membership(device) != authority.Stranger && g.DeviceLevel(device, sc.ID) < authority.Write &&
				!slices.Contains(s.Moments.Inquiries, q) && !sc.isLeaving(id, sg) {
				s.Moments.Inquiries = append(s.Moments.Inquiries, q)
				s.effects.WakeIn(0)
			}
		}
	}
}

// AnswerWhen returns the answer to a writer's question, or nil if this device did not make that revocation.
func (s *Space) AnswerWhen(asker identity.DeviceID, m *protocol.AskWhen) *protocol.MadeWhen {
	made, known := s.noticeMade(m.Made)
	if !known || !s.Hostless() {
		return nil
	}
	now := s.Moment()
	met := append(s.Moments.Meetings.With(func(device identity.DeviceID) bool { return device == asker }), clocks.Meeting{From: asker, Sent: m.Sent, Came: now})
	leads := clocks.Diary{Now: now, Met: met}.LeadsOf(asker, made.Moment)
	return &protocol.MadeWhen{Made: m.Made, Leads: leads[max(0, len(leads)-protocol.MaxMeetings):]}
}

// HearWhen takes an answer, if this device asked for it.
func (s *Space) HearWhen(from identity.DeviceID, m *protocol.MadeWhen) {
	q := Inquiry{m.Made, from}
	if !slices.Contains(s.Moments.Inquiries, q) || len(m.Leads) == 0 {
		return
	}
	s.Moments.Inquiries = collect.Remove(s.Moments.Inquiries, q)
	collect.Put(&s.Moments.leads, m.Made, m.Leads)
	s.VouchForWhatIsSetAside()
}

// heldBefore reports whether a remover's answer shows that this device had an item before the revocation was made.
func (d Deadline) heldBefore(e *Entry) bool {
	s := e.Scope.Space
	if s.Moments.leads == nil || !d.hostless || e.Ref > d.Had || e.Own() {
		return false
	}
	held, known := s.Moments.grown.Reached(uint64(e.Ref))
	return known && clocks.ShownEarlier(held, s.Moment(), s.Moments.leads[keyOf(s.auth.Graph().Record(d.Revocation))])
}
