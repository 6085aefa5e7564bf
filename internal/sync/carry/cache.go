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
	byID  map[item.ID]*protocol.Item
	order []cached
	bytes int
}

type cached struct {
	id item.ID
	at time.Time
}

// Get returns an item of a space with its blobs, or nil.
func (c *Cache) Get(space authority.SpaceID, id item.ID) *protocol.Item {
	if m := c.byID[id]; m != nil && m.Item.Space == space {
		return m
	}
	return nil
}

// Add keeps an item with its blobs.
func (c *Cache) Add(now time.Time, m *protocol.Item) {
	if c.byID == nil {
		c.byID = map[item.ID]*protocol.Item{}
	}
	if c.byID[m.Item.ID] == nil {
		c.byID[m.Item.ID], c.order, c.bytes = m, append(c.order, cached{m.Item.ID, now}), c.bytes+cost(m)
		c.Trim(now)
	}
}

// Trim drops what is too old, or too much.
func (c *Cache) Trim(now time.Time) {
	for len(c.order) > 0 && (c.bytes > maxCachedBytes || now.Sub(c.order[0].at) >= CachedFor) {
		c.bytes -= cost(c.byID[c.order[0].id])
		delete(c.byID, c.order[0].id)
		c.order = c.order[1:]
	}
	if len(c.order) == 0 {
		*c = Cache{}
	}
}

func cost(m *protocol.Item) int { return itemOverhead + 2*len(m.Item.Raw) + len(m.Payload) }
