package replicate

import (
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/proofs"
	"harborline/internal/sync/protocol"
)

// inheritProof takes over the last process's proof, if it left one.
func (sg *standing) inheritProof() {
	s := sg.space
	if s.graph == nil {
		return
	}
	for _, fellow := range append(s.pending.voters().All(), identity.DeviceID{}) {
		if ended, had := s.n.proofs.Had(proofs.Proof{Space: s.id, LeftWith: fellow}); had {
			s.fresh.Inherit(freshness.Legacy{LeftWith: fellow, Ended: ended})
		}
	}
}

// keepProof leaves the proof to the next process, unless that would lack a record which this one has seen.
func (sg *standing) keepProof() {
	s := sg.space
	n, d := s.n, &s.n.disk
	legacy, some := s.fresh.Legacy()
	if !some || d.lacksRecords() {
		n.proofs.Drop(s.id)
		return
	}
	if !n.proofs.Holds(s.id) && n.cfg.Memory != nil {
		d.wantSync()
	}
	n.proofs.Hold(proofs.Proof{Space: s.id, LeftWith: legacy.LeftWith, Ended: legacy.Ended}, uint64(d.last))
}

// sightings is what the two ends of a channel have said of each other's earlier processes.
type sightings struct {
	told  bool
	heard freshness.Sighting
}

// tellHeir names the processes of the other end that this node has met, once it asks.
func (c *channel) tellHeir() {
	if c.host && c.theirs&protocol.Heir != 0 && !c.sightings.told {
		c.sightings.told = true
		c.put(&protocol.Met{Last: c.link.n.proofs.Met(c.link.peer, c.link.n.now)})
	}
}

func (c *channel) onMet(m *protocol.Met) {
	n := c.link.n
	switch last, own := n.proofs.Recognises(m.Last); {
	case last.Run == 0:
		c.sightings.heard = freshness.MetNone
	case own, c.space.fresh.Outlived(n.now, last.Age):
		c.sightings.heard = freshness.MetForebear
	default:
		c.sightings.heard = freshness.MetOutsider
	}
	c.restep()
}
