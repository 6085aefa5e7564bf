package replicate

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"harborline/internal/sync/archive"
	"harborline/internal/sync/item"
)

// hashIndex finds a scope's items in memory by their blobs' hashes, as the archive does the others.
// Sync never needs it, so it is
// made when a peer that may hold the scope first fetches by hash alone, and extended at each fetch.
type hashIndex struct {
	mu sync.Mutex
	// next is the seq of the first item that it does not cover.
	next     uint64
	byPrefix map[uint64][]*entry
	// unread could not be read when their turn came, and may have been repaired since.
	unread []*entry
}

func prefixOf(id item.BlobID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// find returns the items that may have a blob. It needs the node's lock free.
func (x *hashIndex) find(sc *scope, id item.BlobID) []*entry {
	x.mu.Lock()
	defer x.mu.Unlock()
	n := sc.s.n
	n.eachStored(sc, &x.next, span{}, func(e *entry) bool { return e.blobSize() > 0 }, func(at location) bool {
		it, err := n.Reader.readItem(at)
		if err == nil {
			for _, blob := range it.Blobs {
				put(&x.byPrefix, prefixOf(blob.ID), append(x.byPrefix[prefixOf(blob.ID)], at.entry))
			}
		} else {
			x.unread = append(x.unread, at.entry)
		}
		return true
	})
	return slices.Concat(x.unread, x.byPrefix[prefixOf(id)])
}

// forget follows the archiving of some items. The index may be nil. It needs the node's lock free.
func (x *hashIndex) forget(records []archive.Record) {
	if x == nil {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, r := range records {
		for _, blob := range r.Blobs {
			key := prefixOf(blob)
			if left := slices.DeleteFunc(x.byPrefix[key], func(e *entry) bool { return e.id == r.ID }); len(left) > 0 {
				x.byPrefix[key] = left
			} else {
				delete(x.byPrefix, key)
			}
		}
	}
}

// archivedWith returns the archived items that may have a blob, in the scopes that pass a test. It needs the node's lock free.
func (n *Node) archivedWith(blob item.BlobID, test func(*scope) bool) []*entry {
	n.lock()
	defer n.unlock()
	if len(n.archiver.scopes) == 0 {
		return nil
	}
	return n.archiver.find(blob, func(sc *scope, r *archive.Record) bool { return r.Kind.OfDocument() && test(sc) })
}

// eachStored visits the scope's items that pass a test, from the seq next on and if archived within
// a span, until visit returns false. It holds the lock for a page at a time, and not during a visit.
func (n *Node) eachStored(sc *scope, next *uint64, within span, test func(*entry) bool, visit func(location) bool) {
	for more := true; more; {
		var page []location
		n.lock()
		entries, rest := sc.entriesFrom(*next, within)
		for _, e := range entries {
			if test(e) {
				page = append(page, e.location())
			}
		}
		*next, more = cmp.Or(rest, sc.seq+1), rest != 0
		n.unlock()
		for _, at := range page {
			if !visit(at) {
				return
			}
		}
	}
}

// scopes returns every scope of every space.
func (n *Node) scopes() (list []*scope) {
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		list = append(list, s.scopes...)
	}
	return list
}
