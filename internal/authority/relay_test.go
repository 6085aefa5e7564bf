package authority

import (
	"testing"

	"harborline/internal/identity"
)

func (s *story) makeRelay(name string) RecordID {
	grant, records, err := s.g.GrantCard(dev("olga"), dev(name).Card(), Terms{Scope: s.scope("/"), Level: Hold, Relay: true})
	s.add(must(records, err)...)
	return grant.ID()
}

func TestARelayMayHoldButIsNoHost(t *testing.T) {
	s := tell(t, newsroom)
	relay, host := []identity.DeviceID{dev("relay").ID()}, []identity.DeviceID{dev("host").ID()}
	grant := s.makeRelay("relay")
	equal(t, "its level in a group", s.g.DeviceLevel(relay[0], s.scope("desk")), Hold)
	equal(t, "IsHost", s.g.IsHost(relay[0]), false)
	equal(t, "IsRelay", s.g.IsRelay(relay[0]), true)
	sameIDs(t, "Relays", s.g.Relays(), relay)
	sameIDs(t, "Hosts", s.g.Hosts(), host)
	equal(t, "former hosts", len(s.g.FormerHosts()), 0)

	s.add(must(s.g.Revoke(dev("olga"), grant, false)))
	equal(t, "its level after the cut", s.g.DeviceLevel(relay[0], s.scope("desk")), None)
	equal(t, "relays after the cut", len(s.g.Relays()), 0)
	equal(t, "former hosts after the cut", len(s.g.FormerHosts()), 0)
	sameIDs(t, "FormerRelays", s.g.FormerRelays(), relay)
}

func TestAnyOtherGrantEndsARelaysPart(t *testing.T) {
	s := tell(t, newsroom)
	s.makeRelay("host")
	s.makeRelay("bob")
	s.makeRelay("olga")
	equal(t, "relays", len(s.g.Relays()), 0)
	sameIDs(t, "Hosts", s.g.Hosts(), []identity.DeviceID{dev("host").ID()})

	s.add(must(s.g.Revoke(dev("olga"), s.id("h"), false)))
	equal(t, "a host once its host's grant is cut", s.g.IsHost(dev("host").ID()), false)
}

func TestOnlyAHoldGrantMakesARelay(t *testing.T) {
	s := tell(t, newsroom)
	_, err := s.g.Grant(dev("olga"), Terms{To: Audience{Person: who("eve")}, Scope: s.scope("/"), Level: Read, Relay: true})
	wantError(t, err, ErrMalformed, "only a hold grant")
}
