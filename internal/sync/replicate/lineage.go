package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// lineage lets a former member hand over to a host that was chosen after its removal. That host shows
// the rosters since then, and counts as a host for as long as the channel lasts.
type lineage struct {
	// shownFor is the removal from which the other end has been shown them.
	shownFor []authority.RecordID
	// theirs follows what the other end shows.
	theirs authority.Successors
}

// showLineage follows the records that tell the other end of its removal.
func (c *channel) showLineage() {
	s, removal := c.space, c.records.removal
	if c.membership != authority.Former || !s.host || !c.records.heard || !c.records.allSent() || slices.Equal(removal, c.lineage.shownFor) {
		return
	}
	c.lineage.shownFor = removal
	for _, r := range s.graph.RostersSince(removal) {
		c.put(&protocol.Lineage{Roster: r.Bytes()})
	}
}

// heedsLineage reports whether this node is out and knows who the hosts were then, on a channel that has been let in.
func (c *channel) heedsLineage() bool {
	s := c.space
	return s != nil && s.membership == authority.Former && !c.admission.strange() && !s.pending.doubtsHosts()
}

// prepareLineage verifies a roster outside the lock.
func (l *Link) prepareLineage(number protocol.Channel, m *protocol.Lineage) (func() error, error) {
	var wanted bool
	if err := l.finish(l.on(number, func(c *channel) error { wanted = c.heedsLineage() && !c.host; return nil })); err != nil || !wanted {
		return nil, err
	}
	r, err := authority.Parse(m.Roster)
	return l.on(number, func(c *channel) error { c.onLineage(r); return nil }), err
}

func (c *channel) onLineage(r *authority.Record) {
	s := c.space
	if c.lineage.theirs.Follow(s.graph, r); !c.withSuccessor() {
		return
	}
	c.reassess()
	s.reroute()
	s.pending.recheck()
	for _, sc := range s.Scopes {
		if workOf(sc).handOver != nil {
			workOf(sc).handOver.retry.Start(s.wakeIn(0))
		}
	}
}

// withSuccessor reports whether the other end is a host by its lineage.
func (c *channel) withSuccessor() bool { return c.lineage.theirs.Has(c.link.peer) && c.heedsLineage() }

// hasSuccessor reports whether a device is one, and is in reach.
func (s *space) hasSuccessor(device identity.DeviceID) bool {
	return s.membership == authority.Former && slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.peer == device && c.withSuccessor() })
}
