// Package moves finishes the moves of documents to other scopes. A move makes a copy and then ends the original.
// It ends it only once the copy is saved, so that the loss of this device leaves the document listed somewhere.
package moves

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/local/home"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsave"
	"harborline/internal/app/merging/leftovers"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/content/document"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// lookEvery paces the looks at the moves that no request is waiting for.
const lookEvery = 250 * time.Millisecond

// Move is one whose original has yet to end.
type Move struct {
	From vault.Doc `json:"from"`
	// Seen are the versions that were copied.
	Seen []item.ID `json:"seen"`
	To   vault.Doc `json:"to"`
	Copy item.ID   `json:"copy"`
}

// Open are the moves under way, by their originals. They are stored many at a time, since a folder may have thousands.
type Open struct {
	table home.Table[item.ResourceID, record]
	wake  await.Bell
	// ending and storing keep two callers from doing the same.
	ending  await.Locks[item.ResourceID]
	storing sync.Mutex
	// searched has the IDs of the erased documents whose copies have been looked for since the start.
	searched sync.Map

	mu      sync.Mutex
	moves   map[item.ResourceID]Move
	changed bool
	// unlinked are the moves whose links are yet to be written.
	unlinked []Move
	// planned are the plans of the requests under way, and left those of the last run.
	planned, left map[item.ResourceID]Plan
}

// Load reads the moves that the last run left.
func Load(h *home.Home) (*Open, error) {
	table, err := home.LoadTable[item.ResourceID, record](h, "moves.json")
	if err != nil {
		return nil, err
	}
	o := &Open{table: table, wake: await.NewBell(), moves: map[item.ResourceID]Move{}, planned: map[item.ResourceID]Plan{}, left: map[item.ResourceID]Plan{}}
	for original, r := range table.Get() {
		if r.Move != nil {
			o.moves[original], o.unlinked = *r.Move, append(o.unlinked, *r.Move)
		} else if r.Plan != nil {
			o.left[original] = *r.Plan
		}
	}
	return o, nil
}

func (o *Open) lookup(original item.ResourceID) (Move, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	m, open := o.moves[original]
	return m, open
}

func (o *Open) none() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.moves) == 0
}

func (o *Open) list() []Move {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Values(o.moves))
}

func (o *Open) edit(change func(map[item.ResourceID]Move)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change(o.moves)
	o.changed = true
	o.wake.Ring()
}

// Service finishes moves.
type Service struct {
	Open    *Open
	Settler resolve.Settler

	Life     *lifetime.Lifetime
	Progress *awaitsave.Tracker
}

// CheckFree refuses to move or restore a document that is on its way elsewhere already.
func (s Service) CheckFree(original item.ResourceID) error {
	if s.IsLeaving(original) {
		return schema.Errorf(schema.CodeConflict, "it is being moved already, and stays here until its copy is saved").
			WithHint("`harborline status` shows which peers are in reach")
	}
	return nil
}

// Add takes over a move whose copy has been made.
func (s Service) Add(m Move) {
	s.Open.edit(func(moves map[item.ResourceID]Move) {
		moves[m.From.Resource], s.Open.unlinked = m, append(s.Open.unlinked, m)
	})
}

// Run works until ctx ends.
func (s Service) Run(ctx context.Context) {
	var resuming sync.WaitGroup
	defer resuming.Wait()
	resuming.Go(func() { s.resume(ctx) }) // It may have to fetch content.
	for await.Sleep(ctx, lookEvery) == nil {
		open := s.Open.list()
		for _, m := range open {
			s.Life.LogFailure("finishing a move", s.advance(vault.WatchReads(ctx, s.Settler.Vault), m.From.Resource, false))
		}
		err := s.store(ctx)
		if s.Life.LogFailure("storing moves", err); err == nil && len(open) == 0 {
			select {
			case <-ctx.Done():
			case <-s.Open.wake:
			}
		}
	}
}

