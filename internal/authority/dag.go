package authority

import (
	"cmp"
	"slices"

	"harborline/internal/base/codec"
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
	pages     [][]node // of nodesPerPage each but the last, so that growing copies little
	count     position
	positions map[RecordID]position
	tips      []position // the heads, and some that no longer are
	headCount int
	heads     []RecordID // cache; nil when stale
	search    uint32     // counts walks through scattered records

	// Items come in runs that cite the same heads, whose past never changes.
	recent struct {
		heads []RecordID
		past  view
	}
}

// position is a record's place in the order of addition.
type position = int32

type node struct {
	record *Record
	form   any     // a pointer to a workingForm
	prefix [1]span // the record and its past, unless it is on a branch
	branch *branch
	height int32 // the longest path to the genesis
	cited  bool  // some record names it
}

// branch belongs to a record that some earlier record is not in the past of.
type branch struct {
	past    view       // nil if that is too scattered
	parents []position // set when past is nil
	search  uint32     // the last walk that reached it
}

// past returns the record and its past, or nil if that is too scattered.
func (n *node) past() view {
	if n.branch == nil {
		return n.prefix[:]
	}
	return n.branch.past
}

// view is a set of positions that is closed under "is in the past of", as
// ascending runs with gaps between them.
type view []span

// span is the positions from start up to but not including end.
type span struct{ start, end position }

func (v view) has(at position) bool {
	if len(v) <= 1 {
		return at < v.prefix()
	}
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

func (d *dag) next() position { return d.count }

func (d *dag) node(at position) *node { return &d.pages[at/nodesPerPage][at%nodesPerPage] }

func (d *dag) push(n node) {
	if d.count%nodesPerPage == 0 {
		d.pages = append(d.pages, make([]node, 0, min(d.count, nodesPerPage)))
	}
	last := &d.pages[len(d.pages)-1]
	*last = append(*last, n)
	d.count++
}

func (d *dag) append(r *Record, parents []position, form any) position {
	at, n := d.next(), node{record: r, form: form}
	scattered := false
	for _, p := range parents {
		parent := d.node(p)
		n.height = max(n.height, parent.height+1)
		scattered = scattered || parent.past() == nil
		if !parent.cited {
			parent.cited = true
			d.headCount--
		}
	}
	switch {
	case d.headCount == 0:
		n.prefix[0] = span{0, at + 1}
	case !scattered || at%remeasureEvery == 0:
		if past := append(slices.Clip(d.pastOf(parents...)), span{at, at + 1}).merged(); len(past) <= maxSpans {
			n.branch = &branch{past: slices.Clone(past)}
			break
		}
		fallthrough
	default:
		n.branch = &branch{parents: slices.Clone(parents)}
	}
	d.push(n)
	d.positions[r.id] = at

	d.headCount++
	d.tips, d.heads = append(d.tips, at), nil
	if len(d.tips) > 2*d.headCount {
		d.pruneTips()
	}
	return at
}

func (d *dag) pruneTips() {
	d.tips = slices.DeleteFunc(d.tips, func(at position) bool { return d.node(at).cited })
}

// pastOf returns the given records and their past. The caller must not change
// the result.
func (d *dag) pastOf(tops ...position) view {
	if len(tops) == 1 && d.node(tops[0]).past() != nil {
		return d.node(tops[0]).past()
	}
	d.search++
	var runs view
	for stack := append(make([]position, 0, 16), tops...); len(stack) > 0; {
		at := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		switch n := d.node(at); {
		case len(n.past()) == 1 && len(runs) > 0 && runs[0].start == 0:
			runs[0].end = max(runs[0].end, n.past()[0].end)
		case n.past() != nil:
			runs = append(runs, n.past()...)
		case n.branch.search != d.search:
			n.branch.search = d.search
			runs = append(runs, span{at, at + 1})
			stack = append(stack, n.branch.parents...)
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
		n := d.node(at)
		if n.past() != nil {
			return slices.ContainsFunc(n.past(), marked)
		}
		if !known.has(at) {
			if known.add(at); marked(span{at, at + 1}) || slices.ContainsFunc(n.branch.parents, test) {
				found.add(at)
			}
		}
		return found.has(at)
	}
	return test
}

// viewOf returns the past of the held ones of ids, and whether all are held.
func (d *dag) viewOf(ids []RecordID) (view, bool) {
	if slices.Equal(ids, d.recent.heads) {
		return d.recent.past, true
	}
	tops := make([]position, 0, 8)
	for _, id := range ids {
		if at, held := d.positions[id]; held {
			tops = append(tops, at)
		}
	}
	past, held := d.pastOf(tops...), len(tops) == len(ids)
	if held && len(ids) <= maxRecentHeads {
		d.recent.heads, d.recent.past = append(d.recent.heads[:0], ids...), past
	}
	return past, held
}

// compareAge orders records alike on every peer, each after those in its past.
func (d *dag) compareAge(a, b position) int {
	if order := cmp.Compare(d.node(a).height, d.node(b).height); order != 0 {
		return order
	}
	return codec.CompareIDs(d.node(a).record.id, d.node(b).record.id)
}

// Len returns the number of records.
func (d *dag) Len() int { return int(d.count) }

// At returns the i'th record added, from 0. A record comes after its whole past.
func (d *dag) At(i int) *Record { return d.node(position(i)).record }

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
		return d.node(at).record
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
		ids[i] = d.node(at).record.id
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

// CoversAll is Covers for each of some IDs.
func (d *dag) CoversAll(heads, ids []RecordID) bool {
	return !slices.ContainsFunc(ids, func(id RecordID) bool { return !d.Covers(heads, id) })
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
