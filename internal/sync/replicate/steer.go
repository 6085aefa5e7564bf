package replicate

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/fanout"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// A host that is too slow for its readers hands some of them to carriers: the other hosts, and
// the relays that an owner has granted. Each host decides for its own readers, by package fanout.

// steering is a host's use of carriers in one space.
type steering struct {
	// at is when to look at it again, or zero.
	at    time.Time
	pacer fanout.Pacer
	// narrow is set while devices are told to prefer another host.
	narrow bool
	// carrying are the carriers that readers have moved to.
	carrying []identity.DeviceID
	// relays are those that get live versions from here, or are being called to.
	relays []recruit
	// shunned are carriers that have failed, and until when they are left alone.
	shunned map[identity.DeviceID]time.Time
}

// recruit is a relay, and when it was last needed.
type recruit struct {
	id             identity.DeviceID
	called, needed time.Time
}

// steered is what a host remembers about moving one reader.
type steered struct {
	askedAt time.Time
	// failed is the last carrier that did not work for it, at failedAt.
	failed   identity.DeviceID
	failedAt time.Time
	// laggedAt is when its carrier was last far behind.
	laggedAt time.Time
}

// carrier is a peer that a host could hand readers to.
type carrier struct {
	id identity.DeviceID
	// channel is nil while there is none.
	channel *channel
	readers []*channel
}

func (k *carrier) ready() bool { return k.channel.canCarry() && k.channel.knowsLoad() }

