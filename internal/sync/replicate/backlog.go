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
	// underWay were on their way when the comparison ended. They may have left the queue before their page's turn comes.
	underWay map[*entry]bool
	// sorted has the named items in order of need. It is nil if there is too much to sort,
	// and the scope's items are then gone through in their own order, from the seq next on.
	sorted  []*entry
	next    uint64
	archive archiveScan
	// large is set if blobs would hold up the listing for long.
	large bool
	// whole is set while a page is queued whose blobs go with it all the same.
	whole bool
	// quickBytes counts the bytes of such pages, and slowed is set once they have stopped.
	quickBytes int
	slowed     bool
	// ask, doubts and since are for the Compared that follows it.
	ask    bool
	doubts protocol.Doubts
	since  time.Time
	// newFrom is the first seq that is newer than the comparison, or zero.
	newFrom uint64
	// preview is set if a preview goes first. It sends some items ahead of their turn.
	preview *previewer
	// merged counts the comparisons whose findings this is. sent has that count as of when an item, or all of a document, went ahead.
	merged int
	sent   map[[32]byte]int
}

// gap stands for those of its members whose seq is in a range.
type gap struct {
	digest.Gap
	from, to uint64
	// found is the shortfall's count of comparisons when it was found.
	found int
}

// add notes what one step of a comparison has found, and reports whether the total is within bounds.
func (f *shortfall) add(sc *scope, found digest.Lacks) bool {
	for _, id := range found.IDs {
		if e := sc.s.item(id); e != nil {
			put(&f.named, e, true)
		}
	}
	for _, g := range found.Gaps {
		f.gaps = append(f.gaps, gap{Gap: g, to: sc.seq})
	}
	return len(f.gaps) <= maxGaps
}

// noteSent follows the sending of a bulk item. If it went behind this node's probe, the answer will call it lacking.
func (b *backlog) noteSent(e *entry) {
	if b.channel.neighbourly() {
		b.channel.noteLent(e)
	}
	if sets, slot := b.channel.compare.sets, e.set().slot; slot < len(sets) && sets[slot].probed {
		put(&sets[slot].lacks.underWay, e, true)
	}
}

