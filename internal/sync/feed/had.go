package feed

import (
	"slices"
	"time"

	"harborline/internal/sync/item"
)

const (
	// crossing is how long after a copy has left a request for it may still arrive that was made before the copy did.
	// One that goes by way of a host to a relay takes three hops.
	crossing = 600 * time.Millisecond
	// An item is remembered for at least remembered, unless mostRemembered come after it.
	remembered     = time.Minute
	mostRemembered = 16384
)

// Had is the items whose blobs one reader has lately been sent, or has said that it has.
//
// When an uplink is full, a version waits both in the feed and as the answer to a request, and the request is repeated.
// Only the first of those copies is needed. The reader may have lost that one, so a later request counts again. The zero value is empty.
type Had struct {
	// It takes one word until it is used, since strangers have channels too.
	*memory
}

type memory struct {
	newer, older map[item.ID]time.Time
	since        time.Time
	fetch        Fetch
}

func (h *Had) use() {
	if h.memory == nil {
		h.memory = new(memory)
	}
}

// Fetch returns the reader's run of requests.
func (h *Had) Fetch() *Fetch {
	h.use()
	return &h.fetch
}

// Add follows the sending of an item's blobs, or the reader's word that it has them.
func (h *Had) Add(now time.Time, ids ...item.ID) {
	h.use()
	for _, id := range ids {
		if h.Forget(now); h.newer == nil {
			h.newer, h.since = map[item.ID]time.Time{}, now
		}
		h.newer[id] = now
	}
}

// Forget drops what is old.
func (h *Had) Forget(now time.Time) {
	if h.memory != nil && (now.Sub(h.since) >= remembered || len(h.newer) >= mostRemembered) {
		h.newer, h.older, h.since = nil, h.newer, now
	}
}

func (h *Had) at(id item.ID) time.Time {
	if at, found := h.newer[id]; found {
		return at
	}
	return h.older[id]
}

// Has reports whether to leave out a queued copy.
func (h *Had) Has(id item.ID) bool { return h.memory != nil && !h.at(id).IsZero() }

// Lost notes that the reader lacks some items, whatever it was sent.
func (h *Had) Lost(ids []item.ID) {
	h.use()
	for _, id := range ids {
		delete(h.newer, id)
		delete(h.older, id)
	}
}

// Request returns those of some requested items that the reader lacks. The others' copies have crossed the request.
func (h *Had) Request(now time.Time, ids []item.ID) []item.ID {
	h.use()
	h.fetch.Note(now)
	lacking := slices.DeleteFunc(slices.Clone(ids), func(id item.ID) bool { return now.Sub(h.at(id)) < crossing })
	h.Lost(lacking)
	return lacking
}
