package replicate

import (
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
)

// renewal renews the leases of all the spaces on one link, with one question and its answer.
// Records go before anything else, so by the time of the answer they have all come.
type renewal struct {
	// ask numbers this node's questions. askedAt is set while the last is unanswered.
	ask     uint8
	askedAt time.Time
	// answeredAt is when this node asked the last question that has been answered.
	answeredAt time.Time
	// dueAt is when to ask next, and wanted is set while a question waits to be written.
	dueAt  time.Time
	wanted bool

	// theirAsk is the other end's question, while owed is set.
	theirAsk uint8
	owed     bool
}

// renewsEvery returns how often the channel's lease is renewed through it, or zero for never.
func (c *channel) renewsEvery() time.Duration {
	s := c.space
	switch {
	case s == nil || s.membership != authority.Member || c.strange || !c.matters():
		return 0
	case s.host && !s.witnessed:
		return retryEvery
	case s.host, c.feedsRelay():
		return s.leaseLength() / hostRenewals
	case c.host && c.mode == protocol.Full:
		return s.leaseLength() / deviceRenewals
	}
	return 0
}

// renewSoon follows a change that may let the channel give a lease. A device
// needs one only to serve other devices, so it is in no hurry.
func (c *channel) renewSoon() {
	switch {
	case c.renewsEvery() == 0:
	case c.space.host, c.space.relaying:
		c.link.renew(0)
	default:
		c.link.renew(unhurried)
	}
}

// renew asks with the next write, and within some time.
func (l *Link) renew(within time.Duration) {
	if l.renewal.wanted = true; within == 0 {
		l.pumpNow.Ring()
	} else {
		l.sendSoon(within)
	}
}

// tickRenewal lets a routine renewal go with a ping, if one comes in time.
func (l *Link) tickRenewal() {
	if r := &l.renewal; l.n.reached(r.dueAt) && !r.wanted {
		l.renew(min(pingAfter+tickEvery, r.dueAt.Sub(r.answeredAt)/2))
	}
}

func (l *Link) collectRenewal() {
	r := &l.renewal
	if r.wanted && r.askedAt.IsZero() {
		r.ask++
		r.wanted, r.askedAt, r.dueAt = false, l.n.now, time.Time{}
		l.port.Offer(0, &protocol.Renew{Ask: r.ask})
	}
	if r.owed {
		r.owed = false
		l.port.Offer(0, l.renewed())
	}
}

func (l *Link) onRenew(m *protocol.Renew) {
	l.renewal.theirAsk, l.renewal.owed = m.Ask, true
	l.pumpNow.Ring()
}

// renewed answers for every channel. The leases that were renewed in time share the age of the oldest.
func (l *Link) renewed() *protocol.Renewed {
	m := &protocol.Renewed{Ask: l.renewal.theirAsk, Usual: protocol.NotRenewed}
	channels := l.sortedChannels()
	answers, recent := make([]protocol.Renewal, len(channels)), make([]bool, len(channels))
	for i, c := range channels {
		answers[i] = c.renewal()
		age, leased := answers[i].Age()
		recent[i] = leased && c.space.witnessed && c.theirs&protocol.Witness != 0 && age <= 2*c.space.leaseLength()/hostRenewals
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

func (c *channel) renewal() protocol.Renewal {
	s := c.space
	if c.membership != authority.Member || c.greeting || !s.witnessed || !c.view().Agreed {
		return protocol.NotRenewed
	}
	if age, held := s.fresh.LeaseAge(s.n.now); held {
		return protocol.RenewalOf(age)
	}
	return protocol.NoLease
}

func (l *Link) onRenewed(m *protocol.Renewed) {
	r := &l.renewal
	if m.Ask != r.ask || r.askedAt.IsZero() {
		return
	}
	r.answeredAt, r.askedAt = r.askedAt, time.Time{}
	except := make(map[protocol.Channel]protocol.Renewal, len(m.Except))
	for _, x := range m.Except {
		except[x.Channel] = x.Renewal
	}
	for _, c := range l.sortedChannels() {
		if c.space == nil || c.space.graph == nil || !c.matters() {
			continue
		}
		answer, listed := except[c.number]
		if !listed {
			answer = m.Usual
		}
		c.takeRenewal(answer, r.answeredAt)
		if every := c.renewsEvery(); every > 0 {
			if !c.space.told.serves {
				every = min(every, pingAfter)
			}
			r.dueAt = earlier(r.dueAt, r.answeredAt.Add(every))
		}
	}
	if r.wanted {
		l.pumpNow.Ring()
	}
}

// takeRenewal counts from when the question was asked, however long the answer took.
func (c *channel) takeRenewal(answer protocol.Renewal, askedAt time.Time) {
	if answer != protocol.NotRenewed && c.answered() && c.membership != authority.Stranger {
		c.gave = askedAt
		if age, leased := answer.Age(); leased {
			c.leased = askedAt.Add(-age)
		}
	}
	c.space.step()
}
