package replicate

import (
	"fmt"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/observe"
)

// placeStranded follows an order that may link past what they lack. Other peers may not have those that it places.
func (s *space) placeStranded() {
	tried := s.AllStranded()
	if s.loader.retryWaiting(); s.graph == nil {
		return
	}
	for _, st := range tried {
		if e := s.Items[st.Item.ID]; e != nil && e.Ref == st.Ref {
			if s.compareAll(e.Set(), 0); e.Own() {
				e.Copies = s.outbox.marks.unplaced[e.ID]
				s.outbox.track(e)
			}
		}
	}
}

// placeStrandedOn follows the arrival of an item, and puts into the index all that lacked only that. This disk may have their only copy.
func (s *space) placeStrandedOn(arrived item.ID) {
	if len(s.Stranded) == 0 {
		return
	}
	for todo := []item.ID{arrived}; len(todo) > 0; todo = todo[1:] {
		waiting := s.Stranded[todo[0]]
		delete(s.Stranded, todo[0])
		for _, st := range waiting {
			if missing, _ := s.Lacking(st.Item); s.EntryOf(st.Item) != nil || s.Scope(st.Item.Scope).Condemns(st.Item) {
				s.n.disk.discard(st.Ref)
			} else if len(missing) > 0 {
				s.Stranded[missing[0]] = append(s.Stranded[missing[0]], st)
				continue
			} else {
				s.place(st)
			}
			todo = append(todo, st.Item.ID)
		}
	}
}

// place does for a stranded item what keep does for one that has just come.
func (s *space) place(st layout.Stored) {
	e := s.Insert(st)
	s.n.audit(e.Audited())
	if it, err := s.n.history.ReadStoredItem(e.ID, e.Ref, e.RawSize); err != nil {
		s.damage.found(e)
	} else if e.Scope.EverReadable {
		e.Early = e.Kind == item.Version && !s.n.Budget.light && (e.Bare() || s.Blobs.NeedsBare(it))
		s.n.emit(observe.Event{Kind: observe.ItemAdded, Space: s.id, Scope: it.Scope, Item: it, Resource: it.Resource, Early: e.Early})
	}
	if e.Own() {
		e.Copies = s.outbox.marks.unplaced[e.ID]
	}
	s.welcome(e, nil, false)
	s.compareAll(e.Set(), 0)
	e.Scope.NoteForErasures(e)
}

// unsavedStranded returns this device's stranded versions for which it has had no receipt.
func (s *space) unsavedStranded() []layout.Stored {
	return slices.DeleteFunc(s.AllStranded(), func(st layout.Stored) bool {
		return st.Item.Kind != item.Version || st.Item.Author != s.n.self || s.outbox.marks.unplaced[st.Item.ID] >= history.OnAnother
	})
}

// strandedForExport reads a stranded item of a lost scope, with its blobs. What it lacks will not come, and it may be unsaved work.
func (n *Node) strandedForExport(space authority.SpaceID, id item.ID) (*item.Item, []byte, error) {
	var found layout.Stored
	n.lock()
	if s := n.spaces[space]; s != nil && len(s.outbox.duties.list) > 0 {
		for _, st := range s.AllStranded() {
			if st.Item.ID == id && s.Scope(st.Item.Scope).Exporting > 0 {
				found = st
			}
		}
	}
	n.unlock()
	if found.Item == nil {
		return nil, nil, fmt.Errorf("item %w", ErrNotFound)
	}
	body, err := n.cfg.Store.Read(found.Ref)
	if err != nil {
		return nil, nil, err
	}
	it, err := item.Parse(body[:found.RawSize])
	return it, body[found.RawSize:], err
}

// LacksLater reports whether a later version of a document is known to exist, which cannot be placed for want of an earlier one.
func (rd *Reader) LacksLater(space authority.SpaceID, resource item.ResourceID) bool {
	n := rd.node
	n.lock()
	defer n.unlock()
	d := n.history.AnyDocument(space, resource)
	return d != nil && lacksLater(d)
}

func lacksLater(d *history.Document) bool {
	s, resource := spaceOf(d.Scope.Space), d.ID
	awaited := func(id item.ID) bool { return s.Item(id) == nil && !d.IsGhost(id) && !d.ErasedID(id) }
	for lacked, dropped := range s.parked.givenUp {
		if dropped.resource == resource && awaited(lacked) && awaited(dropped.id) {
			return true
		}
	}
	for _, list := range s.Stranded {
		if slices.ContainsFunc(list, func(st layout.Stored) bool {
			return st.Item.Kind == item.Version && st.Item.Resource == resource && awaited(st.Item.ID)
		}) {
			return true
		}
	}
	return false
}
