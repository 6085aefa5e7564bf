package replicate

import (
	"cmp"
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
)

// A live write often builds on items that are far back in a backlog. The reader asks for them,
// and they move to the front: they are not sent a second time.

// expedite takes items that were asked for out of the backlog, each with the earlier ones of its document.
// It returns what to send now, which leaves out those that must keep their place, and which of it has moved.
func (b *backlog) expedite(wanted []*history.Entry) (now, moved []*history.Entry) {
	if !b.owes() {
		return wanted, nil
	}
	for _, e := range wanted {
		past, movable := b.owedUpTo(e)
		switch {
		case !movable:
		case !slices.Contains(past, e):
			now = append(now, e)
		default:
			now, moved = append(now, past...), append(moved, past...)
			b.channel.queue.drop(func(o *outgoing) bool { return o.inBacklog() && slices.Contains(past, o.entry) })
			for _, f := range b.shortfalls {
				for _, other := range past {
					delete(f.named, other)
				}
			}
		}
	}
	return now, moved
}

// owedUpTo returns what the backlog has of an item's document, up to that item, and whether the item can go ahead of the rest.
func (b *backlog) owedUpTo(e *history.Entry) (past []*history.Entry, movable bool) {
	related := func(other *history.Entry) bool {
		return other == e || other != nil && e.Doc != nil && other.Doc == e.Doc && other.Seq < e.Seq
	}
	begun := false
	for _, o := range b.channel.queue.lanes[bulkLane] {
		if related(o.entry) && o.inBacklog() {
			past, begun = append(past, o.entry), begun || b.channel.link.writer.offsetOf(bulkLane, o) > 0
		}
	}
	candidates := []*history.Entry{e}
	if e.Kind == item.Version {
		candidates = e.Doc.Versions
	}
	for _, f := range b.shortfalls {
		if f.set == e.Set() && e.Seq >= f.next && !f.underWay[e] && f.inGap(e) {
			return nil, false
		}
		for _, other := range candidates {
			if slices.ContainsFunc(other.Links, func(parent *history.Entry) bool { return parent.Archived && f.named[parent] }) {
				return nil, false
			} else if f.named[other] && related(other) {
				past = append(past, other)
			}
		}
	}
	bytes := 0
	for _, other := range past {
		bytes += int(other.Size)
	}
	isPart := func(other *history.Entry) bool { return other.Kind == item.Part } // Each needs the one before it.
	return past, !slices.Contains(past, e) || !begun && bytes <= maxExpedited && !slices.ContainsFunc(past, isPart)
}

// yieldBlobs takes blobs that have yet to begin out of the bulk lane, once a comparison's findings wait for it. New writes may be among those, or build on them.
func (b *backlog) yieldBlobs() {
	c := b.channel
	if lane := c.queue.lanes[bulkLane]; len(lane) > 0 && lane[0].backfill && b.owes() {
		c.queue.drop(func(o *outgoing) bool {
			yields := o.lane == bulkLane && o.backfill && !o.remnant && o.entry != nil && c.link.writer.offsetOf(bulkLane, o) == 0
			if yields {
				collect.Put(&b.owed, o.entry, true)
				b.blobs = slices.Insert(b.blobs, 0, o.entry)
			}
			return yields
		})
	}
}

func (o *outgoing) inBacklog() bool { return o.lane == bulkLane && !o.backfill && !o.ahead() }

// underWay returns the items that need not be queued in a lane: all that are in it, and those of a list that are ahead of it or
// have yet to arrive. But one that has gone ahead of an earlier item of its document may wait for that in vain, so it must follow again.
func (b *backlog) underWay(lane laneID, list []*history.Entry) map[*history.Entry]bool {
	c := b.channel
	concerned := sameScope(list)
	set, ahead := map[*history.Entry]bool{}, b.aheadOf(lane, concerned)
	earliest := map[*history.Document]uint64{}
	queue := func(e *history.Entry) {
		if len(ahead) > 0 && lane == bulkLane && e != nil && e.Doc != nil {
			earliest[e.Doc] = min(cmp.Or(earliest[e.Doc], e.Seq), e.Seq)
		}
	}
	for _, o := range c.queue.lanes[lane] {
		if o.pushed = false; !concerned(o.entry) {
			continue
		}
		if set[o.entry] = set[o.entry] || !o.ahead(); o.inBacklog() {
			queue(o.entry)
		}
	}
	for _, e := range list {
		if first, some := earliest[e.Doc]; !ahead[e] || some && first < e.Seq {
			queue(e)
		} else {
			set[e] = true
		}
	}
	return set
}

// sameScope returns a test that passes over other scopes' items if a list has only one's. Thousands of scopes may share a queue.
func sameScope(list []*history.Entry) func(*history.Entry) bool {
	if len(list) == 0 || slices.ContainsFunc(list, func(e *history.Entry) bool { return e.Scope != list[0].Scope }) {
		return func(*history.Entry) bool { return true }
	}
	return func(e *history.Entry) bool { return e != nil && e.Scope == list[0].Scope }
}

// forgetFlying follows the other end's word that it may have missed items. What seems to be on its way may have been refused or dropped, and must be sent again.
func (b *backlog) forgetFlying() {
	wr := &b.channel.link.writer
	wr.flying = slices.DeleteFunc(wr.flying, func(f flown) bool { return spaceOf(f.entry.Scope.Space) == b.channel.space })
}

// aheadOf returns the items that should arrive before anything in a lane, or at least those concerned.
func (b *backlog) aheadOf(lane laneID, concerned func(*history.Entry) bool) map[*history.Entry]bool {
	c := b.channel
	set := map[*history.Entry]bool{}
	for _, f := range c.link.writer.flying {
		if concerned(f.entry) {
			set[f.entry] = true
		}
	}
	for _, queue := range c.queue.lanes[:lane] {
		for _, o := range queue {
			if o.pushed = false; concerned(o.entry) { // It has been asked for now, perhaps.
				set[o.entry] = set[o.entry] || !o.ahead()
			}
		}
	}
	for f := range c.follower.coming() {
		if concerned(f.entry) {
			set[f.entry] = true
		}
	}
	return set
}
