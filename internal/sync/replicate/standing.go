package replicate

import (
	"context"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// standing ties a space to package freshness, which decides how far its copy can be trusted.
type standing struct {
	fresh freshness.Copy
	// stepAt is when to step it again, or zero.
	stepAt time.Time
	// recallAt is set when the lease has ended, until the writes that were under way have been stopped.
	recallAt time.Time
	// witnessed is set if it has been a witness in this incarnation of the store.
	witnessed bool
	newcomers newcomers
	// told is what followed from the last step.
	told outlook
	// lostHeads were announced by a host whose connection then ended.
	lostHeads []authority.RecordID
	lostUntil time.Time
}

// outlook is all that others see of a copy's freshness.
type outlook struct {
	toHosts, toDevices protocol.Standing
	state              freshness.State
	serves, paused     bool
}

// lease is a space's lease, as the gate asks about it.
type lease struct{ s *space }

func (l lease) Held() bool { return l.s.fresh.Serves(l.s.n.now) }

// lostDisk reports whether the node has just started on an empty or restored store.
func (n *Node) lostDisk() bool {
	found := n.cfg.Store.Recovery()
	return (found.Created || found.Restored || found.Lost > 0) && n.now.Sub(n.born) < freshness.Patience
}

// restep follows anything that may have changed the space's freshness.
func (s *space) restep() { s.stepAt = s.wakeIn(0) }

func (c *channel) restep() {
	if c.space != nil && c.matters() {
		c.space.restep()
	}
}

func (s *space) tickStanding() {
	if s.due(s.lostUntil) {
		s.updatePause()
	}
	if s.due(s.stepAt) {
		s.step()
	}
	if s.told.serves && len(s.doubted) > 0 { // Not in a step: that may come before the cut that it follows is dealt with.
		s.clearDoubts()
		s.vouchForTimelyCuts()
		s.n.remember(meta(tagLeased, s.id, 0))
	}
	if s.due(s.recallAt) {
		s.recallAt = time.Time{}
		for _, l := range s.n.links { // A write outlives its channel.
			l.port.Recall()
		}
	}
}

// step works out the space's freshness, and acts on what has changed.
func (s *space) step() {
	n, phase := s.n, s.fresh.Phase()
	if s.fresh.Paused() {
		s.updatePause()
	}
	whole := s.situation(nil)
	s.stepAt = s.fresh.Step(whole, s.parts(whole))
	s.wakeAt(s.stepAt)
	if !s.witnessed && s.fresh.Phase() != freshness.Unproven {
		s.becomeWitness()
	}
	s.forgetNewcomers()
	was := s.told
	s.told = outlook{s.fresh.Claims(n.now, true), s.fresh.Claims(n.now, false),
		s.fresh.Overall(n.now).State, s.fresh.Serves(n.now), s.fresh.Paused()}
	n.stepped.fire()
	if was.serves && !s.told.serves {
		s.recallAt = s.wakeIn(0) // Not from here, which may be in the middle of a write.
	}
	if was.state != s.told.state {
		s.announceFreshness(whole)
	}
	if was.state = s.told.state; was != s.told || phase != s.fresh.Phase() {
		s.stir()
	}
}

func (s *space) announceFreshness(whole freshness.Situation) {
	s.n.emit(Event{Kind: FreshnessChanged, Space: s.id})
	if s.told.state == freshness.Current {
		e := Event{Kind: BecameCurrent, Space: s.id}
		if i := slices.IndexFunc(whole.Peers, func(p freshness.Peer) bool { return p.Progress == freshness.Matched }); i >= 0 {
			e.Device = whole.Peers[i].ID
		}
		s.n.emit(e)
	}
}

func (s *space) becomeWitness() {
	n := s.n
	s.witnessed = true
	if len(n.disk.unwritten) == 0 { // The mark must not outlive the records that it speaks of.
		n.remember(witnessMark(s.id, n.cfg.Store.Incarnation()))
		n.wantSync()
	}
	if s.host {
		s.compareAll(nil, 0)
	}
	s.recheck()
	s.reroute()
}

// updatePause follows a change in what members have announced, or in what is held.
func (s *space) updatePause() {
	if s.lostHeads = s.absent(s.lostHeads); len(s.lostHeads) == 0 || s.n.reached(s.lostUntil) {
		s.lostHeads, s.lostUntil = nil, time.Time{}
	}
	byHost, byDevice := len(s.lostHeads) > 0, false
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
func (s *space) claims(toHost bool) protocol.Standing {
	st := s.told.toDevices
	if toHost {
		st = s.told.toHosts
	} else if s.host && s.steering.width.Narrow() && st&protocol.Ready != 0 {
		st |= protocol.Narrow
	}
	if s.room.short() {
		st |= protocol.NoRoom
	}
	if s.membership == authority.Former {
		if st |= protocol.Removed; len(s.items) == 0 {
			st |= protocol.Emptied
		}
	}
	return st
}

// catchUpSteps does what is due before a question is answered, since the next tick may be a moment away.
func (s *space) catchUpSteps() {
	if s.n.reached(s.routes.at) {
		s.route()
	}
	if s.n.reached(s.stepAt) {
		s.step()
	}
}

func (s *space) overall() freshness.Report {
	s.catchUpSteps()
	return s.fresh.Overall(s.n.now)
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
	s.catchUpSteps()
	if sc := s.byScope[scope]; sc != nil && sc.held {
		return s.fresh.Report(s.situation(sc), sc.fresh, s.awaitsItems(sc))
	}
	return s.fresh.RecordReport(s.situation(nil))
}

// AwaitFreshness waits until a scope's report, or with the zero scope the records', is good enough,
// or the context ends. It returns the last report. enough is called under the node's lock.
func (n *Node) AwaitFreshness(ctx context.Context, space authority.SpaceID, scope authority.ScopeID, enough func(freshness.Report) bool) (report freshness.Report) {
	_ = n.wait(ctx, func() (*broadcast, error) {
		if report = n.freshness(space, scope); enough(report) {
			return nil, nil
		}
		if s := n.spaces[space]; s != nil { // A report depends on more than a step does.
			s.stepAt = earlier(s.stepAt, s.wakeIn(reportEvery))
		}
		return &n.stepped, nil
	})
	return report
}

// Opening reports whether any space is in its first catch-up since the node started, woke or joined it.
func (n *Node) Opening() bool {
	n.lock()
	defer n.unlock()
	return slices.ContainsFunc(n.order, func(s *space) bool { return !s.relaying && s.overall().Opening })
}
