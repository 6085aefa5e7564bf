package gate_test

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
)

func TestWithoutALeaseContentGoesOnlyToAConfirmedHostWithNoKey(t *testing.T) {
	s := newStory(t)
	readingHost := person()
	s.grant(readingHost, s.g.Space().Root(), authority.Hold)
	s.grant(readingHost, s.g.Space().Root(), authority.Read)
	s.grant(readingHost, s.desk, authority.Read)
	for name, c := range map[string]struct {
		to            *identity.Device
		doubted, sent bool
	}{
		"a host":                 {to: s.host, sent: true},
		"an unconfirmed host":    {to: s.host, doubted: true},
		"a host that also reads": {to: readingHost},
		"a device":               {to: s.reporter},
	} {
		v := gate.View{Graph: s.g, Agreed: true, Lease: lease(false), Doubted: c.doubted}
		for _, m := range []protocol.Message{s.item(nil), &protocol.Hint{Scope: s.desk}, &protocol.Same{}, &protocol.Open{Summary: protocol.Summary{1}}} {
			if sent := gate.Decide(c.to.ID(), v, m) == gate.Send; sent != c.sent {
				t.Errorf("%T to %s: sent %v", m, name, sent)
			}
		}
	}
}

func TestACheckNamesOnlyRecordsThatTheReceiverMayKnow(t *testing.T) {
	s := newStory(t)
	removal, latest := s.g.Removal(s.former.ID()), s.g.Heads()
	for _, m := range []protocol.Message{&protocol.Check{Cuts: removal}, &protocol.Checked{Confirmed: removal}, &protocol.Voids{}, &protocol.WantVotes{}} {
		s.expect(m, s.host, s.reporter, s.colleague, s.former)
	}
	for _, m := range []protocol.Message{&protocol.Check{Cuts: latest}, &protocol.Check{Changes: latest},
		&protocol.Checked{Kept: latest}, &protocol.Checked{Confirmed: latest}} {
		s.expect(m, s.host, s.reporter, s.colleague)
	}
}

func TestVotesGoOnlyToMembers(t *testing.T) {
	s := newStory(t)
	s.expect(&protocol.Voids{IDs: s.g.Heads()}) // Those are in force.
	for _, m := range []protocol.Message{&protocol.Votes{}, &protocol.Dismiss{},
		&protocol.WantVotes{After: []votes.Mark{{Voter: s.host.ID()}}}, &protocol.Checked{Unheard: s.g.Hosts()}} {
		s.expect(m, s.host, s.reporter, s.colleague)
	}
}
