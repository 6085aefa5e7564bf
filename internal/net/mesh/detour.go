package mesh

import (
	"context"
	"slices"
	"sync"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// A detour is a splice to a community peer, which then does not see the caller's address. The caller's home peer,
// which knows that address anyway, dials the other and copies frames. It cannot read the one request and reply that they carry.

// AskForRosters puts to each of some peers the queries that are made for it, by a detour and under a throwaway key.
// It returns a page for each query, from each peer that answered them all.
func (m *Mesh) AskForRosters(ctx context.Context, peers []Entry, queries func(to identity.DeviceID) [][]byte) map[identity.DeviceID][][]byte {
	attached := m.resident.current()
	if attached == nil {
		return nil
	}
	return survey(peers, func(peer Seed) (pages [][]byte, err error) {
		for some := range slices.Chunk(queries(peer.Key), maxInquiries) {
			r, err := m.askThrough(ctx, attached.home, peer.Key, &request{Rosters: some})
			if err != nil {
				return nil, err
			}
			if len(r.Pages) != len(some) {
				return nil, errProtocol
			}
			pages = append(pages, r.Pages...)
		}
		return pages, nil
	})
}

func (m *Mesh) askThrough(ctx context.Context, home Seed, to identity.DeviceID, q *request) (*reply, error) {
	carrier, err := m.dialAnonymous(ctx, home)
	if err != nil {
		return nil, err
	}
	defer carrier.Close()
	if _, err := m.over(carrier)(ctx, &request{Detour: &to}); err != nil {
		return nil, err
	}
	c, err := m.config.Endpoint.DialAnonymouslyThrough(ctx, carrier, to)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return m.over(c)(ctx, q)
}

// detour is the home peer's side. It dials only a peer in its directory, at the address that is listed there.
func (r *relay) detour(ctx context.Context, caller *wire.Conn, to identity.DeviceID) {
	listed := r.mesh.directory.view().find(to)
	if listed == nil || listed.Gone {
		_ = send(caller, &reply{Refusal: errAbsent}) // the connection ends either way
		return
	}
	r.admit(&call{caller: caller}, to, func(callToken) { r.carry(ctx, caller, listed.seed()) })
}

func (r *relay) carry(ctx context.Context, caller *wire.Conn, to Seed) {
	ctx, cancel := context.WithTimeout(ctx, serverIdle)
	defer cancel()
	other, err := r.mesh.dialAnonymous(ctx, to)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { other.Close() })
	if send(other, &request{Detoured: true}) != nil {
		return
	}
	r.pumpBothWays(ctx, caller, other)
}

func (r *relay) pumpBothWays(ctx context.Context, caller, other *wire.Conn) {
	var back sync.WaitGroup
	back.Go(func() { r.pump(ctx, caller, other) })
	r.pump(ctx, other, caller)
	back.Wait()
}

// serveDetour is the far end.
func (m *Mesh) serveDetour(ctx context.Context, carrier *wire.Conn) {
	c, err := m.config.Endpoint.AcceptThrough(ctx, carrier, wire.Mesh)
	if err != nil {
		return
	}
	defer c.Close()
	if q, err := receive[request](c); err == nil && len(q.Rosters) <= maxInquiries {
		_ = send(c, &reply{Pages: m.config.ShowRosters(q.Rosters)}) // the asker tries again later
	}
}
