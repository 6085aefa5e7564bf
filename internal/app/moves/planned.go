package moves

import (
	"context"
	"maps"
	"slices"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// A copy can reach the disk before its move does. So what is about to be moved is stored first, and the next start looks for those copies.

// Plan is a move whose copy may or may not have been made.
type Plan struct {
	From vault.Doc   `json:"from"`
	To   vault.Scope `json:"to"`
	Path string      `json:"path"`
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

// resume opens the moves that the last run planned and made copies for.
func (s Service) resume(ctx context.Context) {
	o := s.Open
	o.mu.Lock()
	left := slices.Collect(maps.Values(o.left))
	o.mu.Unlock()
	for _, p := range left {
		m, _, found := s.Abandoned(ctx, p.From, p.To, p.Path)
		if ctx.Err() != nil {
			return
		}
		o.edit(func(moves map[item.ResourceID]Move) {
			delete(o.left, p.From.Resource)
			if _, open := moves[p.From.Resource]; found && !open {
				moves[p.From.Resource] = m
			}
		})
	}
}
