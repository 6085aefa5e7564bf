//go:build unix

package check

import (
	"testing"

	"harborline/internal/authority"
	"harborline/internal/identity"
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
func (s *stage) order(of *item.Item) { s.host.keep(s.erasure(s.owner.Device, item.Listed, of)) }

func (s *stage) erasure(by *identity.Device, extent item.Extent, of *item.Item) *item.Item {
	order := item.Order{Extent: extent, Nonce: of.Nonce, Targets: []item.Target{{ID: of.ID, Parents: of.Parents}}}
	if !extent.Lists() {
		order.Targets = nil
	}
	stamp := item.Stamp{Space: of.Space, Scope: of.Scope, Heads: s.graph.Heads()}
	return must(item.Sign(by, item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: order.Encode()}))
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
		"typed on, and that was reported first, as by a later process": {true, func(s *stage, first *item.Item) *item.Item {
			middle := s.version(s.writer, func(b *item.Body) { b.Nonce, b.Parents = first.Nonce, []item.ID{first.ID} })
			s.writer.keep(middle)
			s.host.keep(middle)
			s.typed(middle, true)
			s.journal.Wrote(Write{Author: middle.Author, Space: middle.Space, Version: middle.ID, TypedOn: first.ID})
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
		"typed on only after its author had ordered it destroyed": {false, func(s *stage, first *item.Item) *item.Item {
			last := s.typed(first, true)
			erasure := s.erasure(s.writer.Device, item.Thinned, last)
			s.writer.keep(erasure)
			s.typed(last, true)
			s.host.keep(erasure)
			return last
		}},
		"asked for, with an order that only links": {false, func(s *stage, first *item.Item) *item.Item {
			s.journal.Erasing(Erasure{Versions: []item.ID{first.ID}})
			s.host.keep(s.erasure(s.owner.Device, item.Missing, first))
			return first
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

func TestAnotherMachinesVersionGoesOnlyOnItsAuthorsOrder(t *testing.T) {
	for _, byAuthor := range []bool{true, false} {
		s := newStage(t)
		remote := &dummy{Device: newDevice()}
		s.admit(remote.Device, authority.Write)
		s.host.catchUp()
		version, signer := s.version(remote), s.owner
		if byAuthor {
			signer = remote
		}
		s.host.keep(version)
		s.host.keep(s.erasure(signer.Device, item.Listed, version))
		s.host.recorder.Audit(replicate.Audit{Kind: replicate.AuditDestroyed, ID: version.ID})
		if r := s.judge()[NothingLost]; (r.Violations == 0) != byAuthor {
			t.Errorf("signed by the author %t: %d violations: %q", byAuthor, r.Violations, r.Notes)
		}
	}
}

// Other machines trust an author's order, so its own must judge it even if no peer there destroys anything.
func TestAnAuthorsOrderIsJudgedWhenItIsSigned(t *testing.T) {
	for _, extent := range []item.Extent{item.Listed, item.Thinned, item.WholeDocument} {
		for _, asked := range []bool{true, false} {
			s := newStage(t)
			version := s.version(s.writer)
			if s.save(s.writer, version); asked {
				s.journal.Erasing(Erasure{Versions: []item.ID{version.ID}})
			}
			s.writer.keep(s.erasure(s.writer.Device, extent, version))
			if r := s.judge()[NothingLost]; (r.Violations == 0) != asked {
				t.Errorf("extent %d, asked for %t: %d violations: %q", extent, asked, r.Violations, r.Notes)
			}
		}
	}
}
