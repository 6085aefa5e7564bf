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
	// asked is when it was asked for, if it has been.
	asked time.Time
}

func (xs *expectations) add(c *channel, sc *scope, id item.ID, hinted time.Time) {
	s := c.space
	patience := hintPatience
	if s.routes.liveSource() != s.routes.primary {
		patience = feedPatience
	}
	xs.list = append(xs.list, expectation{id, sc, c, s.wakeIn(c.link.liveness.hedgeTime(patience)), hinted, xs.fromLiveSource(), time.Time{}})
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
		c.compare.noteHinted(sc.main, true)
	}
	if len(m.IDs) == 0 && s.host && !xs.hearsAllHosts() { // The host that it should come from may be the one out of reach.
		c.compare.book(sc.main, compareSoon)
	}
	if primary := s.routes.primary; len(m.IDs) == 0 && primary != nil && primary.link.liveness.silent() {
		primary.link.liveness.suspect()
	}
	for _, id := range m.IDs {
		if s.item(id) == nil && len(xs.list) < maxExpected {
			xs.add(c, sc, id, s.n.now)
		}
	}
}

func (cs *comparisons) noteHinted(set *itemSet, hinted bool) {
	if v := &cs.sets[set.slot]; v.hinted != hinted {
		v.hinted = hinted
		cs.channel.restep()
	}
}

// awaitsBulk reports whether a host may have bulk that is late in coming from a third.
// It is in step with this one then, and says so, but the two are no majority.
func (xs *expectations) awaitsBulk(c *channel) bool {
	lags := func(other *channel) bool { return other.host && other.theirs&protocol.Lagging != 0 }
	return slices.ContainsFunc(c.compare.sets, func(v comparison) bool { return v.hinted }) &&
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
		switch {
		case s.item(x.id) != nil || s.parked.byID[x.id] != nil:
			if !x.asked.IsZero() { // Two peers were to send it, and one has.
				x.from.skip(x.scope, []item.ID{x.id})
				if source := s.routes.liveSource(); source != nil && source != x.from {
					source.skip(x.scope, []item.ID{x.id})
				}
			}
		case !x.asked.IsZero():
			xs.keep(x)
		case s.routes.liveSource() == s.routes.primary && xs.fromLiveSource() >= x.received+streamingBytes && s.n.now.Sub(x.hinted) < queuedPatience, s.routes.carrierIsBusy(x):
			xs.add(x.from, x.scope, x.id, x.hinted) // It is probably queued behind all that.
		default:
			asks.add(cmp.Or(s.promiser(x.scope, x.id), x.from), x.id)
			x.asked = s.n.now
			xs.keep(x)
			hinted = later(hinted, x.hinted)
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

// keep remembers an item that has been asked for, until its sender would have said that it lags.
func (xs *expectations) keep(x expectation) {
	if xs.space.n.now.Sub(x.asked) < freshness.LagAfter+2*tickEvery {
		x.by = xs.space.wakeIn(hintPatience)
		xs.list = append(xs.list, x)
	}
}
