package findhosts

import (
	"context"
	"math/rand/v2"
	"slices"

	"harborline/internal/app/local/links"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
)

// A host that was named by hand can be any community peer, and whoever names hosts may not want any other to see their
// staff's addresses. So a device asks those for rosters, by way of its home peer, and calls only whom a signed roster names.

// chosenRounds is how many rounds a space with a policy is sought only where its hosts would have chosen.
const chosenRounds = 4

// trail is a space whose rosters are asked for in this round.
type trail struct {
	space    authority.SpaceID
	insignia gate.Insignia
	after    authority.RosterID
}

// followRosters asks some peers for the later rosters of some spaces, and calls the hosts of the latest.
func (f *Finder) followRosters(ctx context.Context, due []authority.SpaceID, known map[authority.SpaceID]links.Link) {
	trails, width := f.trails(due)
	// The home peer sees who is asked, so the choice depends on no space, owner or alias.
	peers := slices.DeleteFunc(slices.Clone(f.Mesh.Directory()), func(e mesh.Entry) bool { return e.Down })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	answers := f.Mesh.AskForRosters(ctx, peers[:min(len(peers), width)], func(peer identity.DeviceID) (queries [][]byte) {
		for _, t := range trails {
			query, err := gate.QueryRosters(t.insignia, t.after, peer)
			f.Life.LogFailure("asking for a space's rosters", err)
			queries = append(queries, query)
		}
		return queries
	})
	for i, t := range trails {
		var records []*authority.Record
		for _, pages := range answers {
			records = append(records, gate.ReadRosters(pages[i])...)
		}
		s := f.lost[t.space]
		var hosts []identity.DeviceID
		_ = f.Node.Graph(t.space, func(g *authority.Graph) { // One that has gone meanwhile needs no hosts.
			for _, r := range records {
				s.rosters.Follow(g, r)
			}
			latest := s.rosters.Latest(g)
			if latest.ID() != g.Roster().ID() {
				hosts = slices.Clone(latest.Hosts)
			}
			if latest.ID() != t.after { // There may be another page.
				s.askedAt = 0
			}
		})
		f.lost[t.space] = s
		f.call(t.space, known[t.space], hosts)
	}
}

// trails returns the spaces whose rosters are due, and how many peers to ask. Each round in vain asks twice as many.
func (f *Finder) trails(due []authority.SpaceID) (trails []trail, width int) {
	for _, space := range due {
		s := f.lost[space]
		_ = f.Node.Graph(space, func(g *authority.Graph) { // Without records there is nothing to check a roster by.
			widenings := s.rounds - 1
			if g.Policy().InForce() {
				widenings -= chosenRounds
			}
			if widenings >= 0 && len(g.Hosts()) > 0 {
				trails = append(trails, trail{space, gate.InsigniaOf(g), s.rosters.Latest(g).ID()})
				width = max(width, peersAsked<<min(widenings, mostWidenings))
			}
		})
	}
	return trails, width
}
