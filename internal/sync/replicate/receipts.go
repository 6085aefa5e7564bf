package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// owedReceipt is a receipt that waits for an fsync.
type owedReceipt struct {
	to     *channel
	entry  *entry
	copies protocol.Copies
	ref    store.Ref
	// wait is how long it may then wait for other traffic.
	wait time.Duration
}

// owe sends a receipt once an item is durable. Everything that it needs was
// appended before it, or was repaired since, so one position in the log covers it all.
func (c *channel) owe(e *entry, copies protocol.Copies, wait time.Duration) {
	n := c.link.n
	if e.doc != nil && !e.doc.pledge() {
		return
	}
	owed := owedReceipt{c, e, copies, max(e.ref, n.disk.lastRepair), wait}
	switch {
	case owed.ref <= n.disk.durable:
		owed.pay()
	case n.disk.err != nil:
		c.space.refuse(0)
	case len(n.disk.owed) < maxQueuedBulk:
		n.disk.owed = append(n.disk.owed, owed)
		n.syncWithin(wait, owed.ref)
	}
}

func (o owedReceipt) pay() {
	c := o.to
	if !o.entry.scope.held || !o.entry.whole() {
		return
	}
	if c.askForRemnants(o.entry); c.awaitsSalvageOf(o.entry) {
		if !c.shares(o.entry.scope.main) { // Its author has lost the scope, and can do nothing more for it.
			c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{o.entry.id}})
		}
		return
	}
	if s := c.space; !s.host && o.entry.arrival&withoutLease != 0 {
		return // Should the author turn out to be cut, this device would not vouch for it.
	}
	if queue := c.lanes[controlLane]; len(queue) > 0 {
		last, ok := queue[len(queue)-1].message.(*protocol.Receipt)
		if ok && last.Copies == o.copies && len(last.IDs) < protocol.MaxIDs {
			last.IDs = append(last.IDs, o.entry.id)
			c.wakeWithin(o.wait)
			return
		}
	}
	c.sendWithin(o.wait, controlLane, &protocol.Receipt{Copies: o.copies, IDs: []item.ID{o.entry.id}})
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
	wait  time.Duration
	until time.Time
}

// confirm asks for receipts, in the last message queued if that is of the same sort.
func (c *channel) confirm(m protocol.Confirm) {
	queue := c.lanes[storedLane]
	if len(queue) >= maxQueuedLive {
		return
	}
	if len(queue) > 0 && m.Unhurried {
		last, ok := queue[len(queue)-1].message.(*protocol.Confirm)
		if ok && last.Unhurried && last.Scope == m.Scope && last.Relay == m.Relay && len(last.IDs)+len(m.IDs) <= protocol.MaxIDs {
			last.IDs = append(last.IDs, m.IDs...)
			return
		}
	}
	m.IDs = slices.Clip(m.IDs)
	c.sendWithin(waitFor(m.Unhurried), storedLane, &m)
}

func waitFor(isUnhurried bool) time.Duration {
	if isUnhurried {
		return unhurried
	}
	return 0
}

// acknowledge answers an item that asked for a receipt. A host also finds out,
// in its own time, when the item is on the other hosts.
func (c *channel) acknowledge(e *entry) {
	c.owe(e, 0, 0)
	if s := c.space; s.host && !c.host && c.shares(e.scope.main) && len(s.graph.Hosts()) > 1 {
		c.relayConfirm(e.scope, []*entry{e}, true)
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
		if e := s.items[id]; e != nil && e.scope == sc && !e.damaged && !e.bare() {
			held = append(held, e)
			c.owe(e, 0, waitFor(m.Unhurried))
		} else if e != nil && e.scope == sc && e.bare() && e.doc.blobs.shunned {
			e.doc.use() // It is fetched only if there is room for the whole document.
		} else if s.parked.byID[id] == nil {
			lacking = append(lacking, id)
		}
	}
	// An unhurried question may have overtaken an import, and will be asked again.
	if len(lacking) > 0 && !s.room.short() && !m.Unhurried {
		c.want(lacking)
	}
	if m.Relay && len(held) > 0 {
		c.relayConfirm(sc, held, m.Unhurried)
	}
}

