package replicate

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// renewal renews the leases of all the spaces on one link, with one question and its answer.
// Records go before anything else, so by the time of the answer they have all come.
type renewal struct {
	link *Link
	// ask numbers this node's questions. askedAt is set while the last is unanswered.
	ask     uint8
	askedAt time.Time
	// answeredAt is when this node asked the last question that has been answered.
	answeredAt time.Time
	// dueAt is when to ask next, and wanted is set while a question waits to be written.
	dueAt  time.Time
	wanted bool

	// clock is set once the other end has answered as a host, and askedByClock is askedAt by this node's clock.
	clock        *clocks.Comparison
	askedByClock time.Time

	// theirAsk is the other end's question, while owed is set.
	theirAsk uint8
	owed     bool
}

// channelLease is what one channel has given towards its space's lease.
type channelLease struct {
	channel *channel
	// gave is when this node last asked for all the other end's records and got them,
	// and leased when the lease that came with them began.
	gave, leased time.Time
	// bequeathed is set once this host has sent its last lease.
	bequeathed bool
}

// renewsEvery returns how often the channel's lease is renewed through it, or zero for never.
func (cl *channelLease) renewsEvery() time.Duration {
	c := cl.channel
	s := c.space
	switch {
	case s == nil || s.graph == nil || c.admission.strange() || !c.matters():
		return 0
	case s.fresh.Proving():
		return pace.RetryEvery
	case s.membership != authority.Member:
		return 0
	case s.host, c.feed.feedsRelay():
		return s.renewalTerm() / hostRenewals
	case c.host && c.mode == protocol.Full:
		return s.renewalTerm() / deviceRenewals
	}
	return 0
}

// renewalTerm is the lease's length. A space that needs none to serve renews at the usual pace, since that shows which writes came before a cut.
func (s *space) renewalTerm() time.Duration {
	return cmp.Or(s.standing.leaseLength(), time.Duration(authority.DefaultLease)*time.Second)
}

// renewSoon follows a change that may let the channel give a lease. A device
// needs one only to serve other devices, so it is in no hurry.
func (cl *channelLease) renewSoon() {
	c := cl.channel
	switch {
	case cl.renewsEvery() == 0:
	case c.space.host, c.space.relaying:
		c.link.renewal.askWithin(0)
	default:
		c.link.renewal.askWithin(unhurried)
	}
}

// askWithin asks with the next write, and within some time.
func (r *renewal) askWithin(within time.Duration) {
	if r.wanted = true; within == 0 {
		r.link.pumpNow.Ring()
	} else {
		r.link.sendSoon(within)
	}
}

// tick lets a routine renewal go with a beat or a ping, if one comes in time. A device that only listens sends neither.
func (r *renewal) tick() {
	l := r.link
	switch now := l.n.now; {
	case !l.n.reached(r.dueAt):
	case !r.wanted:
		r.askWithin(min(pingAfter+tickEvery, r.dueAt.Sub(r.answeredAt)/2))
	case l.heart.listener.Expects(now) && !l.heart.sender.Beating(now):
		r.askWithin(0)
	}
}

// unanswered reports whether the last question is late in being answered. Beats may still come over a link that has failed the other way.
func (r *renewal) unanswered() bool {
	return !r.askedAt.IsZero() && r.link.n.now.Sub(r.askedAt) >= r.link.liveness.answerTime(minPingWait)
}

func (r *renewal) collect() {
	l := r.link
	if r.wanted && r.askedAt.IsZero() {
		r.ask++
		r.wanted, r.askedAt, r.askedByClock, r.dueAt = false, l.n.now, l.n.clock(), time.Time{}
		l.port.Offer(0, &protocol.Renew{Ask: r.ask})
	}
	if r.owed {
		r.owed = false
		l.port.Offer(0, r.renewed())
		l.heart.sender.Answered(l.n.now)
	}
	l.heart.collect()
}

func (r *renewal) onRenew(m *protocol.Renew) {
	r.theirAsk, r.owed = m.Ask, true
	r.link.pumpNow.Ring()
}

