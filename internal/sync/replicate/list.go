package replicate

import (
	"errors"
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
