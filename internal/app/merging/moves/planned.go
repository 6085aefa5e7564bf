package moves

import (
	"context"
	"crypto/sha256"
	"io"
	"slices"
	"sync"
	"time"

	"harborline/internal/app/merging/leftovers"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
)

// A copy can reach the disk before its move does. So what is about to be moved is stored first, and the next start looks for those copies.

// recheckRightEvery is how often a plan that waits for its scope asks whether this device may still write there.
const recheckRightEvery = time.Minute

// Plan is a move whose copy may or may not have been made.
type Plan struct {
	From vault.Doc   `json:"from"`
	To   vault.Scope `json:"to"`
	Path string      `json:"path"`
	// Seen is the version that is copied, where the copy will not show that: it is public, or cleaned. Cleaned is then the SHA-256 of its bytes.
	Seen    item.ID           `json:"seen,omitzero"`
	Cleaned [sha256.Size]byte `json:"cleaned,omitzero"`
}

// record is all that is stored of an original.
type record struct {
	Move *Move `json:"move,omitempty"`
	Plan *Plan `json:"plan,omitempty"`
}

// records needs the lock. A move takes the place of its plan.
func (o *Open) records() map[item.ResourceID]record {
	all := map[item.ResourceID]record{}
	for _, plans := range []map[item.ResourceID]Plan{o.left, o.planned} {
		for original, p := range plans {
			all[original] = record{Plan: &p}
		}
	}
	for original, m := range o.moves {
		all[original] = record{Move: &m}
	}
	return all
}

// Announce stores some plans, unless a request for a whole folder has. Call done once their copies have been added, or have failed.
func (s Service) Announce(ctx context.Context, plans ...Plan) (done func(), _ error) {
	o := s.Open
	var added []item.ResourceID
	o.mu.Lock()
	for _, p := range plans {
		if o.planned[p.From.Resource] != p {
			o.planned[p.From.Resource], o.changed, added = p, true, append(added, p.From.Resource)
		}
	}
	o.mu.Unlock()
	if len(added) == 0 {
		return func() {}, nil
	}
	return func() {
		o.edit(func(map[item.ResourceID]Move) {
			for _, original := range added {
				delete(o.planned, original)
			}
		})
	}, s.store(ctx)
}

// resume opens the moves that the last run planned and made copies for. A copy can also reach a host before it reaches this disk.
// So a plan without one is kept until the scope that it was for has caught up.
func (s Service) resume(ctx context.Context) {
	started, byScope := time.Now(), map[vault.Scope][]Plan{}
	s.Open.mu.Lock()
	for _, p := range s.Open.left {
		byScope[p.To] = append(byScope[p.To], p)
	}
	s.Open.mu.Unlock()
	var waiting sync.WaitGroup
	defer waiting.Wait()
	for to, plans := range byScope {
		if plans = s.openCarriedOut(ctx, to, plans, time.Time{}); len(plans) == 0 {
			continue
		}
		waiting.Go(func() {
			if s.awaitCopies(ctx, to); ctx.Err() == nil {
				s.dropPlans(ctx, s.openCarriedOut(ctx, to, plans, started))
			}
		})
	}
}

// awaitCopies waits until this device has all that it may have written to a scope, or can get no more of it.
func (s Service) awaitCopies(ctx context.Context, to vault.Scope) {
	node := s.Settler.Node
	for ctx.Err() == nil && !node.Freshness(to.Space, to.ID).State.Current() && !IsAlone(node, s.Settler.Device, to) {
		writes := false
		_ = node.Graph(to.Space, func(g *authority.Graph) { writes = g.DeviceLevel(s.Settler.Device, to.ID) >= authority.Write }) // In an unknown space it may not.
		if !writes {
			return
		}
		bounded, cancel := context.WithTimeout(ctx, recheckRightEvery)
		node.AwaitFreshness(bounded, to.Space, to.ID, func(r freshness.Report) bool { return r.State.Current() })
		cancel()
	}
}

