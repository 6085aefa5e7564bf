package history

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"harborline/internal/base/collect"
	"harborline/internal/sync/archive"
	"harborline/internal/sync/item"
)

// HashIndex finds a scope's items in memory by their blobs' hashes, as the archive does the others.
// Sync never needs it, so it is
// made when a peer that may hold the scope first fetches by hash alone, and extended at each fetch.
type HashIndex struct {
	mu sync.Mutex
	// next is the seq of the first item that it does not cover.
	next     uint64
	byPrefix map[uint64][]*Entry
	// unread could not be read when their turn came, and may have been repaired since.
	unread []*Entry
}

func prefixOf(id item.BlobID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// Find returns the items that may have a blob. It needs the node's lock free.
func (x *HashIndex) Find(sc *Scope, id item.BlobID) []*Entry {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := sc.Space.n
	n.EachStored(sc, &x.next, Span{}, func(e *Entry) bool { return e.BlobSize() > 0 }, func(at Location) bool {
		it, err := n.disk.ReadItem(at)
		if err == nil {
			for _, blob := range it.Blobs {
				collect.Put(&x.byPrefix, prefixOf(blob.ID), append(x.byPrefix[prefixOf(blob.ID)], at.Entry))
			}
		} else {
			x.unread = append(x.unread, at.Entry)
		}
		return true
	})
	return slices.Concat(x.unread, x.byPrefix[prefixOf(id)])
}

// forget follows the archiving of some items. The index may be nil. It needs the node's lock free.
func (x *HashIndex) forget(records []archive.Record) {
	if x == nil {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, r := range records {
		for _, blob := range r.Blobs {
			key := prefixOf(blob)
			if left := slices.DeleteFunc(x.byPrefix[key], func(e *Entry) bool { return e.ID == r.ID }); len(left) > 0 {
				x.byPrefix[key] = left
			} else {
				delete(x.byPrefix, key)
			}
		}
	}
}

// ArchivedWith returns the archived items that may have a blob, in the scopes that pass a test. It needs the node's lock free.
func (n *Node) ArchivedWith(blob item.BlobID, test func(*Scope) bool) []*Entry {
	n.process.Lock()
	defer n.process.Unlock()
	if len(n.Archiver.scopes) == 0 {
		return nil
	}
	return n.Archiver.find(blob, func(sc *Scope, r *archive.Record) bool { return r.Kind.OfDocument() && test(sc) })
}

// EachStored visits the scope's items that pass a test, from the seq next on and if archived within
// a span, until visit returns false. It holds the lock for a page at a time, and not during a visit.
func (n *Node) EachStored(sc *Scope, next *uint64, within Span, test func(*Entry) bool, visit func(Location) bool) {
	for more := true; more; {
		var page []Location
		n.process.Lock()
		entries, rest := sc.EntriesFrom(*next, within)
		for _, e := range entries {
			if test(e) {
				page = append(page, e.Location())
			}
		}
		*next, more = cmp.Or(rest, sc.Seq+1), rest != 0
		n.process.Unlock()
		for _, at := range page {
			if !visit(at) {
				return
			}
		}
	}
}

// Scopes returns every scope of every space.
func (n *Node) Scopes() (list []*Scope) {
	n.process.Lock()
	defer n.process.Unlock()
	for _, s := range n.order {
		list = append(list, s.Scopes...)
	}
	return list
}
