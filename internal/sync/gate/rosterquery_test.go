package gate_test

import (
	"bytes"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
)

// hosted is the holdings of a peer that hosts one space.
type hosted struct {
	gate.Holdings
	view gate.View
}

func (h hosted) WithHosted(look func(gate.View)) { look(h.view) }

func (s *story) replaceHost() {
	next := person()
	s.grant(next, s.g.Space().Root(), authority.Hold)
	s.remove(s.host)
	hosts := []identity.DeviceID{next.ID()}
	s.add(must(s.g.Elect(s.host, hosts, 1, []authority.HostApproval{s.g.Roster().Next(hosts).Approve(s.host, 1)})))
	s.host = next
}

func TestRostersComeInPagesOfOneSizeAndOnlyToThoseWhoHadTheRecords(t *testing.T) {
	s := newStory(t)
	s.add(must(s.g.FoundRoster(s.owner)))
	away := must(authority.New(s.g.At(0)))
	for i := 1; i < s.g.Len(); i++ {
		must(0, away.Add(s.g.At(i)))
	}
	for range 30 {
		s.replaceHost()
	}
	ask := func(secret gate.Insignia, after authority.RosterID) []byte {
		query := must(gate.QueryRosters(secret, after, s.host.ID()))
		return gate.NewWindow(hosted{view: s.view()}).Rosters([][]byte{query, nil}, s.host.ID())[0]
	}
	blank := ask(gate.Insignia(s.g.Space()), away.Roster().ID())
	if len(blank) == 0 || len(bytes.Trim(blank, "\x00")) > 0 {
		t.Fatalf("someone who has only a link is shown %x", blank)
	}
	var followed authority.Successors
	pages := 0
	for ; !followed.Has(s.host.ID()); pages++ {
		page := ask(gate.InsigniaOf(away), followed.Latest(away).ID())
		if len(page) != len(blank) || pages == 30 {
			t.Fatalf("page %d has %d bytes, and a blank one %d", pages, len(page), len(blank))
		}
		for _, r := range gate.ReadRosters(page) {
			followed.Follow(away, r)
		}
		if got := gate.ReadRosters(page[:100]); len(got) > 0 {
			t.Error("a part of a roster was read")
		}
	}
	if pages < 2 {
		t.Error("they all fitted one page")
	}
}
