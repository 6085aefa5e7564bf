package replicate

import (
	"errors"

	"harborline/internal/authority"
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
	sc := n.openScope(space, scope)
	for next, more := uint64(0), sc != nil; more; more = next != 0 {
		entries := sc.keysAndNotes
		if mayBeArchived(kind) {
			entries, next = sc.entriesFrom(next, everySeq)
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
	// Unseen are the versions that were made from an erased one, and that its eraser had not seen.
	Unseen []item.ID
	// Versions counts them all, and SetAside those that are.
	Versions, SetAside int
	// Disputed are those that are set aside and may be from before their author was cut, the latest first.
	Disputed []item.ID
	// Damaged is set while some of it is being fetched again.
	Damaged bool
	// Partial is set if some of its blobs are not here, and Pinned if they should all be.
	Partial, Pinned bool
	// Previewed is set if this is a host's word, ahead of the history. With no heads it cannot be shown until that has come.
	Previewed bool
}

func (d *document) describe() Document {
	return Document{Resource: d.id, Scope: d.scope.id, Heads: ids(d.soundFirst()), Versions: len(d.versions) + d.archivedVersions(), SetAside: d.setAside, Damaged: d.damaged > 0,
		Unseen: d.unseen(), Disputed: d.disputed(), Partial: d.blobs.absent > 0, Pinned: d.pinned()}
}

// Documents lists the resources of a scope that have a version.
func (rd *Reader) Documents(space authority.SpaceID, in authority.ScopeID) (list []Document) {
	n := rd.node
	n.inPages(func(from int) bool {
		sc := n.openScope(space, in)
		if sc == nil {
			return false
		}
		for _, d := range pageOf(sc.documents, from) {
			if len(d.versions) > 0 {
				list = append(list, d.describe())
			}
		}
		return from+backlogPage < len(sc.documents)
	})
	return list
}

// inPages calls page, with the place at which each page begins, until it returns false. Other spaces get the lock in between.
func (n *Node) inPages(page func(from int) (more bool)) {
	for from, more := 0, true; more; from += backlogPage {
		n.lock()
		more = page(from)
		n.unlock()
	}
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

// offersBlobs reports whether an item has blobs that are here, and that count.
func (e *entry) offersBlobs() bool {
	return e.blobSize() > 0 && e.scope.held && !e.damaged && !e.erased && !e.bare() && e.doc.finished(e)
}

// Blobs calls f with the ID of every blob that is here, of the scopes that this node may hold.
func (rd *Reader) Blobs(f func(item.BlobID)) (err error) {
	for _, sc := range rd.node.scopes() {
		rd.node.eachStored(sc, new(uint64), everySeq, (*entry).offersBlobs, func(at location) bool {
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

func pageOf[T any](list []T, from int) []T {
	return list[min(len(list), from):min(len(list), from+backlogPage)]
}
