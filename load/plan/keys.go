package plan

import (
	"slices"
	"sync"

	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// Keys derives the identities of a run from its seed, each when first needed.
// Anyone who knows the seed knows the secrets, so they are for tests only.
type Keys struct {
	seed      int64
	people    memo[PersonID, *identity.Recovery]
	devices   memo[PeerID, *identity.Device]
	directory memo[int, map[identity.DeviceID]PeerID]
	hosts     memo[SpaceID, []PeerID]
}

// memo remembers the results of a pure function.
type memo[K comparable, V any] struct{ results sync.Map }

func (m *memo[K, V]) get(key K, compute func() V) V {
	once, ok := m.results.Load(key)
	if !ok {
		once, _ = m.results.LoadOrStore(key, sync.OnceValue(compute))
	}
	return once.(func() V)()
}

// NewKeys returns the identities of a seed.
func NewKeys(seed int64) *Keys { return &Keys{seed: seed} }

// Person returns a person's own key.
func (k *Keys) Person(id PersonID) *identity.Recovery {
	return k.people.get(id, func() *identity.Recovery { return identity.RecoveryFromSeed(derive(k.seed, "person", int(id))) })
}

// Device returns the identity of a peer. Its person is None for a community peer.
func (k *Keys) Device(id PeerID, person PersonID) *identity.Device {
	return k.devices.get(id, func() *identity.Device {
		if person == None {
			person = PersonID(-1 - id) // a person of its own, apart from those of the plan
		}
		return identity.DeviceFromSeed(k.Person(person), derive(k.seed, "device", int(id)))
	})
}

// HostCard returns the card of a community peer, with its address.
func (k *Keys) HostCard(id PeerID, layout *Layout) identity.Card {
	card := k.Device(id, None).Card()
	card.Address = layout.Address(id)
	return card
}

// Device returns the identity of a peer.
func (p *Plan) Device(id PeerID) *identity.Device { return p.Keys.Device(id, p.Peers[id].Person) }

// Card returns a person's card, with all their devices.
func (p *Plan) Card(id PersonID) identity.Card {
	card := identity.Card{Person: p.Keys.Person(id).Person()}
	for _, device := range p.People[id].Devices {
		card = card.Merge(p.Device(device).Card())
	}
	return card
}

// Hosts returns the community peers that the product's own placement picks for
// a space. The caller may change the result.
func (p *Plan) Hosts(id SpaceID) []PeerID {
	w := p.Workload
	return append([]PeerID(nil), p.Keys.hosts.get(id, func() []PeerID {
		space := p.Spaces[id]
		ranked := p.peersOf(mesh.RankHosts(p.entries(), p.Keys.Person(space.Owner).Person(), derive(w.Seed, "space", int(id))))
		return ranked[:min(mesh.HostCount(w.CommunityPeers), len(ranked))]
	})...)
}

// Relays returns the pool that the product's own placement grants a space.
func (p *Plan) Relays(id SpaceID) []PeerID {
	count := mesh.RelayCount(len(p.Readers(p.Spaces[id].Root, SetUp)))
	if count == 0 {
		return nil
	}
	hosts, ranked := p.Hosts(id), p.peersOf(mesh.RankRelays(p.entries(), derive(p.Workload.Seed, "space", int(id))))
	ranked = slices.DeleteFunc(ranked, func(peer PeerID) bool { return slices.Contains(hosts, peer) })
	return ranked[:min(count, len(ranked))]
}

// entries returns the directory of a network in which every community peer but the spares hosts for anyone.
func (p *Plan) entries() []mesh.Entry {
	entries := make([]mesh.Entry, p.Workload.CommunityPeers-p.Workload.Spares())
	for i := range entries {
		entries[i] = mesh.Entry{Key: p.Device(PeerID(i)).ID(), Provider: mesh.Provider(p.Workload.ProviderOf(i))}
	}
	return entries
}

func (p *Plan) peersOf(entries []mesh.Entry) []PeerID {
	directory := p.Keys.directory.get(0, func() map[identity.DeviceID]PeerID {
		peers := map[identity.DeviceID]PeerID{}
		for i, e := range p.entries() {
			peers[e.Key] = PeerID(i)
		}
		return peers
	})
	peers := make([]PeerID, len(entries))
	for i, e := range entries {
		peers[i] = directory[e.Key]
	}
	return peers
}
