package replicate

import (
	"encoding/binary"
	"sync"

	"harborline/internal/sync/item"
)

// hashIndex finds a scope's items by their blobs' hashes. Sync never needs it, so it is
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
	n.eachStored(sc, &x.next, func(e *entry) bool { return e.blobSize() > 0 }, func(at location) bool {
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
	return append(x.unread[:len(x.unread):len(x.unread)], x.byPrefix[prefixOf(id)]...)
}

// eachStored visits the scope's items that pass a test, from the seq next on, until visit
// returns false. It holds the lock for a page at a time, and not during a visit.
func (n *Node) eachStored(sc *scope, next *uint64, test func(*entry) bool, visit func(location) bool) {
	for more := true; more; {
		var page []location
		n.lock()
		entries := sc.entriesFrom(*next)
		for _, e := range entries[:min(len(entries), backlogPage)] {
			if *next = e.seq + 1; test(e) {
				page = append(page, e.location())
			}
		}
		n.unlock()
		more = len(entries) > backlogPage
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
