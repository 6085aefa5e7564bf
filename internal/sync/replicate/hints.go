package replicate

import (
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// hinter tells the other end of a channel about new items that should reach it another way.
type hinter struct {
	channel *channel
	list    []*entry
	// at is when to send them.
	at time.Time
	// urgent is set if one of them came from a device, whose primary may be dead.
	urgent bool
	// busyScopes have had bulk traffic since the last hints.
	busyScopes []*scope
}

// add tells of an item shortly. Bulk may rightly be a long time coming, so of
// that it tells only that something is happening.
func (h *hinter) add(e *entry, flags protocol.ItemFlags, urgent bool) {
	switch {
	case e.kind == item.Envelope:
		return
	case flags&protocol.Bulk != 0:
		h.busyScopes = append(remove(h.busyScopes, e.scope), e.scope)
	default:
		h.list = append(h.list[max(0, len(h.list)+1-protocol.MaxIDs):], e) // The newest lead to the rest.
	}
	h.urgent = h.urgent || urgent
	switch c := h.channel; {
	case flags&protocol.Live != 0 && c.host && c.space.host && c.backlog.owes(): // It is just back, and may have reached no other host yet.
		h.at, h.urgent = c.space.wakeIn(0), true
	case h.at.IsZero():
		h.at = c.link.n.now.Add(hintDelay).Truncate(flushGrid / 2)
		c.space.wakeAt(h.at)
	}
}

func (h *hinter) tick() {
	c := h.channel
	if !c.space.due(h.at) {
		return
	}
	if len(c.queue.lanes[storedLane]) >= maxQueuedLive {
		h.at = c.space.wakeIn(hintDelay)
		return
	}
	var hints batches[*scope, item.ID]
	for _, e := range h.list {
		hints.add(e.scope, e.id)
	}
	wait := relayedHintDelay
	if h.urgent {
		wait = 0
	}
	for _, sc := range h.busyScopes {
		c.sendWithin(wait, storedLane, &protocol.Hint{Scope: sc.id})
	}
	h.list, h.busyScopes, h.at, h.urgent = nil, nil, time.Time{}, false
	hints.each(func(sc *scope, ids []item.ID) { c.sendWithin(wait, storedLane, &protocol.Hint{Scope: sc.id, IDs: ids}) })
}
