package vault

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline/internal/sync/item"
)

// recent holds the latest small versions with their blobs, so that reading a live write, or building on one, needs no disk.
// It also holds the heads of documents that have several, since each change to such a document looks at them all.
type recent struct {
	mu          sync.Mutex
	live, heads shelf
}

type recentEntry struct {
	item    *item.Item
	payload []byte
	// opened is its manifest, once something has needed that.
	opened *version
}

// size takes a manifest to be as large as its item, which may share its memory with its blobs.
func (e *recentEntry) size() int { return 2*len(e.item.Raw) + e.item.PayloadSize() }

// shelf holds the entries that were last used.
type shelf struct {
	*simplelru.LRU[item.ID, *recentEntry]
	bytes, limit int
}

func (s *shelf) init(limit int) {
	s.limit = limit
	s.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ item.ID, e *recentEntry) { s.bytes -= e.size() }) // Only a size below 1 fails.
}

func (s *shelf) put(e *recentEntry) {
	if e.size() > maxRecentVersion || s.Contains(e.item.ID) {
		return
	}
	s.Add(e.item.ID, e)
	for s.bytes += e.size(); s.bytes > s.limit; {
		s.RemoveOldest()
	}
}

func (s *shelf) drop(id Scope) {
	for _, e := range s.Values() {
		if e.item.Space == id.Space && e.item.Scope == id.ID {
			s.Remove(e.item.ID)
		}
	}
}

func (r *recent) lock() {
	if r.mu.Lock(); r.live.LRU == nil {
		r.live.init(maxRecentBytes)
		r.heads.init(maxOpenedBytes)
	}
}

// put follows a new version. It keeps none that is large or that comes without its blobs.
func (r *recent) put(it *item.Item, payload []byte) {
	r.lock()
	defer r.mu.Unlock()
	for _, parent := range it.Parents {
		r.heads.Remove(parent)
	}
	if payload != nil || len(it.Blobs) == 0 {
		r.live.put(&recentEntry{item: it, payload: payload})
	}
}

// get returns a version only along with its blobs.
func (r *recent) get(id item.ID) (*item.Item, []byte) {
	r.lock()
	defer r.mu.Unlock()
	if e, found := r.live.Peek(id); found {
		return e.item, e.payload
	}
	return nil, nil
}

// head returns a version that keepHeads was given, or nil. The node may have erased it since.
func (r *recent) head(id item.ID) *version {
	r.lock()
	defer r.mu.Unlock()
	if e, found := r.heads.Get(id); found {
		return e.opened
	}
	return nil
}

// opened returns a version's manifest, and calls open unless a live one has it at hand.
func (r *recent) opened(id item.ID, open func() (*version, error)) (ver *version, err error) {
	r.lock()
	e, live := r.live.Peek(id)
	if live {
		ver = e.opened
	}
	r.mu.Unlock()
	if ver != nil {
		return ver, nil
	}
	if ver, err = open(); err != nil || !live {
		return ver, err
	}
	r.lock()
	defer r.mu.Unlock()
	e.opened = ver
	return ver, nil
}

// keepHeads keeps concurrent versions open, until others build on them.
func (r *recent) keepHeads(heads []*version) {
	r.lock()
	defer r.mu.Unlock()
	for _, ver := range heads {
		if !r.heads.Contains(ver.item.ID) {
			r.heads.put(&recentEntry{item: ver.item, opened: ver})
		}
	}
}

func (r *recent) drop(id Scope) {
	r.lock()
	defer r.mu.Unlock()
	r.live.drop(id)
	r.heads.drop(id)
}
