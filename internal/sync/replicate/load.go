package replicate

import (
	"cmp"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/internal/sync/tree"
)

// A host tells each carrier how many copies it is to send. The carrier answers with its load,
// and speaks again only when that has changed. So one that is full or narrow turns readers away.

// booking is what a host and its carrier have told each other. Two hosts may each carry for the other.
type booking struct {
	// made is set once the host has sent a Carry, and answered once the carrier has sent a Load.
	made, answered bool
	copies         uint32
	load           protocol.Load
}

func loadOf(m protocol.Load) tree.Load {
	return tree.Load{Capacity: float64(m.Capacity), Taken: float64(m.Taken), Copies: int(min(m.Copies, maxBooked)), StandingBy: int(min(m.StandingBy, maxBooked))}
}

// commitment is what the live writes of some spaces take of a node's uplink.
type commitment struct {
	// taken is in bytes a second.
	taken float64
	// standingBy counts the copies that a relay is ready to send in spaces that are quiet.
	standingBy int
	// crowds counts those that it hosts, and could not serve without relays.
	crowds int
}

// commitments is the sum over all of a node's spaces, as of a recent moment.
type commitments struct {
	at time.Time
	commitment
}

// others returns what the node's other spaces take.
func (st *steering) others() commitment {
	n := st.space.n
	all := &n.commitments
	if n.now.Sub(all.at) >= commitmentsLast {
		*all = commitments{at: n.now}
		for _, s := range n.order {
			if s.steering.commit(); s.relaying && s.steering.reportAt.IsZero() && n.cfg.Capacity == 0 && s.steering.capacity.Below(n.uplink.Load(n.now).Capacity) {
				s.steering.reportAt = s.wakeIn(0) // It may have turned all its readers away, and so get no writes.
			}
			all.taken, all.standingBy = all.taken+s.steering.committed.taken, all.standingBy+s.steering.committed.standingBy
			all.crowds += s.steering.committed.crowds
		}
	}
	return commitment{max(0, all.taken-st.committed.taken), max(0, all.standingBy-st.committed.standingBy), all.crowds - st.committed.crowds}
}

func (st *steering) commit() {
	traffic := st.traffic.Traffic(st.space.n.now)
	if st.committed = (commitment{}); st.capacity.Crowd(traffic, len(st.space.channels)) {
		st.committed.crowds = min(1, len(st.relays))
	}
	if traffic != (tree.Traffic{}) {
		st.committed.taken = traffic.Rate * float64(st.copies())
	} else if st.space.relaying {
		st.committed.standingBy = st.copies()
	}
}

// copies counts those that this node sends of each live version. Booked ones count before their readers have come.
func (st *steering) copies() int {
	own, booked := 0.0, 0
	for _, c := range st.space.channels {
		if c.opener && c.feed.takesFeed() || c.feed.isReader() && c.feed.feeding.using == nobody {
			own++
		}
		if c.feed.given != nil && c.host && c.link.well() && !c.feed.bookerIsGone() {
			booked += int(c.feed.given.copies)
		}
	}
	if len(st.carrying) > 0 {
		own *= tree.HostWeight
	}
	return int(own) + booked
}

// bookerIsGone reports whether a host has been silent for longer than it leaves a relay untested. A relay tests nobody itself.
func (fd *feed) bookerIsGone() bool {
	c, lv := fd.channel, &fd.channel.link.liveness
	return c.space.relaying && lv.silent() && c.link.n.now.Sub(lv.heardAt) > pingAfter+tickEvery
}

// load describes this node's uplink, and what other spaces take of it.
func (st *steering) load() tree.Load {
	n := st.space.n
	others := st.others()
	reading := cmp.Or(n.cfg.Capacity, n.uplink.Load(n.now).Capacity)
	if n.cfg.Capacity == 0 && n.uplink.Guessing() {
		return tree.Load{Capacity: st.capacity.Guess(reading), Taken: others.taken, StandingBy: others.standingBy}
	}
	return tree.Load{Capacity: st.capacity.Read(n.now, reading), Taken: others.taken, StandingBy: others.standingBy}
}

// reportLoad tells the hosts that have booked this node what has changed.
func (st *steering) reportLoad() {
	s := st.space
	load, copies, traffic := st.load(), st.copies(), st.traffic.Traffic(s.n.now)
	st.reportAt = time.Time{}
	st.floods = load.Flooded(traffic, copies)
	if st.others().crowds > 0 {
		load = load.WithReserve()
	}
	for _, c := range s.channels {
		b := c.feed.given
		if b == nil || !c.host {
			continue
		}
		if load.Copies = max(0, copies-int(b.copies)); !b.answered || load.Differs(loadOf(b.load)) {
			m := &protocol.Load{Capacity: uint64(load.Capacity), Taken: uint64(load.Taken), Copies: uint32(load.Copies), StandingBy: uint32(load.StandingBy)}
			b.load, b.answered = *m, true
			c.send(controlLane, m)
		}
		if loadOf(b.load).Deters(traffic) || st.capacity.Unsettled() { // A relay with no readers gets no writes, and would never say that it has room again.
			st.reportAt = s.wakeIn(loadEvery)
		}
	}
}

func (fd *feed) book(copies uint32) {
	if b := &fd.taken; !b.made || b.copies != copies {
		b.made, b.copies = true, copies
		fd.channel.send(controlLane, &protocol.Carry{Copies: copies})
	}
}

// unbook ends a booking. Otherwise one crowded moment would have every later write of the space followed by reports of load.
func (fd *feed) unbook() {
	if fd.taken.made {
		fd.taken = booking{}
		fd.channel.send(controlLane, &protocol.Carry{Copies: protocol.Released})
	}
}

func (fd *feed) onCarry(m *protocol.Carry) {
	c := fd.channel
	if s := c.space; m.Copies == protocol.Released {
		fd.given = nil
	} else if c.host && (s.host || s.relaying) {
		fd.given = cmp.Or(fd.given, &booking{made: true})
		fd.given.copies = min(m.Copies, maxBooked)
		s.steering.reportLoad()
	}
}

func (fd *feed) onLoad(m *protocol.Load) {
	b, s := &fd.taken, fd.channel.space
	if !b.made {
		return
	}
	wait := gatherAnswers
	if b.answered { // Other hosts have had the same news, and should not all act at once.
		wait += time.Duration(s.n.jitter.Int64N(int64(2 * commitmentsLast)))
	}
	b.load, b.answered = *m, true
	s.steering.lookIn(wait)
}
