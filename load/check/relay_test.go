//go:build unix

package check

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func (s *stage) addRelay() *dummy {
	relay := s.newDummy(Life{Community: true})
	_, all, err := s.graph.GrantCard(s.owner.Device, relay.Card(), authority.Terms{Scope: s.graph.Space().Root(), Level: authority.Hold, Relay: true})
	if err != nil {
		s.Fatal(err)
	}
	s.add(all...)
	for _, d := range []*dummy{s.owner, s.host, s.writer, relay} {
		d.catchUp()
	}
	return relay
}

func TestARelayMayPassOnAVersionThatAHostHas(t *testing.T) {
	s := newStage(t)
	relay, it := s.addRelay(), s.version(s.owner)
	s.save(s.owner, it)
	s.host.send(relay, it)
	relay.send(s.writer, it)
	if found := s.judge(); !found.clean() {
		t.Error(found.firstNote())
	}
}

func TestARelayMayDoNothingElse(t *testing.T) {
	for _, c := range []struct {
		check ID
		name  string
		play  func(s *stage, relay *dummy, it *item.Item)
	}{
		{NoSideDoor, "it sends what no host has", func(s *stage, relay *dummy, it *item.Item) { relay.send(s.writer, it) }},
		{NoSideDoor, "it sends an epoch", func(s *stage, relay *dummy, _ *item.Item) { relay.send(s.writer, s.epoch) }},
		{PermittedSends, "it is sent an epoch", func(s *stage, relay *dummy, _ *item.Item) { s.host.send(relay, s.epoch) }},
		{PermittedSends, "it is sent a digest", func(s *stage, relay *dummy, it *item.Item) {
			s.host.say(relay.ID(), &protocol.Compare{Set: protocol.Set{Scope: it.Scope}})
		}},
		{PermittedSends, "it sends to a stranger", func(s *stage, relay *dummy, it *item.Item) {
			s.host.keep(it)
			relay.send(s.newDummy(Life{}), it)
		}},
		{NothingAfterRevocation, "it sends under a cut", func(s *stage, relay *dummy, it *item.Item) {
			s.host.keep(it)
			relay.apply(s.cutWriter())
			relay.send(s.writer, it)
		}},
		{SavedMeansTwo, "its copy counts as the second", func(s *stage, relay *dummy, it *item.Item) {
			relay.keep(s.epoch)
			relay.keep(it)
			relay.sync()
			s.owner.sync()
			s.confirm(it)
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t)
			relay, it := s.addRelay(), s.version(s.owner)
			s.owner.keep(it)
			c.play(s, relay, it)
			if s.judge().of(c.check).Violations == 0 {
				t.Errorf("%s passes", c.check)
			}
		})
	}
}
