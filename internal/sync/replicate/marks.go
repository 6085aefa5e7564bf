package replicate

import (
	"slices"

	"harborline/internal/base/collect"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
	"harborline/internal/sync/store"
)

// stateMarks are the entries in the store that say which of this node's writes are saved or replicated.
type stateMarks struct {
	refs []store.Ref
	// summarised is where in the store the latest summary is. All own items before it that it does not except are replicated.
	summarised store.Ref
	excepted   map[item.ID]bool
	// unplaced has what the marks say of items that were not in the index at the start, if any was stranded.
	unplaced map[item.ID]history.Copies
}

// markState stores that some of this node's writes are saved, or replicated.
func (o *outbox) markState(tag layout.Tag, list []item.ID) {
	for batch := range slices.Chunk(list, item.MaxLinks) {
		if ref, err := o.space.n.disk.append(layout.StateMark(tag, o.space.id, batch)); err == nil { // Its loss only costs a repeated question.
			o.marks.refs = append(o.marks.refs, ref)
		}
	}
	if len(o.marks.refs) >= maxStateMarks && len(list) > 0 {
		o.summariseMarks()
	}
}

// offered reports whether a start would know that one of this node's versions may have been saved:
// a peer was in reach as it was written, or a mark on the disk is from later.
func (o *outbox) offered(e *history.Entry) bool {
	n, refs := o.space.n, o.marks.refs
	next, _ := slices.BinarySearch(refs, e.Ref)
	return e.Counted || next < len(refs) && (n.opening || refs[next] <= n.disk.durable)
}

// markOffered stores an empty mark, which makes that so for every version until now, and goes on once it is on the disk.
func (o *outbox) markOffered(then func()) {
	d := &o.space.n.disk
	if ref, err := d.append(layout.StateMark(layout.TagSaved, o.space.id, []item.ID{})); err == nil { // Otherwise the receipts are asked for again.
		o.marks.refs = append(o.marks.refs, ref)
		d.afterSync(ref, then)
	}
}

// summariseMarks replaces the marks with one that lists the few writes which are not replicated.
func (o *outbox) summariseMarks() {
	s := o.space
	var open, saved []item.ID
	for _, sc := range s.Scopes {
		for _, e := range sc.Erasures.Limbo {
			if e.Own() && !e.Replicated() {
				open = append(open, e.ID)
			}
		}
	}
	for _, e := range o.list {
		if len(open) > maxStateMarks {
			return
		} else if e.Replicated() || e.Erased {
			continue
		}
		if open = append(open, e.ID); e.Saved() {
			saved = append(saved, e.ID)
		}
	}
	if len(s.Stranded) > 0 || len(open) > maxStateMarks {
		return
	}
	ref, err := s.n.disk.append(layout.StateMark(layout.TagAllReplicatedBut, s.id, open))
	if err != nil {
		return
	}
	old := o.marks.refs
	o.marks.refs = []store.Ref{ref}
	o.markState(layout.TagSaved, saved)
	s.n.disk.remove(history.Removal{Refs: old})
}

// restoreState reads a mark at the start.
func (o *outbox) restoreState(tag layout.Tag, ref store.Ref, list []item.ID) {
	m := &o.marks
	m.refs = append(m.refs, ref)
	if tag == layout.TagAllReplicatedBut {
		m.summarised, m.excepted = ref, nil
		for _, id := range list {
			collect.Put(&m.excepted, id, true)
		}
		for _, st := range o.space.AllStranded() {
			if st.Ref < ref && !m.excepted[st.Item.ID] {
				collect.Put(&m.unplaced, st.Item.ID, history.OnEveryHost)
			}
		}
		return
	}
	known := history.OnAnother
	if tag == layout.TagReplicated {
		known = history.OnEveryHost
	}
	for _, id := range list {
		if e := o.space.Items[id]; e != nil { // An archived one's record says as much.
			e.Copies = max(e.Copies, known)
		} else if len(o.space.Stranded) > 0 {
			collect.Put(&m.unplaced, id, max(m.unplaced[id], known))
		}
	}
}

// applyMarks gives one of this node's items what the summary says of it.
func (o *outbox) applyMarks(e *history.Entry) {
	m := &o.marks
	if e.Ref < m.summarised && !m.excepted[e.ID] {
		e.Copies = history.OnEveryHost
	}
}
