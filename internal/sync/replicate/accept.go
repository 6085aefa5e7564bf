package replicate

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

var errNotEntitled = errors.New("an item's author had no right to write it")

// Stamp returns what a new item needs to prove this device's level on a scope.
func (n *Node) Stamp(space authority.SpaceID, scope authority.ScopeID, level authority.Level) (item.Stamp, error) {
	n.lock()
	defer n.unlock()
	s, err := n.known(space)
	if err != nil {
		return item.Stamp{}, err
	}
	return s.byScope[scope].stamp(level)
}

func (sc *scope) stamp(level authority.Level) (item.Stamp, error) {
	if sc == nil || !sc.held {
		return item.Stamp{}, ErrForbidden
	}
	s := sc.s
	grants, ok := s.graph.Proof(s.n.self, sc.id, level)
	if !ok {
		return item.Stamp{}, ErrForbidden
	}
	if err := s.mergeHeads(); err != nil {
		return item.Stamp{}, err
	}
	return item.Stamp{Space: s.id, Scope: sc.id, Heads: slices.Clone(s.graph.Heads()), Grants: slices.Clone(grants),
		Rank: uint64(sc.main.set.Len())}, nil
}

// Publish stores one of this device's own items and starts sending it. It keeps
// blobs. It fails with ErrStale if a cut has arrived since the item was stamped.
func (n *Node) Publish(it *item.Item, blobs []byte, bulk bool) error {
	if it.Author != n.self || len(blobs) != it.PayloadSize() {
		return fmt.Errorf("%w: not this device's, or not with its blobs", item.ErrMalformed)
	}
	n.lock()
	defer n.unlock()
	s, err := n.known(it.Space)
	if err != nil {
		return err
	}
	return s.publish(it, blobs, bulk)
}

// Import is Publish for an item by any author, for filling a store in bulk. The
// caller has checked its signature and its blobs.
func (n *Node) Import(it *item.Item, blobs []byte) error {
	n.lock()
	defer n.unlock()
	s, err := n.known(it.Space)
	if err != nil {
		return err
	}
	return s.publish(it, blobs, true)
}

func (s *space) publish(it *item.Item, blobs []byte, bulk bool) error {
	if sc := s.byScope[it.Scope]; sc == nil || !sc.held {
		return ErrForbidden
	}
	if s.lastCut != (authority.RecordID{}) && !s.graph.Covers(it.Heads, s.lastCut) {
		return ErrStale
	}
	if sc := s.byScope[it.Scope]; sc.condemns(it) || sc.buildsOnErased(it) {
		return ErrErased
	}
	if !s.entitled(it) {
		return ErrForbidden
	}
	if missing, err := s.lacking(it); err != nil {
		return err
	} else if len(missing) > 0 {
		return fmt.Errorf("an item that this one builds on was %w", ErrNotFound)
	}
	if s.items[it.ID] != nil {
		return nil
	}
	m := &protocol.Item{Flags: protocol.Live, Item: it, Payload: blobs}
	if bulk || it.Kind == item.Part || (it.Kind == item.Version && s.needsPart(it)) {
		m.Flags = protocol.Bulk // A version stays behind its parts.
	}
	e, err := s.keep(m, nil)
	if err != nil {
		return err
	}
	if it.Kind == item.Version && m.Flags == protocol.Live {
		s.n.wantSync()
		s.hedgeLater(e)
		s.noteOwnWrite()
	}
	return nil
}

func (s *space) needsPart(it *item.Item) bool {
	return slices.ContainsFunc(it.Needs, func(id item.ID) bool { return s.items[id].kind == item.Part })
}

func (s *space) entitled(it *item.Item) bool {
	return len(s.absent(slices.Clone(it.Heads))) == 0 &&
		s.graph.Entitled(it.Author, it.Scope, s.levelFor(it), it.Grants, it.Heads)
}

// accepts reports whether this node takes items and questions about a scope from the other end.
func (c *channel) accepts(sc *scope) bool {
	s := c.space
	if sc == nil || !sc.held || c.membership == authority.Stranger {
		return false
	}
	return c.shares(sc.main) || s.graph.EverHeld(c.link.peer, sc.id)
}

// screen deals with an item that needs no checking, and reports whether this is not one.
func (c *channel) screen(m *protocol.Item) bool {
	s, it := c.space, m.Item
	if s != nil && s.relaying {
		return c.isNewsToRelay(m)
	}
	if s == nil || s.graph == nil || it.Space != s.id || !c.accepts(s.byScope[it.Scope]) ||
		(it.Kind == item.Envelope && it.To != s.n.self && !s.host) {
		c.link.n.stats.Refused++
		return false
	}
	if c.progressed(m.Flags); c.wantsRemnant(m) {
		return true
	} else if c.refusesErased(m) {
		return false
	}
	e := s.items[it.ID]
	if m.Flags&protocol.Bare != 0 {
		return c.screenBare(m, e)
	}
	if e == nil || e.damaged || e.bare() {
		return true
	}
	if m.Flags&protocol.WantReceipt != 0 {
		c.acknowledge(e)
	}
	return false
}

