package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
)

// erasure is one that a user asked for: of a version, or of its whole document.
type erasure struct {
	by    *peer
	of    *write
	whole bool
	// covers are the versions that it must destroy.
	covers []item.ID
	items  []item.ID
	// confirmed is set once its author's peer has said so.
	confirmed bool
	// onOneHost is set if that took a single host, whose disk can then take it along.
	onOneHost bool
}

func (s *space) tryErase(by *peer, of *write, whole bool) (x *erasure, err error) {
	defer by.settle()
	x = &erasure{by: by, of: of, whole: whole, covers: []item.ID{of.entry.Version}}
	if whole {
		x.covers = nil
		for _, r := range by.node.Reader.History(s.id, of.entry.Resource) {
			x.covers = append(x.covers, r.ID)
		}
		x.items, err = by.vault.EraseDocument(s.w.t.Context(), of.entry.Scope, of.entry.Resource)
	} else {
		x.items, err = by.vault.EraseVersions(s.w.t.Context(), of.entry.Scope, of.entry.Resource, x.covers)
	}
	if len(x.items) > 0 {
		s.w.logf("%s erases %.6s by %.6s, whole: %t", by, of.entry.Version, x.items, whole)
		s.erasures = append(s.erasures, x)
	}
	return x, err
}

// checkNotDestroyed follows the storing of an item. It also notes what an erasure lists.
func (p *peer) checkNotDestroyed(a replicate.Audit) {
	if p.destroyed[a.ID] == a.Scope {
		p.w.t.Fatalf("%s took %.6s again after it had destroyed it", p.name, a.ID)
	}
	if a.Item != nil {
		p.w.items[a.ID] = a.Item
	}
	if a.Item != nil && a.Item.Kind == item.Erasure {
		order, _ := item.ParseOrder(a.Item.Sealed)
		for _, target := range order.Targets {
			p.w.erasable[target.ID] = true
		}
	}
}

// checkLapse lets a device take back what an erasure destroyed, unless it has had the report of a host or an admin who still is one.
func (p *peer) checkLapse(a replicate.Audit) {
	g, x := p.graphs[a.Space], p.w.items[a.ID]
	for id, report := range p.w.items {
		if p.stored[id] != 0 && backs(g, report, x) {
			p.w.t.Fatalf("%s let the erasure %.6s lapse", p, a.ID)
		}
	}
	maps.DeleteFunc(p.destroyed, func(id item.ID, _ authority.ScopeID) bool { return names(x, p.w.items[id]) })
}

// names reports whether an erasure asks for an item to be destroyed.
func names(erasure, it *item.Item) bool {
	order, _ := item.ParseOrder(erasure.Sealed)
	switch {
	case it == nil || it.Scope != erasure.Scope || order.Extent == item.Missing:
		return false
	case order.Extent == item.WholeScope:
		return true
	}
	return order.Nonce == it.Nonce && (order.Extent == item.WholeDocument || slices.ContainsFunc(order.Targets, func(t item.Target) bool { return t.ID == it.ID }))
}

func (s *space) erase(by *peer, of *write, whole bool) *erasure {
	s.w.t.Helper()
	x, err := s.tryErase(by, of, whole)
	s.w.must(err)
	return x
}

func (x *erasure) progress() replicate.Progress {
	if x.by.running() {
		for _, p := range x.by.node.Eraser.Erasures(x.of.entry.Scope.Space) {
			if p.Erasure == x.items[0] {
				return p
			}
		}
	}
	return replicate.Progress{}
}

func (x *erasure) isConfirmed() bool {
	if !x.confirmed {
		p := x.progress()
		x.confirmed, x.onOneHost = p.Confirmed, p.Hosts == 1
	}
	return x.confirmed
}

// erasedOn reports whether a user asked to erase a write, and a peer holds that erasure and has acted on it.
func (s *space) erasedOn(p *peer, wr *write) bool {
	version := s.w.items[wr.entry.Version]
	fate, _ := p.node.Eraser.Fate(s.id, wr.entry.Scope.ID, wr.entry.Resource, wr.entry.Version)
	return fate == replicate.Erased && slices.ContainsFunc(s.erasures, func(x *erasure) bool {
		asked := slices.Contains(x.covers, version.ID) || x.whole && x.of.entry.Resource == version.Resource
		return asked && slices.ContainsFunc(x.items, func(id item.ID) bool { return p.has(s.id, id) && names(s.w.items[id], version) })
	})
}

// erasedByThoseWhoLeft reports whether a user asked to erase a write, and a host carried that out while the user still had the right.
// If every such host has since left or lost its disk, the rest may never hear of the erasure or may not adopt it.
func (s *space) erasedByThoseWhoLeft(wr *write) bool {
	g := s.owner.graphs[s.id]
	return slices.ContainsFunc(s.erasures, func(x *erasure) bool {
		order := s.w.items[x.items[0]]
		if order == nil || !slices.Contains(x.covers, wr.entry.Version) || s.owner.has(s.id, order.ID) && !s.outlivedItsBackers(x) {
			return false
		}
		done := false
		for _, report := range s.w.items {
			if host := s.w.byID[report.Author]; report.Kind == item.Erased && slices.Contains(report.Needs, order.ID) && host.community {
				if backs(g, report, order) && host.disks == 0 {
					return false
				}
				done = done || g.Entitled(order.Author, order.Scope, authority.Write, order.Grants, report.Heads)
			}
		}
		return done
	})
}

