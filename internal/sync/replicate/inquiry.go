package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/sync/history"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/protocol"
)

// inquiries find out who else has an item, for peers that cannot ask everyone themselves.
type inquiries struct {
	space *space
	open  map[*history.Entry]*inquiry
	// sweepAt is when to forget those that have had no answer, or zero.
	sweepAt time.Time
}

// inquiry is about one item.
type inquiry struct {
	askers []*channel
	// by are the holders that have confirmed since the question was asked.
	by    []*channel
	told  protocol.Copies
	wait  time.Duration
	until time.Time
}

// start passes a question on to the other hosts. For a hand-over with no
// other host in reach, devices will do.
func (qs *inquiries) start(c *channel, sc *history.Scope, held []*history.Entry, isUnhurried bool) {
	s := c.space
	var hosts, devices, light []*channel
	for _, o := range s.channels {
		switch {
		case o.link.peer == c.link.peer || !o.shares(sc.Main) || !o.usable():
		case o.host:
			hosts = append(hosts, o)
		case c.shares(sc.Main):
		case o.theirs&protocol.Light != 0:
			light = append(light, o)
		default:
			devices = append(devices, o)
		}
	}
	// Where one host is left and devices are light, a dismissed host would wait for a second copy without end.
	noRoomForTwo := s.SignsAsHost() && len(s.graph.Hosts()) == 1 && len(devices) == 0 && len(light) > 0 && c.withFormerHost()
	devices = append(devices, light...) // A light device may have no room for what it is asked about.
	devices = devices[:min(len(devices), 3)]
	if len(hosts) > 0 {
		devices = nil
	}
	for _, o := range append(hosts, devices...) {
		o.receipts.ask(protocol.Confirm{Scope: sc.ID, Unhurried: isUnhurried, IDs: history.IDs(held)})
	}
	qs.await(c, held, noRoomForTwo || isAlone(sc), isUnhurried)
}

// await has the receipts that come for some items passed on to the other end of a channel. With alone set, nobody else can hold them.
func (qs *inquiries) await(c *channel, held []*history.Entry, alone, isUnhurried bool) {
	s := c.space
	until := s.n.now.Add(pace.MaxRetry)
	if qs.sweepAt.IsZero() {
		qs.sweepAt = s.wakeIn(pace.MaxRetry)
	}
	for _, e := range held {
		r := qs.open[e]
		if r == nil {
			r = &inquiry{wait: unhurried}
			collect.Put(&qs.open, e, r)
		}
		r.wait = min(r.wait, waitFor(isUnhurried))
		r.askers, r.by, r.told, r.until = append(collect.Remove(r.askers, c), c), nil, 0, until
		qs.tell(e, r, alone)
	}
}

// tell passes on what is now known about an item's copies, if that is news.
func (qs *inquiries) tell(e *history.Entry, r *inquiry, alone bool) {
	var copies protocol.Copies
	if alone || len(r.by) > 0 {
		copies |= protocol.Twice
	}
	hosts, holding := qs.space.graph.Hosts(), 0
	for _, host := range hosts {
		if host == qs.space.n.self || slices.ContainsFunc(r.by, func(c *channel) bool { return c.link.peer == host }) {
			holding++
		}
	}
	if 2*holding > len(hosts) || len(hosts) == 0 {
		if copies |= protocol.OnMost; holding == len(hosts) {
			copies |= protocol.OnHosts
		}
	}
	for _, c := range r.askers {
		// A holder wants to hear of the hosts, and a peer that hands over of a second copy and of most hosts.
		wanted := protocol.OnHosts
		if !c.shares(e.Scope.Main) {
			wanted = protocol.Twice | protocol.OnMost
		} else if r.wait == 0 {
			wanted |= protocol.OnMost
		}
		if copies&^r.told&wanted != 0 {
			c.receipts.owe(e, copies, r.wait)
		}
	}
	if r.told = copies; copies == protocol.Twice|protocol.OnMost|protocol.OnHosts {
		delete(qs.open, e)
	}
}

func (qs *inquiries) tick() {
	s := qs.space
	if !s.due(qs.sweepAt) {
		return
	}
	maps.DeleteFunc(qs.open, func(_ *history.Entry, r *inquiry) bool { return s.n.reached(r.until) })
	if qs.sweepAt = (time.Time{}); len(qs.open) > 0 {
		qs.sweepAt = s.wakeIn(pace.MaxRetry)
	}
}
