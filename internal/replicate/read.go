package replicate

import (
	"errors"
	"fmt"
	"slices"
	"syscall"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/item"
	"harborline/internal/store"
)

// location is what it takes to read an item without the lock.
type location struct {
	entry   *entry
	ref     store.Ref
	rawSize int
}

func (e *entry) location() location { return location{e, e.ref, int(e.rawSize)} }

// read returns an item and its blobs, checked against the store's checksum.
func (n *Node) read(at location) (*item.Item, []byte, error) {
	body, err := n.cfg.Store.Read(at.ref)
	if err == nil && len(body) < at.rawSize {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, nil, n.unreadable(at, err)
	}
	it, err := n.parse(at, body[:at.rawSize:at.rawSize])
	return it, body[at.rawSize:], err
}

// readItem returns an item without its blobs, checked against its ID.
func (n *Node) readItem(at location) (*item.Item, error) {
	raw, err := n.cfg.Store.ReadAt(at.ref, 0, at.rawSize)
	if err != nil {
		return nil, n.unreadable(at, err)
	}
	return n.parse(at, raw)
}

func (n *Node) parse(at location, raw []byte) (*item.Item, error) {
	it, err := item.Parse(raw)
	if err != nil || it.ID != at.entry.id {
		return nil, n.unreadable(at, store.ErrCorrupt)
	}
	return it, nil
}

// readBlob returns one of an item's blobs, checked against its hash.
func (n *Node) readBlob(at location, it *item.Item, i int) ([]byte, error) {
	data, err := n.cfg.Store.ReadAt(at.ref, at.rawSize+it.BlobOffset(i), int(it.Blobs[i].Size))
	if err == nil && item.HashBlob(data) != it.Blobs[i].ID {
		err = store.ErrCorrupt
	}
	if err != nil {
		return nil, n.unreadable(at, err)
	}
	return data, nil
}

// exhausted reports an error that says nothing about the disk. A flood of connections causes it.
func exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// unreadable marks an item as damaged: a disk that cannot return it has lost it.
func (n *Node) unreadable(at location, err error) error {
	n.lock()
	defer n.unlock()
	switch {
	case n.closed:
		return ErrClosed
	case exhausted(err):
		return err
	case at.entry.erased:
		return fmt.Errorf("item %w", ErrNotFound)
	case at.entry.ref == at.ref:
		at.entry.setDamaged(true)
	}
	return errors.Join(ErrDamaged, err)
}

func (n *Node) locate(space authority.SpaceID, id item.ID) (location, error) {
	n.lock()
	defer n.unlock()
	e, err := n.readable(space, id)
	if err != nil {
		return location{}, err
	}
	return e.location(), nil
}

// Item returns a held item.
func (n *Node) Item(space authority.SpaceID, id item.ID) (*item.Item, error) {
	at, err := n.locate(space, id)
	if err != nil {
		return nil, err
	}
	return n.readItem(at)
}

// Load returns a held item and its blobs.
func (n *Node) Load(space authority.SpaceID, id item.ID) (*item.Item, []byte, error) {
	at, err := n.locate(space, id)
	if err != nil {
		return nil, nil, err
	}
	return n.read(at)
}

// Blob returns one blob of an item of a resource. An item of another resource is not found.
func (n *Node) Blob(space authority.SpaceID, resource item.ResourceID, id item.ID, index int) ([]byte, error) {
	at, err := n.locate(space, id)
	if err != nil {
		return nil, err
	}
	if d := at.entry.doc; d == nil || d.id != resource {
		return nil, fmt.Errorf("item %w", ErrNotFound)
	}
	it, err := n.readItem(at)
	if err != nil {
		return nil, err
	}
	if index < 0 || index >= len(it.Blobs) {
		return nil, fmt.Errorf("blob %w", ErrNotFound)
	}
	return n.readBlob(at, it, index)
}

// openScope returns a scope whose items may be read locally, or nil.
func (n *Node) openScope(space authority.SpaceID, scope authority.ScopeID) *scope {
	if s := n.spaces[space]; s != nil && s.byScope[scope].open() {
		return s.byScope[scope]
	}
	return nil
}

// Items lists a scope's items of one kind, in the order that they arrived.
func (n *Node) Items(space authority.SpaceID, scope authority.ScopeID, kind item.Kind) []item.ID {
	n.lock()
	defer n.unlock()
	var list []item.ID
	if sc := n.openScope(space, scope); sc != nil {
		for _, e := range sc.entries {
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
	Heads    []item.ID
	SetAside int
	// Damaged is set while some of it is being fetched again.
	Damaged bool
}

func (d *document) describe() Document {
	return Document{Resource: d.id, Scope: d.scope.id, Heads: ids(d.heads), SetAside: d.setAside, Damaged: d.damaged > 0}
}

// Documents lists the resources of a scope that have a version.
func (n *Node) Documents(space authority.SpaceID, scope authority.ScopeID) []Document {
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
func (n *Node) Document(space authority.SpaceID, resource item.ResourceID) (Document, bool) {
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
}

// History lists a resource's versions, oldest first, in the same order on every peer.
func (n *Node) History(space authority.SpaceID, resource item.ResourceID) []Revision {
	n.lock()
	defer n.unlock()
	d := n.openDocument(space, resource)
	if d == nil {
		return nil
	}
	list := make([]Revision, 0, len(d.versions))
	for _, e := range slices.Backward(slices.SortedFunc(slices.Values(d.versions), byCurrency)) {
		list = append(list, Revision{ID: e.id, Parents: ids(e.links), Author: e.signer.device, SetAside: !e.supported})
	}
	return list
}

// withBlobs appends the intact items of a scope that may carry blobs, of one
// resource or with nil of all. The parts of a write that never finished are left out.
func (sc *scope) withBlobs(list []location, only *document) []location {
	for _, e := range sc.entries {
		if d := e.doc; d != nil && (only == nil || d == only) && !e.damaged && e.size > e.rawSize &&
			len(d.versions) > 0 && e.seq <= d.versions[len(d.versions)-1].seq {
			list = append(list, e.location())
		}
	}
	return list
}

// Blobs calls f with the ID of every blob of the scopes that this node may hold.
func (n *Node) Blobs(f func(item.BlobID)) error {
	n.lock()
	var list []location
	for _, s := range n.order {
		for _, sc := range s.scopes {
			if sc.held {
				list = sc.withBlobs(list, nil)
			}
		}
	}
	n.unlock()
	for _, at := range list {
		it, err := n.readItem(at)
		if errors.Is(err, ErrClosed) {
			return err
		}
		if err == nil {
			for _, blob := range it.Blobs {
				f(blob.ID)
			}
		}
	}
	return nil
}