// knownToLackContent reports whether a write that a peer cannot read was never called saved, and the peer says why.
func (wr *write) knownToLackContent(on *peer, failure error) bool {
	space := wr.entry.Scope.Space
	return errors.Is(failure, replicate.ErrContentGone) && !wr.isSaved() && on.node.Eraser.InDoubt(space, wr.entry.Version) && on.node.Writes.State(space, wr.entry.Version) < replicate.Saved
}

// unfinishedErasure describes a confirmed erasure that some peer has not carried out, if there is one.
func (s *space) unfinishedErasure() string {
	for _, x := range s.erasures {
		if !x.isConfirmed() || x.onOneHost && slices.ContainsFunc(s.appointed, func(host *peer) bool { return host.disks > 0 }) || s.outlivedItsBackers(x) {
			continue
		}
		for _, p := range s.w.peers {
			if p.node != nil && !p.hostile && slices.ContainsFunc(x.covers, func(id item.ID) bool { return p.has(s.id, id) }) {
				return fmt.Sprintf("%s still has what %.6s erased", p, x.items)
			}
		}
		if waiting := x.progress().Waiting; len(waiting) > 0 {
			return fmt.Sprintf("%s has not reported %.6s", s.w.byID[waiting[0]], x.items)
		}
	}
	return ""
}

// outlivedItsBackers reports whether an erasure's signer has lost the right, and no present host or admin ever said
// that it had carried it out. Nobody may then adopt it, and the peers must only agree.
func (s *space) outlivedItsBackers(x *erasure) bool {
	g, order := s.owner.graphs[s.id], s.w.items[x.items[0]]
	if g.Entitled(order.Author, order.Scope, authority.Write, order.Grants, g.Heads()) {
		return false
	}
	for _, report := range s.w.items {
		if backs(g, report, order) {
			return false
		}
	}
	return true
}

// backs reports whether an item is the report of an erasure, by a host or an admin who still is one.
func backs(g *authority.Graph, report, erasure *item.Item) bool {
	has := func(level authority.Level) bool {
		return g.Entitled(report.Author, erasure.Scope, level, report.Grants, g.Heads())
	}
	return report.Kind == item.Erased && slices.Contains(report.Needs, erasure.ID) && (g.IsHost(report.Author) && has(authority.Hold) || has(authority.Admin))
}

// edit writes a version that shares most of its chunks with another.
func (s *space) edit(by *peer, base *write) (*write, error) {
	content := slices.Clone(base.content)
	for i, at := 0, s.w.rand.IntN(len(content)); i < 8 && at+i < len(content); i++ {
		content[at+i] = byte(s.w.rand.Uint32())
	}
	return s.tryPut(by, base.entry.Scope.ID, base.entry.Path, content)
}

// rename writes a version that has no bytes of its own.
func (s *space) rename(by *peer, of *write, path string) (*write, error) {
	defer by.settle()
	in := of.entry.Scope
	entry, err := by.vault.Amend(s.w.t.Context(), in, vault.Write{Resource: of.entry.Resource, Parents: []item.ID{of.entry.Version}, Path: path})
	if err != nil {
		return nil, err
	}
	s.w.logf("%s renames %.6s as %.6s", by, of.entry.Version, entry.Version)
	wr := &write{author: by, entry: entry, content: of.content}
	s.writes = append(s.writes, wr)
	return wr, nil
}

func playErasing(t *testing.T, seed uint64) {
	t.Helper()
	r := newSchedule(t, seed, int(seed%3/2), pace(seed%2))
	if r.erasing = true; seed%4 == 0 {
		r.people[len(r.people)-1].setBudget(400_000)
	}
	r.play()
}

// editOrErase adds to a schedule versions that share chunks, and erasures of those and of whole documents.
func (r *schedule) editOrErase() {
	w := r.w
	for _, x := range r.erasures {
		x.isConfirmed()
	}
	actor := pick(w, r.people)
	if len(r.writes) == 0 || !actor.running() {
		return
	}
	recent := pick(w, r.writes[max(0, len(r.writes)-6):])
	switch n := w.rand.IntN(20); {
	case n < 2:
		_, _ = r.tryWrite(actor, r.root, fmt.Sprint("story", w.rand.IntN(3)), pick(w, []int{60_000, 60_000, 400_000}))
	case n < 10:
		_, _ = r.edit(actor, recent)
	case n < 16:
		if by := pick(w, []*peer{actor, recent.author, r.owner}); by.running() {
			_, _ = r.tryErase(by, recent, n == 15)
		}
	case n < 18:
		_, _ = r.rename(actor, recent, fmt.Sprint("renamed", w.rand.IntN(1000)))
	}
}
