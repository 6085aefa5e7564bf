package replicate

import (
	"cmp"
	"time"

	"harborline/internal/sync/fanout"
	"harborline/internal/sync/protocol"
)

// liveLoad is what a space's live versions cost a host or a relay.
type liveLoad struct {
	// traffic counts each version once, and copies every time that it is queued.
	traffic  fanout.Gauge
	copies   fanout.Meter
	capacity fanout.Steady
}

// reportedLoad is a carrier's last answer to AskLoad.
type reportedLoad struct {
	protocol.Load
	askedAt, at time.Time
}

func (s *space) countCopy(m *protocol.Item) {
	s.copies.Add(s.n.now, sizeOf(m))
	s.n.copies.Add(s.n.now, sizeOf(m))
}

// load describes this node's uplink, as one space sees it.
func (s *space) load() protocol.Load {
	n := s.n
	capacity := s.capacity.Read(n.now, cmp.Or(n.cfg.Capacity, n.uplink.Load(n.now).Capacity))
	load := protocol.Load{Capacity: uint64(capacity), Taken: uint64(max(0, n.copies.Rate(n.now)-s.copies.Rate(n.now)))}
	for _, c := range s.channels {
		if c.takesFeed() || c.isReader() && c.feeding.using == nobody {
			load.Copies++
		}
	}
	return load
}

func uplinkOf(load protocol.Load) fanout.Uplink {
	return fanout.Uplink{Capacity: float64(load.Capacity), Free: float64(load.Capacity) - float64(load.Taken)}
}

func (c *channel) askLoad() {
	if now := c.link.n.now; now.Sub(c.load.askedAt) >= loadEvery {
		c.load.askedAt = now
		c.send(controlLane, &protocol.AskLoad{})
	}
}

func (c *channel) onAskLoad() {
	if s := c.space; c.host && (s.host || s.relaying) {
		load := s.load()
		c.send(controlLane, &load)
	}
}

func (c *channel) onLoad(m *protocol.Load) {
	if now := c.link.n.now; c.load.askedAt.After(c.load.at) {
		first := !c.knowsLoad()
		if c.load.Load, c.load.at = *m, now; first {
			c.space.steerIn(gatherAnswers)
		}
	}
}

func (c *channel) knowsLoad() bool { return c != nil && c.link.n.now.Sub(c.load.at) < loadLasts }
