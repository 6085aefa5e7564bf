package replicate

import (
	"context"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// standing ties a space to package freshness, which decides how far its copy can be trusted.
type standing struct {
	space *space
	// stepAt is when to step it again, or zero.
	stepAt time.Time
	// caughtUpAt is when this host last became current. What it had yet to pass on then may be of any age.
	caughtUpAt time.Time
	// recallAt is set when the lease has ended, until the writes that were under way have been stopped.
	recallAt time.Time
	// told is what followed from the last step.
	told outlook
	// lostHeads were announced by a host whose connection then ended.
	lostHeads []authority.RecordID
	lostUntil time.Time
	// unshared is set while a space that was made here has met no other peer, so that no cut can have been confirmed.
	unshared bool
	// sharedAt is when that ended, or when this device gave the space its first hosts.
	sharedAt time.Time
	// hostedBefore is set if the home listed the space before this process had it.
	hostedBefore bool
	// feeds is set if, at the last step, some device or relay got new writes from this host.
	feeds bool
}

// outlook is all that others see of a copy's freshness.
type outlook struct {
	toHosts, toDevices protocol.Standing
	state              freshness.State
	serves, paused     bool
	resumed            bool
	// filled is set for a learner that is ready to be a host.
	filled bool
}

// lease is a space's lease, as the gate asks about it.
type lease struct{ s *space }

func (l lease) Held() bool { return l.s.fresh.Serves(l.s.n.now) && !l.s.expiries.overdue() }

// leaseFor is the lease as it holds for the other end of a channel.
type leaseFor struct{ c *channel }

func (l leaseFor) Held() bool {
	return lease{l.c.space}.Held() && !l.c.space.expiries.bars(l.c.link.peer) && !l.c.space.fresh.Refuses(l.c.theirs)
}

// restep follows anything that may have changed the space's freshness.
func (s *space) restep() { s.standing.stepAt = s.wakeIn(0) }

func (c *channel) restep() {
	if s := c.space; s != nil && (c.matters() || s.standing.isolated()) {
		s.restep()
	}
}

// isolated reports whether the last step found too few hosts in reach, or nobody. Any device decides which.
func (sg *standing) isolated() bool {
	return sg.told.state == freshness.Offline || sg.told.state == freshness.CutOff
}

func (sg *standing) tick() {
	s := sg.space
	if s.due(sg.lostUntil) {
		sg.updatePause()
	}
	if s.due(sg.stepAt) {
		sg.step()
	}
	if s.due(sg.recallAt) {
		sg.recallAt = time.Time{}
		for _, l := range s.n.links { // A write outlives its channel.
			l.port.Recall()
		}
	}
}

// step works out the space's freshness, and acts on what has changed.
func (sg *standing) step() {
	s := sg.space
	n, phase, released, witness := s.n, s.fresh.Phase(), s.fresh.Released(), sg.told.toHosts&protocol.Witness != 0
	if s.fresh.Paused() {
		sg.updatePause()
	}
	whole := sg.situation(nil)
	sg.stepAt = s.fresh.Step(whole, sg.parts(whole))
	s.wakeAt(sg.stepAt)
	sg.askForProof()
	if !s.witnessed && s.fresh.Phase() != freshness.Unproven {
		sg.becomeIntact()
	}
	if !witness && s.fresh.Witness() {
		s.pending.recheck()
	}
	if released && !s.fresh.Released() {
		n.disk.remember(layout.ReleaseMark(s.id, false))
		n.disk.wantSync()
	}
	sg.keepLease()
	sg.keepProof()
	s.pending.markNewHosts()
	was := sg.told
	sg.told = outlook{s.fresh.Claims(n.now, true), s.fresh.Claims(n.now, false),
		s.outdated.limit(s.fresh.Overall(n.now)).State, s.fresh.Serves(n.now), s.fresh.Paused(), s.fresh.Resumed(), s.filledLearner()}
	sg.told.toHosts |= sg.reliance()
	n.stepped.fire()
	if sg.told.toHosts&^was.toHosts&protocol.Waiting != 0 { // The host that parts has to answer once more.
		for _, c := range s.channels {
			c.lease.renewSoon()
		}
	}
	if was.serves && !sg.told.serves {
		sg.recallAt = s.wakeIn(0) // Not from here, which may be in the middle of a write.
	}
	if s.host && was.state != freshness.Current && sg.told.state == freshness.Current {
		sg.caughtUpAt = n.now
		s.delivery().caughtUp()
	}
	if was.state != sg.told.state {
		sg.announceFreshness(whole)
	}
	if was.state = sg.told.state; was != sg.told || phase != s.fresh.Phase() {
		s.wakeChannels()
	}
}

// renew follows the answer to a renewal. In a steady space that only moves the end of the lease, and the step that is booked for the old end finds so.
func (sg *standing) renew() {
	s := sg.space
	if !s.fresh.Steady(s.n.now) || s.n.reached(sg.stepAt) || s.membership != authority.Member {
		sg.step()
		return
	}
	s.fresh.Renew(sg.grounds())
	s.n.stepped.fire()
}

// askForProof has an unproven host ask each peer whose word would count, and is too old. No event has to remember to.
func (sg *standing) askForProof() {
	if !sg.space.fresh.Proving() {
		return
	}
	for _, c := range sg.space.channels {
		if r := &c.link.renewal; !r.wanted && r.askedAt.IsZero() && c.unheardSinceWaking() && c.matters() {
			c.lease.renewSoon()
		}
	}
}

func (sg *standing) announceFreshness(whole freshness.Situation) {
	s := sg.space
	s.n.emit(observe.Event{Kind: observe.FreshnessChanged, Space: s.id})
	if sg.told.state == freshness.Current {
		s.damage.becameCurrent(s)
		e := observe.Event{Kind: observe.BecameCurrent, Space: s.id}
		if i := slices.IndexFunc(whole.Peers, func(p freshness.Peer) bool { return p.Progress == freshness.Matched }); i >= 0 {
			e.Device = whole.Peers[i].ID
		}
		s.n.emit(e)
	}
}

func (sg *standing) becomeIntact() {
	s := sg.space
	n := s.n
	s.witnessed = true
	if len(n.disk.unwritten) == 0 { // The mark must not outlive the records that it speaks of.
		n.disk.remember(layout.WitnessMark(s.id, n.cfg.Store.Incarnation()))
		n.disk.wantSync()
	}
	if s.host {
		s.compareAll(nil, 0)
	}
	s.reroute()
}

// resume follows the reading of the store.
func (sg *standing) resume() {
	s := sg.space
	if sg.unshared && !s.witnessed {
		sg.setUnshared(false)
	}
	if s.fresh.Resume(s.n.now, s.witnessed); s.witnessed && s.fresh.Released() {
		s.fresh.Trust(s.n.now)
	}
	sg.inheritProof()
	sg.step()
}

// make follows the making of the space on this node.
func (sg *standing) make() {
	sg.space.fresh.Make(sg.space.n.now)
	sg.setUnshared(true)
}

// share follows any peer's first answer, and so comes before it is sent records.
func (sg *standing) share() {
	if s := sg.space; sg.unshared {
		s.fresh.Vouch(s.n.now)
		sg.sharedAt = s.n.now
		sg.setUnshared(false)
		s.n.disk.wantSync()
	}
}

func (sg *standing) setUnshared(unshared bool) {
	sg.unshared = unshared
	sg.space.n.disk.storeMark(flat.AppendBool(layout.Meta(layout.TagUnshared, sg.space.id, 1), unshared))
}

// awaited returns whom this host waits for before it counts.
func (sg *standing) awaited() freshness.Awaited {
	if sg.space.fresh.Witness() {
		return freshness.Awaited{}
	}
	return sg.space.fresh.Awaited(sg.situation(nil))
}

// updatePause follows a change in what members have announced, or in what is held.
func (sg *standing) updatePause() {
	s := sg.space
	if sg.lostHeads = s.absent(sg.lostHeads); len(sg.lostHeads) == 0 || s.n.reached(sg.lostUntil) {
		sg.lostHeads, sg.lostUntil = nil, time.Time{}
	}
	byHost, byDevice := len(sg.lostHeads) > 0, false
	for _, c := range s.channels {
		if len(c.records.missing) > 0 && c.membership == authority.Member {
			byHost, byDevice = byHost || c.host, byDevice || !c.host
		}
	}
	was := s.fresh.Paused()
	if s.fresh.Announced(s.n.now, byHost, byDevice); s.fresh.Paused() != was {
		s.restep()
	}
}

// absent filters, in place, the records that are not here.
func (s *space) absent(ids []authority.RecordID) []authority.RecordID {
	if s.graph == nil {
		return ids
	}
	return slices.DeleteFunc(ids, s.graph.Has)
}

// claims is what this node tells a host, or a device, about its copy.
func (sg *standing) claims(toHost bool) protocol.Standing {
	s := sg.space
	st := sg.told.toDevices
	if toHost {
		st = sg.told.toHosts
	} else if s.host && s.progress().narrow() && st&protocol.Ready != 0 {
		st |= protocol.Narrow
	}
	if s.host && !toHost {
		st = s.damage.claims(s, st)
	}
	if toHost && s.n.cfg.Alias && s.graph != nil && s.graph.PossibleStandby() != (identity.DeviceID{}) {
		st |= protocol.OwnsAlone
	}
	if s.room.short() {
		st |= protocol.NoRoom
	}
	if s.membership == authority.Former {
		if st |= protocol.Removed; len(s.Items) == 0 && !s.needed() {
			st |= protocol.Emptied
		}
	}
	return st
}

// stepIfDue does what is due before a question is answered, since the next tick may be a moment away.
func (sg *standing) stepIfDue() {
	s := sg.space
	if s.routes.use(); s.n.reached(s.routes.at) {
		s.routes.choose()
	}
	if s.n.reached(sg.stepAt) {
		sg.step()
	}
}

func (sg *standing) overall() freshness.Report {
	sg.stepIfDue()
	return sg.space.outdated.limit(sg.space.fresh.Overall(sg.space.n.now))
}

// Freshness reports how far an answer about a scope's documents can be trusted.
func (n *Node) Freshness(space authority.SpaceID, scope authority.ScopeID) freshness.Report {
	n.lock()
	defer n.unlock()
	return n.freshness(space, scope)
}

// RecordFreshness reports how far an answer about access can be trusted.
func (n *Node) RecordFreshness(space authority.SpaceID) freshness.Report {
	return n.Freshness(space, authority.ScopeID{})
}

func (n *Node) freshness(space authority.SpaceID, scope authority.ScopeID) freshness.Report {
	s := n.spaces[space]
	if s == nil {
		return freshness.Report{State: freshness.Offline, Unproven: true}
	}
	s.standing.stepIfDue()
	if sc := s.ByScope[scope]; sc != nil && sc.Held {
		return s.outdated.limit(s.fresh.Report(s.standing.situation(sc), sc.Fresh, s.progress().awaits(sc)))
	}
	return s.outdated.limit(s.fresh.RecordReport(s.standing.situation(nil)))
}

// AwaitFreshness waits until a scope's report, or with the zero scope the records', is good enough,
// or the context ends. It returns the last report. enough is called under the node's lock.
func (n *Node) AwaitFreshness(ctx context.Context, space authority.SpaceID, scope authority.ScopeID, enough func(freshness.Report) bool) (report freshness.Report) {
	_ = n.wait(ctx, func() (*broadcast, error) {
		if report = n.freshness(space, scope); enough(report) {
			return nil, nil
		}
		if s := n.spaces[space]; s != nil { // A report depends on more than a step does.
			s.standing.stepAt = pace.Earlier(s.standing.stepAt, s.wakeIn(pace.ReportEvery))
		}
		return &n.stepped, nil
	})
	return report
}

// Opening reports whether any space is in its first catch-up since the node started, woke or joined it.
func (n *Node) Opening() bool {
	n.lock()
	defer n.unlock()
	return slices.ContainsFunc(n.order, func(s *space) bool { return !s.relaying && s.standing.overall().Opening })
}

// withBlobs adds to what this node claims about a space. A host that was a light device has yet to fetch some of it.
func (sg *standing) withBlobs(st protocol.Standing) protocol.Standing {
	s := sg.space
	switch {
	case s.host && s.Blobs.Absent > 0:
		return st&^(protocol.Current|protocol.Lagging) | protocol.CatchingUp
	case s.filledLearner():
		return st | protocol.Current
	case !s.host && s.n.Budget.light:
		return st | protocol.Light
	case !s.host && s.n.Budget.roomy():
		return st | protocol.Roomy
	}
	return st
}
