package replicate

import (
	"slices"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/wants"
)

// parking holds verified items that came before one that they need, which happens
// when the two take different ways. They are in memory only, and nobody can see them.
type parking struct {
	space *space
	list  []*parkedItem
	byID  map[item.ID]*parkedItem
	// waitingFor finds them by the first thing that they lack.
	waitingFor map[item.ID][]*parkedItem
	// freed lack that no longer.
	freed []*parkedItem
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
	scope    *scope
}

type parkedItem struct {
	message *protocol.Item
	from    *channel
	missing []item.ID
	until   time.Time
	gone    bool
	// listed is set while what it needs is left to a comparison. To ask would bring that twice.
	listed bool
	// live is set if a hint or another copy has shown it to be a new write.
	live bool
	// long is set once what it needs has been asked for, and has not come.
	long bool
}

func (p *parking) add(c *channel, m *protocol.Item, missing []item.ID) {
	s := c.space
	if c.link.parkedBytes+sizeOf(m) > maxParkedBytes || p.byID[m.Item.ID] != nil {
		sc := s.byScope[m.Item.Scope]
		switch old := p.byID[m.Item.ID]; {
		case old == nil:
			c.compare.book(sc.main, retryEvery)
			c.compare.book(sc.sealed, retryEvery)
			p.dropped(c, sc)
		case old.from.closed:
			p.release(old)
			p.add(c, m, missing)
		case old.message.Flags&^m.Flags&protocol.Bare != 0: // Its sender takes the blobs for delivered.
			p.release(old)
			if p.add(c, m, missing); p.byID[m.Item.ID] != nil {
				p.byID[m.Item.ID].live = old.live || old.message.Flags&protocol.Live != 0
			}
		case m.Flags&protocol.Live != 0:
			old.live = true
		}
		return
	}
	pi := &parkedItem{message: m, from: c, missing: missing, until: s.n.now.Add(parkFor)}
	s.wakeIn(freshness.LagAfter)
	c.link.parkedBytes += sizeOf(m)
	p.list = append(p.list, pi)
	put(&p.byID, m.Item.ID, pi)
	p.setOverdue(p.overdue || p.isOverdue(pi))
	put(&p.waitingFor, missing[0], append(p.waitingFor[missing[0]], pi))
	pi.live = s.asking.table.Parked(m.Item.ID)
	if pi.listed = len(p.byID) > fewParked && c.feed.supplier().compare.listing(); !pi.listed {
		p.ask(pi)
	}
}

func (p *parking) ask(pi *parkedItem) {
	for _, id := range pi.missing {
		if p.byID[id] == nil {
			p.space.asking.need(id, pi.from, pi.until)
		}
	}
}

func (p *parking) arrived(id item.ID) {
	if list := p.waitingFor[id]; list != nil {
		p.freed = append(p.freed, list...)
		delete(p.waitingFor, id)
	}
	if dropped, ok := p.givenUp[id]; ok { // What it needed was only slow.
		delete(p.givenUp, id)
		delete(p.stuck, dropped.resource)
		if p.byID[dropped.id] == nil && p.space.item(dropped.id) == nil {
			p.compareWithHosts(dropped.scope)
		}
	}
}

// waitsLongFor reports whether the lack of an item has kept another waiting for longer than an answer should take.
func (p *parking) waitsLongFor(id item.ID) bool {
	_, inVain := p.givenUp[id]
	return inVain || slices.ContainsFunc(p.waitingFor[id], func(pi *parkedItem) bool { return pi.long })
}

// isStuck reports whether a document has a version that waited in vain, and has not come since.
func (p *parking) isStuck(resource item.ResourceID) bool {
	id, stuck := p.stuck[resource]
	return stuck && p.space.item(id) == nil
}

// release takes an item out of the parking.
func (p *parking) release(pi *parkedItem) {
	lacked := pi.missing[0]
	pi.gone = true
	pi.from.link.parkedBytes -= sizeOf(pi.message)
	delete(p.byID, pi.message.Item.ID)
	if list := remove(p.waitingFor[lacked], pi); len(list) > 0 {
		p.waitingFor[lacked] = list
	} else {
		delete(p.waitingFor, lacked)
	}
}

