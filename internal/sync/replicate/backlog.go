package replicate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// backlog is what a channel has yet to put in its bulk lane. It goes in a page at a time, in
// order of need: the items that the other end lacks, then the blobs that it has asked for.
type backlog struct {
	channel    *channel
	shortfalls []*shortfall
	// blobs have been asked for, in this order. owed has those that are still to be sent.
	blobs []*entry
	owed  map[*entry]bool
}

// shortfall is what comparing one set has found the other end to lack.
type shortfall struct {
	set   *itemSet
	named map[*entry]bool
	gaps  []gap
	// sorted has the named items in order of need. It is nil if there is too much to sort,
	// and the scope's items are then gone through in their own order, from the seq next on.
	sorted []*entry
	next   uint64
	// large is set if blobs would hold up the listing for long.
	large bool
	// ask and since are for the Compared that follows it.
	ask   bool
	since time.Time
}

// gap stands for those of its members whose seq is in a range.
type gap struct {
	digest.Gap
	from, to uint64
}

// add notes what one step of a comparison has found, and reports whether the total is within bounds.
func (f *shortfall) add(s *space, found digest.Lacks) bool {
	for _, id := range found.IDs {
		put(&f.named, s.items[id], true)
	}
	for _, g := range found.Gaps {
		f.gaps = append(f.gaps, gap{Gap: g, to: s.n.seq})
	}
	return len(f.gaps) <= maxGaps
}

// conclude ends this side of a comparison: it sends what the other end lacks, and a Compared behind it.
// A comparison that ends while the last one's findings are being sent is merged with it.
func (b *backlog) conclude(set *itemSet, ask bool) {
	c := b.channel
	v := &c.compare.sets[set.slot]
	f := new(shortfall)
	*f, v.lacks = v.lacks, shortfall{}
	f.set, f.ask, f.since = set, ask, c.link.n.now
	if i := slices.IndexFunc(b.shortfalls, func(old *shortfall) bool { return old.set == set }); i >= 0 {
		f.absorb(b.shortfalls[i])
		b.shortfalls = slices.Delete(b.shortfalls, i, i+1)
	}
	if len(f.gaps) > maxGaps || len(c.queue.lanes[bulkLane]) > maxQueuedBulk+2*len(c.space.items) { // It asks and never reads.
		c.link.port.Close()
		return
	}
	if f.large = len(f.gaps) > 0 || len(f.named) > maxSorted; !f.large {
		f.sorted = slices.AppendSeq([]*entry{}, maps.Keys(f.named))
		slices.SortFunc(f.sorted, forCatchUp)
		var size int64
		for _, e := range f.sorted {
			if e.worthListing() {
				size += e.blobSize()
			}
		}
		f.large = size > smallCatchUp
	}
	b.shortfalls = append(b.shortfalls, f)
	if len(c.queue.lanes[bulkLane]) < backlogPage || len(f.named)+len(f.gaps) == 0 {
		b.queueItems(f)
	}
	c.wake()
}

func (f *shortfall) absorb(old *shortfall) {
	if len(f.named) < len(old.named) {
		f.named, old.named = old.named, f.named
	}
	for e := range old.named {
		f.named[e] = true
	}
	for _, g := range old.gaps {
		g.from = max(g.from, old.next)
		f.gaps = append(f.gaps, g)
	}
	f.ask, f.since = f.ask || old.ask, old.since
}

// worthListing reports whether an item is much smaller without its blobs.
func (e *entry) worthListing() bool {
	return e.blobSize() > 2*int64(e.rawSize) && e.kind != item.Salvage
}

// page returns the next items to send, and reports whether they are the last.
func (f *shortfall) page() (list []*entry, last bool) {
	if f.sorted != nil {
		n := min(len(f.sorted), backlogPage)
		list, f.sorted = f.sorted[:n], f.sorted[n:]
		list, last = slices.DeleteFunc(list, func(e *entry) bool { return !f.named[e] }), len(f.sorted) == 0 // Some may have gone ahead.
	} else {
		list, last = f.scan()
	}
	for _, e := range list {
		delete(f.named, e)
	}
	return list, last
}

func (f *shortfall) scan() (list []*entry, last bool) {
	entries := f.set.scope.entriesFrom(f.next)
	for work := 0; len(entries) > 0 && len(list) < backlogPage && work < scanPage; entries = entries[1:] {
		e := entries[0]
		if e.set() == f.set && (f.named[e] || f.inGap(e)) {
			list = append(list, e)
		}
		f.next, work = e.seq+1, work+1+len(f.gaps)/8
	}
	return list, len(entries) == 0
}

func (f *shortfall) inGap(e *entry) bool {
	return slices.ContainsFunc(f.gaps, func(g gap) bool { return g.from <= e.seq && e.seq <= g.to && g.Has(e.rank, e.id) })
}

// entriesFrom returns the scope's items from a seq on.
func (sc *scope) entriesFrom(seq uint64) []*entry {
	at, _ := slices.BinarySearchFunc(sc.entries, seq, func(e *entry, seq uint64) int { return cmp.Compare(e.seq, seq) })
	return sc.entries[at:]
}