// isReader reports whether the other end is a device whose primary this is.
func (c *channel) isReader() bool {
	return c.mode == protocol.Full && !c.opener && !c.host && c.membership == authority.Member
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
		if c.lag&lagCarried != 0 { // It lasts until the last hints have surely arrived.
			c.setLag(lagCarried, now.Sub(c.steered.laggedAt) < freshness.LagAfter)
			s.steerIn(steerEvery)
		}
	}
	readers := slices.DeleteFunc(slices.Clone(s.channels), func(c *channel) bool { return !c.isReader() })
	problem := fanout.Problem{Readers: len(readers), Own: uplinkOf(s.load())}
	if narrow := s.host && fanout.Narrow(st.narrow, problem.Own.Capacity); narrow != st.narrow {
		st.narrow = narrow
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

// onReadersFeed takes a reader's word for where it gets live versions from.
func (c *channel) onReadersFeed(using identity.DeviceID) {
	f := &c.feeding
	if using == nobody && f.using != nobody && f.using == f.asked {
		c.giveUpCarrier()
	}
	f.using = using
	c.space.steerIn(gatherAnswers)
	if carrier := c.carrier(); carrier != nil {
		c.drop(func(o *outgoing) bool { // What has yet to reach the carrier will come that way.
			twice := o.pushed && o.entry != nil && o.entry.kind == item.Version && len(c.hints) < protocol.MaxIDs && carrier.carries(o.entry)
			if twice {
				c.hint(o.entry, o.flags, false)
			}
			return twice
		})
	}
}

// carrier returns a host's working channel to the carrier that a reader uses, or nil.
func (c *channel) carrier() *channel {
	if c.feeding.using == nobody || !c.space.host {
		return nil
	}
	for _, other := range c.space.channels {
		if other.link.peer == c.feeding.using && other.canCarry() {
			return other
		}
	}
	return nil
}

func (c *channel) giveUpCarrier() {
	c.steered.failed, c.steered.failedAt = c.feeding.asked, c.link.n.now
	c.askToUse(nobody)
}

func (c *channel) askToUse(carrier identity.DeviceID) {
	if c.feeding.asked != carrier {
		c.feeding.asked, c.steered.askedAt = carrier, c.link.n.now
		c.send(controlLane, &protocol.FeedFrom{Carrier: carrier})
	}
}

// lagCarried is items that have waited long on their way to a reader's carrier.
const lagCarried = lagWithheld << 1

// hintsDue counts a reader's first hints whose items have reached its carrier. Told of the rest,
// it would blame the carrier, and ask for one more copy from a host that is already behind.
func (c *channel) hintsDue() int {
	carrier := c.carrier()
	if carrier == nil {
		return len(c.hints)
	}
	due := slices.IndexFunc(c.hints, carrier.carries)
	if due < 0 {
		return len(c.hints)
	}
	if carrier.lag&lagQueued != 0 {
		c.steered.laggedAt = c.link.n.now
		c.setLag(lagCarried, true)
	}
	return due
}

// judgeCarriers takes back the readers who have not reached their carrier, and shuns one that fails more than it serves.
func (s *space) judgeCarriers(readers []*channel) {
	failures, served := map[identity.DeviceID]int{}, map[identity.DeviceID]int{}
	for _, c := range readers {
		if f := c.feeding; f.asked != nobody && f.asked != f.using && s.n.now.Sub(c.steered.askedAt) >= carrierPatience {
			c.giveUpCarrier()
		}
		if served[c.feeding.using]++; c.resting() {
			failures[c.steered.failed]++
		}
	}
	for carrier, count := range failures {
		if count > max(1, served[carrier]) {
			s.shun(carrier)
		}
	}
}

// resting reports whether a reader has only just been failed by a carrier.
func (c *channel) resting() bool { return c.link.n.now.Sub(c.steered.failedAt) < readerRest }

func (c *channel) mayTry(carrier identity.DeviceID) bool {
	return !c.resting() && (c.steered.failed != carrier || c.link.n.now.Sub(c.steered.failedAt) >= 2*shunFor)
}

func (s *space) shun(carrier identity.DeviceID) {
	put(&s.steering.shunned, carrier, s.n.now.Add(shunFor))
}

// carriers lists the peers that could carry, in order of preference: those that do, the hosts,
// which get every version anyway, the relays that have been called, and the rest of the pool.
func (s *space) carriers(readers []*channel) (list []*carrier) {
	hosts, pool := s.graph.Hosts(), s.graph.Relays()
	first := max(0, slices.Index(hosts, s.n.self)) * len(pool) / max(1, len(hosts)) // Each host starts at its own part of the pool.
	byID := map[identity.DeviceID]*carrier{}
	for _, id := range slices.Concat(hosts, pool[first:], pool[:first]) {
		if _, shunned := s.steering.shunned[id]; !shunned && id != s.n.self {
			byID[id] = &carrier{id: id}
			list = append(list, byID[id])
		}
	}
	for _, c := range s.channels {
		if k := byID[c.link.peer]; k != nil && !k.channel.canCarry() {
			k.channel = c
		}
	}
	for _, c := range readers {
		if k := byID[c.feeding.asked]; k != nil {
			k.readers = append(k.readers, c)
		}
	}
	rank := func(k *carrier) int {
		switch {
		case len(k.readers) > 0:
			return 0
		case s.graph.IsHost(k.id):
			return 1
		case s.steering.find(k.id) != nil:
			return 2
		}
		return 3
	}
	slices.SortStableFunc(list, func(a, b *carrier) int { return rank(a) - rank(b) })
	return list
}

func (st *steering) find(relay identity.DeviceID) *recruit {
	if i := slices.IndexFunc(st.relays, func(r recruit) bool { return r.id == relay }); i >= 0 {
		return &st.relays[i]
	}
	return nil
}

// with adds carriers to a problem. What is not known about one is taken to be as it is here.
func (s *space) with(problem fanout.Problem, carriers []*carrier) fanout.Problem {
	hop := s.usualTrip() / 2
	for _, k := range carriers {
		known := fanout.Carrier{Uplink: problem.Own, Hop: hop}
		if c := k.channel; c.knowsLoad() {
			load := c.load.Load
			load.Capacity = uint64(fanout.Credit(float64(load.Capacity), problem.Own.Capacity))
			known = fanout.Carrier{Uplink: uplinkOf(load), Busy: max(0, int(load.Copies)-len(k.readers)), Hop: cmp.Or(c.link.leastTrip/2, hop)}
		}
		problem.Carriers = append(problem.Carriers, known)
	}
	return problem
}

func (s *space) usualTrip() (trip time.Duration) {
	for _, c := range s.channels {
		if c.host {
			trip = max(trip, c.link.leastTrip)
		}
	}
	return trip
}

// recruit calls the relays that the best plan would use, and lets go of those that have long been unneeded.
func (s *space) recruit(problem fanout.Problem, carriers []*carrier) {
	st, now := &s.steering, s.n.now
	carriers = slices.DeleteFunc(slices.Clone(carriers), func(k *carrier) bool { return s.graph.IsHost(k.id) && !k.channel.canCarry() })
	plan, starting := s.with(problem, carriers).Solve(), 0
	for i, k := range carriers {
		if k.channel.canCarry() {
			k.channel.askLoad()
		}
		r := st.find(k.id)
		switch {
		case s.graph.IsHost(k.id), r == nil && plan[i] == 0:
		case r == nil && (starting == 0 || s.recordCount() <= manyRecords): // A large graph goes to one at a time.
			st.relays = append(st.relays, recruit{k.id, now, now})
			starting++
			s.reroute()
		case r == nil:
		case k.ready():
			if r.called = now; plan[i] > 0 || len(k.readers) > 0 {
				r.needed = now
			}
		case k.channel != nil && k.channel.link.well() && len(k.channel.records.backlog) > 0:
			r.called, r.needed = now, now
			starting++
		case now.Sub(r.called) >= carrierPatience:
			s.shun(k.id)
		default:
			starting++
		}
	}
	st.relays = slices.DeleteFunc(st.relays, func(r recruit) bool {
		_, shunned := st.shunned[r.id]
		done := shunned || !s.graph.IsRelay(r.id) || now.Sub(r.needed) >= relayLinger
		if done {
			s.reroute()
		}
		return done
	})
}

// routeToRelays keeps a host's channels to the relays that it has called.
func (s *space) routeToRelays() {
	for _, r := range s.steering.relays {
		s.openFeed(r.id)
	}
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
	return c.host && (!s.host || len(s.graph.Hosts()) > fewHosts || s.steering.narrow) || slices.Contains(s.steering.carrying, c.link.peer)
}

// orderCopies notes who carries, and has the copies of a write queued last for the hosts and relays that do not.
func (s *space) orderCopies(readers []*channel) {
	st := &s.steering
	st.carrying = nil
	for _, c := range readers {
		if using := c.feeding.using; using != nobody && using == c.feeding.asked && !slices.Contains(st.carrying, using) {
			st.carrying = append(st.carrying, using)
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
