//go:build unix

package check

import (
	"testing"

	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// typed saves a version on another, as an editor does.
func (s *stage) typed(on *item.Item, saved bool) *item.Item {
	it := s.version(s.writer, func(b *item.Body) { b.Nonce, b.Parents = on.Nonce, []item.ID{on.ID} })
	s.writer.keep(it)
	s.host.keep(it)
	s.journal.Wrote(Write{Author: it.Author, Space: it.Space, Version: it.ID, TypedOn: on.ID, Saved: saved})
	return it
}

// order has the host hold an erasure of a version.
func (s *stage) order(of *item.Item) {
	order := item.Order{Extent: item.Listed, Nonce: of.Nonce, Targets: []item.Target{{ID: of.ID, Parents: of.Parents}}}
	stamp := item.Stamp{Space: of.Space, Scope: of.Scope, Heads: s.graph.Heads()}
	s.host.keep(must(item.Sign(s.owner.Device, item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: order.Encode()})))
}

func TestOnlyWhatTheWorkloadGaveUpMayBeDestroyed(t *testing.T) {
	ordered := func(s *stage, it *item.Item) *item.Item { s.order(it); return it }
	for name, c := range map[string]struct {
		allowed bool
		// victim returns what the host destroys.
		victim func(s *stage, first *item.Item) *item.Item
	}{
		"asked for and ordered": {true, func(s *stage, first *item.Item) *item.Item {
			s.journal.Erasing(Erasure{Versions: []item.ID{first.ID}})
			return ordered(s, first)
		}},
		"asked for, with no order": {false, func(s *stage, first *item.Item) *item.Item {
			s.journal.Erasing(Erasure{Versions: []item.ID{first.ID}})
			return first
		}},
		"ordered, but another was asked for": {false, func(s *stage, first *item.Item) *item.Item {
			s.journal.Erasing(Erasure{Versions: []item.ID{s.typed(first, true).ID}})
			return ordered(s, first)
		}},
		"typed on, and that was saved": {true, func(s *stage, first *item.Item) *item.Item {
			middle := s.typed(first, true)
			s.typed(s.typed(middle, false), true)
			return ordered(s, middle)
		}},
		"typed on, and that was never saved": {false, func(s *stage, first *item.Item) *item.Item {
			middle := s.typed(first, true)
			s.typed(middle, false)
			return ordered(s, middle)
		}},
		"typed on only after it was destroyed": {false, func(s *stage, first *item.Item) *item.Item {
			last := ordered(s, s.typed(first, true))
			s.host.recorder.Audit(replicate.Audit{Kind: replicate.AuditDestroyed, ID: last.ID})
			s.typed(last, true)
			return last
		}},
		"the last save": {false, func(s *stage, first *item.Item) *item.Item { return ordered(s, s.typed(first, true)) }},
		"the text that the typing began on": {false, func(s *stage, first *item.Item) *item.Item {
			s.typed(first, true)
			return ordered(s, first)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			first := s.version(s.writer)
			s.save(s.writer, first)
			s.host.recorder.Audit(replicate.Audit{Kind: replicate.AuditDestroyed, ID: c.victim(s, first).ID})
			if r := s.judge()[NothingLost]; (r.Violations == 0) != c.allowed {
				t.Fatalf("%d violations: %q", r.Violations, r.Notes)
			}
		})
	}
}
