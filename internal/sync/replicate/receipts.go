package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/store"
)

// receipts gives, asks for and takes the receipts of one channel.
type receipts struct {
	channel *channel
	// undated are the other end's versions whose receipts are about to leave.
	undated []item.ID
}

// owedReceipt is a receipt that waits for an fsync.
type owedReceipt struct {
	to     *channel
	entry  *entry
	copies protocol.Copies
	ref    store.Ref
	// wait is how long it may then wait for other traffic.
	wait time.Duration
	// since is when it began to wait for the fsync, if it had to.
	since time.Time
	// original is set if the entry is a blind copy, and the receipt says Gone of the item that was copied.
	original item.ID
}

// owe sends a receipt once an item is durable. Everything that it needs was
// appended before it, or was repaired since, so one position in the log covers it all.
func (rs *receipts) owe(e *entry, copies protocol.Copies, wait time.Duration) {
	c := rs.channel
	n := c.link.n
	if e.doc != nil && !e.doc.pledge() {
		return
	}
	rs.payWhenDurable(owedReceipt{to: c, entry: e, copies: copies, ref: max(e.ref, n.disk.lastRepair), wait: wait})
}

// oweGone says that an erased item need not be kept, once its blind copy is durable.
func (rs *receipts) oweGone(original item.ID, blind *entry) {
	rs.payWhenDurable(owedReceipt{to: rs.channel, entry: blind, ref: blind.ref, original: original})
}

func (rs *receipts) payWhenDurable(owed owedReceipt) {
	c := rs.channel
	n := c.link.n
	switch {
	case owed.ref <= n.disk.durable:
		owed.pay()
	case n.disk.err != nil:
		c.space.room.refuse(0)
	case len(n.disk.owed) < maxQueuedBulk:
		owed.since = n.now
		n.disk.owed = append(n.disk.owed, owed)
		n.disk.syncWithin(owed.wait, owed.ref)
	}
}

func (o owedReceipt) pay() {
	c := o.to
	if n := c.link.n; o.wait == 0 && !o.since.IsZero() && n.cfg.ReceiptTook != nil {
		n.cfg.ReceiptTook(n.now.Sub(o.since))
	}
	if o.original != (item.ID{}) {
		if o.entry.scope.held && !o.entry.damaged { // It may have been trimmed already, which will do.
			c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{o.original}})
		}
		return
	}
	if !o.entry.scope.held || !o.entry.whole() {
		return
	}
	if !c.remnants.mayConfirm(o.entry) {
		return
	}
	if s := c.space; !s.host && o.entry.direct && o.entry.ref > s.arrivals.leased && !s.fresh.Serves(s.n.now) {
		return // This device may have been cut, and its word would then count for nothing.
	}
	if e := o.entry; o.copies == 0 && e.kind == item.Version && e.signer.device == c.link.peer && e.signer.live {
		c.receipts.undated = append(c.receipts.undated, e.id)
	}
	if last, ok := c.delivery().lastUnsent(controlLane).(*protocol.Receipt); ok && last.Copies == o.copies && len(last.IDs) < protocol.MaxIDs {
		last.IDs = append(last.IDs, o.entry.id)
		c.wakeWithin(o.wait)
		return
	}
	c.sendWithin(o.wait, controlLane, &protocol.Receipt{Copies: o.copies, IDs: []item.ID{o.entry.id}})
}

// withdraw takes back the receipts for a document that have yet to leave, since it is no longer whole here.
func (rs *receipts) withdraw(d *document) {
	rs.channel.delivery().withdrawReceipts(func(m *protocol.Receipt) bool {
		if m.Copies&(protocol.Gone|protocol.Short) != 0 {
			return false
		}
		m.IDs = slices.DeleteFunc(m.IDs, func(id item.ID) bool { return d.find(id) != nil })
		return len(m.IDs) == 0
	})
}

// sendDated goes ahead of a batch of receipts, with one signature for all the other end's own versions among them.
func (rs *receipts) sendDated() {
	c := rs.channel
	for batch := range slices.Chunk(rs.undated, protocol.MaxIDs) {
		if date := c.space.dateFor(c.link.peer, c.link.n.clock()); !date.IsZero() || !c.space.hostless() { // One with no date still shows that they were saved.
			for _, m := range c.space.withRunKeysCopy(protocol.SignDated(c.link.n.cfg.Device, date, batch)) {
				c.put(m)
			}
		}
	}
	rs.undated = nil
}

// ask asks for receipts, in the last message queued if that is of the same sort.
func (rs *receipts) ask(m protocol.Confirm) {
	if rs.channel.progress().crowded() {
		return
	}
	if m.Unhurried {
		last, ok := rs.channel.delivery().lastUnsent(storedLane).(*protocol.Confirm)
		if ok && last.Unhurried && last.Scope == m.Scope && last.Relay == m.Relay && len(last.IDs)+len(m.IDs) <= protocol.MaxIDs {
			last.IDs = append(last.IDs, m.IDs...)
			return
		}
	}
	m.IDs = slices.Clip(m.IDs)
	rs.channel.sendWithin(waitFor(m.Unhurried), storedLane, &m)
}