// onItem takes a verified item, and then any that were waiting for it.
func (c *channel) onItem(m *protocol.Item) error {
	s := c.space
	if err := c.take(m); err != nil || s == nil {
		return err
	}
	s.unpark()
	return nil
}

func (c *channel) take(m *protocol.Item) error {
	if !c.screen(m) { // Things may have changed while it was being verified.
		return nil
	}
	s, it := c.space, m.Item
	if s.relaying {
		return s.passOn(m)
	}
	sc := s.byScope[it.Scope]
	if c.awaitsBlobs(it.ID) {
		return c.onBlobs(m)
	}
	if len(s.absent(slices.Clone(it.Heads))) > 0 {
		c.compareLater(sc.main, retryEvery) // The sender no longer shows this node all of its records.
		return nil
	}
	if !s.entitled(it) {
		return errNotEntitled
	}
	if c.wantsRemnant(m) {
		return c.salvageRemnant(m)
	}
	missing, err := s.lacking(it)
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		c.park(m, missing)
		return nil
	}
	// A former host may hold the only copy of everything, so only the quotas bound it.
	if !c.shares(sc.main) && !c.fromCarrier() && !slices.Contains(s.graph.FormerHosts(), c.link.peer) && !c.mayHandOver(sizeOf(m)) {
		return errOverBudget
	}
	e, err := s.keep(m, c)
	if err != nil {
		s.n.stats.Refused++
		return nil //nolint:nilerr // The standing says NoRoom, and the connection is still good.
	}
	e.shelf().turn.extend(c, sizeOf(m))
	if m.Flags&protocol.Live == 0 {
		s.fresh.Receive(s.n.now)
	}
	s.n.stats.ItemsReceived++
	if m.Flags&protocol.Bare != 0 {
		c.expectBlobs(e, m.Flags)
	} else {
		s.n.stats.BlobsReceived += uint64(len(it.Blobs))
	}
	if m.Flags&protocol.WantReceipt != 0 {
		c.acknowledge(e)
	}
	return nil
}

func sizeOf(m *protocol.Item) int { return len(m.Item.Raw) + len(m.Payload) }

// keep stores an item that lacks nothing, and passes it on. It came on a
// channel, or with nil is this node's own.
func (s *space) keep(m *protocol.Item, from *channel) (*entry, error) {
	n, it := s.n, m.Item
	st := stored{item: it, rawSize: uint32(len(it.Raw)), size: uint32(len(it.Raw) + it.PayloadSize())}
	e, payload := s.items[it.ID], m.Payload
	lent := e == nil && len(payload) > 0 && it.Kind != item.Salvage && s.borrows(from)
	if lent || m.Flags&protocol.Bare != 0 {
		st.holding, payload = bare, nil
	}
	if e == nil && s.overAllowance(it) {
		return nil, fmt.Errorf("%w: this device has used up its room for keys and notes in the space", ErrNoRoom)
	}
	err := ErrNoRoom
	if len(n.disk.unwritten) == 0 && (e != nil || it.Kind.Essential() || s.fits(sizeOf(m))) {
		if err = s.markArrival(from); err == nil {
			st.ref, err = n.append(st.meta(), it.Raw, payload)
		}
	}
	if err != nil {
		if from != nil {
			s.byScope[it.Scope].fresh.Refused = true
			s.refuse(sizeOf(m))
		}
		return nil, err
	}
	sender := n.self
	if from != nil {
		sender = from.link.peer
	}
	kind := AuditItem
	if st.holding == bare {
		kind = AuditListed
	}
	n.audit(Audit{Kind: kind, Space: s.id, Scope: it.Scope, ID: it.ID, Item: it, Peer: sender, Ref: st.ref})

	event := Event{Kind: ItemAdded, Space: s.id, Scope: it.Scope, Item: it, Resource: it.Resource,
		Early: it.Kind == item.Version && !n.budget.light && from != nil && (m.Flags&protocol.Bare != 0 || s.needsBare(it))}
	if m.Flags&protocol.Bulk == 0 {
		event.Blobs = m.Payload
	}
	if s.byScope[it.Scope].everReadable { // A host has no use for it, and would wake a goroutine for each.
		n.emit(event)
	}
	if e != nil {
		n.discard(e.ref)
		e.ref, n.disk.lastRepair = st.ref, st.ref
		e.hold(st.holding, 0)
		e.setDamaged(false)
		s.blobsCame(e)
		n.wantSync()
	} else {
		e = s.insert(st)
		for _, d := range e.lend() {
			d.announceChange()
		}
		if e.own() {
			s.outbox.track(e)
		}
		if e.kind == item.Version {
			if s.writes++; s.writes == 1 && !s.host && len(n.order) > manySpaces {
				s.reroute()
			}
		}
		s.unstrand(it)
		s.parked.arrived(e.id)
	}
	e.early = event.Early
	s.kept(e, m, from, lent)
	s.spread(e, m, from)
	e.scope.noteForErasures(e)
	return e, nil
}
