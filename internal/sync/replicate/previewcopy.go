package replicate

import (
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/preview"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// History comes oldest first, so a device that forgot a preview would go back to texts far older than it has shown.
// It therefore stores each document as it was last shown, until the preview is over. These copies are
// not in the index: they are never passed on, built on or given a receipt.
// An empty copy says only that the index is behind, so the document cannot be shown. A damaged one counts as empty.

// shownCopies are the entries in the store that hold one scope's preview.
type shownCopies struct {
	latest map[item.ResourceID]store.Ref
	// replaced wait until there are enough to be worth rewriting their files, or something is erased.
	replaced []store.Ref
}

func (c *shownCopies) set(resource item.ResourceID, ref store.Ref) {
	c.drop(resource)
	collect.Put(&c.latest, resource, ref)
}

func (c *shownCopies) drop(resource item.ResourceID) {
	if ref, stored := c.latest[resource]; stored {
		c.replaced = append(c.replaced, ref)
		delete(c.latest, resource)
	}
}

// removeReplaced has the store remove those, ahead of anything that it is asked to remove later.
func (p *previewed) removeReplaced() {
	if refs := p.copies.replaced; len(refs) > 0 {
		slices.Sort(refs)
		spaceOf(p.scope.Space).n.disk.remove(history.Removal{Refs: refs, Lost: !p.scope.Held})
		p.copies.replaced = nil
	}
}

func (p *previewed) removeCopies() {
	p.copies = shownCopies{replaced: slices.AppendSeq(p.copies.replaced, maps.Values(p.copies.latest))}
	p.removeReplaced()
}

// storeShown stores a document as the preview is about to show it, and reports whether it could.
func (p *previewed) storeShown(resource item.ResourceID) bool {
	return p.storeCopy(resource, p.Export(resource))
}

func (p *previewed) storeCopy(resource item.ResourceID, data []byte) bool {
	s := spaceOf(p.scope.Space)
	mark := flat.AppendKey(flat.AppendKey(flat.AppendKey(layout.Meta(layout.TagShown, s.id, 96), p.scope.ID), p.host), resource)
	ref, err := s.n.disk.append(mark, data)
	if err != nil {
		return false
	}
	if p.copies.set(resource, ref); len(p.copies.replaced) >= maxStateMarks {
		p.removeReplaced()
	}
	return true
}

// emptyCopy gives up a document's copy. An empty one takes its place while the index is behind.
func (p *previewed) emptyCopy(resource item.ResourceID) {
	if d, named := p.Document(resource); named && p.indexed(d) || p.erasedWhole(resource) || !p.storeCopy(resource, nil) {
		p.copies.drop(resource)
	}
}

// unknownHead stands for the heads of a document whose copy is empty. It is never in the index.
var unknownHead item.ID

// showStored goes back to a document's copy, and reports whether that is ahead of the index.
func (p *previewed) showStored(resource item.ResourceID) bool {
	s := spaceOf(p.scope.Space)
	ref, stored := p.copies.latest[resource]
	if !stored || p.erasedWhole(resource) {
		p.copies.drop(resource)
		return false
	}
	data, err := s.n.cfg.Store.Read(ref)
	if err != nil || len(data) == 0 || p.Import(data) != nil || p.lostHead(resource) {
		_ = p.AddPage([]protocol.Previewed{{Resource: resource, Heads: []item.ID{unknownHead}}}) // It is smaller than the copy was.
		collect.Put(&p.doubted, resource, true)
		return true
	}
	d, _ := p.Document(resource)
	unfit := func(id item.ID) bool {
		it := p.Item(id)
		return it == nil && s.Item(id) == nil || it != nil && (p.scope.Condemns(it) || !p.supports(it))
	}
	if p.indexed(d) || slices.ContainsFunc(d.Heads, unfit) {
		p.copies.drop(resource)
		return false
	}
	return true
}

// noteShown reads a copy's mark at the start.
func (ps *previews) noteShown(scope authority.ScopeID, host identity.DeviceID, resource item.ResourceID, ref store.Ref) {
	sc := ps.space.Scope(scope)
	p := ps.open(sc)
	if p.host = host; !sc.Fresh.Previewed {
		sc.Fresh.Previewed = true
		ps.space.loader.retryWaiting() // Vouches may name versions that have yet to come.
	}
	p.copies.set(resource, ref)
}

// resume shows those again, as previews that have lost their host.
func (ps *previews) resume() {
	s := ps.space
	for _, sc := range s.Scopes {
		p := ps.byScope[sc]
		if p == nil {
			continue
		} else if s.graph == nil || !sc.Held {
			p.end()
			continue
		}
		for _, resource := range codec.SortIDs(slices.Collect(maps.Keys(p.copies.latest))) {
			p.fallBack(resource)
		}
		p.removeReplaced()
		p.lapsesAt = s.wakeIn(0)
	}
}

// removeErased comes before an order's targets are destroyed, so that no copy of them is left once it is reported done.
func (ps *previews) removeErased(o *history.Order) {
	p := ps.byScope[o.Entry.Scope]
	switch {
	case p == nil:
	case o.Doc == nil:
		p.removeCopies()
	default:
		if p.storedIsErased(o.Doc.ID) {
			p.emptyCopy(o.Doc.ID)
		}
		p.removeReplaced()
	}
}

func (p *previewed) storedIsErased(resource item.ResourceID) bool {
	ref, stored := p.copies.latest[resource]
	if !stored {
		return false
	}
	var alone preview.Scope
	data, err := spaceOf(p.scope.Space).n.cfg.Store.Read(ref)
	if err != nil || alone.Import(data) != nil {
		return true
	}
	d, _ := alone.Document(resource)
	return slices.ContainsFunc(d.Heads, func(id item.ID) bool { return alone.Item(id) != nil && p.scope.Condemns(alone.Item(id)) })
}