// conclude ends this side of a comparison: it sends what the other end lacks, and a Compared behind it.
// A comparison that ends while the last one's findings are being sent is merged with it.
func (b *backlog) conclude(set *itemSet, ask bool, doubts protocol.Doubts) {
	c := b.channel
	v := &c.compare.sets[set.slot]
	f := new(shortfall)
	*f, v.lacks = v.lacks, shortfall{}
	f.set, f.ask, f.doubts, f.since = set, ask, doubts, c.link.n.now
	for i := range f.gaps {
		f.gaps[i].found = 1
	}
	f.merged = 1
	if i := slices.IndexFunc(b.shortfalls, func(old *shortfall) bool { return old.set == set }); i >= 0 {
		f.absorb(b.shortfalls[i])
		b.shortfalls = slices.Delete(b.shortfalls, i, i+1)
	}
	if len(f.gaps) > maxGaps || len(c.queue.lanes[bulkLane]) > maxQueuedBulk+2*(len(c.space.items)+c.space.archived) { // It asks and never reads.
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
	if len(f.named)+len(f.gaps) > 0 {
		sent := f.underWay
		f.underWay = b.underWay(bulkLane, f.sorted)
		maps.Copy(f.underWay, sent)
	}
	if f.preview != nil {
		f.preview.inherit(f)
	} else if b.worthPreviewing(f) {
		b.preview(f)
	}
	b.shortfalls = append(b.shortfalls, f)
	if f.preview == nil && (len(c.queue.lanes[bulkLane]) < backlogPage || len(f.named)+len(f.gaps) == 0) {
		b.queueItems(f)
	}
	c.wake()
}

func (f *shortfall) absorb(old *shortfall) {
	f.preview, f.merged, f.sent, f.quickBytes = old.preview, old.merged+1, old.sent, old.quickBytes
	f.newFrom = cmp.Or(old.newFrom, f.newFrom)
	for i := range f.gaps {
		f.gaps[i].found = f.merged
	}
	for e, sent := range old.underWay {
		if sent {
			delete(old.named, e)
		}
	}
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
		n := 0
		for bytes := 0; n < len(f.sorted) && !f.pageIsFull(n, bytes); n++ {
			bytes += f.sizeOf(f.sorted[n])
		}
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
	entries, rest := f.unscanned()
	list, seen := f.takeAhead(entries, func(*entry) bool { return true })
	if seen > 0 {
		f.next = entries[seen-1].seq + 1
	}
	if seen == len(entries) {
		f.next = max(f.next, rest)
	}
	return list, seen == len(entries) && rest == 0
}

// takeAhead takes a page of the wanted items that are owed from the start of a list, and returns how many it looked at.
func (f *shortfall) takeAhead(list []*entry, wanted func(*entry) bool) (page []*entry, seen int) {
	for bytes := 0; seen < len(list) && !f.pageIsFull(len(page), bytes) && seen*f.cost() < scanPage; seen++ {
		if e := list[seen]; f.owes(e) && wanted(e) {
			page, bytes = append(page, e), bytes+f.sizeOf(e)
			delete(f.named, e)
		}
	}
	return page, seen
}

// sizeOf is what an item takes in a page.
func (f *shortfall) sizeOf(e *entry) int {
	if f.whole {
		return int(e.size)
	}
	return e.listedSize()
}

// pageIsFull keeps pages short beside a preview, whose changes wait for the lane to empty.
func (f *shortfall) pageIsFull(items, bytes int) bool {
	return items >= backlogPage || f.whole && bytes >= batchBytes || f.preview != nil && (bytes >= previewPage || items > 0 && f.set.scope.s.n.cfg.AlwaysPreview)
}

// cost is that of one call of owes, in the units of scanPage.
func (f *shortfall) cost() int { return 1 + len(f.gaps)/8 }

// owes reports whether an item has yet to be sent.
func (f *shortfall) owes(e *entry) bool {
	return e.set() == f.set && e.seq >= f.next && (f.named[e] || f.inGap(e))
}

func (f *shortfall) inGap(e *entry) bool {
	sent := f.sent[e.id]
	if e.doc != nil {
		sent = f.sent[e.doc.id]
	}
	return slices.ContainsFunc(f.gaps, func(g gap) bool {
		return sent < g.found && g.from <= e.seq && e.seq <= g.to && g.Has(e.rank, e.id)
	})
}

// markSent takes an item that belongs to no document, or all of a document, out of the gaps that are known so far.
func (f *shortfall) markSent(id [32]byte) { put(&f.sent, id, f.merged) }

// refill refills the bulk lane if it has run empty.
func (b *backlog) refill() {
	c := b.channel
	switch {
	case len(c.queue.lanes[bulkLane]) > 0 || c.closed:
	case len(b.shortfalls) > 0:
		b.queueItems(b.mostUrgent())
		c.markReady()
	case len(b.owed) > 0 && c.neighbourly():
		b.lend()
	case len(b.owed) > 0:
		b.queueBlobs()
		c.markReady()
	default:
		*b = backlog{channel: b.channel}
	}
}

// mostUrgent returns the shortfall to go on with when the lane is empty. History that has been previewed goes last.
func (b *backlog) mostUrgent() *shortfall {
	var plain, previewed *shortfall
	for _, f := range slices.Backward(b.shortfalls) {
		if f.preview == nil {
			plain = f
		} else if f.preview.queuedSince = (time.Time{}); f.preview.urgent() {
			previewed = f
		}
	}
	return cmp.Or(previewed, plain, b.shortfalls[0])
}

// quick reports whether a large backlog should still go with its blobs. On a local network most have gone whole before a listing would pay.
func (b *backlog) quick(f *shortfall) bool {
	c := b.channel
	return c.theirs&protocol.Roomy != 0 && c.link.writer.path.Near() && f.quickBytes < maxQuickBytes && c.link.n.now.Sub(f.since) < quickFor
}

func (b *backlog) queueItems(f *shortfall) {
	c := b.channel
	if !c.shares(f.set) {
		b.shortfalls = remove(b.shortfalls, f)
		return
	}
	if f.preview == nil && f.quickBytes > 0 && !f.slowed && !b.quick(f) { // The link was near, but not fast enough.
		if f.slowed = true; b.worthPreviewing(f) {
			b.preview(f)
		}
	}
	if f.preview != nil && !f.preview.queue() {
		return
	}
	f.whole = b.quick(f)
	defer func() { f.whole = false }()
	page, last := f.page()
	for _, e := range page {
		if f.whole {
			f.quickBytes += int(e.size)
		}
	}
	if last && f.preview != nil { // No more changes are described, so these are what the device waits for.
		f.preview, f.since = nil, c.link.n.now
	}
	if b.queuePage(f, page, true); last {
		b.shortfalls = remove(b.shortfalls, f)
		outdated := f.doubts.Sender < c.compare.sets[f.set.slot].withheldAt
		c.send(bulkLane, &protocol.Compared{Set: f.set.Set, Ask: f.ask, Outdated: outdated, Doubts: f.doubts})
	}
}

// queuePage queues items of a shortfall. Beside a preview, nobody waits for those that are history.
func (b *backlog) queuePage(f *shortfall, page []*entry, history bool) {
	c := b.channel
	s := c.space
	var list []*entry
	for _, e := range page {
		if !f.underWay[e] {
			list = append(list, e)
		}
		if e.kind == item.Epoch && !c.host {
			list = append(list, s.envelopesFor(e, c.link.peer)...)
		}
	}
	before := len(c.queue.lanes[bulkLane])
	c.queue.addStored(bulkLane, list, protocol.Bulk|protocol.Repair)
	c.queue.announce(c.queue.lanes[bulkLane][before:])
	light := c.theirs&protocol.Light != 0
	for _, o := range c.queue.lanes[bulkLane][before:] {
		o.queuedAt, o.listable = f.since, true
		if f.preview != nil {
			o.queuedAt, o.history = c.link.n.now, history
		}
		if (f.large && !f.whole || light) && c.mayList(o) || c.leavesToRelay(o) {
			c.list(o)
		}
	}
}

// queueBlobs queues one write's worth, so that whatever comes next does not wait long. It returns the bytes.
func (b *backlog) queueBlobs() (size int) {
	for ; len(b.blobs) > 0 && size < batchBytes; b.blobs = b.blobs[1:] {
		if e := b.blobs[0]; b.owed[e] {
			delete(b.owed, e)
			size += int(e.size)
			b.channel.queue.add(bulkLane, blobsOf(e))
		}
	}
	return size
}

func blobsOf(e *entry) *outgoing {
	return &outgoing{entry: e, flags: protocol.Bulk | protocol.Repair, backfill: true}
}

// forgetBlobs follows the other end's word that it has no room for them.
func (b *backlog) forgetBlobs() { b.blobs, b.owed = nil, nil }

// onWantBlobs queues blobs, those that are needed soon ahead of all catch-up, and names those that will not come.
func (b *backlog) onWantBlobs(m *protocol.WantBlobs) {
	c := b.channel
	var refused, forwarded []item.ID
	relay := c.feed.relay()
	if c.neighbourly() {
		m.Priority = protocol.Later
	}
	for _, id := range c.queue.unqueued(m.IDs, m.Priority) {
		switch e := c.space.item(id); {
		case e == nil || !c.shares(e.set()) && (!c.withRelay() || !c.feed.takesFeed() || !c.carries(e)) || blobsOf(e).gone() || len(b.blobs) >= maxQueuedBulk:
			refused = append(refused, id)
		case relay != nil && c.carries(e):
			delete(b.owed, e)
			forwarded = append(forwarded, id)
		case m.Priority == protocol.Sooner && !b.owed[e]:
		case m.Priority != protocol.Later && c.queue.length(storedLane) < maxQueuedLive:
			delete(b.owed, e)
			c.queue.add(storedLane, blobsOf(e))
		case !b.owed[e]:
			put(&b.owed, e, true)
			b.blobs = append(b.blobs, e)
		}
	}
	if len(forwarded) > 0 {
		relay.send(controlLane, &protocol.Forward{To: c.link.peer, Priority: m.Priority, IDs: forwarded})
	}
	if len(refused) > 0 {
		c.send(controlLane, &protocol.NoBlobs{IDs: refused})
	}
	c.wake()
}

// unqueued returns those of some items that are not queued with their blobs. The others leave the bulk lane if they are needed soon.
func (q *sendQueue) unqueued(ids []item.ID, priority protocol.Priority) []item.ID {
	lacking := make(map[item.ID]bool, len(ids))
	for _, id := range ids {
		lacking[id] = true
	}
	for f := range q.channel.follower.coming() {
		if f.flags&(protocol.Live|protocol.Bare) == protocol.Live {
			delete(lacking, f.id())
		}
	}
	var moved []*outgoing
	for _, queue := range q.lanes[liveLane:] {
		for _, o := range queue {
			if id := o.id(); lacking[id] && (o.backfill || o.lane < storedLane && !o.withoutBlobs()) {
				if delete(lacking, id); priority != protocol.Later && o.lane == bulkLane && q.channel.link.writer.offsetOf(bulkLane, o) == 0 {
					moved = append(moved, o)
				}
			}
		}
	}
	if len(moved) > 0 {
		q.drop(func(o *outgoing) bool { return o.backfill && slices.Contains(moved, o) })
	}
	for _, o := range moved {
		q.add(storedLane, o)
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id item.ID) bool { return !lacking[id] })
}

// id returns that of a queued item, or zero.
func (o *outgoing) id() item.ID {
	if o.entry != nil {
		return o.entry.id
	} else if it := o.item(); it != nil {
		return it.ID
	}
	return item.ID{}
}

// withoutBlobs reports whether a queued item goes without its blobs.
func (o *outgoing) withoutBlobs() bool { return o.flags&protocol.Bare != 0 }

// gone reports whether a queued item can no longer be read from the store.
func (o *outgoing) gone() bool {
	return o.entry.damaged || o.entry.stub || o.entry.bare() || o.entry.erased && (!o.remnant || !o.entry.isRemnant())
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