// Await waits for a document's end where it was moved from, and returns the state of that.
// While the copy is not saved, the end is only owed, which counts as local.
func (s Service) Await(ctx context.Context, original vault.Doc, b *awaitsave.Batch) schema.State {
	node, wanted := s.Settler.Node, b.Options()
	s.Life.LogFailure("noting the link of a move", s.writeLinks())
	if m, open := s.Open.lookup(original.Resource); open {
		// A caller who waits for less is still spared seeing it in both places, unless the device is offline.
		beyondHere := wanted.Wait != schema.Pending && (wanted.Wait != schema.Local || node.Freshness(m.To.Scope.Space, m.To.Scope.ID).State.Current())
		if beyondHere && !s.mayEnd(m) {
			bounded, cancel := s.Life.Bound(ctx, wanted.Timeout)
			_, _ = node.Writes.Await(bounded, m.To.Scope.Space, m.Copy, replicate.Saved) // advance looks again
			node.AwaitFreshness(bounded, m.From.Scope.Space, m.From.Scope.ID, func(r freshness.Report) bool { return !r.State.InProgress() })
			cancel()
		}
		b.Note(s.advance(context.WithoutCancel(ctx), original.Resource, false))
	}
	if _, open := s.Open.lookup(original.Resource); open {
		if wanted.Wait == schema.Pending {
			return schema.Pending
		} else if err := s.store(context.WithoutCancel(ctx)); err != nil {
			b.Note(err)
			return schema.Pending
		}
		return schema.Local
	}
	end, err := s.Settler.Vault.Stat(original.Scope, original.Resource, item.ID{})
	if err == nil && !end.Deleted {
		err = errors.New("the document has been copied, but could not be ended where it was")
	}
	if b.Note(err); err != nil {
		return schema.Local
	}
	return b.Await(ctx, s.Progress, original.Scope.Space, end.Version)
}

// mayEnd reports whether the copy is as safe as it can be, and no news of the original, such as its erasure, is on its way.
func (s Service) mayEnd(m Move) bool {
	node := s.Settler.Node
	return (node.Writes.State(m.To.Scope.Space, s.awaited(m)) >= replicate.Saved || IsAlone(node, s.Settler.Device, m.To.Scope)) &&
		!node.Freshness(m.From.Scope.Space, m.From.Scope.ID).State.InProgress() && !s.awaitsCopies(m)
}

// awaitsCopies reports whether someone else has deleted or moved the original, and a copy that this bears on is still in motion:
// this device has moved its own on, or news of either may be on its way.
func (s Service) awaitsCopies(m Move) bool {
	v := s.Settler.Vault
	if now, err := v.Stat(m.From.Scope, m.From.Resource, item.ID{}); err != nil || !now.Deleted {
		return false
	}
	return s.IsLeaving(m.To.Resource) || s.awaitsNews(append(v.Trail(m.From).Docs, m.To))
}

func (s Service) awaitsNews(of []vault.Doc) bool {
	return slices.ContainsFunc(of, func(doc vault.Doc) bool { return s.Settler.Node.SpaceFreshness(doc.Scope.Space).State.InProgress() })
}

// awaited returns the version that has to be safe first: the copy or, if that has been erased, the one that is current there.
func (s Service) awaited(m Move) item.ID {
	if fate, _ := s.Settler.Node.Eraser.Fate(m.To.Scope.Space, m.To.Scope.ID, m.To.Resource, m.Copy); fate == replicate.Untouched {
		return m.Copy
	}
	now, _ := s.Settler.Vault.Stat(m.To.Scope, m.To.Resource, item.ID{}) // With none, nothing is saved.
	return now.Version
}

// IsAlone reports whether no other peer may hold a scope, so that nothing written there is ever saved.
func IsAlone(node *replicate.Node, self identity.DeviceID, in vault.Scope) (alone bool) {
	_ = node.Graph(in.Space, func(g *authority.Graph) { // In an unknown space it is not.
		alone = len(g.Hosts()) == 0 && !slices.ContainsFunc(g.Members(), func(device identity.DeviceID) bool {
			return device != self && g.DeviceLevel(device, in.ID) >= authority.Read
		})
	})
	return alone
}

