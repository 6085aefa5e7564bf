package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/uplink"
	"harborline/internal/sync/wants"
)

// asking ties a space to package wants, which decides whom to ask for what is missing, and when.
type asking struct {
	space *space
	table wants.Table[*channel]
	// received is the bytes that had come from the source of live versions at lookedAt.
	lookedAt time.Time
	received uint64
	// trailing is set while versions that the primary has named are long in coming.
	trailing bool
	// movedUntil is the end of the last change of carriers, and moving is set until then.
	movedUntil time.Time
	moving     bool
	// starved is set from when every host is slow and more is waiting, until all has come.
	starved bool
	// unread counts the times that a reader's blobs were given up, and unreadLate is set if the last were only slow.
	unread     uint64
	unreadLate bool
	neighbours neighbours
	gains      gains
	// lendAt is when to see whether neighbours can be sent more, or zero.
	lendAt time.Time
}

// The tiers of the sources of blobs. A reader's other hosts have no relay to send by, and where each has a crowd of its own, no uplink to spare.
const (
	tierPrimary = 1 + iota
	tierHost
	tierDevice
)

// tick sends the requests that are due.
func (a *asking) tick() {
	s := a.space
	a.resumeLending()
	a.gains.tick(s)
	defer a.neighbours.watch(s)
	if a.moving && s.due(a.movedUntil) {
		a.moving = false
		a.table.Overtake(s.routes.primary, a.movedUntil)
	}
	if !s.due(a.table.Next()) {
		return
	}
	ready := a.table.Ask(s.n.now, a.sources(), s.Blobs.Absent > 0 && s.fresh.Overall(s.n.now).State.InProgress())
	s.wakeAt(a.table.Next())
	a.sendForItems(ready.Items)
	for _, r := range ready.Blobs {
		a.sendForBlobs(r)
	}
	for _, r := range ready.Recalled {
		for _, e := range s.Entries(r.IDs) {
			r.To.skip(e.Scope, []item.ID{e.ID})
		}
	}
	for _, c := range ready.Silent {
		c.link.liveness.suspect()
	}
	if primary := s.routes.primary; len(ready.Missed) > 0 && primary != nil {
		primary.link.liveness.suspect()
		s.routes.liveSource().link.liveness.suspect()
		if hinted := ready.Missed[primary]; hinted.After(a.movedUntil) {
			s.routes.doubtCarrier(hinted)
		}
	}
	for _, r := range ready.Items {
		if !ready.Missed[r.To].IsZero() {
			r.To.link.liveness.ping(routinePingWait) // It may be no quicker.
		}
	}
	if trailing := a.table.HintedBy(s.n.now.Add(-freshness.LagAfter), s.routes.primary); trailing != a.trailing {
		a.trailing = trailing
		s.wakeChannels()
	}
	if ready.OverdueChanged {
		s.restep()
	}
	if ready.Unsupplied {
		s.backfill.planIn(pace.RetryEvery)
	}
	if ready.Unread {
		a.unread, a.unreadLate = a.unread+1, ready.Late
		s.n.fetches.changed.fire()
	}
	if starved := a.table.Starved() || a.starved && !a.table.Idle(); starved != a.starved {
		a.starved = starved
		s.reroute() // To reach more hosts, or let them go.
	}
}

func (a *asking) sendForItems(requests []wants.Request[*channel]) {
	var asks pace.Batches[*channel, item.ID]
	for _, r := range requests {
		for _, id := range r.IDs {
			asks.Add(cmp.Or(a.space.promiser(id), r.To), id)
		}
	}
	asks.Each(func(c *channel, ids []item.ID) { c.send(controlLane, &protocol.Want{MayBeBare: true, IDs: ids}) })
}

func (a *asking) sendForBlobs(r wants.Request[*channel]) {
	priority := protocol.Later
	if r.Urgency >= wants.Live {
		priority = protocol.Soon
	}
	if r.Again {
		priority = protocol.Sooner
	}
	for ids := range slices.Chunk(r.IDs, protocol.MaxIDs) {
		r.To.send(controlLane, &protocol.WantBlobs{Priority: priority, IDs: ids})
	}
}

// sources describes the peers that could be asked. The primary comes last, since it has the live writes to send.
func (a *asking) sources() (list []wants.Source[*channel]) {
	s := a.space
	primary, holders := s.routes.primary, a.table.Holders()
	a.look()
	for _, c := range s.channels {
		if c != primary && (holders[c] || s.Blobs.Absent > 0 && c.suppliesBlobs()) {
			list = append(list, a.describe(c))
		}
	}
	if primary != nil && !primary.closed {
		list = append(list, a.describe(primary))
	}
	return list
}