// forget follows an item that has left the parking for good.
func (p *parking) forget(pi *parkedItem) {
	p.space.asking.remove(pi.message.Item.ID, p.space.byScope[pi.message.Item.Scope], pi.from)
}

// retry tries again the items whose wait is over.
func (p *parking) retry() {
	for len(p.freed) > 0 {
		pi := p.freed[0]
		p.freed = p.freed[1:]
		if pi.gone {
			continue
		}
		p.release(pi)
		if err := pi.from.intake.take(pi.message); err != nil {
			pi.from.link.port.Close()
		}
		if again := p.byID[pi.message.Item.ID]; again != nil {
			again.live = again.live || pi.live
			continue
		}
		p.forget(pi)
		e := p.space.item(pi.message.Item.ID)
		if e == nil {
			continue
		}
		p.space.asking.gains.note(e, nil) // Even its sender may have found it lacking meanwhile.
		if pi.live && pi.message.Flags&protocol.Live == 0 && pi.message.Flags != fedRepair {
			p.space.blobs.hurry([]*entry{e}, wants.Live)
			e.announceLacking(true)
		}
	}
	if p.freed = nil; len(p.byID) == 0 {
		p.setOverdue(false)
	}
}

func (p *parking) tick() {
	s := p.space
	if len(p.list) == 0 {
		return
	}
	p.retry()
	for _, pi := range p.list {
		it := pi.message.Item
		switch {
		case pi.gone:
		case pi.listed:
			pi.until = later(pi.until, s.n.now.Add(parkFor/2))
			if s.wakeIn(retryEvery); !pi.from.feed.supplier().compare.listing() {
				pi.listed = false
				p.ask(pi)
			}
		case s.room.short() && s.due(pi.until): // What it needs was turned away, and all is compared again once there is room.
			p.release(pi)
			p.forget(pi)
		case s.due(pi.until):
			p.release(pi)
			p.forget(pi)
			wait := compareEvery
			if pi.from.host && len(p.givenUp) < maxExpected {
				put(&p.givenUp, pi.missing[0], droppedItem{it.ID, it.Resource, s.byScope[it.Scope]})
			}
			if before := p.isStuck(it.Resource); it.Kind.OfDocument() && len(p.stuck) < maxExpected {
				if put(&p.stuck, it.Resource, it.ID); !before {
					wait = retryEvery // What it needs may only be slow, and not missing everywhere.
					p.dropped(pi.from, s.byScope[it.Scope])
				}
			}
			pi.from.compare.book(s.byScope[it.Scope].main, wait)
		default:
			s.wakeIn(retryEvery) // It may become overdue.
			if x := &s.byScope[it.Scope].erasures; !pi.long && pi.until.Sub(s.n.now) <= parkFor-retryEvery {
				if pi.long = true; len(x.open) > 0 { // One of them may say where it belongs.
					x.retry.start(s, 0)
				}
			}
		}
	}
	p.list = slices.DeleteFunc(p.list, func(pi *parkedItem) bool { return pi.gone })
	p.setOverdue(slices.ContainsFunc(p.list, p.isOverdue))
}

// isOverdue reports whether a majority of the hosts may have had a waiting item for some time. Only a live write is known to be new.
func (p *parking) isOverdue(pi *parkedItem) bool {
	return pi.from.host && !p.isStuck(pi.message.Item.Resource) && (pi.message.Flags&protocol.Live == 0 || pi.until.Sub(p.space.n.now) <= parkFor-freshness.LagAfter)
}

func (p *parking) setOverdue(overdue bool) {
	if p.overdue != overdue {
		p.overdue = overdue
		p.space.restep()
	}
}

// dropped follows the loss of an item that a host sent. This node is then in step with none of the hosts, whatever it has compared.
func (p *parking) dropped(from *channel, sc *scope) {
	if from.host {
		p.compareWithHosts(sc)
	}
}

func (p *parking) compareWithHosts(sc *scope) {
	for _, c := range p.space.channels {
		if c.host && c.mode == protocol.Full && c.shares(sc.main) {
			c.compare.setAside(sc.main)
		}
	}
}
