package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// expectations are the items that a space has been told of, and does not have yet.
type expectations struct {
	space *space
	list  []expectation
}

// expectation is a hinted item that should arrive by its usual way.
type expectation struct {
	id    item.ID
	scope *scope
	from  *channel
	// by is the end of this wait, and hinted the start of the first.
	by, hinted time.Time
	// received is how much had come from its usual source when the wait began.
	received uint64
	stage    expectedStage
	// asked is when it was asked for, and askedOf of whom.
	asked   time.Time
	askedOf *channel
	// overdue is set once the hinting host may have had it for too long for the two to count as in step.
	overdue bool
}

// expectedStage is how far an expected item has come.
type expectedStage uint8

const (
	// unasked may still come by its usual way.
	unasked expectedStage = iota
	askedFor
	// cameEarly has come, and waits for an item that it needs.
	cameEarly
)

// hintsBind reports whether the other end is a host that this node counts on. Its hint stands
// in for a push, so the two are not in step until the item is here.
func (c *channel) hintsBind() bool {
	return !c.closed && c.host && (c.space.host || c.mode == protocol.Full && c.theirs&protocol.Current != 0)
}

// add gives an item some time to come by its usual way.
func (xs *expectations) add(x expectation) {
	s := xs.space
	patience := hintPatience
	if s.routes.liveSource() != s.routes.primary {
		patience = feedPatience
	}
	if patience = x.from.link.liveness.hedgeTime(patience); s.host {
		patience = min(patience, hintOverdue)
	}
	x.by, x.received = s.wakeIn(patience), xs.fromLiveSource()
	xs.put(x)
}

// put lists an item, and notices if it has become overdue.
func (xs *expectations) put(x expectation) {
	if s := xs.space; !x.overdue && x.from.hintsBind() && s.n.now.Sub(x.hinted) >= hintOverdue {
		x.overdue = true
		s.restep()
	}
	xs.list = append(xs.list, x)
}

func (xs *expectations) fromLiveSource() uint64 {
	if source := xs.space.routes.liveSource(); source != nil {
		return source.link.port.Received()
	}
	return 0
}

func (xs *expectations) onHint(c *channel, m *protocol.Hint) {
	s := c.space
	sc := s.byScope[m.Scope]
	if sc == nil || !c.shares(sc.main) || s.previews.covers(sc) {
		return
	}
	if s.room.short() {
		sc.fresh.Refused = sc.fresh.Refused || len(s.entries(m.IDs)) < max(1, len(m.IDs))
		s.restep()
		return
	}
	if len(m.IDs) == 0 && s.host && c.host {
		c.compare.noteBulk(sc.main)
	}
	if len(m.IDs) == 0 && s.host && !xs.hearsAllHosts() { // The host that it should come from may be the one out of reach.
		c.compare.book(sc.main, compareSoon)
	}
	if primary := s.routes.primary; len(m.IDs) == 0 && primary != nil && primary.link.liveness.silent() {
		primary.link.liveness.suspect()
	}
	overdue := c.host && c.theirs&protocol.Lagging != 0 // The hint itself may have waited long.
	for _, id := range m.IDs {
		switch {
		case s.item(id) != nil:
		case len(xs.list) < maxExpected:
			xs.add(expectation{id: id, scope: sc, from: c, hinted: s.n.now, overdue: overdue})
		case c.host && s.host:
			c.compare.setAside(sc.main)
			return
		}
	}
}

// overdueFrom reports whether an item that a host hinted at is late in coming.
func (xs *expectations) overdueFrom(c *channel) bool {
	return c.hintsBind() && slices.ContainsFunc(xs.list, func(x expectation) bool { return x.overdue && x.from == c })
}

// bulkNews is what has come of a host's word that it has had bulk, which it does not pass on.
type bulkNews uint8

const (
	noBulk bulkNews = iota
	bulkHinted
	// bulkSought will be found by the comparison that is under way.
	bulkSought
)

func (cs *comparisons) noteBulk(set *itemSet) {
	v := &cs.sets[set.slot]
	if v.bulk == noBulk {
		cs.channel.restep()
	}
	v.bulk = bulkHinted
}

