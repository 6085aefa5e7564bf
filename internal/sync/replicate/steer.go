package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/fanout"
	"harborline/internal/sync/protocol"
)

// A host that is too slow for its readers hands some of them to carriers: the other hosts, and
// the relays that an owner has granted. Each host decides for its own readers, by package fanout.

// steering is a host's use of carriers in one space.
type steering struct {
	// at is when to look at it again, or zero.
	at    time.Time
	pacer fanout.Pacer
	// width says whether devices are told to prefer another host.
	width fanout.Width
	// calledAt is when a relay was last called.
	calledAt time.Time
	// carrying are the carriers that readers use, or have been asked to.
	carrying []identity.DeviceID
	// relays are those that have been called.
	relays []recruit
	// shunned are carriers that have failed, and until when they are left alone.
	shunned map[identity.DeviceID]time.Time
}

func (s *space) steerIn(d time.Duration) { s.steering.at = earlier(s.steering.at, s.wakeIn(d)) }

// noteLive follows a live version's arrival on a host.
func (s *space) noteLive(m *protocol.Item) {
	s.traffic.Add(s.n.now, sizeOf(m))
	s.steerIn(steerEvery / 2)
}

func (s *space) tickSteering() {
	st, now := &s.steering, s.n.now
	if !s.due(st.at) {
		return
	}
	st.at = time.Time{}
	maps.DeleteFunc(st.shunned, func(_ identity.DeviceID, until time.Time) bool { return s.n.reached(until) })
	for _, c := range s.channels {
		c.inspectCarriedLag()
	}
	readers := slices.DeleteFunc(slices.Clone(s.channels), func(c *channel) bool { return !c.isReader() })
	problem := fanout.Problem{Readers: len(readers), Own: uplinkOf(s.load())}
	if !s.n.cfg.Carriers {
		problem.Own.Capacity = 0 // With no known limit it is never crowded, nor narrow.
	}
	was := st.width.Narrow()
	if st.width.Read(now, problem.Own.Capacity); st.width.Narrow() != was {
		s.stir()
	}
	if s.host && problem.Own.Capacity > 0 {
		problem.Traffic = s.traffic.Traffic(now)
	}
	if len(st.relays) > 0 || problem.Crowded() || slices.ContainsFunc(readers, func(c *channel) bool { return c.feeding != feeding{} }) {
		s.judgeCarriers(readers)
		carriers := s.carriers(readers)
		s.recruit(problem, carriers)
		s.shareOut(problem, slices.DeleteFunc(carriers, func(k *carrier) bool { return !k.ready() }), readers)
		s.steerIn(steerEvery)
	}
	s.orderCopies(readers)
}

// shareOut moves as few readers as bring each carrier to its share.
func (s *space) shareOut(problem fanout.Problem, carriers []*carrier, readers []*channel) {
	present, placed := make(fanout.Plan, len(carriers)), map[*channel]identity.DeviceID{}
	for i, k := range carriers {
		present[i] = len(k.readers)
	}
	plan := s.steering.pacer.Choose(s.n.now, s.with(problem, carriers), present)
	for i, k := range carriers {
		if k.channel.backlog(liveLane) > fewQueued { // Its readers would miss all that.
			plan[i] = max(plan[i], present[i])
		}
		for _, c := range k.readers[:min(plan[i], present[i])] {
			placed[c] = k.id
		}
	}
	for i, k := range carriers {
		wanted := plan[i] - present[i]
		for _, c := range readers {
			if wanted > 0 && placed[c] == nobody && c.mayTry(k.id) {
				placed[c] = k.id
				wanted--
			}
		}
	}
	for _, c := range readers {
		c.askToUse(placed[c])
	}
}

// forwards reports whether readers wait for the other end to have a live write. Its copy goes
// first, so that it is sending while this node is.
func (c *channel) forwards() bool {
	s := c.space
	return c.host && (!s.host || len(s.graph.Hosts()) > fewHosts || s.steering.width.Narrow()) || slices.Contains(s.steering.carrying, c.link.peer)
}

// orderCopies notes who carries, and has the copies of a write queued last for the hosts and relays that do not.
func (s *space) orderCopies(readers []*channel) {
	st := &s.steering
	st.carrying = nil
	for _, c := range readers {
		for _, carrier := range [...]identity.DeviceID{c.feeding.asked, c.feeding.using} {
			if carrier != nobody && !slices.Contains(st.carrying, carrier) {
				st.carrying = append(st.carrying, carrier)
			}
		}
	}
	place := func(c *channel) int {
		switch {
		case c.forwards():
			return 0
		case !c.host && !c.opener:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(s.channels, func(a, b *channel) int { return place(a) - place(b) })
}
