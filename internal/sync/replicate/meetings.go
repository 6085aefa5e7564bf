package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/history"
	"harborline/internal/sync/protocol"
)

// channelMeetings is one channel's part in that.
type channelMeetings struct {
	asked int
	owed  bool
	// askedWhen are the revocations that the other end has been asked about.
	askedWhen [][32]byte
}

// noteMeeting follows a reading of another device's stopwatch.
func (c *channel) noteMeeting(m *protocol.Clock) {
	s := c.space
	if m.Stopwatch.Run == 0 || c.membership != authority.Member || !s.Hostless() {
		return
	}
	if person, _ := s.graph.PersonOf(c.link.peer); !s.rations.spend(person, usualRecordBytes) { // It can send them without end.
		return
	}
	s.MarkMoment(history.MetAt, m.Stopwatch.AppendTo(flat.AppendKey(nil, c.link.peer)))
	c.clock.meetings.owed = c.clock.meetings.owed || m.WantsMet
	if len(m.Met) > 0 && s.Moments.Meetings.Wanted {
		collect.Put(&s.Moments.Meetings.Told, c.link.peer, clocks.Diary{Now: m.Stopwatch, Met: m.Met})
		s.Evidence.Reconsider()
	}
}

// addMeetings puts any question or answer that is due into a message, and reports whether there was one. Only a remover gets an answer.
func (c *channel) addMeetings(m *protocol.Clock) bool {
	s, x := c.space, &c.clock.meetings
	if m.WantsMet = s.Moments.Meetings.Wanted && x.asked != s.Moments.Meetings.Questions; m.WantsMet {
		x.asked = s.Moments.Meetings.Questions
	}
	if x.owed && s.IsRemover(c.link.peer) {
		met := s.Moments.Meetings.With(func(device identity.DeviceID) bool {
			return device != c.link.peer && s.graph.Membership(device) == authority.Member
		})
		x.owed, m.Met = false, met[max(len(met)-protocol.MaxMeetings, 0):]
	}
	return m.WantsMet || len(m.Met) > 0
}

// askWhen puts this writer's open questions to a remover that cannot vouch.
func (c *channel) askWhen() {
	s, x := c.space, &c.clock.meetings
	for _, q := range s.Moments.Inquiries {
		if q.Of == c.link.peer && !c.greeting && c.records.heard && !slices.Contains(x.askedWhen, q.Made) {
			x.askedWhen = append(x.askedWhen, q.Made)
			c.send(controlLane, &protocol.AskWhen{Made: q.Made, Sent: s.Moment()})
		}
	}
}

func (c *channel) onAskWhen(m *protocol.AskWhen) {
	if answer := c.space.AnswerWhen(c.link.peer, m); answer != nil {
		c.send(controlLane, answer)
	}
}