// openCarriedOut opens the moves of those plans whose copies are here, and returns the others. With a time, only copies from before it count.
func (s Service) openCarriedOut(ctx context.Context, to vault.Scope, plans []Plan, before time.Time) (rest []Plan) {
	begun := s.begunIn(to)
	for _, p := range plans {
		candidates := slices.DeleteFunc(slices.Clone(begun[p.Path]), func(doc begunDocument) bool { return !before.IsZero() && doc.first.Written.After(before) })
		m, found := s.carriedOut(ctx, p, candidates)
		if !found || ctx.Err() != nil {
			rest = append(rest, p)
			continue
		}
		s.Open.edit(func(moves map[item.ResourceID]Move) {
			delete(s.Open.left, p.From.Resource)
			if _, open := moves[p.From.Resource]; !open {
				moves[p.From.Resource], s.Open.unlinked = m, append(s.Open.unlinked, m)
			}
		})
	}
	return rest
}

// dropPlans forgets those of the last run that made no copy, unless the search was cut short.
func (s Service) dropPlans(ctx context.Context, plans []Plan) {
	if ctx.Err() == nil {
		s.Open.edit(func(map[item.ResourceID]Move) {
			for _, p := range plans {
				delete(s.Open.left, p.From.Resource)
			}
		})
	}
}

// begunDocument is a listed document whose first version this device wrote.
type begunDocument struct {
	first   vault.Entry
	current item.ID
}

// begunIn returns those of a scope, by the path that they began with. A colleague may have renamed a copy since.
func (s Service) begunIn(in vault.Scope) map[string][]begunDocument {
	listing, err := s.Settler.Vault.List(in)
	s.Life.LogFailure("looking for the copies of unfinished moves", err)
	begun := map[string][]begunDocument{}
	for _, doc := range listing.Entries {
		if first, is := s.begunHere(doc); is {
			begun[first.Path] = append(begun[first.Path], begunDocument{first, doc.Version})
		}
	}
	return begun
}

// carriedOut returns the move of a plan, if one of some documents is its copy.
func (s Service) carriedOut(ctx context.Context, p Plan, candidates []begunDocument) (Move, bool) {
	v := s.Settler.Vault
	for _, doc := range candidates {
		to := vault.Doc{Scope: p.To, Resource: doc.first.Resource}
		switch {
		case p.To.ID != p.To.Space.Public() && leftovers.MayBe(v, to, leftovers.Copy): // An earlier move made it, and was called off.
		case p.Seen == item.ID{}:
			if m, found := s.moveThatMade(ctx, p.From, doc.first, doc.current); found {
				return m, true
			}
		case s.hasPlannedBytes(ctx, p, doc.first):
			original, err := v.Stat(p.From.Scope, p.From.Resource, item.ID{})
			return Move{From: p.From, Seen: []item.ID{p.Seen}, To: to, Copy: doc.first.Version}, err == nil && !original.Deleted
		}
	}
	return Move{}, false
}

// hasPlannedBytes reports whether a version is known to be the public or cleaned copy that a plan was for.
func (s Service) hasPlannedBytes(ctx context.Context, p Plan, copied vault.Entry) bool {
	v := s.Settler.Vault
	if origin, err := v.Origin(copied); err != nil || origin != p.From.Resource && p.To.ID != p.To.Space.Public() {
		return false
	} else if p.Cleaned == [sha256.Size]byte{} {
		seen, err := v.Stat(p.From.Scope, p.From.Resource, p.Seen)
		return err == nil && s.Settler.SameBytes(ctx, seen, copied)
	}
	hash := sha256.New()
	content, err := v.Open(copied.Scope, copied.Resource, copied.Version)
	if err == nil {
		_, err = io.Copy(hash, content)
	}
	return err == nil && [sha256.Size]byte(hash.Sum(nil)) == p.Cleaned
}
