package history

import (
	"fmt"
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/pace"
	"harborline/internal/sync/store"
)

// A disk can lose a whole entry, and with it the record of what that version built on. The later versions are then
// stranded: they are on the disk, and enter the index when the lost one is back. If no peer supplies it, a writer
// links past it, to the versions that its own store had by then.
// The true parents are among those or their ancestors, and they take over again if the lost version turns up.

// reviewStranded waits until the other peers have had their turn to supply what is lost.
func (m *Orphans) reviewStranded(s *Space) {
	if len(s.Stranded) == 0 || s.auth.Graph() == nil {
		return
	}
	if m.strandedAt.IsZero() || s.auth.State() != freshness.Current {
		m.strandedAt = s.effects.WakeIn(MissingAfter)
	}
	if !s.effects.Due(m.strandedAt) {
		return
	}
	m.strandedAt = s.effects.WakeIn(MissingAfter)
	var waiting pace.Batches[item.ResourceID, layout.Stored]
	for _, st := range s.AllStranded() {
		if sc := s.ByScope[st.Item.Scope]; st.Item.Kind.OfDocument() && sc != nil && sc.Held && sc.VouchLevel() == authority.Write {
			waiting.Add(st.Item.Resource, st)
		}
	}
	waiting.Each(func(resource item.ResourceID, list []layout.Stored) {
		if err := s.ByScope[list[0].Item.Scope].document(resource).passOverLost(list); err != nil {
			s.n.cfg.Log.Warn("cannot link past a version that the store has lost", "error", err)
		}
	})
}

// passOverLost signs an order for the items that some stranded ones name, and that are nowhere. Those are in the store's order.
func (d *Document) passOverLost(stranded []layout.Stored) error {
	if !slices.ContainsFunc(stranded, func(st layout.Stored) bool { return st.Size > st.RawSize }) {
		return nil // They have no content of their own, as after a rename, and would only hide a version that can be read.
	}
	d.Recall()
	known := map[item.ID]bool{}
	for _, st := range stranded {
		known[st.Item.ID] = true
	}
	order := item.Order{Extent: item.Missing, Guessed: true}
	pass := func(named []item.ID, parents func() []item.ID) {
		for _, id := range named {
			if !known[id] && d.Scope.Space.Item(id) == nil && !d.IsGhost(id) {
				known[id], order.Targets = true, append(order.Targets, item.Target{ID: id, Parents: parents()})
			}
		}
	}
	for _, st := range stranded {
		if st.Item.Kind == item.Version {
			pass(st.Item.Parents, func() []item.ID { return d.headsBefore(st.Ref) })
		}
	}
	for _, st := range stranded {
		pass(slices.Concat(st.Item.Parents, st.Item.Needs), func() []item.ID { return nil })
	}
	if len(order.Targets) == 0 {
		return nil
	}
	var err error
	for _, st := range stranded {
		if err = d.declareMissing(order, st.Item.ID, st.Ref, st.RawSize); err == nil {
			break
		}
	}
	return err
}

// headsBefore returns the latest of the supported versions that were stored before some entry.
func (d *Document) headsBefore(ref store.Ref) []item.ID {
	earlier := slices.DeleteFunc(slices.Clone(d.Versions), func(e *Entry) bool { return !e.Supported || e.Ref >= ref })
	builtOn := map[*Entry]bool{}
	for _, e := range earlier {
		for _, parent := range e.Links {
			builtOn[parent] = true
		}
	}
	heads := slices.SortedFunc(slices.Values(slices.DeleteFunc(earlier, func(e *Entry) bool { return builtOn[e] })), byCurrency)
	return codec.SortIDs(IDs(heads[:min(len(heads), item.MaxLinks)]))
}

// AllStranded returns them in the store's order.
func (s *Space) AllStranded() []layout.Stored {
	return slices.SortedFunc(slices.Values(slices.Concat(slices.Collect(maps.Values(s.Stranded))...)), ByRef)
}

// ReadStoredItem reads an item without its blobs, and checks it against its ID. It needs no entry, and may be called under the lock.
func (n *Node) ReadStoredItem(id item.ID, ref store.Ref, rawSize uint32) (*item.Item, error) {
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
