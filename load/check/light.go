package check

import (
	"harborline/internal/sync/item"
	"harborline/load/check/history"
)

// A device may hold an item without its blobs: for a while as it catches up, or for good if the
// workload gave it a budget. Such a copy lets it list the version, and counts for nothing else.

// bareCopies follows the items that one peer holds without their blobs.
type bareCopies struct {
	// bare are those of this life, and inDocument counts them for each document that has had one.
	bare       map[*content]bool
	inDocument map[item.ResourceID]int
}

func (b *bareCopies) set(c *content, bare bool) {
	switch {
	case b.bare[c] == bare:
	case bare:
		b.bare[c] = true
		b.inDocument[c.Resource]++
	default:
		delete(b.bare, c)
		b.inDocument[c.Resource]--
	}
}

// eviction is a peer dropping blobs that it wrote, or gave a receipt for.
type eviction struct {
	peer *peerHistory
	item *content
	at   int64
}

func (r *replay) evicted(e history.Event, c *content) {
	r.found.expect(r.life.light, ExactHoldings, "peer %v, which has no budget, dropped the blobs of %v", r.name(), short(c.ID))
	r.copies.set(c, true)
	if r.reliedOn[c] {
		delete(r.reliedOn, c)
		r.evictions = append(r.evictions, eviction{r.peer, c, e.At})
	}
}

// gaveReceipt checks that a device had on its disk the blobs of all that an item builds on. Where no
// item of the document was ever bare, the order of the log sees to that.
func (r *replay) gaveReceipt(at int64, first *content) {
	_, everBare := r.copies.inDocument[first.Resource]
	if !everBare && r.peer.community {
		return
	}
	whole, seen := true, map[*content]bool{}
	for todo := []*content{first}; len(todo) > 0; todo = todo[1:] {
		c := todo[0]
		if c == nil || seen[c] || !everBare && r.reliedOn[c] {
			continue
		}
		seen[c], r.reliedOn[c] = true, true
		if durable, stored := r.itemDurable[c]; r.copies.bare[c] || !stored || durable > at {
			whole = false
		}
		for _, id := range needs(c) {
			if !r.orders.items[id] {
				todo = append(todo, r.machine.items[keyOf(id)])
			}
		}
	}
	if !everBare {
		return
	}
	r.found.expect(whole, SavedMeansTwo, "peer %v sent a receipt for %v without all the blobs that it builds on", r.name(), short(first.ID))
	if whole {
		r.holdings[first] = append(r.holdings[first], holding{r.peer, at, at, r.mayHold(first)})
	}
}

// judgeEvictions checks that what was relied on had reached two hosts before it was dropped.
func (t *trial) judgeEvictions() {
	for _, e := range t.evictions {
		hosts := map[*peerHistory]bool{}
		for _, h := range t.holdings[e.item] {
			if h.peer.community && h.permitted && h.durableAt <= e.at {
				hosts[h.peer] = true
			}
		}
		if t.run.alone() {
			t.found.expect(len(hosts) >= 2, NothingLost, "peer %v dropped the blobs of %v, which it wrote or gave a receipt for, when %d hosts had them",
				short(e.peer.device), short(e.item.ID), len(hosts))
		}
	}
}
