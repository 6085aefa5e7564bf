package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/item"
	"harborline/internal/protocol"
	"harborline/internal/store"
)

// owedReceipt is a receipt that waits for an fsync.
type owedReceipt struct {
	receiptKey
	entry *entry
	ref   store.Ref
}

type receiptKey struct {
	to     *channel
	copies protocol.Copies
}

// owe sends a receipt once an item is durable. Everything that it needs was
// appended before it, or was repaired since, so one position in the log covers it all.
func (c *channel) owe(e *entry, copies protocol.Copies) {
	n := c.link.n
	owed := owedReceipt{receiptKey{c, copies}, e, max(e.ref, n.disk.lastRepair)}
	switch {
	case owed.ref <= n.disk.durable:
		owed.pay()
	case n.disk.err != nil:
		c.space.refuse()
	case len(n.disk.owed) < maxQueuedBulk:
		n.disk.owed = append(n.disk.owed, owed)
		n.wantSync()
	}
}

func (o owedReceipt) pay() {
	c := o.to
	if !o.entry.scope.held || !o.entry.whole() {
		return
	}
	if queue := c.lanes[controlLane]; len(queue) > 0 {
		last, ok := queue[len(queue)-1].message.(*protocol.Receipt)
		if ok && last.Copies == o.copies && len(last.IDs) < protocol.MaxIDs {
			last.IDs = append(last.IDs, o.entry.id)
			return
		}
	}
	c.send(controlLane, &protocol.Receipt{Copies: o.copies, IDs: []item.ID{o.entry.id}})
}

func (n *Node) payReceipts() {
	n.disk.owed = slices.DeleteFunc(n.disk.owed, func(o owedReceipt) bool {
		if o.ref <= n.disk.durable {
			o.pay()
		}
		return o.ref <= n.disk.durable
	})
}

// relay finds out who else has an item, for peers that cannot ask everyone themselves.
type relay struct {
	askers []*channel
	// by are the holders that have confirmed since the question was asked.
	by    []*channel
	told  protocol.Copies
	until time.Time
}

func (c *channel) confirm(sc *scope, ids []item.ID, relay bool) {
	if len(c.lanes[storedLane]) < maxQueuedLive {
		c.send(storedLane, &protocol.Confirm{Scope: sc.id, Relay: relay, IDs: ids})
	}
}

func (c *channel) onConfirm(m *protocol.Confirm) {
	s := c.space
	sc := s.byScope[m.Scope]
	if !c.accepts(sc) {
		return
	}
	var held []*entry
	var lacking []item.ID
	for _, id := range m.IDs {
		if e := s.items[id]; e != nil && e.scope == sc && !e.damaged {
			held = append(held, e)
			c.owe(e, 0)
		} else if s.parked.byID[id] == nil {
			lacking = append(lacking, id)
		}
	}
	if len(lacking) > 0 && s.noRoomUntil.IsZero() {
		c.want(lacking)
	}
	if m.Relay && len(held) > 0 {
		c.relayConfirm(sc, held)
	}
}

// relayConfirm passes a question on to the other hosts. For a hand-over with no
// other host in reach, devices will do.
func (c *channel) relayConfirm(sc *scope, held []*entry) {
	s := c.space
	var hosts, devices []*channel
	for _, o := range s.channels {
		switch {
		case o.link.peer == c.link.peer || !o.shares(sc.main) || !o.usable():
		case o.host:
			hosts = append(hosts, o)
		case len(devices) < 3 && !c.shares(sc.main):
			devices = append(devices, o)
		}
	}
	if len(hosts) > 0 {
		devices = nil
	}
	for _, o := range append(hosts, devices...) {
		o.confirm(sc, ids(held), false)
	}
	alone, until := sc.alone(), s.wakeIn(maxRetry)
	for _, e := range held {
		r := s.relays[e]
		if r == nil {
			r = &relay{}
			put(&s.relays, e, r)
		}
		r.askers, r.by, r.told, r.until = append(remove(r.askers, c), c), nil, 0, until
		s.tell(e, r, alone)
	}
}

// alone reports whether no other live device may hold the scope.
func (sc *scope) alone() bool {
	s := sc.s
	if len(s.graph.Hosts()) > 1 {
		return false
	}
	for _, device := range s.graph.Members() {
		if device != s.n.self && s.holds(device, sc) {
			return false
		}
	}
	return true
}

// tell passes on what is now known about an item's copies, if that is news.
func (s *space) tell(e *entry, r *relay, alone bool) {
	var copies protocol.Copies
	if alone || len(r.by) > 0 {
		copies |= protocol.Twice
	}
	hosts := s.graph.Hosts()
	if len(hosts) > 0 {
		copies |= protocol.OnHosts
	}
	for _, host := range hosts {
		if host != s.n.self && !slices.ContainsFunc(r.by, func(c *channel) bool { return c.link.peer == host }) {
			copies &^= protocol.OnHosts
		}
	}
	for _, c := range r.askers {
		// A holder wants to hear of the hosts, and a peer that hands over of a second copy.
		wanted := protocol.OnHosts
		if !c.shares(e.scope.main) {
			wanted = protocol.Twice
		}
		if copies&^r.told&wanted != 0 {
			c.owe(e, copies)
		}
	}
	if r.told = copies; copies == protocol.Twice|protocol.OnHosts {
		delete(s.relays, e)
	}
}

func (s *space) tickRelays() {
	maps.DeleteFunc(s.relays, func(_ *entry, r *relay) bool { return s.due(r.until) })
}

func (c *channel) onReceipt(m *protocol.Receipt) {
	s := c.space
	var saved, replicated []item.ID
	for _, e := range s.entries(m.IDs) {
		if !s.holds(c.link.peer, e.scope) {
			continue
		}
		s.n.audit(Audit{Kind: AuditReceipt, Space: s.id, Scope: e.scope.id, ID: e.id, Peer: c.link.peer})
		if r := s.relays[e]; r != nil && !slices.Contains(r.by, c) {
			r.by = append(r.by, c)
			s.tell(e, r, false)
		}
		e.scope.handOver.confirmed(e, c, m.Copies)
		// Only a host speaks for the hosts.
		onHosts := c.host && (m.Copies&protocol.OnHosts != 0 || len(s.graph.Hosts()) == 1)
		switch {
		case onHosts && !e.replicated:
			replicated = append(replicated, e.id)
		case !e.saved:
			saved = append(saved, e.id)
		default:
			continue
		}
		s.advance(e, c, onHosts)
	}
	for batch := range slices.Chunk(saved, item.MaxLinks) {
		s.n.remember(stateMark(tagSaved, s.id, batch))
	}
	for batch := range slices.Chunk(replicated, item.MaxLinks) {
		s.n.remember(stateMark(tagReplicated, s.id, batch))
	}
}
