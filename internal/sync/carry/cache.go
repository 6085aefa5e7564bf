// Package carry has what a peer needs to pass on items that it has not stored. It does no I/O
// and reads no clock, and nothing in it is safe for concurrent use.
package carry

import (
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Cache is the items that a relay has lately been given, in memory. The oldest go first. The zero value is empty.
type Cache struct {
	byID  map[item.ID]*cached
	order []*cached
	bytes int
}

type cached struct {
	*protocol.Item
	at time.Time
	// passed is set once it has come whole by a feed.
	passed bool
}

// Get returns an item of a space with its blobs, or nil.
func (c *Cache) Get(space authority.SpaceID, id item.ID) *protocol.Item {
	if m := c.byID[id]; m != nil && m.Item.Item.Space == space && m.Flags&protocol.Bare == 0 {
		return m.Item
	}
	return nil
}

// IsNews reports whether an item has come by a feed, and brings more than any has before: itself, or its blobs.
func (c *Cache) IsNews(m *protocol.Item) bool {
	old := c.byID[m.Item.ID]
	return byFeed(m) && (old == nil || !old.passed && m.Flags&protocol.Bare == 0)
}

func byFeed(m *protocol.Item) bool {
	return m.Item.Kind.Carried() && m.Flags&(protocol.Live|protocol.Repair) != 0 && m.Flags&(protocol.Bulk|protocol.Ahead) == 0
}

// Add keeps an item, and its blobs if it has them.
func (c *Cache) Add(now time.Time, m *protocol.Item) {
	if c.byID == nil {
		c.byID = map[item.ID]*cached{}
	}
	kept, whole := c.byID[m.Item.ID], m.Flags&protocol.Bare == 0
	if kept == nil {
		kept = &cached{Item: m, at: now}
		c.byID[m.Item.ID], c.order, c.bytes = kept, append(c.order, kept), c.bytes+cost(m)
	} else if whole {
		kept.Item, c.bytes = m, c.bytes+cost(m)-cost(kept.Item)
	}
	kept.passed = kept.passed || whole && byFeed(m)
	c.Trim(now)
}

// Trim drops what is too old, or too much.
func (c *Cache) Trim(now time.Time) {
	for len(c.order) > 0 && (c.bytes > maxCachedBytes || now.Sub(c.order[0].at) >= CachedFor) {
		c.bytes -= cost(c.order[0].Item)
		delete(c.byID, c.order[0].Item.Item.ID)
		c.order[0], c.order = nil, c.order[1:]
	}
	if len(c.order) == 0 {
		*c = Cache{}
	}
}

func cost(m *protocol.Item) int { return itemOverhead + 2*len(m.Item.Raw) + len(m.Payload) }
