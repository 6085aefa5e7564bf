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
	// others is how many of its copies were not for this host's readers.
	others      int
	askedAt, at time.Time
}

// commitments is how much of a node's uplink its spaces' live writes take, as of a recent moment.
type commitments struct {
	at    time.Time
	total float64
}

// takenByOthers returns the bytes a second that the live writes of the node's other spaces take.
// It counts the copies that are owed now, so that a carrier's new readers show before their traffic does.
func (st *steering) takenByOthers() float64 {
	n := st.space.n
	if all := &n.commitments; n.now.Sub(all.at) >= commitmentsLast {
		*all = commitments{at: n.now}
		for _, s := range n.order {
			s.steering.taken = s.steering.traffic.Taken(n.now, s.steering.copies())
			if len(s.steering.carrying) > 0 {
				s.steering.taken *= fanout.HostWeight
			}
			all.total += s.steering.taken
		}
	}
	return max(0, n.commitments.total-st.taken)
}

// copies counts those that this node sends of each live version, to readers and relays.
func (st *steering) copies() (count int) {
	for _, c := range st.space.channels {
		if c.feed.takesFeed() || c.feed.isReader() && c.feed.feeding.using == nobody {
			count++
		}
	}
	return count
}

// load describes this node's uplink, as one space sees it.
func (st *steering) load() protocol.Load {
	n := st.space.n
	capacity := st.capacity.Read(n.now, cmp.Or(n.cfg.Capacity, n.uplink.Load(n.now).Capacity))
	return protocol.Load{Capacity: uint64(capacity), Taken: uint64(st.takenByOthers()), Copies: uint32(st.copies())}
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
		fd.load.others = int(m.Copies)
		for _, reader := range c.space.channels {
			moving := now.Sub(reader.feed.steered.askedAt) < 2*feedOverlap // It may still listen to this one.
			if f := reader.feed.feeding; f.asked == c.link.peer || f.using == c.link.peer || moving {
				fd.load.others = max(0, fd.load.others-1)
			}
		}
		if fd.load.Load, fd.load.at = *m, now; first {
			c.space.steering.lookIn(gatherAnswers)
		}
	}
}

func (c *channel) knowsLoad() bool { return c != nil && c.link.n.now.Sub(c.feed.load.at) < loadLasts }
