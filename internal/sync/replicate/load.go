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

// commitment is what the live writes of some spaces take of a node's uplink.
type commitment struct {
	// taken is in bytes a second.
	taken float64
	// standingBy counts the readers that a relay carries to in spaces that are quiet.
	standingBy int
}

// commitments is the sum over all of a node's spaces, as of a recent moment.
type commitments struct {
	at time.Time
	commitment
}

// others returns what the node's other spaces take.
// It counts the copies that are owed now, so that a carrier's new readers show before their traffic does.
func (st *steering) others() commitment {
	n := st.space.n
	all := &n.commitments
	if n.now.Sub(all.at) >= commitmentsLast {
		*all = commitments{at: n.now}
		for _, s := range n.order {
			s.steering.commit()
			all.taken, all.standingBy = all.taken+s.steering.committed.taken, all.standingBy+s.steering.committed.standingBy
		}
	}
	return commitment{max(0, all.taken-st.committed.taken), max(0, all.standingBy-st.committed.standingBy)}
}

func (st *steering) commit() {
	now, copies := st.space.n.now, st.copies()
	st.committed = commitment{taken: st.traffic.Taken(now, copies)}
	if len(st.carrying) > 0 {
		st.committed.taken *= fanout.HostWeight
	}
	if st.space.relaying && st.traffic.Traffic(now) == (fanout.Traffic{}) {
		st.committed.standingBy = copies
	}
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
	others := st.others()
	return protocol.Load{Capacity: uint64(capacity), Taken: uint64(others.taken), Copies: uint32(st.copies()), StandingBy: uint32(others.standingBy)}
}

func uplinkOf(load protocol.Load) fanout.Uplink {
	return fanout.Uplink{Capacity: float64(load.Capacity), Free: float64(load.Capacity) - float64(load.Taken)}
}

func (fd *feed) askLoad() {
	if now := fd.channel.link.n.now; now.Sub(fd.load.askedAt) >= steerEvery/2 {
		fd.load.askedAt = now
		fd.channel.sendWithin(waitFor(fd.channel.knowsLoad()), controlLane, &protocol.AskLoad{}) // The routine questions of all spaces go together.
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
			moving := now.Sub(reader.feed.askedAt) < 2*feedOverlap // It may still listen to this one.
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
