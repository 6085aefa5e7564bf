package replicate

import (
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
)

// reliance tells a host's fellows what its devices need from them. It is spare if it can wait for their beats
// to hear what they have: it gets every push from them, and no device waits for it to pass one on.
func (sg *standing) reliance() (st protocol.Standing) {
	s := sg.space
	if sg.feeds = false; !s.host {
		return 0
	}
	late := false
	for _, c := range s.channels {
		late = late || c.host && (c.theirs&(protocol.Lagging|protocol.RecordsLate) != 0 || c.link.liveness.delayed)
		if sg.feeds = sg.feeds || c.isFed(); c.isHinted() {
			st |= protocol.StandsBy
		}
	}
	if sg.told.state == freshness.Current && !sg.feeds && !late && s.hearsAllHosts() {
		st |= protocol.Spare
	}
	return st
}

// isFed reports whether the other end is a device or a relay that gets new writes from this node.
func (c *channel) isFed() bool { return !c.host && c.mode >= protocol.Full && !c.admission.strange() }

// isHinted reports whether it is a device whose standby this node is.
func (c *channel) isHinted() bool {
	return !c.host && c.mode == protocol.Standby && !c.admission.strange()
}

// noteReliance follows a change that may have made a device rely on this host. One that leaves is noticed at the next step.
func (c *channel) noteReliance() {
	if s := c.space; s.host && (c.isFed() && !s.standing.feeds || c.isHinted() && s.standing.told.toHosts&protocol.StandsBy == 0) {
		s.restep()
	}
}
