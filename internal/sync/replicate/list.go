package replicate

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// openScope returns a scope whose items may be read locally, or nil.
func (n *Node) openScope(space authority.SpaceID, scope authority.ScopeID) *scope {
	if s := n.spaces[space]; s != nil && s.byScope[scope].open() {
		return s.byScope[scope]
	}
	return nil
}

// Items lists a scope's items of one kind, in the order that they arrived.
func (rd *Reader) Items(space authority.SpaceID, scope authority.ScopeID, kind item.Kind) []item.ID {
	n := rd.node
	n.lock()
	defer n.unlock()
	var list []item.ID
	if sc := n.openScope(space, scope); sc != nil {
		entries := sc.keysAndNotes
		if kind.OfDocument() {
			entries = sc.entries
		}
		for _, e := range entries {
			if e.kind == kind {
				list = append(list, e.id)
			}
		}
	}
	return list
}

// Document is where one resource stands.
type Document struct {
	Resource item.ResourceID
	Scope    authority.ScopeID
	// Heads are the concurrent latest versions, the current one first. There are
	// none if every version is set aside.
	Heads []item.ID
	// Versions counts them all, and SetAside those that are.
	Versions, SetAside int
	// Damaged is set while some of it is being fetched again.
	Damaged bool
	// Partial is set if some of its blobs are not here, and Pinned if they should all be.
	Partial, Pinned bool
	// Previewed is set if this is a host's word, ahead of the history. With no heads it cannot be shown until that has come.
	Previewed bool
}

func (d *document) describe() Document {
	return Document{Resource: d.id, Scope: d.scope.id, Heads: ids(d.heads), Versions: len(d.versions), SetAside: d.setAside, Damaged: d.damaged > 0,
		Partial: d.blobs.absent > 0, Pinned: d.pinned()}
}

// Documents lists the resources of a scope that have a version.
func (rd *Reader) Documents(space authority.SpaceID, scope authority.ScopeID) []Document {
	n := rd.node
	n.lock()
	defer n.unlock()
	var list []Document
	if sc := n.openScope(space, scope); sc != nil {
		for _, d := range sc.documents {
			if len(d.versions) > 0 {
				list = append(list, d.describe())
			}
		}
	}
	return list
}

func (n *Node) openDocument(space authority.SpaceID, resource item.ResourceID) *document {
	if s := n.spaces[space]; s != nil {
		if d := s.documents[resource]; d != nil && d.scope.open() && len(d.versions) > 0 {
			return d
		}
	}
	return nil
}

// Document returns one resource, if it has a version here.
func (rd *Reader) Document(space authority.SpaceID, resource item.ResourceID) (Document, bool) {
	n := rd.node
	n.lock()
	defer n.unlock()
	if d := n.openDocument(space, resource); d != nil {
		return d.describe(), true
	}
	return Document{}, false
}

// Revision is one version in a document's history.
type Revision struct {
	ID       item.ID
	Parents  []item.ID
	Author   identity.DeviceID
	SetAside bool
	// AfterGap is set if a parent has been erased, so that Parents are the nearest ancestors left.
	AfterGap bool
}

// History lists a resource's versions, oldest first, in the same order on every peer.
func (rd *Reader) History(space authority.SpaceID, resource item.ResourceID) []Revision {
	n := rd.node
	n.lock()
	defer n.unlock()
	d := n.openDocument(space, resource)
	if d == nil {
		return nil
	}
	list := make([]Revision, 0, len(d.versions))
	for _, e := range slices.Backward(slices.SortedFunc(slices.Values(d.versions), byCurrency)) {
		list = append(list, e.revision())
	}
	return list
}

func (e *entry) revision() Revision {
	return Revision{ID: e.id, Parents: ids(e.links), Author: e.signer.device, SetAside: !e.supported, AfterGap: e.doc.signedParents[e.id] != nil}
}

// Revisions returns one version's line of a resource's history, or none if it is not here.
func (rd *Reader) Revisions(space authority.SpaceID, resource item.ResourceID, version item.ID) []Revision {
	n := rd.node
	n.lock()
	defer n.unlock()
	if e, err := n.readable(space, version); err == nil && e.kind == item.Version && e.doc.id == resource {
		return []Revision{e.revision()}
	}
	return nil
}

// HistoryBefore is the part of History that ends before one version, or with the zero ID at
// the newest, and has at most limit versions. It sorts only those.
func (rd *Reader) HistoryBefore(space authority.SpaceID, resource item.ResourceID, before item.ID, limit int) ([]Revision, error) {
	n := rd.node
	n.lock()
	defer n.unlock()
	d := n.openDocument(space, resource)
	if d == nil {
		return nil, nil
	}
	end := d.find(before)
	if before != (item.ID{}) && (end == nil || end.kind != item.Version) {
		return nil, fmt.Errorf("the version that the page follows was %w", ErrNotFound)
	}
	var newest []*entry
	for _, e := range slices.Backward(d.versions) { // That is nearly their order.
		if (end == nil || byCurrency(end, e) < 0) && (len(newest) < limit || byCurrency(e, newest[limit-1]) < 0) {
			i, _ := slices.BinarySearchFunc(newest, e, byCurrency)
			newest = slices.Insert(newest[:min(len(newest), limit-1)], i, e)
		}
	}
	list := make([]Revision, 0, len(newest))
	for _, e := range slices.Backward(newest) {
		list = append(list, e.revision())
	}
	return list, nil
}

// offersBlobs reports whether an item has blobs that are here, and that count.
func (e *entry) offersBlobs() bool {
	return e.blobSize() > 0 && e.scope.held && !e.damaged && !e.erased && !e.bare() && e.doc.finished(e)
}

// Blobs calls f with the ID of every blob that is here, of the scopes that this node may hold.
func (rd *Reader) Blobs(f func(item.BlobID)) (err error) {
	for _, sc := range rd.node.scopes() {
		rd.node.eachStored(sc, new(uint64), (*entry).offersBlobs, func(at location) bool {
			it, readErr := rd.readItem(at)
			if errors.Is(readErr, ErrClosed) {
				err = readErr
			} else if readErr == nil {
				for _, blob := range it.Blobs {
					f(blob.ID)
				}
			}
			return err == nil
		})
	}
	return err
}
