package replicate

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// checks is one channel's part in confirming records. A Check and its answers are
// written only after the records, so whoever hears an answer has all the sender's.
type checks struct {
	channel *channel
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

func (cs *checks) collect() {
	if (!cs.due && len(cs.theirs) == 0) || !cs.channel.records.heard || !cs.channel.records.allSent() {
		return
	}
	if cs.due {
		cs.due = false
		cs.putCheck()
	}
	if len(cs.theirs) > 0 {
		cs.putChecked()
	}
}

// mayName reports whether the other end may be told anything about a record.
func (cs *checks) mayName(id authority.RecordID) bool {
	c := cs.channel
	return c.membership == authority.Member || c.space.graph.Covers(c.records.removal, id)
}

// mayAnswer is mayName for a record that the other end has asked about.
func (cs *checks) mayAnswer(id authority.RecordID) bool {
	c := cs.channel
	return cs.mayName(id) || c.membership == authority.Former && c.space.graph.RetiresFromOutside(c.link.peer, id)
}

func (cs *checks) putCheck() {
	c := cs.channel
	s, m := c.space, &protocol.Check{}
	for _, p := range s.pending.list[:min(len(s.pending.list), protocol.MaxRecords)] {
		switch {
		case !cs.mayName(p.id):
		case !p.followedByAll():
			m.Cuts = append(m.Cuts, p.id)
		default:
			m.Changes = append(m.Changes, p.id)
		}
	}
	m.Cuts = append(m.Cuts, s.late.canvass.questions(s, c.link.peer)...)
	if m.Cuts = m.Cuts[:min(len(m.Cuts), protocol.MaxRecords)]; len(m.Cuts)+len(m.Changes) > 0 {
		c.put(m)
	}
}

func (cs *checks) putChecked() {
	s, m := cs.channel.space, &protocol.Checked{}
	cs.theirs = slices.DeleteFunc(cs.theirs, func(k check) bool { return !cs.mayAnswer(k.id) || s.graph.IsVoid(k.id) })
	// A host that is leaving is not believed when it says that a record is confirmed. It has only its vote.
	leaving := s.membership == authority.Former
	finished := func(k check) bool { return k.confirmed && (!leaving || k.toldKept) }
	owesVote := slices.ContainsFunc(cs.theirs, func(k check) bool { return !k.toldKept && !finished(k) })
	kept := owesVote && s.pending.mayVote() && s.pending.recordsDurable()
	for i := range cs.theirs {
		k := &cs.theirs[i]
		if kept && !k.toldKept {
			k.toldKept, m.Kept = true, append(m.Kept, k.id)
		}
		if finished(*k) {
			m.Confirmed = append(m.Confirmed, k.id)
		}
	}
	cs.theirs = slices.DeleteFunc(cs.theirs, finished)
	if len(m.Kept)+len(m.Confirmed) > 0 {
		m.Unheard = cs.unheard(slices.Concat(m.Kept, m.Confirmed))
		cs.channel.put(m)
	}
}

// unheard returns some of the devices that keep the other end's own cuts from holding everywhere.
func (cs *checks) unheard(ids []authority.RecordID) []identity.DeviceID {
	c := cs.channel
	s := c.space
	for _, id := range ids {
		if !s.host || c.host || c.membership != authority.Member {
			break
		}
		if devices := append(collect.Remove(s.terms().Unheard(id), c.link.peer), s.terms().AwaitedAdmins(id, c.link.peer)...); len(devices) > 0 {
			return devices[:min(len(devices), protocol.MaxUnheard)]
		}
	}
	return nil
}

func (cs *checks) onCheck(m *protocol.Check) {
	c := cs.channel
	s := c.space
	cs.theirs = nil
	var void []authority.RecordID
	for i, id := range slices.Concat(m.Cuts, m.Changes) {
		if s.graph.IsVoid(id) {
			void = append(void, id)
		}
		// A former host hears of no review. It only says that it has the record, and the asker waits for that itself.
		if !s.graph.Has(id) || s.late.opposes(id) || s.membership != authority.Former && s.graph.Disputed(id) {
			continue
		}
		k := check{id: id}
		switch p, followed := s.pending.find(id), i >= len(m.Cuts) && s.wasFollowed(id); {
		case p != nil && (!p.relayed || !followed): // One that is only asked about again for a device may need the vote of a host that waits for this answer.
		case followed: // Every peer follows every such change until it is confirmed.
			k.confirmed = !slices.ContainsFunc(s.pending.list, func(p *pending) bool {
				return p.followedByAll() && !s.graph.Covers([]authority.RecordID{p.id}, id)
			})
		case s.host && !c.host && len(s.pending.list) < protocol.MaxRecords: // A device cannot ask every host itself.
			s.pending.track(id, freshness.Change{}).relayed = true
		}
		cs.theirs = append(cs.theirs, k)
	}
	for batch := range slices.Chunk(void, protocol.MaxRecords) {
		c.send(controlLane, &protocol.Voids{IDs: batch})
	}
	c.wake()
}

func (cs *checks) onChecked(m *protocol.Checked) {
	c := cs.channel
	s := c.space
	if !c.answered() {
		return // It is asked again once its records are here.
	}
	for _, id := range slices.Concat(m.Kept, m.Confirmed) {
		if p := s.pending.find(id); p != nil && c.knownHost() && s.pending.isOwnCut(p) {
			p.unheard = m.Unheard
		}
	}
	for _, id := range m.Kept {
		if p := s.pending.find(id); p != nil {
			p.keptOn = append(slices.DeleteFunc(p.keptOn, func(o *channel) bool { return o.closed || o.link.peer == c.link.peer }), c)
		}
	}
	for _, id := range m.Confirmed {
		if p := s.pending.find(id); p != nil && !s.pending.heldUp(p) && cs.believed(p) {
			s.pending.confirm(p)
		}
	}
	s.late.canvass.onKept(s, c.link.peer, m.Kept)
	s.pending.countVotes()
}

// believed reports whether the other end's word that a record is confirmed will do. A host that was appointed
// unseen may be a stolen device's, so the signed votes of the hosts before it must say the same.
func (cs *checks) believed(p *pending) bool {
	c := cs.channel
	s := c.space
	owner := s.graph.IsOwner(c.link.peer)
	return c.knownHost() && c.link.well() || owner && s.pending.cameWithFirstCopy(p) ||
		(c.host || owner) && s.voting.prove(p.id, s.pending.votersOn(p))
}