// advance ends a move's original if it is time, or now. It gives the move up if the copy was set aside or lost, or the right to end the original has gone.
func (s Service) advance(ctx context.Context, original item.ResourceID, now bool) error {
	if err := s.Open.ending.Lock(ctx, original); err != nil {
		return err
	}
	defer s.Open.ending.Unlock(original)
	m, open := s.Open.lookup(original)
	if !open {
		return nil
	}
	gone, erased := s.copyIsGone(m)
	if !gone && !now && !s.mayEnd(m) {
		return nil
	} else if !gone || erased {
		if err := s.end(ctx, m); err != nil && !isFinal(err) {
			return err
		}
	}
	s.Open.edit(func(moves map[item.ResourceID]Move) { delete(moves, original) })
	return nil
}

// end can be repeated after a crash.
func (s Service) end(ctx context.Context, m Move) error {
	v, from := s.Settler.Vault, m.From
	if crossed, err := v.AllCrossed(from, m.Seen); crossed || s.crossedErasure(m) {
		return s.giveUp(ctx, m)
	} else if err != nil {
		return err
	}
	now, err := v.Stat(from.Scope, from.Resource, item.ID{})
	switch copied := v.Standings(from.Scope, from.Resource).Of(m.Seen[0]); {
	case errors.Is(err, vault.ErrNotFound) && copied.SetAside(), errors.Is(err, vault.ErrDisputed): // The end waits with it.
	case err != nil:
		return err
	case copied == standing.Declined:
		if err := s.Settler.MendCopy(ctx, from, m.Seen[0], m.To); err != nil {
			return err
		}
	case now.Deleted && now.Action != document.MovedAway && slices.ContainsFunc(m.Seen, func(seen item.ID) bool { return slices.Contains(now.LeftBehind, seen) }):
		way := s.wayOf(m)
		_, err := s.Settler.RemoveCopy(ctx, now, m.Seen, way[len(way)-1].To, false) // What was copied waits for review where it is.
		return err
	}
	if gone, _ := s.copyIsGone(m); !gone && IsAlone(s.Settler.Node, s.Settler.Device, m.To.Scope) { // The end must not leave this device ahead of the copy's reaching its disk.
		if _, err := s.Settler.Node.Writes.Await(ctx, m.To.Scope.Space, s.awaited(m), replicate.Local); err != nil {
			return err
		}
	}
	ends := s.Settler.EndsOf(from)
	ended, repeated := ends[m.To.Resource]
	if !repeated {
		s.Life.LogFailure("noting a move", leftovers.NoteMover(v, from.Scope))
		copied, _ := v.Stat(m.To.Scope, m.To.Resource, m.Copy) // If it has been erased, the end is dated now.
		if ended, err = v.EndMove(ctx, from, m.Seen, m.To.Resource, copied.Written, len(ends) > 0); err != nil {
			return err
		}
	}
	if err := s.MeetRivals(ctx, m); err != nil {
		return err
	}
	if s.Settler.Node.Eraser.WasErased(m.To.Scope.Space, m.To.Scope.ID, m.To.Resource) {
		s.Life.LogFailure("noting an erased document's history", leftovers.Note(v, from, leftovers.History))
	} else if s.wasErased(m.To, m.Copy) {
		s.Life.LogFailure("noting an erased text", leftovers.NoteText(v, ended))
	}
	// What fails here stays for review.
	s.Life.LogFailure("moving concurrent versions", s.Settler.Follow(ctx, from.Scope, from.Resource, func(vault.Entry) bool { return true }))
	return nil
}

// store makes the plans and the open moves durable, after the versions that began and ended them.
func (s Service) store(ctx context.Context) error {
	o := s.Open
	o.storing.Lock()
	defer o.storing.Unlock()
	s.Life.LogFailure("noting the link of a move", s.writeLinks())
	o.mu.Lock()
	changed, moves := o.changed, map[item.ResourceID]record(nil)
	if o.changed = false; changed {
		moves = o.records()
	}
	o.mu.Unlock()
	if !changed || len(moves)+len(o.table.Get()) == 0 {
		return nil
	}
	err := s.Settler.Node.Sync(ctx)
	if err == nil {
		err = o.table.Edit(func(stored map[item.ResourceID]record) error {
			clear(stored)
			maps.Copy(stored, moves)
			return nil
		})
	}
	if err != nil {
		o.edit(func(map[item.ResourceID]Move) {})
	}
	return err
}
