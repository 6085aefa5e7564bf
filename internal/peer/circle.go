package peer

import (
	"maps"
	"slices"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// A community peer that saw an alias and the everyday key come from one address could tell whose source it hosts.

// noteShown tells all of the person's devices that a community peer has seen the everyday identity.
func (p *Peer) noteShown(key identity.DeviceID) {
	if p.ownList.Publish(ownlist.ShownEntry, key, true); !p.home.Settings.Get().HasPast {
		p.life.LogFailure("noting the first connection", p.home.Settings.Update(func(s home.Settings) (home.Settings, error) {
			s.HasPast = true
			return s, nil
		}))
	}
}

// circle returns the community peers that an alias keeps away from, since they know the everyday identity.
func (p *Peer) circle() mesh.Circle {
	p = p.everyday()
	circle := p.mesh.Acquaintances()
	listed := p.mesh.List()
	for _, e := range p.mesh.Directory() {
		if listed[ownlist.Key(ownlist.ShownEntry, e.Key)] != nil {
			circle[e.Key] = max(circle[e.Key], mesh.Shown)
		}
	}
	if p.Aliases.proxy() != "" { // they see no address to match, and whom an alias avoids is itself a hint
		maps.DeleteFunc(circle, func(_ identity.DeviceID, c mesh.Closeness) bool { return c < mesh.Insider })
	}
	for _, space := range p.node.Spaces() {
		_ = p.node.Graph(space, func(g *authority.Graph) {
			for _, relay := range slices.Concat(g.Relays(), g.FormerRelays(), g.Learners(), slices.Collect(maps.Keys(g.FailedLearners()))) {
				circle[relay] = max(circle[relay], mesh.Shown)
			}
			for _, host := range slices.Concat(g.Hosts(), g.FormerHosts()) {
				circle[host] = mesh.Insider
			}
		})
	}
	return circle
}

// shunned returns the community peers that host, or may come to host, spaces of this person's other identities.
func (p *Peer) shunned() (peers []identity.DeviceID) {
	if p.everyday() != p {
		for key, closeness := range p.circle() {
			if closeness == mesh.Insider {
				peers = append(peers, key)
			}
		}
		return peers
	}
	for _, alias := range p.Aliases.running() {
		for _, space := range alias.node.Spaces() {
			_ = alias.node.Graph(space, func(g *authority.Graph) { // It has just been listed.
				peers = slices.Concat(peers, g.Hosts(), g.FormerHosts(), g.Relays(), g.Policy().Among)
			})
		}
	}
	return peers
}
