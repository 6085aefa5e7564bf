package replicate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/preview"
	"harborline/internal/sync/protocol"
)

// Latest reads what exists now. It is [Reader] for one who shows documents: where a host has
// previewed one whose history is still on its way, it answers from the preview.
type Latest struct{ node *Node }

// ErrHistoryToCome reports a document that can be read, but whose earlier versions are not all here.
var ErrHistoryToCome = errors.New("its history is still on its way")

// naming returns the preview that names a document, or nil.
func (n *Node) naming(space authority.SpaceID, resource item.ResourceID) *previewed {
	if s := n.spaces[space]; s != nil {
		for sc, p := range s.previews.byScope {
			if _, named := p.Document(resource); named && sc.Held {
				return p
			}
		}
	}
	return nil
}

// describe returns a document as it was previewed, unless the index speaks for it.
func (p *previewed) describe(resource item.ResourceID) (Document, bool) {
	d, named := p.Document(resource)
	if !named || p.indexed(d) {
		return Document{}, false
	}
	doc := Document{Resource: resource, Scope: p.scope.ID, Versions: int(d.Versions), SetAside: int(d.SetAside),
		Disputed: slices.Clone(d.Disputed), Partial: true, Pinned: p.scope.Space.Blobs.Pinned[resource], Previewed: true}
	if !p.doubted[resource] {
		doc.Heads = slices.Clone(d.Heads)
	}
	return doc, true
}

// Document returns one resource, if it has a version.
func (lt *Latest) Document(space authority.SpaceID, resource item.ResourceID) (Document, bool) {
	n := lt.node
	n.lock()
	defer n.unlock()
	if p := n.naming(space, resource); p != nil {
		if doc, ok := p.describe(resource); ok {
			return doc, true
		}
	}
	if d := n.history.OpenDocument(space, resource); d != nil {
		return describeDocument(d), true
	}
	return Document{}, false
}

// Documents lists the resources of a scope that have a version.
func (lt *Latest) Documents(space authority.SpaceID, in authority.ScopeID) (list []Document) {
	n := lt.node
	// The preview comes first, since documents pass from there to the index.
	var named []item.ResourceID
	previewed := map[item.ResourceID]bool{}
	n.inPages(func(from int) bool {
		sc := n.history.OpenScope(space, in)
		if sc == nil || spaceOf(sc.Space).previews.of(sc) == nil {
			return false
		}
		p := spaceOf(sc.Space).previews.of(sc)
		if from == 0 {
			named = slices.Clone(p.Resources())
		}
		for _, resource := range pageOf(named, from) {
			if doc, ok := p.describe(resource); ok {
				list, previewed[resource] = append(list, doc), true
			}
		}
		return from+pace.BacklogPage < len(named)
	})
	return append(slices.DeleteFunc(n.Reader.Documents(space, in), func(doc Document) bool { return previewed[doc.Resource] }), list...)
}

// previewedItem returns an item that is in a preview, or nil.
func (lt *Latest) previewedItem(space authority.SpaceID, id item.ID) *item.Item {
	n := lt.node
	n.lock()
	defer n.unlock()
	if s := n.spaces[space]; s != nil {
		return s.previews.item(id)
	}
	return nil
}

// Item returns an item that is held or previewed.
func (lt *Latest) Item(space authority.SpaceID, id item.ID) (*item.Item, error) {
	it, err := lt.node.Reader.Item(space, id)
	if !errors.Is(err, ErrNotFound) {
		return it, err
	} else if it := lt.previewedItem(space, id); it != nil {
		return it, nil
	} else if it, _, err := lt.node.strandedForExport(space, id); !errors.Is(err, ErrNotFound) {
		return it, err
	}
	return lt.node.Reader.Item(space, id) // It may have been stored meanwhile.
}

// Blob is [Reader.Blob].
func (lt *Latest) Blob(space authority.SpaceID, resource item.ResourceID, blob item.Origin) ([]byte, error) {
	held := func() ([]byte, error) { return lt.node.Reader.Blob(space, resource, blob.Item, int(blob.Index)) }
	data, err := held()
	if !errors.Is(err, ErrNotFound) {
		return data, err
	}
	if it, blobs, err := lt.node.strandedForExport(space, blob.Item); err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	} else if len(blobs) > 0 && it.Resource == resource && int(blob.Index) < len(it.Blobs) {
		return blobs[it.BlobOffset(int(blob.Index)):][:it.Blobs[blob.Index].Size], nil
	}
	found, err := lt.fetch(space, resource, blob)
	switch {
	case err != nil:
		return nil, err
	case found.Carrier == nil:
		return held()
	case found.Data() == nil:
		return nil, fmt.Errorf("blob %w", ErrNotFound)
	}
	return bytes.Clone(found.Data()), nil
}

// Carrier is [Reader.Carrier].
func (lt *Latest) Carrier(space authority.SpaceID, resource item.ResourceID, blob item.Origin) (*item.Item, int, error) {
	if found, err := lt.fetch(space, resource, blob); err != nil || found.Carrier != nil {
		return found.Carrier, found.Index, err
	}
	return lt.node.Reader.Carrier(space, resource, blob)
}

