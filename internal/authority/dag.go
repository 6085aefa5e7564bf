package authority

import (
	"cmp"
	"slices"

	"harborline/internal/codec"
)

// dag holds a space's records in the order of their addition, and answers
// questions about which lies in the past of which.
//
// A record is added after its whole past, and mostly by a peer that had seen
// nearly everything. So its past is a few runs of positions, usually one, and
// storing those makes reachability a comparison. Where long branches interleave,
// a record stores its parents instead, and questions walk back to records that
// have runs. Memory stays linear whatever the shape.
type dag struct {
	nodes     []node
	positions map[RecordID]position
	tips      []position // the heads, and some that no longer are
	headCount int
	heads     []RecordID // cache; nil when stale
	search    uint32     // counts walks through scattered records
}

// position is a record's place in the order of addition.
type position = int32

type node struct {
	record    *Record
	form      any      // *grant, *cut or *enrolment
	past      view     // the record and its past; nil if that is too scattered
	scattered *scatter // set when past is nil
	height    int32    // the longest path to the genesis
	cited     bool     // some record names it
}

type scatter struct {
	parents []position
	search  uint32 // the last walk that reached it
}

// view is a set of positions that is closed under "is in the past of", as
// ascending runs with gaps between them.
type view []span

// span is the positions from start up to but not including end.
type span struct{ start, end position }

func (v view) has(at position) bool {
	_, found := slices.BinarySearchFunc(v, at, func(s span, at position) int {
		if at >= s.end {
			return -1
		}
		return max(0, cmp.Compare(s.start, at))
	})
	return found
}

// prefix returns the first position outside v.
func (v view) prefix() position {
	if len(v) == 0 {
		return 0
	}
	return v[0].end
}

// merged sorts and joins runs in place.
func (v view) merged() view {
	slices.SortFunc(v, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	out := v[:0]
	for _, s := range v {
		if last := len(out) - 1; last >= 0 && s.start <= out[last].end {
			out[last].end = max(out[last].end, s.end)
		} else {
			out = append(out, s)
		}
	}
	return out
}

func (d *dag) next() position { return position(len(d.nodes)) }

func (d *dag) append(r *Record, parents []position, form any) position {
	at, n := d.next(), node{record: r, form: form}
	scattered := false
	for _, p := range parents {
		parent := &d.nodes[p]
		n.height = max(n.height, parent.height+1)
		scattered = scattered || parent.past == nil
		if !parent.cited {
			parent.cited = true
			d.headCount--
		}
	}
	switch {
	case d.headCount == 0:
		n.past = view{{0, at + 1}}
	case !scattered || at%remeasureEvery == 0:
		if past := append(slices.Clip(d.pastOf(parents...)), span{at, at + 1}).merged(); len(past) <= maxSpans {
			n.past = slices.Clone(past)
		}
	}
	if n.past == nil {
		n.scattered = &scatter{parents: slices.Clone(parents)}
	}
	d.nodes = append(d.nodes, n)
	d.positions[r.id] = at

	d.headCount++
	d.tips, d.heads = append(d.tips, at), nil
	if len(d.tips) > 2*d.headCount {
		d.pruneTips()
	}
	return at
}

func (d *dag) pruneTips() {
	d.tips = slices.DeleteFunc(d.tips, func(at position) bool { return d.nodes[at].cited })
}

// pastOf returns the given records and their past. The caller must not change
// the result.
func (d *dag) pastOf(tops ...position) view {
	if len(tops) == 1 && d.nodes[tops[0]].past != nil {
		return d.nodes[tops[0]].past
	}
	d.search++
	var runs view
	for stack := slices.Clone(tops); len(stack) > 0; {
		at := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		switch n := &d.nodes[at]; {
		case len(n.past) == 1 && len(runs) > 0 && runs[0].start == 0:
			runs[0].end = max(runs[0].end, n.past[0].end)
		case n.past != nil:
			runs = append(runs, n.past...)
		case n.scattered.search != d.search:
			n.scattered.search = d.search
			runs = append(runs, span{at, at + 1})
			stack = append(stack, n.scattered.parents...)
		}
	}
	return runs.merged()
}

// follows returns a test of whether a record is among marks or has one in its
// past. Asking it about every record costs one pass over them in all.
func (d *dag) follows(marks []position) func(position) bool {
	if len(marks) == 0 {
		return func(position) bool { return false }
	}
	slices.Sort(marks)
	marked := func(s span) bool {
		i, _ := slices.BinarySearch(marks, s.start)
		return i < len(marks) && marks[i] < s.end
	}
	var known, found bitset
	var test func(position) bool
	test = func(at position) bool {
		n := &d.nodes[at]
		if n.past != nil {
			return slices.ContainsFunc(n.past, marked)
		}
		if !known.has(at) {
			if known.add(at); marked(span{at, at + 1}) || slices.ContainsFunc(n.scattered.parents, test) {
				found.add(at)
			}
		}
		return found.has(at)
	}
	return test
}

// viewOf returns the past of the held ones of ids, and whether all are held.
func (d *dag) viewOf(ids []RecordID) (view, bool) {
	tops := make([]position, 0, 8)
	for _, id := range ids {
		if at, held := d.positions[id]; held {
			tops = append(tops, at)
		}
	}
	return d.pastOf(tops...), len(tops) == len(ids)
}

// compareAge orders records alike on every peer, each after those in its past.
func (d *dag) compareAge(a, b position) int {
	if order := cmp.Compare(d.nodes[a].height, d.nodes[b].height); order != 0 {
		return order
	}
	return codec.CompareIDs(d.nodes[a].record.id, d.nodes[b].record.id)
}

// Len returns the number of records.
func (d *dag) Len() int { return len(d.nodes) }

// At returns the i'th record added, from 0. A record comes after its whole past.
func (d *dag) At(i int) *Record { return d.nodes[i].record }

// Has reports whether a record is held.
func (d *dag) Has(id RecordID) bool {
	_, held := d.positions[id]
	return held
}

// Position returns the i for which At gives this record.
func (d *dag) Position(id RecordID) (int, bool) {
	at, held := d.positions[id]
	return int(at), held
}

// Record returns a held record, or nil.
func (d *dag) Record(id RecordID) *Record {
	if at, held := d.positions[id]; held {
		return d.nodes[at].record
	}
	return nil
}

// Heads returns the records that no other names, in order. Two graphs with equal
// heads hold the same records.
func (d *dag) Heads() []RecordID {
	if d.heads == nil {
		d.pruneTips()
		d.heads = codec.SortIDs(d.idsAt(d.tips))
	}
	return d.heads
}

func (d *dag) idsAt(positions []position) []RecordID {
	ids := make([]RecordID, len(positions))
	for i, at := range positions {
		ids[i] = d.nodes[at].record.id
	}
	return ids
}

// Covers reports whether id is among heads or in their past. Heads that are not
// held count for nothing.
func (d *dag) Covers(heads []RecordID, id RecordID) bool {
	at, held := d.positions[id]
	if !held {
		return false
	}
	past, _ := d.viewOf(heads)
	return past.has(at)
}

// Missing returns, in ascending order, the positions of the records that a peer
// holding known and its past lacks. IDs that are not held count for nothing.
func (d *dag) Missing(known []RecordID) []int {
	past, _ := d.viewOf(known)
	var missing []int
	at := position(0)
	for i := 0; i <= len(past); i++ {
		held := span{d.next(), d.next()}
		if i < len(past) {
			held = past[i]
		}
		for ; at < held.start; at++ {
			missing = append(missing, int(at))
		}
		at = held.end
	}
	return missing
}
