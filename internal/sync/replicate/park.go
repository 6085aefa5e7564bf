package replicate

import (
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/parking"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/wants"
)

type parkedItem = parking.Item[*channel]

// parker asks for what a space's parked items lack, and takes them in or gives them up.
type parker struct {
	space *space
	lot   parking.Lot[*channel]
	// stuck are documents with a version that waited in vain.
	stuck map[item.ResourceID]item.ID
	// givenUp has, by the item that it lacked, each such version that a host sent.
	givenUp map[item.ID]droppedItem
	// overdue is set while one of them keeps this copy from being current.
	overdue bool
}

type droppedItem struct {
	id       item.ID
	resource item.ResourceID
	scope    *history.Scope
}

func (p *parker) add(c *channel, m *protocol.Item, missing []item.ID) {
	s := c.space
	if c.link.parkedBytes+sizeOf(m) > maxParkedBytes || p.lot.Find(m.Item.ID) != nil {
		sc := s.ByScope[m.Item.Scope]
		switch old := p.lot.Find(m.Item.ID); {
		case old == nil:
			c.compare.book(sc.Main, pace.RetryEvery)
			c.compare.book(sc.Sealed, pace.RetryEvery)
			p.dropped(c, sc)
		case old.From.closed:
			p.release(old)
			p.add(c, m, missing)
		case old.Message.Flags&^m.Flags&protocol.Bare != 0: // Its sender takes the blobs for delivered.
			p.release(old)
			if p.add(c, m, missing); p.lot.Find(m.Item.ID) != nil {
				p.lot.Find(m.Item.ID).Live = old.Live || old.Message.Flags&protocol.Live != 0
			}
		case m.Flags&protocol.Live != 0:
			old.Live = true
		}
		return
	}
	pi := &parkedItem{Message: m, From: c, Missing: missing, Until: s.n.now.Add(parkFor)}
	s.wakeIn(freshness.LagAfter)
	c.link.parkedBytes += sizeOf(m)
	p.lot.Add(pi)
	p.setOverdue(p.overdue || p.isOverdue(pi))
	pi.Live = s.asking.table.Parked(m.Item.ID)
	if pi.Listed = p.lot.Len() > fewParked && c.feed.supplier().compare.listing(); !pi.Listed {
		p.ask(pi)
	}
}

func (p *parker) ask(pi *parkedItem) {
	for _, id := range pi.Missing {
		if p.lot.Find(id) == nil {
			p.space.asking.need(id, pi.From, pi.Until)
		}
	}
}

func (p *parker) arrived(id item.ID) {
	p.lot.Arrived(id)
	if e := p.space.Items[id]; e != nil && e.Kind == item.Part { // A small version passes the large one that it builds on. That is slow, and not lost.
		p.lot.Spare(e.Doc.ID, p.space.n.now.Add(2*parkFor))
	}
	if dropped, ok := p.givenUp[id]; ok { // What it needed was only slow.
		delete(p.givenUp, id)
		delete(p.stuck, dropped.resource)
		if p.lot.Find(dropped.id) == nil && p.space.Item(dropped.id) == nil {
			p.compareWithHosts(dropped.scope)
		}
	}
}

// waitsLongFor reports whether the lack of an item has kept another waiting for longer than an answer should take.
func (p *parker) waitsLongFor(id item.ID) bool {
	_, inVain := p.givenUp[id]
	return inVain || p.lot.WaitsLongFor(id)
}

// isStuck reports whether a document has a version that waited in vain, and has not come since.
func (p *parker) isStuck(resource item.ResourceID) bool {
	id, stuck := p.stuck[resource]
	return stuck && p.space.Item(id) == nil
}

// release takes an item out of the lot, and gives its sender the room back.
func (p *parker) release(pi *parkedItem) {
	pi.From.link.parkedBytes -= sizeOf(pi.Message)
	p.lot.Release(pi)
}

// forget follows an item that has left the parking for good.
func (p *parker) forget(pi *parkedItem) {
	p.space.asking.remove(pi.Message.Item.ID, p.space.ByScope[pi.Message.Item.Scope], pi.From)
}

