package machine

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"runtime/debug"
	"slices"
	"sync"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/load/check"
	"harborline/load/plan"
	"harborline/load/preload"
	"harborline/load/worker"
)

// hasHost reports whether the machine runs a community peer. If not, it need not work out where spaces are placed.
func (m *machine) hasHost() bool { return len(m.peers) > 0 && m.plan.Community(m.peers[0]) }

// spacesAtStart returns the spaces of each local peer.
func (m *machine) spacesAtStart(ctx context.Context) (map[plan.PeerID][]plan.SpaceID, error) {
	p := m.plan
	spaces := map[plan.PeerID][]plan.SpaceID{}
	all := make([]plan.SpaceID, len(p.Spaces))
	for i := range all {
		all[i] = plan.SpaceID(i)
	}
	var mu sync.Mutex
	return spaces, inParallel(ctx, all, func(_ context.Context, space plan.SpaceID) error {
		peers := p.Readers(p.Spaces[space].Root, plan.SetUp)
		if m.hasHost() {
			peers = append(peers, p.Hosts(space)...)
		}
		mu.Lock()
		defer mu.Unlock()
		for _, id := range peers {
			if m.layout.Machine(id) == m.Index {
				spaces[id] = append(spaces[id], space)
			}
		}
		return nil
	})
}

func (m *machine) importRecords(ctx context.Context, clients map[plan.PeerID]*client.Client) error {
	spaces, err := m.spacesAtStart(ctx)
	if err != nil {
		return err
	}
	texts := map[plan.SpaceID]*[]byte{}
	for _, ids := range spaces {
		for _, space := range ids {
			texts[space] = new([]byte)
		}
	}
	err = inParallel(ctx, slices.Sorted(maps.Keys(texts)), func(_ context.Context, space plan.SpaceID) error {
		founding, err := m.plan.Found(space)
		if err != nil {
			return err
		}
		records, err := founding.Records()
		for _, record := range records {
			*texts[space] = append(base64.StdEncoding.AppendEncode(*texts[space], record.Bytes()), '\n')
		}
		return err
	})
	if err != nil {
		return err
	}
	// Community peers come first, so that a device's hosts know the space when it calls.
	devices, _ := slices.BinarySearch(m.peers, plan.PeerID(m.Workload.CommunityPeers))
	for _, peers := range [][]plan.PeerID{m.peers[:devices], m.peers[devices:]} {
		err := inParallel(ctx, peers, func(ctx context.Context, id plan.PeerID) error {
			var parts []io.Reader
			for _, space := range spaces[id] {
				parts = append(parts, bytes.NewReader(*texts[space]))
			}
			if len(parts) == 0 {
				return nil
			}
			defer clients[id].Close()
			imported, err := clients[id].ImportRecords(ctx, io.MultiReader(parts...))
			// A host does not serve imported records until another peer vouches for them, and none can yet.
			for i := 0; err == nil && m.plan.Community(id) && i < len(imported.Spaces); i++ {
				err = clients[id].Release(ctx, imported.Spaces[i])
			}
			if err != nil {
				return fmt.Errorf("peer %d: %w", id, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// nameScopes has each local owner name its spaces and groups, as creating them would have.
func (m *machine) nameScopes(ctx context.Context, clients map[plan.PeerID]*client.Client) error {
	p := m.plan
	var spaces []plan.SpaceID
	for id, space := range p.Spaces {
		if clients[p.FirstDevice(space.Owner)] != nil {
			spaces = append(spaces, plan.SpaceID(id))
		}
	}
	return inParallel(ctx, spaces, func(ctx context.Context, id plan.SpaceID) error {
		founding, err := p.Found(id)
		if err != nil {
			return err
		}
		space := p.Spaces[id]
		owner := clients[p.FirstDevice(space.Owner)]
		defer owner.Close()
		for _, scope := range append([]plan.ScopeID{space.Root}, space.Groups...) {
			if _, err := owner.Rename(ctx, founding.Scope(scope), fmt.Sprintf("%s-scope-%d", check.Marker, scope)); err != nil {
				return fmt.Errorf("space %d: %w", id+1, err)
			}
		}
		return nil
	})
}

// fillStores makes the peers' homes, with all their records and documents.
func (m *machine) fillStores(ctx context.Context) (map[plan.WriteID]*item.Item, error) {
	spaces, err := m.spacesAtStart(ctx)
	if err != nil {
		return nil, err
	}
	var peers []preload.Peer
	for _, id := range m.peers {
		if _, err := worker.MakeHome(m.dirs.Home(id), m.plan.Keys, id, m.plan.Peers[id].Person, m.Workload.Settings(int(id)), true); err != nil {
			return nil, err
		}
		peers = append(peers, preload.Peer{ID: id, Home: m.dirs.Home(id), Spaces: spaces[id]})
	}
	defer debug.FreeOSMemory()
	return preload.Load(ctx, m.plan, m.journal, peers)
}

// preload has each local owner write those of its documents that are not yet loaded, and returns all by author.
func (m *machine) preload(ctx context.Context, clients map[plan.PeerID]*client.Client, loaded map[plan.WriteID]*item.Item) (map[plan.PeerID][]*worker.Draft, error) {
	writer := worker.NewWriter(m.plan, m.journal)
	var writes []plan.WriteID
	for id, w := range m.plan.Writes {
		if w.Kind == plan.Preloaded && clients[w.Author] != nil {
			writes = append(writes, plan.WriteID(id))
		}
	}
	drafts := map[plan.PeerID][]*worker.Draft{}
	var mu sync.Mutex
	return drafts, inParallel(ctx, writes, func(ctx context.Context, id plan.WriteID) error {
		author := m.plan.Writes[id].Author
		draft, err := writer.Draft(id)
		if err != nil {
			return err
		}
		defer clients[author].Close()
		if version := loaded[id]; version != nil {
			err = draft.Loaded(version)
		} else {
			err = draft.Commit(ctx, clients[author], client.Local, stallLimit)
		}
		if err != nil {
			return fmt.Errorf("peer %d: %w", author, err)
		}
		mu.Lock()
		defer mu.Unlock()
		drafts[author] = append(drafts[author], draft)
		return nil
	})
}