// fetch waits for a blob of a previewed document. It returns none once the index is the place to look.
func (lt *Latest) fetch(space authority.SpaceID, resource item.ResourceID, blob item.Origin) (found preview.Blob, _ error) {
	n := lt.node
	ctx, cancel := context.WithTimeout(context.Background(), aheadPatience)
	defer cancel()
	err := n.wait(ctx, func() (*broadcast, error) {
		p := n.naming(space, resource)
		if p == nil || !p.lacksHistory(resource) || p.scope.Space.Item(blob.Item) != nil {
			return nil, nil
		}
		if b, ok := p.Blob(resource, blob); ok && !p.scope.Condemns(b.Carrier) {
			found = b
			return nil, nil
		}
		if p.askAhead(resource, []item.ID{blob.Item}); n.cfg.NeverWait || p.lapsed() {
			return nil, ErrNotHere
		}
		return &spaceOf(p.scope.Space).previews.changed, nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = ErrNotHere
	}
	return found, err
}

// askAhead asks for the first of some items that a reader needs, and for the history, since an edit often follows.
func (p *previewed) askAhead(resource item.ResourceID, list []item.ID) {
	if !p.fed() {
		return
	}
	m := &protocol.WantAhead{Resource: resource}
	for _, id := range list {
		if _, here := p.Blob(resource, item.Origin{Item: id}); !here && !p.askedAhead[id] && p.scope.Space.Item(id) == nil && len(m.IDs) < readAheadItems {
			collect.Put(&p.askedAhead, id, true)
			m.IDs = append(m.IDs, id)
		}
	}
	if len(m.IDs) > 0 {
		p.from.send(controlLane, m)
		p.askHistory(resource)
	}
}

// Prefetch is [Reader.Prefetch] for items of one document.
func (lt *Latest) Prefetch(space authority.SpaceID, resource item.ResourceID, list []item.ID) {
	lt.node.Reader.Prefetch(space, list)
	n := lt.node
	n.lock()
	defer n.unlock()
	if p := n.naming(space, resource); p != nil && p.lacksHistory(resource) {
		p.askAhead(resource, list)
	}
}

// Doubt says that a previewed document cannot be shown from its heads. Its history is fetched, and questions wait for that.
func (lt *Latest) Doubt(space authority.SpaceID, resource item.ResourceID) {
	n := lt.node
	n.lock()
	defer n.unlock()
	if p := n.naming(space, resource); p != nil {
		if !p.doubted[resource] {
			p.emptyCopy(resource)
		}
		p.doubt(resource)
	}
}

// AwaitHistory has a previewed document's history sent ahead of the others, and waits for it. It returns at once for any other document.
func (lt *Latest) AwaitHistory(ctx context.Context, space authority.SpaceID, resource item.ResourceID) error {
	n := lt.node
	var waiting error
	err := n.wait(ctx, func() (*broadcast, error) {
		p := n.naming(space, resource)
		if p == nil || !p.lacksHistory(resource) {
			return nil, nil
		}
		d, _ := p.Document(resource)
		if !p.fed() && p.indexed(d) { // All that the heads build on is here, and no more can be had.
			return nil, nil
		}
		p.askHistory(resource)
		here := 0
		if held := n.history.OpenDocument(space, resource); held != nil {
			here = describeDocument(held).Versions
		}
		if waiting = fmt.Errorf("%w: %d of its %d versions have come", ErrHistoryToCome, here, d.Versions); n.cfg.NeverWait || p.lapsed() {
			return nil, waiting
		}
		return &spaceOf(p.scope.Space).previews.changed, nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		return waiting
	}
	return err
}

// AwaitListing waits for the rest of a scope's preview, and for the history of some documents that cannot be shown from it.
// It reports whether it had to. Nobody waits for a preview that no host keeps up to date.
func (lt *Latest) AwaitListing(ctx context.Context, space authority.SpaceID, in authority.ScopeID, unshown []item.ResourceID) (waited bool, _ error) {
	n := lt.node
	coming := func() (*broadcast, error) {
		if sc := n.history.OpenScope(space, in); sc != nil && spaceOf(sc.Space).previews.of(sc) != nil && spaceOf(sc.Space).previews.of(sc).brings(unshown) {
			return &spaceOf(sc.Space).previews.changed, nil
		}
		return nil, nil
	}
	n.lock()
	changed, _ := coming()
	n.unlock()
	if changed == nil {
		return false, nil
	} else if n.cfg.NeverWait {
		return false, errListingToCome
	}
	ctx, cancel := context.WithTimeout(ctx, aheadPatience)
	defer cancel()
	if err := n.wait(ctx, coming); !errors.Is(err, context.DeadlineExceeded) {
		return true, err
	}
	return true, errListingToCome
}

var errListingToCome = fmt.Errorf("a document that may have this path cannot be shown yet: %w", ErrHistoryToCome)

// brings reports whether more of the list is on its way, or the history of one of some documents, which it asks for.
func (p *previewed) brings(unshown []item.ResourceID) bool {
	coming := p.stage == listComing && p.fed() && p.from.link.well()
	for _, resource := range unshown {
		if !p.lapsed() && p.lacksHistory(resource) {
			p.askHistory(resource)
			coming = true
		}
	}
	return coming
}