// relayConfirm passes a question on to the other hosts. For a hand-over with no
// other host in reach, devices will do.
func (c *channel) relayConfirm(sc *scope, held []*entry, isUnhurried bool) {
	s := c.space
	var hosts, devices, light []*channel
	for _, o := range s.channels {
		switch {
		case o.link.peer == c.link.peer || !o.shares(sc.main) || !o.usable():
		case o.host:
			hosts = append(hosts, o)
		case c.shares(sc.main):
		case o.theirs&protocol.Light != 0:
			light = append(light, o)
		default:
			devices = append(devices, o)
		}
	}
	devices = append(devices, light...) // A light device may have no room for what it is asked about.
	devices = devices[:min(len(devices), 3)]
	if len(hosts) > 0 {
		devices = nil
	}
	for _, o := range append(hosts, devices...) {
		o.confirm(protocol.Confirm{Scope: sc.id, Unhurried: isUnhurried, IDs: ids(held)})
	}
	alone, until := sc.alone(), s.n.now.Add(maxRetry)
	if s.relaysAt.IsZero() {
		s.relaysAt = s.wakeIn(maxRetry)
	}
	for _, e := range held {
		r := s.relays[e]
		if r == nil {
			r = &relay{wait: unhurried}
			put(&s.relays, e, r)
		}
		r.wait = min(r.wait, waitFor(isUnhurried))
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
	hosts, holding := s.graph.Hosts(), 0
	for _, host := range hosts {
		if host == s.n.self || slices.ContainsFunc(r.by, func(c *channel) bool { return c.link.peer == host }) {
			holding++
		}
	}
	if 2*holding > len(hosts) {
		if copies |= protocol.OnMost; holding == len(hosts) {
			copies |= protocol.OnHosts
		}
	}
	for _, c := range r.askers {
		// A holder wants to hear of the hosts, and a peer that hands over of a second copy.
		wanted := protocol.OnHosts
		if !c.shares(e.scope.main) {
			wanted = protocol.Twice
		} else if r.wait == 0 {
			wanted |= protocol.OnMost
		}
		if copies&^r.told&wanted != 0 {
			c.owe(e, copies, r.wait)
		}
	}
	if r.told = copies; copies == protocol.Twice|protocol.OnMost|protocol.OnHosts {
		delete(s.relays, e)
	}
}

func (s *space) tickRelays() {
	if !s.due(s.relaysAt) {
		return
	}
	maps.DeleteFunc(s.relays, func(_ *entry, r *relay) bool { return s.n.reached(r.until) })
	if s.relaysAt = (time.Time{}); len(s.relays) > 0 {
		s.relaysAt = s.wakeIn(maxRetry)
	}
}

// saves reports whether the other end's receipt makes an item saved. A device's does only under
// a lease, since it may have been cut. Where there are hosts it must also be a writer's:
// were the author cut before a host had the item, only a writer could vouch for it.
func (c *channel) saves(e *entry) bool {
	s := c.space
	return c.host || s.fresh.Serves(s.n.now) &&
		(len(s.graph.Hosts()) == 0 || s.graph.DeviceLevel(c.link.peer, e.scope.id) >= authority.Write)
}

func (c *channel) onReceipt(m *protocol.Receipt) {
	s := c.space
	var saved, replicated []item.ID
	for _, e := range s.entries(m.IDs) {
		switch {
		case !s.holds(c.link.peer, e.scope):
			continue
		case m.Copies&protocol.Short != 0:
			e.scope.handOver.offerWhole(e.doc, c.link.peer)
			continue
		case m.Copies&protocol.Gone != 0:
			e.scope.handOver.gone(e, c)
			continue
		}
		s.n.audit(Audit{Kind: AuditReceipt, Space: s.id, Scope: e.scope.id, ID: e.id, Peer: c.link.peer})
		if r := s.relays[e]; r != nil && !slices.Contains(r.by, c) {
			r.by = append(r.by, c)
			s.tell(e, r, false)
		}
		e.scope.handOver.confirmed(e, c, m.Copies)
		c.confirmedElsewhere(e, m.Copies)
		if !c.saves(e) {
			continue
		}
		// Only a host speaks for the hosts.
		if c.host && m.Copies&protocol.OnMost != 0 && !e.confirmed {
			e.confirmed = true
			s.n.awaited[e].fire()
		}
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
	s.markState(tagSaved, saved)
	s.markState(tagReplicated, replicated)
}
