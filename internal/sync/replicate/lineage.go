package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/votes"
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
	known := func(ids []authority.RecordID) bool {
		return !slices.ContainsFunc(ids, func(id authority.RecordID) bool { return !s.graph.Covers(removal, id) })
	}
	latest := func(test func(*votes.Vote) bool) []*votes.Vote {
		return c.hostsVotes(func(v *votes.Vote) bool { return test(v) && known(v.Withheld) && known(v.Void) })
	}
	attesting := func(a authority.Appointment) []*votes.Vote {
		if a[0].ByHosts() {
			return nil
		}
		return latest(func(v *votes.Vote) bool { return v.Attests(a) })
	}
	if len(s.graph.FormerHosts()) > 0 { // It may have appointments whose voters it can no longer ask.
		c.put(&protocol.Lineage{Votes: latest(func(v *votes.Vote) bool { return known(v.Heads) })})
	}
	for _, a := range s.graph.Lineage(removal, s.n.self, func(a authority.Appointment) bool { return len(attesting(a)) > 0 }) {
		m := &protocol.Lineage{Votes: attesting(a)}
		for _, r := range a[:min(len(a), recordsPerFrame)] {
			m.List = append(m.List, r.Bytes())
		}
		c.put(m)
	}
}

// hostsVotes returns the latest vote that passes a test of each present or former host, but for the other end.
func (c *channel) hostsVotes(test func(*votes.Vote) bool) (list []*votes.Vote) {
	vo := &c.space.voting
	for _, voter := range vo.book.Voters() {
		if voter == c.link.peer || !vo.decides(voter) || len(list) == protocol.MaxVotes {
			continue
		}
		for _, v := range slices.Backward(vo.book.After(votes.Mark{Voter: voter})) {
			if test(v) {
				list = append(list, v)
				break
			}
		}
	}
	return list
}

// heedsLineage reports whether this node is out, and its records have hosts that can be trusted to appoint others.
// One that an owner's device appointed unseen may be a thief's.
func (c *channel) heedsLineage() bool {
	s := c.space
	return c.isOut() && !slices.ContainsFunc(s.pending.list, func(p *pending) bool {
		return !p.trusted && len(p.change.Added) > 0 && !s.graph.Record(p.id).ByHosts()
	})
}

func (l *Link) prepareLineage(number protocol.Channel, m *protocol.Lineage) (func() error, error) {
	var wanted bool
	var space authority.SpaceID
	if err := l.finish(l.on(number, func(c *channel) error { wanted, space = c.isOut(), c.spaceID; return nil })); err != nil || !wanted {
		return nil, err
	}
	if slices.ContainsFunc(m.Votes, func(v *votes.Vote) bool { return !v.Verify(space) }) {
		return nil, errForgedVote
	}
	records, err := parseRecords(m.List)
	return l.on(number, func(c *channel) error { c.onLineage(records, m.Votes); return nil }), err
}

// isOut reports whether this node is a former member, on a channel that has been let in.
func (c *channel) isOut() bool {
	return c.space != nil && c.space.membership == authority.Former && !c.admission.strange()
}

func (c *channel) onLineage(a authority.Appointment, verified []*votes.Vote) {
	s := c.space
	if !c.isOut() {
		return
	}
	var attesters []identity.DeviceID
	var legible []*votes.Vote
	for _, v := range verified {
		if v.Attests(a) {
			attesters = append(attesters, v.Voter)
		}
		if len(s.absent(slices.Clone(v.Heads))) == 0 && s.voting.decides(v.Voter) {
			legible = append(legible, v)
		}
	}
	if s.voting.take(legible); !c.heedsLineage() || c.host {
		return
	}
	c.lineage.theirs.Follow(s.graph, a, attesters)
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
