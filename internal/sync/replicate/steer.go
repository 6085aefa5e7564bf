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
	space *space
	// at is when to look at it again, or zero.
	at    time.Time
	pacer fanout.Pacer
	// width says whether devices are told to prefer another host.
	width fanout.Width
	// carrying are the carriers that readers use, or have been asked to.
	carrying []identity.DeviceID
	// relays are those that have been called.
	relays []recruit
	// shunned are carriers that have failed, and until when they are left alone.
	shunned map[identity.DeviceID]time.Time
	traffic fanout.Gauge
	// committed is the space's part of the node's commitments.
	committed commitment
	capacity  fanout.Steady
}

func (st *steering) lookIn(d time.Duration) { st.at = earlier(st.at, st.space.wakeIn(d)) }

// noteLive follows a live version's arrival on a host or a relay.
func (st *steering) noteLive(m *protocol.Item) {
	if st.traffic.Add(st.space.n.now, sizeOf(m)); st.space.host {
		st.lookIn(steerEvery / 2)
	}
}

// noteReader follows a change in a channel that may have made it a reader's. Until it has a carrier, the host sends it everything.
func (st *steering) noteReader(c *channel) {
	if st.space.host && c.feed.isReader() && len(st.space.channels) > len(st.space.graph.Hosts())+1 {
		st.lookIn(gatherAnswers)
	}
}

// noteCarrier follows a change in the health of a channel, on which readers may depend.
func (st *steering) noteCarrier(c *channel) {
	if slices.Contains(st.carrying, c.link.peer) {
		st.lookIn(0)
	}
}

func (st *steering) tick() {
	s := st.space
	now := s.n.now
	if !s.due(st.at) {
		return
	}
	st.at = time.Time{}
	maps.DeleteFunc(st.shunned, func(_ identity.DeviceID, until time.Time) bool { return s.n.reached(until) })
	for _, c := range s.channels {
		c.feed.inspectCarriedLag()
	}
	readers := slices.DeleteFunc(slices.Clone(s.channels), func(c *channel) bool { return !c.feed.isReader() })
	problem := fanout.Problem{Readers: len(readers), Own: uplinkOf(st.load())}
	was := st.width.Narrow()
	if st.width.Read(now, problem.Own.Capacity); st.width.Narrow() != was {
		s.wakeChannels()
	}
	if problem.Own.Capacity == 0 { // Measuring takes several crowded writes, each of which would be late.
		problem.Own = problem.Own.WithCapacity(fanout.Unmeasured(s.n.uplink.Load(now).Presumed))
	}
	if s.host && problem.Own.Capacity > 0 {
		problem.Traffic = st.traffic.Traffic(now)
		problem = problem.Expecting()
	}
	if len(st.relays) > 0 || problem.Crowded() || slices.ContainsFunc(readers, func(c *channel) bool { return c.feed.feeding != feeding{} }) {
		st.judgeCarriers(readers)
		carriers := st.carriers(readers)
		st.recruit(problem, carriers)
		st.shareOut(problem, slices.DeleteFunc(carriers, func(k *carrier) bool { return !k.ready() }), readers)
		st.lookIn(steerEvery)
	}
	st.orderCopies(readers)
}

// shareOut moves as few readers as bring each carrier to its share.
func (st *steering) shareOut(problem fanout.Problem, carriers []*carrier, readers []*channel) {
	present, placed := make(fanout.Plan, len(carriers)), map[*channel]identity.DeviceID{}
	for i, k := range carriers {
		present[i] = len(k.readers)
	}
	plan := st.pacer.Choose(st.space.n.now, st.space.n.jitter, st.with(problem, carriers), present)
	for i, k := range carriers {
		if k.channel.queue.length(liveLane) > fewQueued { // Its readers would miss all that.
			plan[i] = max(plan[i], present[i])
		}
		for _, c := range k.readers[:min(plan[i], present[i])] {
			placed[c] = k.id
		}
	}
	for i, k := range carriers {
		wanted := plan[i] - present[i]
		for _, c := range readers {
			if wanted > 0 && placed[c] == nobody && c.feed.mayTry(k.id) {
				placed[c] = k.id
				wanted--
			}
		}
	}
	for _, c := range readers {
		c.feed.askToUse(placed[c])
	}
}

// orderCopies notes who carries, and has the copies of a write queued last for the hosts and relays that do not.
func (st *steering) orderCopies(readers []*channel) {
	st.carrying = nil
	for _, c := range readers {
		for _, carrier := range [...]identity.DeviceID{c.feed.feeding.asked, c.feed.feeding.using} {
			if carrier != nobody && !slices.Contains(st.carrying, carrier) {
				st.carrying = append(st.carrying, carrier)
			}
		}
	}
	place := func(c *channel) int {
		switch {
		case c.feed.forwards():
			return 0
		case !c.host && !c.opener:
			return 1
		}
		return 2
	}
	slices.SortStableFunc(st.space.channels, func(a, b *channel) int { return place(a) - place(b) })
}
