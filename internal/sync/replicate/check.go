package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// checks is one channel's part in confirming records. A Check and its answers are
// written only after the records, so whoever hears an answer has all the sender's.
type checks struct {
	// due is set while this node's Check waits to be written.
	due bool
	// theirs are the records that the other end last asked about, and has yet to hear are confirmed.
	theirs []check
}

type check struct {
	id                  authority.RecordID
	toldKept, confirmed bool
}

func (cs *checks) awaits(id authority.RecordID) bool {
	return slices.ContainsFunc(cs.theirs, func(k check) bool { return k.id == id })
}

func (cs *checks) confirm(c *channel, id authority.RecordID) {
	for i := range cs.theirs {
		if cs.theirs[i].id == id {
			cs.theirs[i].confirmed = true
			c.wake()
		}
	}
}

// sendChecks asks the voters, or every member where there are none. A host also
// asks owners, who know of a change of hosts that it does not know to be confirmed.
func (s *space) sendChecks() {
	voters := s.voters()
	changing := len(voters.Changing) > 0
	for _, c := range s.channels {
		if voters.Has(c.link.peer) || voters.Len() == 0 && c.membership == authority.Member || changing && s.graph.IsOwner(c.link.peer) {
			c.checks.due = true
			c.wake()
		}
	}
}

func (c *channel) collectChecks() {
	if (!c.checks.due && len(c.checks.theirs) == 0) || !c.records.heard || !c.recordsSent() {
		return
	}
	if c.checks.due {
		c.checks.due = false
		c.putCheck()
	}
	if len(c.checks.theirs) > 0 {
		c.putChecked()
	}
}

func (c *channel) putCheck() {
	s, m := c.space, &protocol.Check{}
	for _, p := range s.pending.list[:min(len(s.pending.list), protocol.MaxRecords)] {
		switch {
		case c.membership != authority.Member && !s.graph.Covers(c.records.removal, p.id):
		case !p.followedByAll():
			m.Cuts = append(m.Cuts, p.id)
		default:
			m.Changes = append(m.Changes, p.id)
		}
	}
	if len(m.Cuts)+len(m.Changes) > 0 {
		c.put(m)
	}
}

func (c *channel) putChecked() {
	s, m := c.space, &protocol.Checked{}
	// A host that is leaving is not believed when it says that a record is confirmed. It has only its vote.
	leaving := s.membership == authority.Former
	finished := func(k check) bool { return k.confirmed && (!leaving || k.toldKept) }
	owesVote := slices.ContainsFunc(c.checks.theirs, func(k check) bool { return !k.toldKept && !finished(k) })
	kept := owesVote && s.mayVote() && s.recordsDurable()
	for i := range c.checks.theirs {
		k := &c.checks.theirs[i]
		if kept && !k.toldKept {
			k.toldKept, m.Kept = true, append(m.Kept, k.id)
		}
		if finished(*k) {
			m.Confirmed = append(m.Confirmed, k.id)
		}
	}
	c.checks.theirs = slices.DeleteFunc(c.checks.theirs, finished)
	if m.Overrides = s.overridesOf(m.Confirmed); len(m.Kept)+len(m.Confirmed) > 0 {
		c.put(m)
	}
}

func (c *channel) onCheck(m *protocol.Check) {
	s := c.space
	c.checks.theirs = nil
	for i, id := range slices.Concat(m.Cuts, m.Changes) {
		if !s.graph.Has(id) || s.graph.Disputed(id) {
			continue
		}
		k := check{id: id}
		switch isChange := i >= len(m.Cuts); {
		case s.pending.find(id) != nil:
		case isChange: // Every peer follows every such change until it is confirmed.
			k.confirmed = !slices.ContainsFunc(s.pending.list, func(p *pending) bool {
				return p.followedByAll() && !s.graph.Covers([]authority.RecordID{p.id}, id)
			})
		case s.host && !c.host && len(s.pending.list) < protocol.MaxRecords: // A device cannot ask every host itself.
			s.track(id, freshness.Change{}).relayed = true
		}
		c.checks.theirs = append(c.checks.theirs, k)
	}
	c.wake()
}

func (c *channel) onChecked(m *protocol.Checked) {
	s := c.space
	if !c.answered() {
		return // It is asked again once its records are here.
	}
	for _, id := range m.Kept {
		if p := s.pending.find(id); p != nil {
			p.keptOn = append(slices.DeleteFunc(p.keptOn, func(o *channel) bool { return o.closed || o.link.peer == c.link.peer }), c)
		}
	}
	for _, id := range m.Confirmed {
		if p := s.pending.find(id); p != nil && c.believed(p) {
			s.confirm(p)
		}
	}
	for _, o := range m.Overrides {
		s.takeOverride(o)
	}
	s.countVotes()
}

// believed reports whether the other end's word that a record is confirmed will do. An owner, or a host
// that was appointed unseen, is believed only by a device that can reach none of the hosts that it knew.
func (c *channel) believed(p *pending) bool {
	s := c.space
	known := func(o *channel) bool { return o.host && o.link.well() && !s.pending.doubts(o.link.peer) }
	return known(c) || (c.host || s.graph.IsOwner(c.link.peer)) && (p.trusted || !s.host && !slices.ContainsFunc(s.channels, known))
}
