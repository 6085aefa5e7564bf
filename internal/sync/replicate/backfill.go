package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// The blobs of bare items come in two ways: in the background, and ahead of that when someone reads them.

// supply is the peer that some blobs are expected from.
type supply struct {
	from *channel
	// checkAt is when to look at it again, or zero. received is what had come over its link at the last look.
	checkAt  time.Time
	received uint64
	// since is when it was asked, or last brought blobs.
	since time.Time
	// lapses counts the peers in a row that brought nothing.
	lapses int
}

// suppliers returns the channels that would send blobs, the hosts first.
func (sb *spaceBlobs) suppliers() (list []*channel) {
	for _, c := range sb.space.channels {
		if c.link.well() && c.answered() && c.membership == authority.Member && c.theirs&protocol.Ready != 0 {
			list = append(list, c)
		}
	}
	rank := func(c *channel) int {
		return slices.Index([]bool{c == sb.space.routes.primary, c.host, true}, true)
	}
	slices.SortStableFunc(list, func(a, b *channel) int { return rank(a) - rank(b) })
	return list
}

func (p *supply) start(c *channel, patience time.Duration) {
	p.from, p.since = c, c.link.n.now
	p.lookLater(patience)
}

func (p *supply) lookLater(patience time.Duration) {
	p.received, p.checkAt = p.from.link.port.Received(), p.from.space.wakeIn(p.from.link.liveness.hedgeTime(patience))
}

// lapsed reports whether to give up on the peer. What it owes may be queued behind much else.
func (p *supply) lapsed(patience time.Duration) bool {
	l := p.from.link
	waited := l.n.now.Sub(p.since)
	return p.from.closed || !l.well() || waited >= parkFor || waited >= patience && l.port.Received()-p.received < trickleBytes
}

// want follows anything that may have left the space without blobs that it should hold.
func (sb *spaceBlobs) want() { sb.backfill.lookSoon() }

// replan follows a change in which blobs the space should hold.
func (sb *spaceBlobs) replan() {
	sb.backfill.forget()
	sb.want()
}

func (sb *spaceBlobs) came(e *entry) {
	s := sb.space
	if e.bare() {
		return
	}
	sb.backfill.came(e)
	if d := &sb.demands; slices.Contains(d.list, e) {
		d.list, d.since, d.lapses = remove(d.list, e), s.n.now, 0
		s.n.fetches.changed.fire()
	}
}

// missing returns the bare items whose blobs should be here, in order of need. Of archived ones it has those
// that are queued and the next few pages, and more is set if there are any.
func (sb *spaceBlobs) missing(queued []*entry) (list []*entry, more bool) {
	list = slices.DeleteFunc(slices.Clone(queued), func(e *entry) bool { return !e.archived })
	sb.space.n.Budget.planIfDue()
	for _, sc := range sb.space.scopes {
		for _, d := range sc.documents {
			if d.lacksBlobs() {
				list = append(list, d.itemsWithBlobs((*entry).bare)...)
			}
		}
	}
	for _, sc := range sb.space.scopes {
		if sc.past != nil && len(list) < 2*backlogPage {
			old, some := sc.bareArchived()
			list, more = append(list, old...), more || some
		}
	}
	slices.SortFunc(list, func(a, b *entry) int {
		return cmp.Or(a.lateness()-b.lateness(), byNeed(a.doc, b.doc), bySeq(a, b))
	})
	return slices.Compact(list), more
}

// lacksBlobs reports whether some of the document's blobs should be here and are not.
func (d *document) lacksBlobs() bool { return d.blobs.absent > 0 && d.scope.held && !d.blobs.shunned }

// lateness is 0 for blobs that were written with a current version, and 1 for history.
// Which older blobs a version reuses is sealed, so a reader asks for those itself.
func (e *entry) lateness() int {
	if v := e.doc.versions; !e.archived && (len(v) < 2 || e.seq > v[len(v)-2].seq || slices.Contains(e.doc.heads, e)) {
		return 0
	}
	return 1
}

// demands are the blobs that readers are waiting for.
type demands struct {
	supply
	list []*entry
}

// demand asks for blobs ahead of everything else.
func (sb *spaceBlobs) demand(list []*entry) {
	d := &sb.demands
	list = slices.DeleteFunc(list, func(e *entry) bool { return !e.bare() || !e.scope.held || slices.Contains(d.list, e) })
	if len(list) == 0 {
		return
	}
	sb.space.n.Budget.spare(list, sb.space.n.now)
	waiting := len(d.list) > 0 && d.from != nil
	if d.list = append(d.list, list...); waiting {
		d.from.wantNow(list)
		return
	}
	d.lapses = 0
	sb.askDemands()
}

func (c *channel) wantNow(list []*entry) {
	for batch := range slices.Chunk(ids(list), protocol.MaxIDs) {
		c.want(batch)
	}
}

// askDemands turns to the next supplier, or gives up once each has been asked a few times.
func (sb *spaceBlobs) askDemands() {
	s := sb.space
	d := &sb.demands
	switch suppliers := sb.suppliers(); {
	case d.lapses < demandTries*len(suppliers):
		first := max(0, slices.Index(suppliers, sb.backfill.askedOf(d.list[0]))) // It sends them sooner, and not twice.
		d.start(suppliers[(first+d.lapses)%len(suppliers)], demandPatience)
		d.from.wantNow(d.list)
	case len(suppliers) == 0 && s.fresh.Overall(s.n.now).State.InProgress():
		d.from, d.checkAt = nil, s.wakeIn(reportEvery)
	default:
		*d = demands{}
		sb.failures++
		s.n.fetches.changed.fire()
	}
}

func (sb *spaceBlobs) tickDemands() {
	switch d := &sb.demands; {
	case len(d.list) == 0:
		*d = demands{}
	case !sb.space.due(d.checkAt):
	case d.from == nil:
		sb.askDemands()
	case d.lapsed(demandPatience):
		d.from.link.liveness.suspect()
		d.lapses++
		sb.askDemands()
	default:
		d.lookLater(demandPatience)
	}
}

// readAhead returns an item, and the parts that were written after it for the same version.
func (e *entry) readAhead() []*entry {
	list, d := []*entry{e}, e.doc
	if e.kind != item.Part {
		return list
	} else if e.archived {
		page, _ := e.scope.entriesFrom(e.seq+1, span{e.seq + 1, e.seq + readAheadParts - 1})
		for _, next := range page {
			if next.seq >= e.seq+readAheadParts || next.doc == d && next.kind != item.Part {
				break
			} else if next.doc == d {
				list = append(list, next)
			}
		}
		return list
	}
	at, _ := slices.BinarySearchFunc(d.blobs.parts, e, bySeq)
	version, _ := slices.BinarySearchFunc(d.versions, e, bySeq)
	for _, part := range d.blobs.parts[at+1 : min(at+readAheadParts, len(d.blobs.parts))] {
		if version == len(d.versions) || part.seq < d.versions[version].seq {
			list = append(list, part)
		}
	}
	return list
}