// retry tries again the items whose wait is over.
func (p *parker) retry() {
	for pi := p.lot.NextFreed(); pi != nil; pi = p.lot.NextFreed() {
		p.release(pi)
		if err := pi.From.intake.take(pi.Message); err != nil {
			pi.From.link.port.Close()
		}
		if again := p.lot.Find(pi.Message.Item.ID); again != nil {
			again.Live = again.Live || pi.Live
			continue
		}
		p.forget(pi)
		e := p.space.Item(pi.Message.Item.ID)
		if e == nil {
			continue
		}
		p.space.asking.gains.note(e, nil) // Even its sender may have found it lacking meanwhile.
		if pi.Live && pi.Message.Flags&protocol.Live == 0 && pi.Message.Flags != fedRepair {
			p.space.backfill.hurry([]*history.Entry{e}, wants.Live)
			e.AnnounceLacking(true)
		}
	}
	if p.lot.Len() == 0 {
		p.setOverdue(false)
	}
}

func (p *parker) tick() {
	s := p.space
	if len(p.lot.All()) == 0 {
		return
	}
	p.retry()
	for _, pi := range p.lot.All() {
		it := pi.Message.Item
		switch {
		case pi.Gone():
		case pi.Listed:
			pi.Until = pace.Later(pi.Until, s.n.now.Add(parkFor/2))
			if s.wakeIn(pace.RetryEvery); !pi.From.feed.supplier().compare.listing() {
				pi.Listed = false
				p.ask(pi)
			}
		case s.room.short() && s.due(pi.Until): // What it needs was turned away, and all is compared again once there is room.
			p.release(pi)
			p.forget(pi)
		case s.due(pace.Later(pi.Until, pi.SparedUntil)):
			p.release(pi)
			p.forget(pi)
			wait := compareEvery
			if pi.From.host && len(p.givenUp) < maxExpected {
				collect.Put(&p.givenUp, pi.Missing[0], droppedItem{it.ID, it.Resource, s.ByScope[it.Scope]})
			}
			if before := p.isStuck(it.Resource); it.Kind.OfDocument() && len(p.stuck) < maxExpected {
				if collect.Put(&p.stuck, it.Resource, it.ID); !before {
					wait = pace.RetryEvery // What it needs may only be slow, and not missing everywhere.
					p.dropped(pi.From, s.ByScope[it.Scope])
				}
			}
			pi.From.compare.book(s.ByScope[it.Scope].Main, wait)
		default:
			s.wakeIn(pace.RetryEvery) // It may become overdue.
			if x := &s.ByScope[it.Scope].Erasures; !pi.Long && pi.Until.Sub(s.n.now) <= parkFor-pace.RetryEvery {
				if pi.Long = true; len(x.Open) > 0 { // One of them may say where it belongs.
					x.Retry.Start(s.wakeIn(0))
				}
			}
		}
	}
	p.lot.Tidy()
	p.setOverdue(slices.ContainsFunc(p.lot.All(), p.isOverdue))
}

// isOverdue reports whether a majority of the hosts may have had a waiting item for some time. Only a live write is known to be new.
func (p *parker) isOverdue(pi *parkedItem) bool {
	return pi.From.host && !p.isStuck(pi.Message.Item.Resource) && (pi.Message.Flags&protocol.Live == 0 || pi.Until.Sub(p.space.n.now) <= parkFor-freshness.LagAfter)
}

func (p *parker) setOverdue(overdue bool) {
	if p.overdue != overdue {
		p.overdue = overdue
		p.space.restep()
	}
}

// dropped follows the loss of an item that a host sent. This node is then in step with none of the hosts, whatever it has compared.
func (p *parker) dropped(from *channel, sc *history.Scope) {
	if from.host {
		p.compareWithHosts(sc)
	}
}

func (p *parker) compareWithHosts(sc *history.Scope) {
	for _, c := range p.space.channels {
		if c.host && c.mode == protocol.Full && c.shares(sc.Main) {
			c.compare.setAside(sc.Main)
		}
	}
}

func (p *parker) has(id item.ID) bool { return p.lot.Find(id) != nil }
