package main

import (
	"fmt"
	"slices"

	"harborline/internal/app/spaces/replacehosts"
	"harborline/internal/net/mesh"
)

// rent draws a new peer's provider.
func (n *network) rent(p *peer) {
	if len(n.providers) == 0 {
		return
	}
	left := n.rand.Float64()
	i := slices.IndexFunc(n.providers, func(share float64) bool { left -= share; return left < 0 })
	if p.exposed = i == 0; i >= 0 && !n.blind {
		p.provider = mesh.Provider(fmt.Sprint(i))
	}
}

// loseProvider takes the first provider down. If that lasts to the end, others join in the place of its peers.
func (n *network) loseProvider() {
	lost := slices.DeleteFunc(slices.Clone(n.members), func(p *peer) bool { return !p.exposed })
	forGood := n.now+n.providerDown >= n.length
	for _, p := range lost {
		p.dark = true
		n.setDown(p, true)
		n.after(n.providerDown, func() {
			p.dark, p.writtenOff = false, false
			n.setDown(p, false)
		})
		if forGood {
			n.after(2*n.waits.Usual, func() { n.leave(p) })
		}
		if n.writeOffAfter > 0 {
			n.after(n.writeOffAfter, func() {
				p.writtenOff = p.dark
				n.waited(p, p.since)
			})
		}
	}
}

// recruit returns the peer that a space's hosts would ask first.
func (n *network) recruit(sp *space) *peer {
	ranked := slices.DeleteFunc(n.ranking(sp), func(p *peer) bool { return slices.Contains(sp.hosts, p) })
	entries := make([]mesh.Entry, len(ranked))
	for i, p := range ranked {
		entries[i].Key[0], entries[i].Provider = byte(i), p.provider
	}
	return ranked[n.describe(sp).Prefer(entries, replacehosts.Recruit, n.waits)[0].Key[0]]
}