// refill refills the bulk lane if it has run empty.
func (b *backlog) refill() {
	c := b.channel
	switch {
	case len(c.queue.lanes[bulkLane]) > 0 || c.closed:
	case len(b.shortfalls) > 0:
		b.queueItems(b.shortfalls[0])
		c.markReady()
	case len(b.owed) > 0:
		b.queueBlobs()
		c.markReady()
	default:
		*b = backlog{channel: b.channel}
	}
}

func (b *backlog) queueItems(f *shortfall) {
	c := b.channel
	s := c.space
	if !c.shares(f.set) {
		b.shortfalls = remove(b.shortfalls, f)
		return
	}
	page, last := f.page()
	var list []*entry
	for _, e := range page {
		list = append(list, e)
		if e.kind == item.Epoch && !c.host {
			list = append(list, s.envelopes[address{e, c.link.peer}]...)
		}
	}
	before := len(c.queue.lanes[bulkLane])
	c.queue.addStored(bulkLane, list, protocol.Bulk|protocol.Repair)
	light := c.theirs&protocol.Light != 0
	for _, o := range c.queue.lanes[bulkLane][before:] {
		o.queuedAt, o.listable = f.since, true
		if (f.large || light) && c.shed.mayList(o) {
			c.shed.list(o)
		}
	}
	if last {
		b.shortfalls = remove(b.shortfalls, f)
		c.send(bulkLane, &protocol.Compared{Set: f.set.Set, Ask: f.ask})
	}
}

// queueBlobs queues one write's worth, so that whatever comes next does not wait long.
func (b *backlog) queueBlobs() {
	for size := 0; len(b.blobs) > 0 && size < batchBytes; b.blobs = b.blobs[1:] {
		if e := b.blobs[0]; b.owed[e] {
			delete(b.owed, e)
			size += int(e.size)
			b.channel.queue.add(bulkLane, blobsOf(e))
		}
	}
}

func blobsOf(e *entry) *outgoing {
	return &outgoing{entry: e, flags: protocol.Bulk | protocol.Repair, backfill: true}
}

// forgetBlobs follows the other end's word that it has no room for them.
func (b *backlog) forgetBlobs() { b.blobs, b.owed = nil, nil }

// overtaken follows a request for items that are sent at once.
func (b *backlog) overtaken(list []item.ID) {
	c := b.channel
	if queue := c.queue.lanes[bulkLane]; len(b.owed) == 0 && (len(queue) == 0 || !queue[0].backfill) {
		return
	}
	wanted := c.space.entries(list)
	for _, e := range wanted {
		delete(b.owed, e)
	}
	c.queue.drop(func(o *outgoing) bool { return o.backfill && slices.Contains(wanted, o.entry) })
}

// onWantBlobs queues blobs, those of live writes ahead of all catch-up, and names those that will not come.
func (b *backlog) onWantBlobs(m *protocol.WantBlobs) {
	c := b.channel
	var refused []item.ID
	for _, id := range m.IDs {
		switch e := c.space.items[id]; {
		case e == nil || !c.shares(e.set()) || blobsOf(e).gone() || len(b.blobs) >= maxQueuedBulk:
			refused = append(refused, id)
		case m.Live > 0 && c.queue.length(storedLane) < maxQueuedLive:
			c.queue.add(storedLane, blobsOf(e))
		case !b.owed[e]:
			put(&b.owed, e, true)
			b.blobs = append(b.blobs, e)
		}
	}
	if m.Live > 0 {
		c.shed.noteAwaited(m.Live)
	}
	if len(refused) > 0 {
		c.send(controlLane, &protocol.NoBlobs{IDs: refused})
	}
	c.wake()
}

// withoutBlobs reports whether a queued item goes without its blobs.
func (o *outgoing) withoutBlobs() bool { return o.flags&protocol.Bare != 0 }

// gone reports whether a queued item can no longer be read from the store.
func (o *outgoing) gone() bool {
	return o.entry.damaged || o.entry.bare() || o.entry.erased && (!o.remnant || !o.entry.isRemnant())
}

func (o *outgoing) location() location {
	at := o.entry.location()
	at.bare = at.bare || o.withoutBlobs()
	return at
}

// owes reports whether bulk items that the other end lacks have yet to be sent. Blobs alone are queued only in an empty lane.
func (b *backlog) owes() bool {
	queue := b.channel.queue.lanes[bulkLane]
	return len(b.shortfalls) > 0 || len(queue) > 0 && !queue[len(queue)-1].backfill
}

// listsOnly reports whether the other end is a light device, which gets an import by comparing, and so without the blobs.
func (b *backlog) listsOnly(e *entry, flags protocol.ItemFlags) bool {
	c := b.channel
	return flags&protocol.Bulk != 0 && e != nil && e.doc != nil && c.space.host && !c.host && c.theirs&protocol.Light != 0
}
