package vault

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline/internal/sync/item"
)

// recent holds the latest small versions with their blobs, so that reading a live write, or building on one, needs no disk.
// It also holds the heads of documents that have several, since each change to such a document looks at them all.
type recent struct {
	mu          sync.Mutex
	live, heads shelf
	// headsOf lists the entries of heads by their document, and looks counts the calls of keepHeads.
	headsOf map[item.ResourceID][]*recentEntry
	looks   uint64
	// weighed has the weights of many heads, by their document. A weight says nothing of a text, so it may outlast an erasure.
	weighed *simplelru.LRU[item.ResourceID, map[item.ID]weight]
}

type recentEntry struct {
	item    *item.Item
	payload []byte
	// opened is its manifest, once something has needed that.
	opened *version
	// came is when a live one did, and look is the last in which a head was among the leading ones.
	came time.Time
	look uint64
}

// size takes a manifest to be as large as its item, which may share its memory with its blobs.
func (e *recentEntry) size() int { return 2*len(e.item.Raw) + e.item.PayloadSize() }

// shelf holds the entries that were last used.
type shelf struct {
	*simplelru.LRU[item.ID, *recentEntry]
	bytes, limit int
}

func (s *shelf) init(limit int, removed func(*recentEntry)) {
	s.limit = limit
	s.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ item.ID, e *recentEntry) { // Only a size below 1 fails.
		s.bytes -= e.size()
		removed(e)
	})
}

func (s *shelf) put(e *recentEntry) (added bool) {
	if e.size() > maxRecentVersion || s.Contains(e.item.ID) {
		return false
	}
	s.Add(e.item.ID, e)
	for s.bytes += e.size(); s.bytes > s.limit; {
		s.RemoveOldest()
	}
	return true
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
		r.live.init(maxRecentBytes, func(*recentEntry) {})
		r.heads.init(maxOpenedBytes, r.unlistHead)
		r.headsOf = map[item.ResourceID][]*recentEntry{}
		r.weighed, _ = simplelru.NewLRU[item.ResourceID, map[item.ID]weight](maxWeighed, nil) // Only a size below 1 fails.
	}
}

func (r *recent) unlistHead(e *recentEntry) {
	resource := e.item.Resource
	r.headsOf[resource] = slices.DeleteFunc(r.headsOf[resource], func(other *recentEntry) bool { return other == e })
	if len(r.headsOf[resource]) == 0 {
		delete(r.headsOf, resource)
	}
}

// put follows a new version. It keeps none that is large or that comes without its blobs.
func (r *recent) put(it *item.Item, payload []byte, now time.Time) {
	r.lock()
	defer r.mu.Unlock()
	for _, e, some := r.live.GetOldest(); some && now.Sub(e.came).Abs() > recentFor; _, e, some = r.live.GetOldest() {
		r.live.RemoveOldest()
	}
	for _, parent := range it.Parents {
		r.heads.Remove(parent)
	}
	if payload != nil || len(it.Blobs) == 0 {
		r.live.put(&recentEntry{item: it, payload: payload, came: now})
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

// keepHeads keeps the leading heads of one document open in place of its earlier ones, until others build on them.
func (r *recent) keepHeads(heads []*version) {
	r.lock()
	defer r.mu.Unlock()
	r.looks++
	r.keepInLook(heads)
}

// keepInLook keeps some heads of one document open, and closes its others that the latest look has not seen.
func (r *recent) keepInLook(heads []*version) {
	resource := heads[0].item.Resource
	for _, ver := range heads {
		if e, kept := r.heads.Peek(ver.item.ID); kept {
			e.look = r.looks
		} else if e = (&recentEntry{item: ver.item, opened: ver, look: r.looks}); r.heads.put(e) {
			r.headsOf[resource] = append(r.headsOf[resource], e)
		}
	}
	for _, e := range slices.Backward(r.headsOf[resource]) { // A removal moves only the later ones.
		if e.look != r.looks {
			r.heads.Remove(e.item.ID)
		}
	}
}

func (r *recent) drop(id Scope) {
	r.lock()
	defer r.mu.Unlock()
	r.live.drop(id)
	r.heads.drop(id)
}
