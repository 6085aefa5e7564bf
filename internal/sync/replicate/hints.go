package replicate

import (
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// hinter tells the other end of a channel about new items that should reach it another way.
type hinter struct {
	channel *channel
	list    []hinted
	// at is when to queue them all.
	at time.Time
	// busyScopes have had bulk traffic since the last hints.
	busyScopes []*history.Scope
}

// hinted is an item, and when the hint at it must go.
type hinted struct {
	entry *history.Entry
	by    time.Time
}

// add tells of an item shortly, and sooner if it is urgent: it came from a device, whose primary may be dead.
// Bulk may rightly be a long time coming, so of that it tells only that something is happening.
func (h *hinter) add(e *history.Entry, flags protocol.ItemFlags, urgent bool) {
	c, bulk := h.channel, flags&protocol.Bulk != 0
	now := c.link.n.now
	by := now.Add(relayedHintDelay).Truncate(flushGrid)
	switch {
	case e.Kind == item.Envelope:
		return
	case flags&protocol.Live != 0 && c.host && c.space.host && c.backlog.owes(): // It is just back, and may have reached no other host yet.
		by = now
	case urgent:
		by = now.Add(hintDelay).Truncate(flushGrid / 2)
	case !bulk && c.host && c.theirs&protocol.Spare != 0 && c.link.heart.news.Name(now, sharedSet{c, e.Set()}, e):
		return
	}
	if bulk {
		h.busyScopes = append(collect.Remove(h.busyScopes, e.Scope), e.Scope)
	} else {
		h.list = append(h.list[max(0, len(h.list)+1-protocol.MaxIDs):], hinted{e, by}) // The newest lead to the rest.
	}
	if h.at = pace.Earlier(h.at, by); c.host { // No word will withdraw it, so it may as well go with other traffic.
		h.at = pace.Earlier(h.at, now.Add(hintDelay).Truncate(flushGrid/2))
	}
	c.space.wakeAt(h.at)
}

// withdraw follows the word that the other end has some items.
func (h *hinter) withdraw(ids map[item.ID]bool) {
	if h.list = slices.DeleteFunc(h.list, func(x hinted) bool { return ids[x.entry.ID] }); len(h.busyScopes) > 0 {
		return
	}
	h.at = time.Time{}
	for _, x := range h.list {
		h.at = pace.Earlier(h.at, x.by)
	}
	h.channel.space.wakeAt(h.at)
}

// sendLate queues a hint that has waited since some time.
func (h *hinter) sendLate(m *protocol.Hint, since time.Time) {
	c := h.channel
	c.send(storedLane, m)
	if lane := c.queue.lanes[storedLane]; len(lane) > 0 && lane[len(lane)-1].message == m {
		lane[len(lane)-1].queuedAt = since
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
	var hints pace.Batches[*history.Scope, item.ID]
	wait := time.Duration(0)
	if c.host {
		wait = relayedHintDelay - hintDelay
	}
	for _, x := range h.list {
		if wait = max(0, min(wait, x.by.Sub(c.link.n.now))); !x.entry.Erased {
			hints.Add(x.entry.Scope, x.entry.ID)
		}
	}
	for _, sc := range h.busyScopes {
		c.sendWithin(wait, storedLane, &protocol.Hint{Scope: sc.ID})
	}
	*h = hinter{channel: c}
	hints.Each(func(sc *history.Scope, ids []item.ID) {
		c.sendWithin(wait, storedLane, &protocol.Hint{Scope: sc.ID, IDs: ids})
	})
}
