package mesh

import (
	"context"
	"slices"

	"harborline/internal/base/await"
	"harborline/internal/net/wire"
)

// HomesAreSilent reports whether every peer that this device could attach to, or get a directory from, has let a call go unanswered.
// It runs beside a wait for word from a home peer, and calls nobody if ctx ends promptly. That wait rests on the search
// for a home peer, which takes several timeouts in a row where peers hang. These calls take about one.
func (m *Mesh) HomesAreSilent(ctx context.Context) bool {
	if await.Sleep(ctx, m.timing.hedge) != nil {
		return false
	}
	homes := m.directory.view().window(m.person())
	peers := slices.Clone(homes)
	for _, seed := range m.seeds.all() {
		if !slices.Contains(peers, seed) {
			peers = append(peers, seed)
		}
	}
	_, err := canvass[*wire.Conn]{
		peers:  peers,
		width:  homeWindow,
		enough: func(answers []*wire.Conn) bool { return len(answers) > 0 },
		try: func(ctx context.Context, peer Seed) (c *wire.Conn, err error) {
			if slices.Contains(homes, peer) && m.caution(peer.Key) != Openly {
				c, err = m.dialCovered(ctx, peer, wire.Mesh)
			} else {
				c, err = m.dialAnonymous(ctx, peer)
			}
			if err == nil {
				c.Close()
			}
			return c, err
		},
	}.run(ctx, m.timing.hedge)
	return err != nil && ctx.Err() == nil
}
