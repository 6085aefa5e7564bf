package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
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
	entry  *history.Entry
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
func (rs *receipts) owe(e *history.Entry, copies protocol.Copies, wait time.Duration) {
	c := rs.channel
	n := c.link.n
	if e.Doc != nil && !e.Doc.Pledge() {
		return
	}
	rs.payWhenDurable(owedReceipt{to: c, entry: e, copies: copies, ref: max(e.Ref, n.disk.lastRepair), wait: wait})
}

// oweGone says that an erased item need not be kept, once its blind copy is durable.
func (rs *receipts) oweGone(original item.ID, blind *history.Entry) {
	rs.payWhenDurable(owedReceipt{to: rs.channel, entry: blind, ref: blind.Ref, original: original})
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
		if o.entry.Scope.Held && !o.entry.Damaged { // It may have been trimmed already, which will do.
			c.send(controlLane, &protocol.Receipt{Copies: protocol.Gone, IDs: []item.ID{o.original}})
		}
		return
	}
	if !o.entry.Scope.Held || !o.entry.Whole() {
		return
	}
	if !c.remnants.mayConfirm(o.entry) {
		return
	}
	if s := c.space; !s.host && o.entry.Direct && o.entry.Ref > s.Arrivals.Leased && !s.fresh.Serves(s.n.now) {
		return // This device may have been cut, and its word would then count for nothing.
	}
	if e := o.entry; o.copies == 0 && e.Kind == item.Version && e.Signer.Device == c.link.peer && e.Signer.Live {
		c.receipts.undated = append(c.receipts.undated, e.ID)
	}
	if last, ok := c.delivery().lastUnsent(controlLane).(*protocol.Receipt); ok && last.Copies == o.copies && len(last.IDs) < protocol.MaxIDs {
		last.IDs = append(last.IDs, o.entry.ID)
		c.wakeWithin(o.wait)
		return
	}
	c.sendWithin(o.wait, controlLane, &protocol.Receipt{Copies: o.copies, IDs: []item.ID{o.entry.ID}})
}

// withdraw takes back the receipts for a document that have yet to leave, since it is no longer whole here.
func (rs *receipts) withdraw(d *history.Document) {
	rs.channel.delivery().withdrawReceipts(func(m *protocol.Receipt) bool {
		if m.Copies&(protocol.Gone|protocol.Short) != 0 {
			return false
		}
		m.IDs = slices.DeleteFunc(m.IDs, func(id item.ID) bool { return d.Find(id) != nil })
		return len(m.IDs) == 0
	})
}

