package replicate

import (
	"slices"

	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// stateMarks are the entries in the store that say which of this node's writes are saved or replicated.
type stateMarks struct {
	refs []store.Ref
	// summarised is where in the store the latest summary is. All own items before it that it does not except are replicated.
	summarised store.Ref
	excepted   map[item.ID]bool
	// unplaced has what the marks say of items that were not in the index at the start, if any was stranded.
	unplaced map[item.ID]copies
}

// markState stores that some of this node's writes are saved, or replicated.
func (o *outbox) markState(tag metaTag, list []item.ID) {
	for batch := range slices.Chunk(list, item.MaxLinks) {
		if ref, err := o.space.n.disk.append(stateMark(tag, o.space.id, batch)); err == nil { // Its loss only costs a repeated question.
			o.marks.refs = append(o.marks.refs, ref)
		}
	}
	if len(o.marks.refs) >= maxStateMarks && len(list) > 0 {
		o.summariseMarks()
	}
}

// offered reports whether a start would know that one of this node's versions may have been saved:
// a peer was in reach as it was written, or a mark on the disk is from later.
func (o *outbox) offered(e *entry) bool {
	n, refs := o.space.n, o.marks.refs
	next, _ := slices.BinarySearch(refs, e.ref)
	return e.counted || next < len(refs) && (n.opening || refs[next] <= n.disk.durable)
}

// markOffered stores an empty mark, which makes that so for every version until now, and goes on once it is on the disk.
func (o *outbox) markOffered(then func()) {
	d := &o.space.n.disk
	if ref, err := d.append(stateMark(tagSaved, o.space.id, []item.ID{})); err == nil { // Otherwise the receipts are asked for again.
		o.marks.refs = append(o.marks.refs, ref)
		d.afterSync(ref, then)
	}
}

// summariseMarks replaces the marks with one that lists the few writes which are not replicated.
func (o *outbox) summariseMarks() {
	s := o.space
	var open, saved []item.ID
	for _, sc := range s.scopes {
		for _, e := range sc.erasures.limbo {
			if e.own() && !e.replicated() {
				open = append(open, e.id)
			}
		}
	}
	for _, e := range o.list {
		if len(open) > maxStateMarks {
			return
		} else if e.replicated() || e.erased {
			continue
		}
		if open = append(open, e.id); e.saved() {
			saved = append(saved, e.id)
		}
	}
	if len(s.stranded) > 0 || len(open) > maxStateMarks {
		return
	}
	ref, err := s.n.disk.append(stateMark(tagAllReplicatedBut, s.id, open))
	if err != nil {
		return
	}
	old := o.marks.refs
	o.marks.refs = []store.Ref{ref}
	o.markState(tagSaved, saved)
	s.n.disk.remove(removal{refs: old})
}

// restoreState reads a mark at the start.
func (o *outbox) restoreState(tag metaTag, ref store.Ref, list []item.ID) {
	m := &o.marks
	m.refs = append(m.refs, ref)
	if tag == tagAllReplicatedBut {
		m.summarised, m.excepted = ref, nil
		for _, id := range list {
			put(&m.excepted, id, true)
		}
		for _, st := range o.space.allStranded() {
			if st.ref < ref && !m.excepted[st.item.ID] {
				put(&m.unplaced, st.item.ID, onEveryHost)
			}
		}
		return
	}
	known := onAnother
	if tag == tagReplicated {
		known = onEveryHost
	}
	for _, id := range list {
		if e := o.space.items[id]; e != nil { // An archived one's record says as much.
			e.copies = max(e.copies, known)
		} else if len(o.space.stranded) > 0 {
			put(&m.unplaced, id, max(m.unplaced[id], known))
		}
	}
}

// applyMarks gives one of this node's items what the summary says of it.
func (o *outbox) applyMarks(e *entry) {
	m := &o.marks
	if e.ref < m.summarised && !m.excepted[e.id] {
		e.copies = onEveryHost
	}
}