// look measures what comes from the source of live versions while items are awaited.
func (a *asking) look() {
	s := a.space
	source, since := s.routes.liveSource(), s.n.now.Sub(a.lookedAt)
	if source == nil || since < wants.LookEvery {
		return
	}
	received := source.link.port.Received()
	if since < 3*wants.LookEvery && received >= a.received+movingBytes {
		s.routes.fedAt = s.n.now
	}
	a.lookedAt, a.received = s.n.now, received
}

// saysOutOfTouch reports whether the other end is a host that has lost touch with the others. They may lack what it lists, or be out of reach.
func (c *channel) saysOutOfTouch() bool {
	return c.theirs&(protocol.Current|protocol.Lagging|protocol.RecordsLate) == protocol.RecordsLate
}

func (c *channel) suppliesBlobs() bool {
	return c.link.well() && c.answered() && c.membership == authority.Member && c.theirs&protocol.Ready != 0 && !c.withRelay() && !c.space.room.short()
}

func (a *asking) describe(c *channel) wants.Source[*channel] {
	s := a.space
	src := wants.Source[*channel]{Peer: c, Well: c.link.well(), RoundTrip: c.link.liveness.distance(), Received: c.link.port.Received(),
		Holds: func(id authority.ScopeID) bool { return c.shares(s.ByScope[id].Main) },
		Usual: c == s.routes.primary, Patience: a.patience(c), Binds: c.hintsBind(),
		Delayed: c.theirs&protocol.Lagging != 0 || slices.ContainsFunc(s.Sets, s.isPromised)}
	switch {
	case !c.suppliesBlobs():
	case c.neighbourly():
		if src.Neighbour = true; c.theirs&protocol.Lends != 0 && s.joinsIn() && s.takesPart(c.link.peer) {
			src.Tier = tierDevice
		}
		// It has not named these items, so their IDs are content. It might have to withhold a public one.
		src.Holds = func(id authority.ScopeID) bool {
			return id != s.id.Public() && c.shares(s.ByScope[id].Main) && c.view().Content(c.link.peer, id) == gate.Send
		}
	case c == s.routes.primary && c.feed.usesRelay():
		src.Tier, src.Relay = tierPrimary, s.routes.liveSource()
		src.Received += src.Relay.link.port.Received()
	case c == s.routes.primary && (s.routes.sharesHosts() || c.saysOutOfTouch()):
		src.Tier, src.Placing = tierPrimary, s.n.now.Before(s.routes.placedBy)
	case c.host:
		src.Tier = tierHost
	default:
		src.Tier = tierDevice
	}
	return src
}

// patience is how long an item that a peer has named may take to come by its usual way. While the source
// advances, what the primary has named is only queued. What another host has named may be something that the primary lacks.
func (a *asking) patience(c *channel) time.Duration {
	s, primary, lv := a.space, a.space.routes.primary, &c.link.liveness
	stall := hintPatience
	if s.routes.liveSource() != primary {
		stall = feedPatience
	}
	switch {
	case s.host:
		return min(lv.hedgeTime(stall), wants.OverdueAfter)
	case c == primary && s.routes.liveSource() == primary && s.n.now.Sub(a.movedUntil) < parkFor: // Its marks may have been slow to come.
		return lv.hedgeTime(stall)
	case primary != nil && (primary.isBehind() || primary.compare.listing()) && s.n.now.Sub(s.routes.fedAt) < parkFor:
		return queuedPatience
	case primary == nil || s.n.now.Sub(s.routes.fedAt) >= lv.hedgeTime(feedPatience):
		return lv.hedgeTime(stall)
	case c == primary && s.routes.liveSource() == primary: // It has left them to a carrier that is no longer in use.
		return 0
	case c == primary || a.trailing:
		return queuedPatience
	}
	return lackingPatience
}

// isBehind reports whether what the other end sends is long in coming, by its own word or by its echoes.
func (c *channel) isBehind() bool {
	return c.theirs&(protocol.Lagging|protocol.Overloaded) != 0 || c.link.liveness.delayed
}

// awaitsFeed reports whether versions are known to be queued for this device. To compare now would bring them twice.
func (a *asking) awaitsFeed(c *channel) bool {
	return c == a.space.routes.primary && (c.isBehind() || a.table.HintedBy(c.link.n.now, c))
}

// hintsBind reports whether the other end is a host that this node counts on. Its hint stands
// in for a push, so the two are not in step until the item is here.
func (c *channel) hintsBind() bool {
	return !c.closed && c.host && (c.space.host || c.mode == protocol.Full && c.theirs&protocol.Current != 0)
}

