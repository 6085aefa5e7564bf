package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/history"
	"harborline/internal/sync/pace"
)

// lagging notices when the other end of a channel is getting items late, so that it can be told.
type lagging struct {
	channel *channel
	reasons lag
	// unsentSince is when the oldest item came that was left to a comparison, until that is over.
	unsentSince time.Time
	// recordsSince is when records were first found waiting, until none is.
	recordsSince time.Time
}

// lag is why the other end may lack items that have been here for a while.
type lag uint8

const (
	// lagQueued is items, or hints at them, that have waited long for their turn.
	lagQueued lag = 1 << iota
	// lagWithheld is items that were not queued, and that the next comparison will find.
	lagWithheld
	// lagRecords is records that have waited long.
	lagRecords
)

func (g *lagging) set(why lag, on bool) {
	was := g.reasons
	if g.reasons &^= why; on {
		g.reasons |= why
	}
	if g.reasons != was {
		g.channel.wake()
	}
}

func (g *lagging) withhold() { g.set(lagWithheld, true) }

// leaveToComparison follows an item that the other end may well have.
func (g *lagging) leaveToComparison(set *history.ItemSet) {
	g.channel.space.stir()
	g.channel.compare.book(set, pace.CompareSoon)
	g.unsentSince = pace.Earlier(g.unsentSince, g.channel.link.n.now)
}

// inspectRecords notices records that wait behind many others, or for the other end's own.
func (g *lagging) inspectRecords() {
	c := g.channel
	now := c.link.n.now
	if c.membership != authority.Member || !c.records.heard || c.records.allSent() {
		g.recordsSince = time.Time{}
	} else {
		g.recordsSince = pace.Earlier(g.recordsSince, now)
	}
	g.set(lagRecords, !g.recordsSince.IsZero() && now.Sub(g.recordsSince) >= freshness.LagAfter-tickEvery) // They may have come a tick before.
}

func (g *lagging) inspect() {
	c := g.channel
	now := c.link.n.now
	g.inspectRecords()
	pending := func(v comparison) bool {
		return !v.until.IsZero() || !v.due.IsZero() && v.due.Sub(now) <= pace.CompareSoon
	}
	if !g.unsentSince.IsZero() && !slices.ContainsFunc(c.compare.sets, pending) && !c.backlog.owes() {
		g.unsentSince = time.Time{}
	}
	lateFrom := now.Add(-freshness.LagAfter)
	if c.space != nil && !c.host {
		lateFrom = pace.Later(lateFrom, c.space.standing.caughtUpAt)
	}
	late := !g.unsentSince.IsZero() && !g.unsentSince.After(lateFrom)
	for _, queue := range c.queue.lanes[liveLane:] {
		i := slices.IndexFunc(queue, (*outgoing).isNews)
		late = late || i >= 0 && !queue[i].queuedAt.After(lateFrom)
	}
	if since := c.follower.owedSince(); !since.IsZero() && !since.After(lateFrom) {
		late = true
	}
	for _, f := range c.backlog.shortfalls {
		late = late || f.preview != nil && f.preview.late(lateFrom)
	}
	g.set(lagQueued, late)
}