// sendDated goes ahead of a batch of receipts, with one signature for all the other end's own versions among them.
func (rs *receipts) sendDated() {
	c := rs.channel
	for batch := range slices.Chunk(rs.undated, protocol.MaxIDs) {
		if date := c.space.dateFor(c.link.peer, c.link.n.clock()); !date.IsZero() || !c.space.Hostless() { // One with no date still shows that they were saved.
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

// acknowledge follows an item that has come, for the first time or not. A host also finds out when a device's item is on the other hosts.
// They say so unasked, in their own time, of a new version that it pushes. It hurries them only at the end of a long write,
// since those are too few to gain by waiting for each other.
func (rs *receipts) acknowledge(e *history.Entry, m *protocol.Item, first bool) {
	c, s := rs.channel, rs.channel.space
	long := m.Item.Kind == item.Version && len(m.Item.Needs) > 0
	pushed := m.Item.Kind == item.Version && !long && m.Flags&(protocol.Live|protocol.Bulk|protocol.Repair|protocol.Copy) == protocol.Live
	if m.Flags&protocol.WantReceipt == 0 {
		if pushed && c.host && s.host {
			rs.owe(e, 0, unhurried)
		}
		return
	}
	switch rs.owe(e, 0, 0); {
	case !s.host || c.host || !c.shares(e.Scope.Main) || len(s.graph.Hosts()) <= 1:
	case first && pushed:
		s.inquiries.await(c, []*history.Entry{e}, false, true)
	default:
		s.inquiries.start(c, e.Scope, []*history.Entry{e}, !long)
	}
}

func (rs *receipts) onConfirm(m *protocol.Confirm) {
	c := rs.channel
	s := c.space
	sc := s.ByScope[m.Scope]
	if !c.intake.accepts(sc) || rs.holdsBack(sc, m) {
		return
	}
	var held []*history.Entry
	var lacking []item.ID
	for _, id := range m.IDs {
		if e := s.Item(id); e != nil && e.Scope == sc && !e.Damaged && !e.Bare() {
			held = append(held, e)
			rs.owe(e, 0, waitFor(m.Unhurried))
		} else if e != nil && e.Scope == sc && e.Bare() && e.Doc.Blobs.Shunned {
			useDocument(e.Doc) // It is fetched only if there is room for the whole document.
		} else if !s.progress().expects(id) && (e != nil || !s.swarm.need(id, c)) {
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

// isAlone reports whether no other live device may hold the scope.
func isAlone(sc *history.Scope) bool {
	s := spaceOf(sc.Space)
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
func (rs *receipts) saves(e *history.Entry) bool {
	c := rs.channel
	s := c.space
	return c.host || s.fresh.Serves(s.n.now) &&
		(len(s.graph.Hosts()) == 0 && s.graph.IsOwner(e.Signer.Device) || s.graph.DeviceLevel(c.link.peer, e.Scope.ID) >= authority.Write)
}

// shown returns what a receipt from the other end shows. Only a host speaks for the hosts.
func (rs *receipts) shown(claimed protocol.Copies) history.Copies {
	switch c := rs.channel; {
	case !c.host:
	case claimed&protocol.OnHosts != 0 || len(c.space.graph.Hosts()) == 1:
		return history.OnEveryHost
	case claimed&protocol.OnMost != 0:
		return history.OnMostHosts
	}
	return history.OnAnother
}

func (rs *receipts) onReceipt(m *protocol.Receipt) {
	c := rs.channel
	s := c.space
	var saved, replicated, early []item.ID
	for _, e := range c.remnants.orHeld(m.IDs) {
		switch {
		case !s.holds(c.link.peer, e.Scope):
			continue
		case m.Copies&protocol.Short != 0:
			workOf(e.Scope).handOver.offerWhole(e.Doc, c.link.peer)
			continue
		case m.Copies&protocol.Gone != 0:
			workOf(e.Scope).handOver.gone(e, c)
			continue
		}
		s.n.audit(observe.Audit{Kind: observe.AuditReceipt, Space: s.id, Scope: e.Scope.ID, ID: e.ID, Peer: c.link.peer})
		if r := s.inquiries.open[e]; r != nil && !slices.Contains(r.by, c) {
			r.by = append(r.by, c)
			s.inquiries.tell(e, r, false)
		}
		workOf(e.Scope).handOver.confirmed(e, c, m.Copies)
		c.confirmedElsewhere(e, m.Copies)
		if !rs.saves(e) || e.MayBeSetAside() {
			continue
		}
		if e.Kind == item.Version && e.Own() && !e.Saved() && m.Copies&protocol.Twice == 0 && !s.outbox.offered(e) {
			early = append(early, e.ID)
			continue
		}
		was := e.Copies
		if e.Copies = max(was, rs.shown(m.Copies)); e.Copies != was {
			e.Changed()
		}
		switch {
		case e.Copies == was:
		case e.Replicated():
			replicated = append(replicated, e.ID)
			e.Scope.Erasures.NoteReplicated(e)
			s.outbox.noteReceipt(e, c)
		case was == history.OnlyHere:
			saved = append(saved, e.ID)
			s.outbox.noteReceipt(e, c)
		default:
			s.n.Writes.awaited[e].fire()
		}
	}
	s.outbox.markState(layout.TagSaved, saved)
	s.outbox.markState(layout.TagReplicated, replicated)
	if len(early) > 0 { // They were written offline. After a crash here and the loss of that one copy, nothing would show that they had been saved.
		s.outbox.markOffered(func() {
			if !c.closed {
				rs.onReceipt(&protocol.Receipt{Copies: m.Copies, IDs: early})
			}
		})
	}
}
