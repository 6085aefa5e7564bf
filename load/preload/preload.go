// Package preload writes the spaces and documents of a run's start straight into
// the stores of one machine's peers. Every machine seals the same bytes from the
// seed, so nothing but names and envelopes has to cross the network in set-up.
package preload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"harborline/internal/content/seal"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/load/check"
	"harborline/load/plan"
)

// Peer is a peer that has a home and is not running.
type Peer struct {
	ID     plan.PeerID
	Home   string
	Spaces []plan.SpaceID
}

// target is a peer whose store is open.
type target struct {
	id       plan.PeerID
	device   *identity.Device
	store    *store.Store
	node     *replicate.Node
	recorder *check.Recorder
}

// Load fills the peers' stores, and returns the version of each write that one of
// them holds. Nothing else in the process may use crypto/rand meanwhile.
func Load(ctx context.Context, p *plan.Plan, journal *check.Journal, peers []Peer) (versions map[plan.WriteID]*item.Item, err error) {
	bySpace := map[plan.SpaceID][]*target{}
	for _, local := range peers {
		t, failure := open(p, journal, local)
		if failure != nil {
			return nil, fmt.Errorf("peer %d: %w", local.ID, failure)
		}
		defer func() { err = errors.Join(err, t.close()) }()
		for _, space := range local.Spaces {
			bySpace[space] = append(bySpace[space], t)
		}
	}
	versions = map[plan.WriteID]*item.Item{}
	content := plan.NewContent(p, check.Marker)
	for _, id := range slices.Sorted(maps.Keys(bySpace)) {
		s := &space{plan: p, content: content, id: id, targets: bySpace[id], versions: versions}
		if err := s.load(ctx); err != nil {
			return nil, fmt.Errorf("space %d: %w", id+1, err)
		}
	}
	return versions, nil
}

func open(p *plan.Plan, journal *check.Journal, local Peer) (_ *target, err error) {
	t := &target{id: local.ID, device: p.Device(local.ID)}
	t.recorder = journal.Start(t.device.ID(), check.Life{Community: p.Community(t.id)})
	if t.store, err = store.Open(t.recorder.FS(store.OS), peer.StoreDir(local.Home)); err != nil {
		return nil, err
	}
	t.node, err = replicate.Open(replicate.Config{Device: t.device, Store: t.store, Community: p.Community(t.id), Audit: t.recorder.Audit})
	if err != nil {
		return nil, errors.Join(err, t.store.Close())
	}
	return t, nil
}

func (t *target) close() error {
	_, err := t.store.Sync()
	if err = errors.Join(err, t.store.Close()); err == nil {
		t.recorder.Stop()
	}
	return err
}

// space loads one space into the peers that have it.
type space struct {
	plan     *plan.Plan
	content  *plan.Content
	id       plan.SpaceID
	targets  []*target
	versions map[plan.WriteID]*item.Item

	founding   *plan.Founding
	owner      plan.PeerID
	publishing *seal.Secret
}

func (s *space) load(ctx context.Context) (err error) {
	if s.founding, err = s.plan.Found(s.id); err != nil {
		return err
	}
	records, err := s.founding.Records()
	if err != nil {
		return err
	}
	id, planned := s.founding.Space(), s.plan.Spaces[s.id]
	for _, t := range s.targets {
		if err := errors.Join(t.node.AddRecords(records), t.node.Cuts.Release(id)); err != nil {
			return err
		}
	}
	s.owner = s.plan.FirstDevice(planned.Owner)
	seeded(s.plan.Seed("publishing", int(s.id)), func() {
		s.publishing = seal.Domain{Purpose: seal.ForPublishing, Space: id, Scope: id.Root()}.NewSecret()
	})
	for _, scope := range append([]plan.ScopeID{planned.Root, planned.Public}, planned.Groups...) {
		if err := s.loadScope(ctx, scope); err != nil {
			return err
		}
	}
	for _, t := range s.targets {
		if t.id == s.owner {
			err = errors.Join(err, vault.New(vault.Config{Device: t.device, Node: t.node}).AdoptPublishing(id, s.publishing))
		}
		err = errors.Join(err, t.store.Flush())
	}
	return err
}

func (s *space) loadScope(ctx context.Context, id plan.ScopeID) error {
	graph := s.founding.Graph()
	w := &writer{space: s, stamp: item.Stamp{Space: graph.Space(), Scope: s.founding.ScopeID(id), Heads: graph.Heads()}}
	w.holders = slices.DeleteFunc(slices.Clone(s.targets), func(t *target) bool {
		return !gate.Holds(graph, t.device.ID(), w.stamp.Scope)
	})
	if len(w.holders) == 0 {
		return nil
	}
	if !s.plan.Scopes[id].Public {
		if err := w.makeEpoch(id); err != nil {
			return err
		}
	}
	for _, write := range s.plan.Scopes[id].Writes {
		if s.plan.Writes[write].Kind != plan.Preloaded {
			break
		}
		if err := errors.Join(w.write(write), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}