// renewed answers for every channel. The leases that were renewed in time share the age of the oldest.
func (r *renewal) renewed() *protocol.Renewed {
	r.link.n.disk.refreshNote() // The next process must know when this one last answered.
	m := &protocol.Renewed{Ask: r.theirAsk, Usual: protocol.NotRenewed}
	channels := r.link.sortedChannels()
	answers, recent := make([]protocol.Renewal, len(channels)), make([]bool, len(channels))
	for i, c := range channels {
		if answers[i] = c.lease.answer(); c.membership == authority.Member && c.space.host {
			m.Clock, m.Run = r.link.n.clock().UnixNano(), r.link.n.clockRun()
		}
		age, leased := answers[i].Age()
		c.lease.bequeathed = leased && c.ours&protocol.Bequeathing != 0
		recent[i] = leased && !c.lease.bequeathed && c.theirs&protocol.Witness != 0 && age <= 2*c.space.renewalTerm()/hostRenewals
		if recent[i] && (m.Usual == protocol.NotRenewed || answers[i] > m.Usual) {
			m.Usual = answers[i]
		}
	}
	for i, c := range channels {
		if !recent[i] && answers[i] != m.Usual {
			m.Except = append(m.Except, protocol.ChannelRenewal{Channel: c.number, Renewal: answers[i]})
		}
	}
	return m
}

func (cl *channelLease) answer() protocol.Renewal {
	c := cl.channel
	s := c.space
	// A host that is on its way out still has a vote, and gets no lease from a device's answer.
	leaving := c.membership == authority.Former && !s.n.cfg.Community && s.pending.concerns(c.link.peer)
	if c.membership != authority.Member && !leaving || c.greeting || !s.fresh.Witness() || s.elections.choosing() || !c.view().Agreed {
		return protocol.NotRenewed
	}
	if s.fresh.AsksOwner() && s.graph.IsOwner(c.link.peer) {
		return protocol.NotRenewed
	}
	if s.fresh.Waits() {
		return cl.answerWhileWaiting()
	}
	if age, held := s.fresh.Lends(s.n.now, leaving || c.host && (!s.n.cfg.Community || c.theirs&protocol.Witness == 0)); held {
		return protocol.RenewalOf(age)
	}
	return protocol.NoLease
}

func (r *renewal) onRenewed(m *protocol.Renewed) {
	if m.Ask != r.ask || r.askedAt.IsZero() {
		r.link.heart.listener.Forget()
		return
	}
	r.answeredAt, r.askedAt = r.askedAt, time.Time{}
	r.link.liveness.onAnswer(r.answeredAt)
	except := make(map[protocol.Channel]protocol.Renewal, len(m.Except))
	for _, x := range m.Except {
		except[x.Channel] = x.Renewal
	}
	channels := r.link.sortedChannels()
	if n := r.link.n; m.Clock != 0 && slices.ContainsFunc(channels, func(c *channel) bool { return c.host }) {
		if r.clock == nil {
			r.clock = n.clocks.compared[r.link.peer].Next(m.Run)
		}
		r.clock.Add(r.askedByClock, time.Unix(0, m.Clock), n.clock())
		collect.Put(&n.clocks.compared, r.link.peer, r.clock)
		n.proofs.Meet(r.link.peer, m.Run, n.now)
	}
	for _, c := range channels {
		if c.space == nil || c.space.graph == nil || !c.matters() {
			continue
		}
		answer, listed := except[c.number]
		if !listed {
			answer = m.Usual
		}
		c.lease.take(answer, r.answeredAt)
		if every := c.lease.renewsEvery(); every > 0 {
			if !c.space.standing.told.serves {
				every = min(every, pingAfter)
			}
			r.dueAt = pace.Earlier(r.dueAt, r.answeredAt.Add(every))
		}
	}
	if r.wanted {
		r.link.pumpNow.Ring()
	}
}

// take counts from when the question was asked, however long the answer took.
func (cl *channelLease) take(answer protocol.Renewal, askedAt time.Time) {
	c := cl.channel
	if answer != protocol.NotRenewed && c.answered() && c.membership != authority.Stranger {
		cl.gave = askedAt
		if age, leased := answer.Age(); leased {
			cl.leased = askedAt.Add(-age)
		}
	}
	c.space.standing.renew()
	c.exchangeRunKeys()
	if !c.space.host {
		c.space.Arrivals.DateBack()
	}
	c.space.Arrivals.Settle()
	c.space.Evidence.AfterRenewal()
}
