package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// lineage lets a former member hand over to a host that was appointed after its removal. That host shows
// the appointments that led to its own, and then counts as a host for as long as the channel lasts.
type lineage struct {
	// shownFor is the removal from which the other end has been shown this host's.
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
	for batch := range slices.Chunk(s.graph.Lineage(removal, s.n.self), recordsPerFrame) {
		m := &protocol.Lineage{}
		for _, r := range batch {
			m.List = append(m.List, r.Bytes())
		}
		c.put(m)
	}
}

// heedsLineage reports whether this node is out, and its records have hosts that can be trusted to appoint others.
// One that an owner's device appointed unseen may be a thief's.
func (c *channel) heedsLineage() bool {
	s := c.space
	return s != nil && s.membership == authority.Former && !c.admission.strange() && !slices.ContainsFunc(s.pending.list, func(p *pending) bool {
		return !p.trusted && len(p.change.Added) > 0 && !s.graph.Record(p.id).ByHosts()
	})
}

func (l *Link) prepareLineage(number protocol.Channel, m *protocol.Lineage) (func() error, error) {
	var wanted bool
	if err := l.finish(l.on(number, func(c *channel) error { wanted = c.heedsLineage() && !c.host; return nil })); err != nil || !wanted {
		return nil, err
	}
	records, err := parseRecords(m.List)
	return l.on(number, func(c *channel) error { c.onLineage(records); return nil }), err
}

func (c *channel) onLineage(records []*authority.Record) {
	s := c.space
	if !c.heedsLineage() {
		return
	}
	for _, r := range records {
		c.lineage.theirs.Follow(s.graph, r)
	}
	if !c.withSuccessor() {
		return
	}
	c.reassess()
	s.reroute()
	s.pending.recheck()
	for _, sc := range s.scopes {
		if sc.handOver != nil {
			sc.handOver.retry.start(s, 0)
		}
	}
}

// withSuccessor reports whether the other end is a host by its lineage.
func (c *channel) withSuccessor() bool { return c.lineage.theirs.Has(c.link.peer) && c.heedsLineage() }

// hasSuccessor reports whether a device is one, and is in reach.
func (s *space) hasSuccessor(device identity.DeviceID) bool {
	return s.membership == authority.Former && slices.ContainsFunc(s.channels, func(c *channel) bool { return c.link.peer == device && c.withSuccessor() })
}
