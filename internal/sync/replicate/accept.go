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
		Rank: uint64(sc.main.digest.Len())}, nil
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
	if s.entryOf(it) != nil {
		return nil
	}
	m := &protocol.Item{Flags: protocol.Live, Item: it, Payload: blobs}
	if bulk {
		m.Flags = protocol.Bulk
	}
	e, err := s.keep(m, nil)
	if err != nil {
		return err
	}
	if it.Kind == item.Version && m.Flags == protocol.Live {
		s.n.disk.wantSync()
		s.outbox.hedgeLater(e)
		s.routes.noteOwnWrite()
	}
	return nil
}

func (s *space) entitled(it *item.Item) bool {
	return len(s.absent(slices.Clone(it.Heads))) == 0 &&
		s.graph.SeemedEntitled(it.Author, it.Scope, s.levelFor(it), it.Grants, it.Heads)
}

func sizeOf(m *protocol.Item) int { return len(m.Item.Raw) + len(m.Payload) }

// keep stores an item that lacks nothing, and passes it on. It came on a
// channel, or with nil is this node's own.
func (s *space) keep(m *protocol.Item, from *channel) (*entry, error) {
	n, it := s.n, m.Item
	st := stored{item: it, rawSize: uint32(len(it.Raw)), size: uint32(len(it.Raw) + it.PayloadSize())}
	e, payload := s.entryOf(it), m.Payload
	lent := e == nil && len(payload) > 0 && it.Kind != item.Salvage && s.blobs.borrows(from)
	if lent || m.Flags&protocol.Bare != 0 {
		st.holding, payload = bare, nil
	}
	if e == nil && s.overAllowance(it) {
		return nil, fmt.Errorf("%w: this device has used up its room for keys and notes in the space", ErrNoRoom)
	}
	err := ErrNoRoom
	if len(n.disk.unwritten) == 0 && (e != nil || s.room.takes(m, from)) {
		err = s.arrivals.append(&st, payload, from)
	}
	if err != nil {
		if from != nil {
			s.byScope[it.Scope].fresh.Refused = true
			s.room.refuse(sizeOf(m))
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
		Early: it.Kind == item.Version && !n.Budget.light && from != nil && (m.Flags&protocol.Bare != 0 || s.blobs.needsBare(it))}
	if m.Flags&(protocol.Bulk|protocol.Bare) == 0 {
		event.Blobs = m.Payload
	}
	if s.byScope[it.Scope].everReadable && (!it.Stub || it.Kind == item.Epoch) { // A host has no use for it, and would wake a goroutine for each.
		n.emit(event)
	}
	if e != nil {
		n.disk.discard(e.ref)
		e.ref, n.disk.lastRepair = st.ref, st.ref
		e.hold(st.holding, 0)
		if e.setDamaged(false); e.swap(st) && e.doc != nil {
			e.doc.announceChange()
		}
		s.blobs.came(e, from)
		n.disk.wantSync()
	} else {
		e = s.insert(st)
		s.welcome(e, from, m.Flags&protocol.Live != 0)
		if e.kind == item.Version {
			if s.writes++; s.writes == 1 && !s.host && len(n.order) > manySpaces {
				s.reroute()
			}
		}
		if s.loader.unstrand(it); s.host && from != nil {
			e.scope.noteFanOut(it)
		}
	}
	e.early = event.Early
	awaited := s.asking.stored(e, from)
	s.blobs.kept(e, m, from, lent, awaited.Hinted && m.Flags != fedRepair || m.Flags&protocol.Live != 0)
	if awaited.Hinted && !awaited.Overdue && s.host && from != nil && from.host || s.routes.branch.hastens(m, from) { // A new write is as urgent whichever way it came.
		m = &protocol.Item{Flags: protocol.Live, Item: it, Payload: m.Payload}
	}
	if !s.host && goesByFeed(m) {
		s.routes.branch.noteLive(s, sizeOf(m))
	}
	if !e.stub {
		s.spread(e, m, from)
	} else if e.doc != nil {
		e.doc.announceChange()
	}
	e.scope.noteForErasures(e)
	if s.damage.expected(s) {
		s.wakeIn(0)
	}
	s.placeStrandedOn(e.id)
	return e, nil
}

// welcome follows an item's entry into the index.
func (s *space) welcome(e *entry, from *channel, live bool) {
	e.noteBuiltOnSetAside()
	for _, d := range e.giveSupport() {
		d.announceChange()
	}
	if e.kind == item.Version && slices.ContainsFunc(e.links, func(parent *entry) bool { return !parent.signer.live && parent.missedByRemover(deadlines()) }) {
		e.scope.recountSoon()
	}
	if e.own() {
		s.outbox.track(e)
	} else if s.hearsEvidence() && !e.signer.live {
		s.evidence.reconsider()
	}
	s.blobs.cameAnew(e, from)
	s.previews.noteStored(e, live)
	s.parked.arrived(e.id)
}
