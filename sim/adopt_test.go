package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// enlarge has the owner grant many people access at once, and returns the bytes of all the space's records.
func (s *space) enlarge(people int) (bytes int) {
	g, err := authority.New(s.owner.graphs[s.id].At(0))
	s.w.must(err)
	for _, r := range s.records()[1:] {
		s.w.must(g.Add(r))
	}
	var added []*authority.Record
	for range people {
		card := identity.NewDevice(identity.NewRecovery()).Card()
		_, records, err := g.GrantCard(s.owner.device, card, authority.Terms{Scope: s.root, Level: authority.Read})
		s.w.must(err)
		for _, r := range records {
			s.w.must(g.Add(r))
		}
		added = append(added, records...)
	}
	_, err = s.change(s.owner, func(*authority.Graph) ([]*authority.Record, error) { return added, nil })
	s.w.must(err)
	for _, r := range s.records() {
		bytes += len(r.Bytes())
	}
	return bytes
}

// records returns the owner's, each after its past.
func (s *space) records() (list []*authority.Record) {
	g := s.owner.graphs[s.id]
	for i := range g.Len() {
		list = append(list, g.At(i))
	}
	return list
}

// The host's own grant comes last, so it keeps every offer in memory until then.
func TestNewHostAdoptsALargeSpaceThatManyOffer(t *testing.T) {
	slow.Test(t)
	const offered = 160 << 20 // in all: more than a host keeps
	w := newWorld(t, 1)
	s, host := w.space(w.person("owner")), w.host("host")
	size := s.enlarge(1500)
	var members []*puppet
	for i := range offered / size {
		members = append(members, impersonate(w.person(fmt.Sprint("member", i)), host, s.id))
	}
	w.must(s.grant(s.owner, host, s.root, authority.Hold)) // No time passes, so the owner does not get through.

	for batch := range slices.Chunk(s.records(), 64) {
		for _, member := range members {
			if err := member.say(1, &protocol.Records{List: batch}); err != nil || member.closed {
				t.Fatalf("the host dropped the offer of %s, one of %d with %d bytes each: %v", member.as, len(members), size, err)
			}
		}
	}
	if g := host.graphs[s.id]; g == nil || !slices.Equal(g.Heads(), s.owner.graphs[s.id].Heads()) {
		t.Error("the host did not adopt the space")
	}
}

func TestMembersLeaveALargeGraphToTheHosts(t *testing.T) {
	w, n := newNewsroom(t, 1)
	size := n.enlarge(600)
	n.converge(5 * time.Second)
	host := w.host("new host")
	w.must(n.grant(n.owner, host, n.root, authority.Hold))
	n.converge(10 * time.Second)
	members := 0
	for _, e := range host.ends {
		if from := e.other.owner; from != n.owner && !from.community {
			if members++; e.received > uint64(size)/10 {
				t.Errorf("%s sent the new host %d bytes, and the records are %d", from, e.received, size)
			}
		}
	}
	if members != 3 {
		t.Errorf("%d of the 3 members are connected to the new host", members)
	}
}