// seekBulk follows the start of a comparison.
func (v *comparison) seekBulk() {
	if v.bulk == bulkHinted {
		v.bulk = bulkSought
	}
}

// foundBulk follows the end of one.
func (cs *comparisons) foundBulk(set *itemSet) {
	if v := &cs.sets[set.slot]; v.bulk == bulkSought {
		v.bulk = noBulk
		cs.channel.restep()
	}
}

// awaitsBulk reports whether a host may have bulk that is late in coming from a third.
// It is in step with this one then, and says so, but the two are no majority.
func (xs *expectations) awaitsBulk(c *channel) bool {
	lags := func(other *channel) bool { return other.host && other.theirs&protocol.Lagging != 0 }
	return slices.ContainsFunc(c.compare.sets, func(v comparison) bool { return v.bulk != noBulk }) &&
		(!xs.hearsAllHosts() || slices.ContainsFunc(xs.space.channels, lags))
}

func (xs *expectations) hearsAllHosts() bool {
	heard := 1
	for _, c := range xs.space.channels {
		if c.host && c.inSync() {
			heard++
		}
	}
	return heard >= len(xs.space.graph.Hosts())
}

// tick fetches hinted items that have not come, and doubts the host that should have sent them.
func (xs *expectations) tick() {
	s := xs.space
	var asks batches[*channel, item.ID]
	var hinted time.Time
	for len(xs.list) > 0 && s.due(xs.list[0].by) {
		x := xs.list[0]
		xs.list = xs.list[1:]
		switch held := s.item(x.id) != nil; {
		case held || s.parked.byID[x.id] != nil:
			if x.stage == askedFor { // Two peers were to send it, and one has.
				x.from.skip(x.scope, []item.ID{x.id})
				if source := s.routes.liveSource(); source != nil && source != x.from {
					source.skip(x.scope, []item.ID{x.id})
				}
			}
			x.stage = cameEarly
			xs.keepIf(!held && x.from.hintsBind(), x)
		case x.stage == cameEarly: // The parking has given it up, and deals with that.
			xs.keepIf(false, x)
		case x.stage == askedFor && x.askedOf != x.from && x.from.hintsBind() && s.promiser(x.scope, x.id) == nil: // The promise has ended without it.
			x.stage = unasked
			xs.keepIf(true, x)
		case x.stage == askedFor:
			xs.keepIf(xs.mayStillCome(x), x)
		case s.routes.liveSource() == s.routes.primary && xs.fromLiveSource() >= x.received+streamingBytes && s.n.now.Sub(x.hinted) < queuedPatience, s.routes.carrierIsBusy(x):
			xs.add(x) // It is probably queued behind all that.
		default:
			x.stage, x.asked, x.askedOf = askedFor, s.n.now, cmp.Or(s.promiser(x.scope, x.id), x.from)
			asks.add(x.askedOf, x.id)
			xs.keepIf(true, x)
			if x.from == s.routes.primary { // Only that host knows when its carrier had it.
				hinted = later(hinted, x.hinted)
			}
		}
	}
	if len(xs.list) == 0 {
		xs.list = nil
	}
	asks.each(func(c *channel, ids []item.ID) {
		c.wantNew(ids)
		c.link.liveness.ping(routinePingWait) // It may be no quicker.
	})
	if primary := s.routes.primary; len(asks.keys) > 0 && primary != nil {
		primary.link.liveness.suspect()
		s.routes.doubtCarrier(hinted)
	}
}

// mayStillCome reports whether to go on waiting for an item that has been asked for. A peer that has it queued soon says
// that it lags. But a host counts on the one that hinted, which knows nothing of what a third has promised.
func (xs *expectations) mayStillCome(x expectation) bool {
	return xs.space.n.now.Sub(x.asked) < freshness.LagAfter+2*tickEvery ||
		x.from.hintsBind() && (x.askedOf != x.from || x.from.theirs&protocol.Lagging != 0)
}

// keepIf looks at an item again shortly, or else forgets it.
func (xs *expectations) keepIf(keep bool, x expectation) {
	if keep {
		x.by = xs.space.wakeIn(hintPatience)
		xs.put(x)
	} else if x.overdue {
		xs.space.restep()
	}
}
