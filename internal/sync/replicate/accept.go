package replicate

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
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
	return s.ByScope[scope].Stamp(level)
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
	if sc := s.ByScope[it.Scope]; sc == nil || !sc.Held {
		return ErrForbidden
	}
	if s.lastCut != (authority.RecordID{}) && !s.graph.Covers(it.Heads, s.lastCut) {
		return ErrStale
	}
	if sc := s.ByScope[it.Scope]; sc.Condemns(it) || sc.BuildsOnErased(it) {
		return ErrErased
	}
	if !s.entitled(it) {
		return ErrForbidden
	}
	if missing, err := s.Lacking(it); err != nil {
		return err
	} else if len(missing) > 0 {
		return fmt.Errorf("an item that this one builds on was %w", ErrNotFound)
	}
	if s.EntryOf(it) != nil {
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
		s.graph.SeemedEntitled(it.Author, it.Scope, s.LevelFor(it), it.Grants, it.Heads)
}

func sizeOf(m *protocol.Item) int { return len(m.Item.Raw) + len(m.Payload) }

// keep stores an item that lacks nothing, and passes it on. It came on a
// channel, or with nil is this node's own.
func (s *space) keep(m *protocol.Item, from *channel) (*history.Entry, error) {
	n, it := s.n, m.Item
	st := layout.Stored{Item: it, RawSize: uint32(len(it.Raw)), Size: uint32(len(it.Raw) + it.PayloadSize())}
	e, payload := s.EntryOf(it), m.Payload
	lent := e == nil && len(payload) > 0 && it.Kind != item.Salvage && s.backfill.borrows(from)
	if lent || m.Flags&protocol.Bare != 0 {
		st.Holding, payload = layout.Bare, nil
	}
	if e == nil && s.OverAllowance(it) {
		return nil, fmt.Errorf("%w: this device has used up its room for keys and notes in the space", ErrNoRoom)
	}
	err := ErrNoRoom
	if len(n.disk.unwritten) == 0 && (e != nil || s.room.takes(m, from)) {
		err = s.storeItem(&st, payload, from)
	}
	if err != nil {
		if from != nil {
			s.ByScope[it.Scope].Fresh.Refused = true
			s.room.refuse(sizeOf(m))
		}
		return nil, err
	}
	sender := n.self
	if from != nil {
		sender = from.link.peer
	}
	kind := observe.AuditItem
	if st.Holding == layout.Bare {
		kind = observe.AuditListed
	}
	n.audit(observe.Audit{Kind: kind, Space: s.id, Scope: it.Scope, ID: it.ID, Item: it, Peer: sender, Ref: st.Ref})

	event := observe.Event{Kind: observe.ItemAdded, Space: s.id, Scope: it.Scope, Item: it, Resource: it.Resource,
		Early: it.Kind == item.Version && !n.Budget.light && from != nil && (m.Flags&protocol.Bare != 0 || s.Blobs.NeedsBare(it))}
	if m.Flags&(protocol.Bulk|protocol.Bare) == 0 {
		event.Blobs = m.Payload
	}
	if s.ByScope[it.Scope].EverReadable && (!it.Stub || it.Kind == item.Epoch) { // A host has no use for it, and would wake a goroutine for each.
		n.emit(event)
	}
	if e != nil {
		n.disk.discard(e.Ref)
		e.Ref, n.disk.lastRepair = st.Ref, st.Ref
		e.Hold(st.Holding, 0)
		if e.SetDamaged(false); e.Swap(st) && e.Doc != nil {
			e.Doc.AnnounceChange()
		}
		s.backfill.came(e, from)
		n.disk.wantSync()
	} else {
		e = s.Insert(st)
		s.welcome(e, from, m.Flags&protocol.Live != 0)
		if e.Kind == item.Version {
			if s.writes++; s.writes == 1 && !s.host && len(n.order) > manySpaces {
				s.reroute()
			}
		}
		if s.loader.unstrand(it); s.host && from != nil {
			noteFanOut(e.Scope, it)
		}
	}
	e.Early = event.Early
	s.routes.use()
	awaited := s.asking.stored(e, from)
	s.backfill.kept(e, m, from, lent, awaited.Hinted && m.Flags != fedRepair || m.Flags&protocol.Live != 0)
	if awaited.Hinted && !awaited.Overdue && s.host && from != nil && from.host { // A new write is as urgent whichever way it came.
		m = &protocol.Item{Flags: protocol.Live, Item: it, Payload: m.Payload}
	}
	if it.Kind == item.Envelope {
		s.swarm.noteEnvelope(it)
	}
	if !e.Stub {
		s.spread(e, m, from)
	} else if e.Doc != nil {
		e.Doc.AnnounceChange()
	}
	e.Scope.NoteForErasures(e)
	if s.damage.expected(s) {
		s.wakeIn(0)
	}
	s.placeStrandedOn(e.ID)
	return e, nil
}

// welcome follows an item's entry into the index.
func (s *space) welcome(e *history.Entry, from *channel, live bool) {
	e.NoteBuiltOnSetAside()
	for _, d := range e.GiveSupport() {
		d.AnnounceChange()
	}
	if e.Kind == item.Version && slices.ContainsFunc(e.Links, func(parent *history.Entry) bool {
		return !parent.Signer.Live && parent.MissedByRemover(history.Deadlines())
	}) {
		e.Scope.RecountSoon()
	}
	if e.Own() {
		s.outbox.track(e)
	} else if s.HearsEvidence() && !e.Signer.Live {
		s.Evidence.Reconsider()
	}
	s.backfill.cameAnew(e, from)
	s.previews.noteStored(e, live)
	s.parked.arrived(e.ID)
}
