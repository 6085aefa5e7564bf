package replicate

import (
	"context"
	"slices"

	"harborline/internal/sync/freshness"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// Part comes before a planned stop, and cannot be undone. Where one of a space's three
// hosts is away, it leaves this one's records with the other, which can then prove it at its next start.
func (n *Node) Part() {
	n.lock()
	defer n.unlock()
	for _, s := range n.order {
		if s.host && s.fresh.Part(s.standing.situation(nil)) {
			s.standing.step()
		}
	}
}

// AwaitExcused waits until the peers in reach have all that [Node.Part] left with them, and a new space's hosts have their proof, or the context ends.
func (n *Node) AwaitExcused(ctx context.Context) {
	owes := func(c *channel) bool {
		if sg := &c.space.standing; sg.told.toDevices&protocol.Bequeathing != 0 {
			sg.stepAt = pace.Earlier(sg.stepAt, c.space.wakeIn(pace.ReportEvery))
			return !c.lease.bequeathed && !c.host && c.link.well() && c.space.graph.IsOwner(c.link.peer)
		}
		return c.space.standing.told.toHosts&protocol.Parting != 0 && c.host && c.link.well() && c.theirs&(protocol.Witness|protocol.Excusing) == protocol.Witness
	}
	_ = n.wait(ctx, func() (*broadcast, error) { // A host that is not excused proves itself as after a crash.
		if slices.ContainsFunc(n.order, func(s *space) bool { return slices.ContainsFunc(s.channels, owes) || s.standing.provesNewHosts() }) {
			return &n.stepped, nil
		}
		return nil, nil
	})
}

// provesNewHosts reports whether a space's first hosts are in reach, and have yet to get its maker's word that it is new.
// Once they have the records, that word ends with this process, and they would wait for every admin's device.
func (sg *standing) provesNewHosts() bool {
	s := sg.space
	if !sg.unshared && s.n.now.Sub(sg.sharedAt) >= freshness.Patience || s.host || s.graph == nil || len(s.graph.Hosts()) == 0 {
		return false
	}
	unproven := func(c *channel) bool {
		return c.host && c.link.well() && c.theirs&(protocol.Witness|protocol.Declined) == 0
	}
	sg.stepAt = pace.Earlier(sg.stepAt, s.wakeIn(pace.ReportEvery))
	return s.routes.hopeful || s.n.reached(s.routes.at) || slices.ContainsFunc(s.channels, unproven)
}

// answerWhileWaiting is the renewal that a host gives while it waits for one that has parted.
// It can welcome that one only once, so it lets the two settle on one channel first.
func (cl *channelLease) answerWhileWaiting() protocol.Renewal {
	c := cl.channel
	s := c.space
	if slices.ContainsFunc(s.channels, func(o *channel) bool { return o != c && o.link.peer == c.link.peer }) || !s.fresh.Welcome(c.link.peer, c.theirs) {
		return protocol.NotRenewed
	}
	s.restep()
	return protocol.RenewalOf(0)
}
