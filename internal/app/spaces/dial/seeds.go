package dial

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/links"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// LearnAddress lets the mesh reach the community peer on a card.
func (s *Service) LearnAddress(card identity.Card) {
	if live := card.Live(); len(live) == 1 && links.IsDialable(card.Address) {
		s.Mesh.AddSeed(mesh.Seed{Key: live[0].Device(), Address: card.Address})
	}
}

// SomeSeeds picks community peers at random, so that they say nothing of this person's spaces.
func (s *Service) SomeSeeds() []links.Host {
	if s.Self.IsAlias {
		return s.seedsForSource()
	}
	return s.SomeSeedsExcept(func(identity.DeviceID) bool { return false })
}

// SomeSeedsExcept is an everyday identity's SomeSeeds, without some peers.
func (s *Service) SomeSeedsExcept(barred func(identity.DeviceID) bool) []links.Host {
	picked := s.someBridges(barred)
	for _, seed := range s.rankOutside(nil) {
		if len(picked) < links.MaxTicketSeeds && !barred(seed.Key) && !slices.ContainsFunc(picked, func(h links.Host) bool { return h.Key == seed.Key && h.Address == seed.Address }) {
			picked = append(picked, seed)
		}
	}
	return picked
}

// someBridges picks bridges at random, for a newcomer who can reach nothing else. One that seems down is better than none.
func (s *Service) someBridges(barred func(identity.DeviceID) bool) (picked []links.Host) {
	directory := s.Mesh.Directory()
	rand.Shuffle(len(directory), func(i, j int) { directory[i], directory[j] = directory[j], directory[i] })
	slices.SortStableFunc(directory, func(a, b mesh.Entry) int { return cmp.Compare(a.DownFor, b.DownFor) })
	for _, e := range directory {
		if len(picked) < seedBridges && !barred(e.Key) && links.IsDialable(e.Bridge) && links.IsDialable(e.Address) {
			picked = append(picked, links.Host{Key: e.Key, Address: e.Address, Bridge: e.Bridge})
		}
	}
	return picked
}

// SeedsOutside picks community peers at random, as far from a circle as there are any.
func (s *Service) SeedsOutside(circle mesh.Circle) []links.Host {
	ranked := s.rankOutside(circle)
	return ranked[:min(len(ranked), links.MaxTicketSeeds)]
}

// leastSeeds lets a link outlast one peer.
const leastSeeds = 2

// seedsForSource is SeedsOutside without the hosts of an alias's space, unless too few others are left.
func (s *Service) seedsForSource() []links.Host {
	var hosts, others, hosting []links.Host
	for _, space := range s.Node.Spaces() {
		hosts = append(hosts, s.HostsLink(space).Hosts...)
	}
	for _, seed := range s.rankOutside(s.Circle()) {
		if slices.ContainsFunc(hosts, func(h links.Host) bool { return h.Key == seed.Key }) {
			hosting = append(hosting, seed)
		} else {
			others = append(others, seed)
		}
	}
	picked := others[:min(len(others), links.MaxTicketSeeds)]
	live := slices.DeleteFunc(slices.Clone(picked), func(h links.Host) bool {
		return slices.ContainsFunc(s.Mesh.Directory(), func(e mesh.Entry) bool { return e.Key == h.Key && e.Down })
	})
	picked = slices.Concat(picked[:len(live)], hosting[:min(len(hosting), max(0, leastSeeds-len(live)))], picked[len(live):])
	picked = picked[:min(len(picked), links.MaxTicketSeeds)]
	rand.Shuffle(len(picked), func(i, j int) { picked[i], picked[j] = picked[j], picked[i] })
	return picked
}

// rankOutside lists the community peers for SeedsOutside. Those that are down come last.
func (s *Service) rankOutside(circle mesh.Circle) (picked []links.Host) {
	var live, others []mesh.Seed
	for _, entry := range s.Mesh.Directory() {
		if seed := (mesh.Seed{Key: entry.Key, Address: entry.Address}); entry.Down {
			others = append(others, seed)
		} else {
			live = append(live, seed)
		}
	}
	if len(live)+len(others) == 0 {
		for _, seed := range s.Home.Settings.Get().Peers {
			others = append(others, mesh.Seed(seed))
		}
	}
	// The few peers beyond the fallbacks are often the alias's hosts, which a link must not name.
	circle = maps.Clone(circle)
	maps.DeleteFunc(circle, func(_ identity.DeviceID, c mesh.Closeness) bool { return c == mesh.Fallback })
	rand.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
	for _, seed := range append(circle.Farthest(live), circle.Farthest(others)...) {
		if links.IsDialable(seed.Address) {
			picked = append(picked, links.Host(seed))
		}
	}
	return picked
}

// AdoptSeeds lets a device that knows no community peer use these, now and at later starts.
// A source who returns has an old link, so an address that they give beside it comes first.
func (s *Service) AdoptSeeds(seeds []links.Host) error {
	return s.Home.Settings.Update(func(settings home.Settings) (home.Settings, error) {
		for _, seed := range seeds {
			if given := func(p home.Peer) bool { return p.Key == seed.Key }; !s.Self.Forgetful || !slices.ContainsFunc(settings.Peers, given) {
				s.Mesh.AddSeed(mesh.Seed(seed))
			}
		}
		if len(settings.Peers) == 0 {
			settings.Peers = links.HomePeers(seeds)
		}
		return settings, nil
	})
}
