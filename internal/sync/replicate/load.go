package replicate

import (
	"cmp"
	"time"

	"harborline/internal/sync/fanout"
	"harborline/internal/sync/protocol"
)

// reportedLoad is a carrier's last answer to AskLoad.
type reportedLoad struct {
	protocol.Load
	askedAt, at time.Time
}

func (st *steering) countCopy(m *protocol.Item) {
	s := st.space
	st.copies.Add(s.n.now, sizeOf(m))
	s.n.copies.Add(s.n.now, sizeOf(m))
}

// load describes this node's uplink, as one space sees it.
func (st *steering) load() protocol.Load {
	n := st.space.n
	capacity := st.capacity.Read(n.now, cmp.Or(n.cfg.Capacity, n.uplink.Load(n.now).Capacity))
	load := protocol.Load{Capacity: uint64(capacity), Taken: uint64(max(0, n.copies.Rate(n.now)-st.copies.Rate(n.now)))}
	for _, c := range st.space.channels {
		if c.feed.takesFeed() || c.feed.isReader() && c.feed.feeding.using == nobody {
			load.Copies++
		}
	}
	return load
}

func uplinkOf(load protocol.Load) fanout.Uplink {
	return fanout.Uplink{Capacity: float64(load.Capacity), Free: float64(load.Capacity) - float64(load.Taken)}
}

func (fd *feed) askLoad() {
	if now := fd.channel.link.n.now; now.Sub(fd.load.askedAt) >= loadEvery {
		fd.load.askedAt = now
		fd.channel.send(controlLane, &protocol.AskLoad{})
	}
}

func (fd *feed) onAskLoad() {
	c := fd.channel
	if s := c.space; c.host && (s.host || s.relaying) {
		load := s.steering.load()
		c.send(controlLane, &load)
	}
}

func (fd *feed) onLoad(m *protocol.Load) {
	c := fd.channel
	if now := c.link.n.now; fd.load.askedAt.After(fd.load.at) {
		first := !c.knowsLoad()
		if fd.load.Load, fd.load.at = *m, now; first {
			c.space.steering.lookIn(gatherAnswers)
		}
	}
}

func (c *channel) knowsLoad() bool { return c != nil && c.link.n.now.Sub(c.feed.load.at) < loadLasts }
