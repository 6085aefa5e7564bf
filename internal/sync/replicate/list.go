package replicate

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
)

// Items lists a scope's items of one kind, in the order that they arrived.
func (rd *Reader) Items(space authority.SpaceID, scope authority.ScopeID, kind item.Kind) []item.ID {
	n := rd.node
	n.lock()
	defer n.unlock()
	var list []item.ID
	sc := n.history.OpenScope(space, scope)
	for next, more := uint64(0), sc != nil; more; more = next != 0 {
		entries := sc.KeysAndNotes
		if history.MayBeArchived(kind) {
			entries, next = sc.EntriesFrom(next, history.EverySeq)
		}
		for _, e := range entries {
			if e.Kind == kind {
				list = append(list, e.ID)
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

func describeDocument(d *history.Document) Document {
	return Document{Resource: d.ID, Scope: d.Scope.ID, Heads: history.IDs(d.SoundFirst()), Versions: len(d.Versions) + d.ArchivedVersions(), SetAside: d.SetAside, Damaged: d.Damaged > 0,
		Unseen: d.Unseen(), Disputed: d.Disputed(), Partial: d.Blobs.Absent > 0, Pinned: d.Pinned()}
}

// Documents lists the resources of a scope that have a version.
func (rd *Reader) Documents(space authority.SpaceID, in authority.ScopeID) (list []Document) {
	n := rd.node
	n.inPages(func(from int) bool {
		sc := n.history.OpenScope(space, in)
		if sc == nil {
			return false
		}
		list = slices.Grow(list, max(0, len(sc.Documents)-from))
		for _, d := range pageOf(sc.Documents, from) {
			if len(d.Versions) > 0 {
				list = append(list, describeDocument(d))
			}
		}
		return from+pace.BacklogPage < len(sc.Documents)
	})
	return list
}

// inPages calls page, with the place at which each page begins, until it returns false. Other spaces get the lock in between.
func (n *Node) inPages(page func(from int) (more bool)) {
	for from, more := 0, true; more; from += pace.BacklogPage {
		n.lock()
		more = page(from)
		n.unlock()
	}
}

// Document returns one resource, if it has a version here.
func (rd *Reader) Document(space authority.SpaceID, resource item.ResourceID) (Document, bool) {
	n := rd.node
	n.lock()
	defer n.unlock()
	if d := n.history.OpenDocument(space, resource); d != nil {
		return describeDocument(d), true
	}
	return Document{}, false
}

// Blobs calls f with the ID of every blob that is here, of the scopes that this node may hold.
func (rd *Reader) Blobs(f func(item.BlobID)) (err error) {
	for _, sc := range rd.node.history.Scopes() {
		rd.node.history.EachStored(sc, new(uint64), history.EverySeq, (*history.Entry).OffersBlobs, func(at history.Location) bool {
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
	return list[min(len(list), from):min(len(list), from+pace.BacklogPage)]
}