func waitFor(isUnhurried bool) time.Duration {
	if isUnhurried {
		return unhurried
	}
	return 0
}

// acknowledge answers an item that asked for a receipt. A host also finds out when the item is on the other hosts:
// in its own time, unless it ends a long write, since those are too few to gain by waiting for each other.
func (rs *receipts) acknowledge(e *entry, it *item.Item) {
	c := rs.channel
	rs.owe(e, 0, 0)
	if s := c.space; s.host && !c.host && c.shares(e.scope.main) && len(s.graph.Hosts()) > 1 {
		c.space.inquiries.start(c, e.scope, []*entry{e}, len(it.Needs) == 0 || it.Kind != item.Version)
	}
}

func (rs *receipts) onConfirm(m *protocol.Confirm) {
	c := rs.channel
	s := c.space
	sc := s.byScope[m.Scope]
	if !c.intake.accepts(sc) || rs.holdsBack(sc, m) {
		return
	}
	var held []*entry
	var lacking []item.ID
	for _, id := range m.IDs {
		if e := s.item(id); e != nil && e.scope == sc && !e.damaged && !e.bare() {
			held = append(held, e)
			rs.owe(e, 0, waitFor(m.Unhurried))
		} else if e != nil && e.scope == sc && e.bare() && e.doc.blobs.shunned {
			e.doc.use() // It is fetched only if there is room for the whole document.
		} else if !s.progress().expects(id) {
			lacking = append(lacking, id)
		}
	}
	// An unhurried question may have overtaken an import, and will be asked again.
	if len(lacking) > 0 && !s.room.short() && !m.Unhurried {
		c.want(lacking)
	}
	if m.Relay && len(held) > 0 {
		c.space.inquiries.start(c, sc, held, m.Unhurried)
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

// saves reports whether the other end's receipt makes an item saved. A device's does only under
// a lease, since it may have been cut. It must also be a writer's: were the author cut before anyone else had the item,
// only a writer could vouch for it. An owner without hosts may have only readers, and nobody can remove them.
func (rs *receipts) saves(e *entry) bool {
	c := rs.channel
	s := c.space
	return c.host || s.fresh.Serves(s.n.now) &&
		(len(s.graph.Hosts()) == 0 && s.graph.IsOwner(e.signer.device) || s.graph.DeviceLevel(c.link.peer, e.scope.id) >= authority.Write)
}

// shown returns what a receipt from the other end shows. Only a host speaks for the hosts.
func (rs *receipts) shown(claimed protocol.Copies) copies {
	switch c := rs.channel; {
	case !c.host:
	case claimed&protocol.OnHosts != 0 || len(c.space.graph.Hosts()) == 1:
		return onEveryHost
	case claimed&protocol.OnMost != 0:
		return onMostHosts
	}
	return onAnother
}

func (rs *receipts) onReceipt(m *protocol.Receipt) {
	c := rs.channel
	s := c.space
	var saved, replicated, early []item.ID
	for _, e := range c.remnants.orHeld(m.IDs) {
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
		if r := s.inquiries.open[e]; r != nil && !slices.Contains(r.by, c) {
			r.by = append(r.by, c)
			s.inquiries.tell(e, r, false)
		}
		e.scope.handOver.confirmed(e, c, m.Copies)
		c.confirmedElsewhere(e, m.Copies)
		if !rs.saves(e) || e.mayBeSetAside() {
			continue
		}
		if e.kind == item.Version && e.own() && !e.saved() && m.Copies&protocol.Twice == 0 && !s.outbox.offered(e) {
			early = append(early, e.id)
			continue
		}
		was := e.copies
		if e.copies = max(was, rs.shown(m.Copies)); e.copies != was {
			e.changed()
		}
		switch {
		case e.copies == was:
		case e.replicated():
			replicated = append(replicated, e.id)
			e.scope.erasures.noteReplicated(e)
			s.outbox.noteReceipt(e, c)
		case was == onlyHere:
			saved = append(saved, e.id)
			s.outbox.noteReceipt(e, c)
		default:
			s.n.Writes.awaited[e].fire()
		}
	}
	s.outbox.markState(tagSaved, saved)
	s.outbox.markState(tagReplicated, replicated)
	if len(early) > 0 { // They were written offline. After a crash here and the loss of that one copy, nothing would show that they had been saved.
		s.outbox.markOffered(func() {
			if !c.closed {
				rs.onReceipt(&protocol.Receipt{Copies: m.Copies, IDs: early})
			}
		})
	}
}
