package replicate

import (
	"fmt"
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// A disk can lose a whole entry, and with it the record of what that version built on. The later versions are then
// stranded: they are on the disk, and enter the index when the lost one is back. If no peer supplies it, a writer
// links past it, to the versions that its own store had by then.
// The true parents are among those or their ancestors, and they take over again if the lost version turns up.

// reviewStranded waits until the other peers have had their turn to supply what is lost.
func (m *orphans) reviewStranded(s *space) {
	if len(s.stranded) == 0 || s.graph == nil {
		return
	}
	if m.strandedAt.IsZero() || s.standing.told.state != freshness.Current {
		m.strandedAt = s.wakeIn(missingAfter)
	}
	if !s.due(m.strandedAt) {
		return
	}
	m.strandedAt = s.wakeIn(missingAfter)
	var waiting batches[item.ResourceID, stored]
	for _, st := range s.allStranded() {
		if sc := s.byScope[st.item.Scope]; st.item.Kind.OfDocument() && sc != nil && sc.held && sc.vouchLevel() == authority.Write {
			waiting.add(st.item.Resource, st)
		}
	}
	waiting.each(func(resource item.ResourceID, list []stored) {
		if err := s.byScope[list[0].item.Scope].document(resource).passOverLost(list); err != nil {
			s.n.cfg.Log.Warn("cannot link past a version that the store has lost", "error", err)
		}
	})
}

// passOverLost signs an order for the items that some stranded ones name, and that are nowhere. Those are in the store's order.
func (d *document) passOverLost(stranded []stored) error {
	if !slices.ContainsFunc(stranded, func(st stored) bool { return st.size > st.rawSize }) {
		return nil // They have no content of their own, as after a rename, and would only hide a version that can be read.
	}
	d.recall()
	known := map[item.ID]bool{}
	for _, st := range stranded {
		known[st.item.ID] = true
	}
	order := item.Order{Extent: item.Missing, Guessed: true}
	pass := func(named []item.ID, parents func() []item.ID) {
		for _, id := range named {
			if !known[id] && d.scope.s.item(id) == nil && !d.isGhost(id) {
				known[id], order.Targets = true, append(order.Targets, item.Target{ID: id, Parents: parents()})
			}
		}
	}
	for _, st := range stranded {
		if st.item.Kind == item.Version {
			pass(st.item.Parents, func() []item.ID { return d.headsBefore(st.ref) })
		}
	}
	for _, st := range stranded {
		pass(slices.Concat(st.item.Parents, st.item.Needs), func() []item.ID { return nil })
	}
	if len(order.Targets) == 0 {
		return nil
	}
	var err error
	for _, st := range stranded {
		if err = d.declareMissing(order, st.item.ID, st.ref, st.rawSize); err == nil {
			break
		}
	}
	return err
}

// headsBefore returns the latest of the supported versions that were stored before some entry.
func (d *document) headsBefore(ref store.Ref) []item.ID {
	earlier := slices.DeleteFunc(slices.Clone(d.versions), func(e *entry) bool { return !e.supported || e.ref >= ref })
	builtOn := map[*entry]bool{}
	for _, e := range earlier {
		for _, parent := range e.links {
			builtOn[parent] = true
		}
	}
	heads := slices.SortedFunc(slices.Values(slices.DeleteFunc(earlier, func(e *entry) bool { return builtOn[e] })), byCurrency)
	return codec.SortIDs(ids(heads[:min(len(heads), item.MaxLinks)]))
}

// allStranded returns them in the store's order.
func (s *space) allStranded() []stored {
	return slices.SortedFunc(slices.Values(slices.Concat(slices.Collect(maps.Values(s.stranded))...)), byRef)
}

// placeStranded follows an order that may link past what they lack. Other peers may not have those that it places.
func (s *space) placeStranded() {
	tried := s.allStranded()
	if s.loader.retryWaiting(); s.graph == nil {
		return
	}
	for _, st := range tried {
		if e := s.items[st.item.ID]; e != nil && e.ref == st.ref {
			if s.compareAll(e.set(), 0); e.own() {
				e.copies = s.outbox.marks.unplaced[e.id]
				s.outbox.track(e)
			}
		}
	}
}

// placeStrandedOn follows the arrival of an item, and puts into the index all that lacked only that. This disk may have their only copy.
func (s *space) placeStrandedOn(arrived item.ID) {
	if len(s.stranded) == 0 {
		return
	}
	for todo := []item.ID{arrived}; len(todo) > 0; todo = todo[1:] {
		waiting := s.stranded[todo[0]]
		delete(s.stranded, todo[0])
		for _, st := range waiting {
			if missing, _ := s.lacking(st.item); s.entryOf(st.item) != nil || s.scope(st.item.Scope).condemns(st.item) {
				s.n.disk.discard(st.ref)
			} else if len(missing) > 0 {
				s.stranded[missing[0]] = append(s.stranded[missing[0]], st)
				continue
			} else {
				s.place(st)
			}
			todo = append(todo, st.item.ID)
		}
	}
}

// place does for a stranded item what keep does for one that has just come.
func (s *space) place(st stored) {
	e := s.insert(st)
	s.n.audit(e.audited())
	if it, err := s.n.readStoredItem(e.id, e.ref, e.rawSize); err != nil {
		s.damage.found(e)
	} else if e.scope.everReadable {
		e.early = e.kind == item.Version && !s.n.Budget.light && (e.bare() || s.blobs.needsBare(it))
		s.n.emit(Event{Kind: ItemAdded, Space: s.id, Scope: it.Scope, Item: it, Resource: it.Resource, Early: e.early})
	}
	if e.own() {
		e.copies = s.outbox.marks.unplaced[e.id]
	}
	s.welcome(e, nil, false)
	s.compareAll(e.set(), 0)
	e.scope.noteForErasures(e)
}

// readStoredItem reads an item without its blobs, and checks it against its ID. It needs no entry, and may be called under the lock.
func (n *Node) readStoredItem(id item.ID, ref store.Ref, rawSize uint32) (*item.Item, error) {
	raw, err := n.cfg.Store.ReadAt(ref, 0, int(rawSize))
	if err != nil {
		return nil, err
	}
	it, err := item.Parse(raw)
	if err != nil || it.ID != id {
		return nil, fmt.Errorf("%w (%w)", ErrDamaged, store.ErrCorrupt)
	}
	return it, nil
}

// unsavedStranded returns this device's stranded versions for which it has had no receipt.
func (s *space) unsavedStranded() []stored {
	return slices.DeleteFunc(s.allStranded(), func(st stored) bool {
		return st.item.Kind != item.Version || st.item.Author != s.n.self || s.outbox.marks.unplaced[st.item.ID] >= onAnother
	})
}

// strandedForExport reads a stranded item of a lost scope, with its blobs. What it lacks will not come, and it may be unsaved work.
func (n *Node) strandedForExport(space authority.SpaceID, id item.ID) (*item.Item, []byte, error) {
	var found stored
	n.lock()
	if s := n.spaces[space]; s != nil && len(s.outbox.duties.list) > 0 {
		for _, st := range s.allStranded() {
			if st.item.ID == id && s.scope(st.item.Scope).exporting > 0 {
				found = st
			}
		}
	}
	n.unlock()
	if found.item == nil {
		return nil, nil, fmt.Errorf("item %w", ErrNotFound)
	}
	body, err := n.cfg.Store.Read(found.ref)
	if err != nil {
		return nil, nil, err
	}
	it, err := item.Parse(body[:found.rawSize])
	return it, body[found.rawSize:], err
}