// overdueFrom reports whether an item that a host hinted at is late in coming.
func (a *asking) overdueFrom(c *channel) bool { return c.hintsBind() && a.table.Overdue(c) }

func (a *asking) onHint(c *channel, m *protocol.Hint) {
	s := a.space
	sc := s.ByScope[m.Scope]
	switch {
	case sc == nil || !c.shares(sc.Main) || s.previews.covers(sc) && c != s.routes.primary: // The primary names items only once it has stopped previewing them.
		return
	case s.room.short():
		sc.Fresh.Refused = sc.Fresh.Refused || len(s.Entries(m.IDs)) < max(1, len(m.IDs))
		s.restep()
		return
	case len(m.IDs) == 0:
		c.compare.onBulkHint(sc.Main)
	case !c.host:
		s.swarm.onNames(c, sc, m.IDs)
		return
	}
	cutOff := s.host && c.host && !s.hearsAllHosts() // The usual way may be a link that is down, or was when the item was written.
	for _, id := range m.IDs {
		switch e := s.Item(id); {
		case e != nil:
			if c == s.routes.primary && !e.Own() {
				a.table.Overtake(c, s.n.now)
			}
		case !a.table.Hint(s.n.now, id, c, c.host && c.theirs&protocol.Lagging != 0):
			if c.host && s.host {
				c.compare.setAside(sc.Main)
				return
			}
		case s.parked.has(id):
			a.table.Parked(id)
		case cutOff:
			a.table.Need(s.n.now, id, c, time.Time{})
		}
	}
	a.look()
	s.wakeAt(a.table.Next())
}

// moved follows a change of carriers. The next source starts with what is new, so what the primary
// has named by the end of the change is not queued anywhere, however well that source advances.
func (a *asking) moved(primary *channel) {
	a.moving, a.movedUntil = true, a.space.wakeIn(primary.link.liveness.hedgeTime(feedOverlap))
}

// askForNamed asks at once for all that the primary has named, and that a failed carrier was to bring.
// The answers are then ahead of the copies that the host is about to push to every reader of that carrier.
func (a *asking) askForNamed(primary *channel) {
	a.table.GiveUpOn(a.space.n.now, primary)
	a.tick()
}

// leftCarrier sees to it that a host is asked again for the blobs that were to come by a relay. One that works may yet send them.
func (a *asking) leftCarrier(host *channel, carrier identity.DeviceID, failed bool) {
	switch s := a.space; {
	case !s.graph.IsRelay(carrier):
	case failed:
		a.table.Remind(s.n.now, host)
	default:
		a.table.Remind(s.n.now.Add(feedOverlap), host)
	}
}

// need asks for an item that another waits for.
func (a *asking) need(id item.ID, from *channel, until time.Time) {
	if a.space.swarm.need(id, from) {
		return
	}
	a.table.Need(a.space.n.now, id, from.feed.supplier(), until)
	a.space.wakeAt(a.table.Next())
}

// stored is remove for an item that is here now. A peer that was given up on may be slow, and would fill the link with second copies.
// So would the usual source, which may have a large item queued though nobody hinted at it.
func (a *asking) stored(e *history.Entry, from *channel) wants.Removed[*channel] {
	a.gains.note(e, from)
	late := a.table.TakeAbandoned(e.ID)
	if from != nil && from.feed.fromCarrier() {
		a.table.Pass(e.ID, a.space.routes.primary)
	}
	was := a.remove(e.ID, e.Scope, from)
	if from != nil && from.feed.fromCarrier() && !was.Hinted {
		a.space.routes.expectMark()
	}
	if usual := a.space.routes.liveSource(); len(late)+len(was.Asked) > 0 && usual != nil && e.HasBlobs() && e.Size > uplink.SmallWrite && !slices.Contains(late, usual) && !slices.Contains(was.Asked, usual) {
		late = append(late, usual)
	}
	for _, c := range late {
		if c != from {
			c.skip(e.Scope, []item.ID{e.ID})
		}
	}
	return was
}

// remove ends the wait for an item, and returns what was known of it. It came on a channel, or with nil on none.
func (a *asking) remove(id item.ID, sc *history.Scope, from *channel) wants.Removed[*channel] {
	was := a.table.Remove(id)
	if was.Overdue {
		a.space.restep()
	}
	if e := a.space.Items[id]; e != nil && e.Bare() { // Whoever has it queued should still send the blobs.
		return was
	}
	if usual := a.space.routes.liveSource(); was.Hinted && len(was.Asked) > 0 && usual != nil && !slices.Contains(was.Asked, usual) {
		was.Asked = append(was.Asked, usual)
	}
	for _, c := range was.Asked {
		if c != from {
			c.skip(sc, []item.ID{id})
		}
	}
	return was
}
