package replicate

import (
	"context"
	"slices"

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

// AwaitExcused waits until the hosts in reach have all that [Node.Part] left with them, or the context ends.
func (n *Node) AwaitExcused(ctx context.Context) {
	owes := func(c *channel) bool {
		return c.space.standing.told.toHosts&protocol.Parting != 0 && c.host && c.link.well() && c.theirs&(protocol.Witness|protocol.Excusing) == protocol.Witness
	}
	_ = n.wait(ctx, func() (*broadcast, error) { // A host that is not excused proves itself as after a crash.
		if slices.ContainsFunc(n.order, func(s *space) bool { return slices.ContainsFunc(s.channels, owes) }) {
			return &n.stepped, nil
		}
		return nil, nil
	})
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
