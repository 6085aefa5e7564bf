package vault

import (
	"slices"
	"sync"

	"harborline/internal/sync/item"
)

// recent holds the latest small versions with their blobs, so that reading a
// live write, or building on one, needs no disk.
type recent struct {
	mu      sync.Mutex
	entries []recentEntry // oldest first
	bytes   int
}

type recentEntry struct {
	id      item.ID
	item    *item.Item
	payload []byte
	// opened is its manifest, once something has needed that.
	opened *version
}

func (e *recentEntry) size() int { return len(e.item.Raw) + len(e.payload) }

// put ignores a version that is large or that comes without its blobs.
func (r *recent) put(it *item.Item, payload []byte) {
	entry := recentEntry{id: it.ID, item: it, payload: payload}
	if entry.size() > maxRecentBytes/2 || (payload == nil && len(it.Blobs) > 0) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.find(it.ID) != nil {
		return
	}
	r.bytes += entry.size()
	old := 0
	for ; r.bytes > maxRecentBytes || len(r.entries)-old >= maxRecentItems; old++ {
		r.bytes -= r.entries[old].size()
	}
	r.entries = append(slices.Delete(r.entries, 0, old), entry)
}

func (r *recent) find(id item.ID) *recentEntry {
	for i := len(r.entries) - 1; i >= 0; i-- {
		if r.entries[i].id == id {
			return &r.entries[i]
		}
	}
	return nil
}

func (r *recent) get(id item.ID) (*item.Item, []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e := r.find(id); e != nil {
		return e.item, e.payload
	}
	return nil, nil
}

// opened returns a version's manifest, and calls open only if it is not at hand.
func (r *recent) opened(id item.ID, open func() (*version, error)) (ver *version, err error) {
	r.mu.Lock()
	if e := r.find(id); e != nil {
		ver = e.opened
	}
	r.mu.Unlock()
	if ver != nil {
		return ver, nil
	}
	if ver, err = open(); err != nil {
		return ver, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if e := r.find(id); e != nil {
		e.opened = ver
	}
	return ver, nil
}

func (r *recent) drop(id Scope) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries = slices.DeleteFunc(r.entries, func(e recentEntry) bool {
		gone := e.item.Space == id.Space && e.item.Scope == id.ID
		if gone {
			r.bytes -= e.size()
		}
		return gone
	})
}
