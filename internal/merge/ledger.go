package merge

import (
	"cmp"
	"math/big"
	"slices"
	"strings"
)

// step is one replayed version.
type step struct {
	version string
	index   int
	// past has a bit for the index of this step, and of each one behind it.
	past big.Int
}

func (s *step) saw(other *step) bool { return s.past.Bit(other.index) == 1 }

// cell is one token that someone typed. It keeps its identity and its place for good, shown or not.
type cell struct {
	text string
	run  *run
	// movedFrom is the cell that was first typed, if this one is a copy.
	movedFrom *cell
	// kept are the steps that typed it anew, in effect: only a cut that saw them removes it.
	kept []*step
	cuts []*cut
	// twins are the cuts that hid a copy of it.
	twins []*cut
	// before are the runs that replaced it, and after those that were typed behind it, in the order of the text.
	before, after []*run
}

func (c *cell) original() *cell { return cmp.Or(c.movedFrom, c) }

// cut is one step's removal of a stretch of cells.
type cut struct {
	by *step
	// twin is set if nobody deleted them: a merge showed two equal insertions as one.
	twin bool
}

// run is the cells that one step typed in one place.
type run struct {
	by    *step
	cells []*cell
	text  string
	// rank exceeds that of every run in the same place that its step saw.
	rank int
	// In its step's text it came between left and right, instead of replaced. The last run has no right.
	left, right *cell
	replaced    []*cell
	// cut is the removal of replaced.
	cut *cut
}

// ledger is every token of a history, in a tree. The order of two cells depends
// only on the steps that typed them, never on which others are present. So all
// peers put them in one order, whatever each has seen, and no merge moves a word.
type ledger struct {
	// start stands before the text.
	start cell
	steps []*step
	runs  []*run
	// size counts the cells of the runs.
	size int
}

// add records a version, which someone made from what the parents show together.
func (l *ledger) add(version string, parents []*step, tokens []string) *step {
	s := &step{version: version, index: len(l.steps)}
	s.past.SetBit(&s.past, s.index, 1)
	for _, parent := range parents {
		s.past.Or(&s.past, &parent.past)
	}
	shown := l.show(parents).adopt(s)
	l.steps = append(l.steps, s)
	var removed, typed []*cell
	for _, c := range changes(texts(shown), tokens) {
		r := newRun(s, c.with)
		r.left, r.replaced, r.cut = &l.start, slices.Clone(shown[c.start:c.end]), &cut{by: s}
		if c.start > 0 {
			r.left = shown[c.start-1]
		}
		if c.end < len(shown) {
			r.right = shown[c.end]
		}
		r.cut.remove(r.replaced)
		removed, typed = append(removed, r.replaced...), append(typed, r.cells...)
		switch {
		case len(c.with) == 0:
			continue
		case c.isInsertion():
			r.placeAfter(r.left)
		default:
			r.placeBefore(r.replaced[0])
		}
		l.runs, l.size = append(l.runs, r), l.size+len(r.cells)
	}
	if len(parents) > 1 {
		traceMoves(removed, typed)
		s.keepCopies(shown, removed)
	}
	return s
}

// traceMoves takes a token that a merge both removed and typed for one that it moved. A merge
// by a synced folder or by an older release may put words in another order than a replay does.
func traceMoves(removed, typed []*cell) {
	byText := map[string][]*cell{}
	for _, c := range removed {
		byText[c.text] = append(byText[c.text], c)
	}
	for _, c := range typed {
		if from := byText[c.text]; len(from) > 0 {
			c.movedFrom, byText[c.text] = from[0].original(), from[1:]
		}
	}
}

// keepCopies has s insist on the copy that it kept of a moved word. Two moves of
// one word leave two copies, and two merges that each kept another would leave none.
func (s *step) keepCopies(shown, removed []*cell) {
	gone, thinned := map[*cell]bool{}, map[*cell]bool{}
	for _, c := range removed {
		gone[c], thinned[c.original()] = true, true
	}
	for _, c := range shown {
		if thinned[c.original()] && !gone[c] {
			c.kept = append(c.kept, s)
		}
	}
}

func (c *cut) remove(cells []*cell) {
	for _, removed := range cells {
		removed.cuts = append(removed.cuts, c)
	}
}

func newRun(by *step, tokens []string) *run {
	// The text is a copy, or a run would keep its whole version in memory.
	r := &run{by: by, text: strings.Clone(join(tokens)), cells: make([]*cell, len(tokens))}
	cells, rest := make([]cell, len(tokens)), r.text
	for i, token := range tokens {
		cells[i], rest = cell{text: rest[:len(token)], run: r}, rest[len(token):]
		r.cells[i] = &cells[i]
	}
	return r
}

func (r *run) placeBefore(c *cell) { c.before = r.among(c.before, +1) }
func (r *run) placeAfter(c *cell)  { c.after = r.among(c.after, -1) }

// among adds r to the runs on one side of a cell, nearer to the cell than any
// that its step saw. Runs of one rank go in the order of their bytes.
func (r *run) among(runs []*run, towardCell int) []*run {
	for _, other := range runs {
		if r.by.saw(other.by) {
			r.rank = max(r.rank, other.rank+1)
		}
	}
	at, _ := slices.BinarySearchFunc(runs, r, func(a, b *run) int {
		return cmp.Or(towardCell*cmp.Compare(a.rank, b.rank), cmp.Compare(a.text, b.text), cmp.Compare(a.by.version, b.by.version))
	})
	return slices.Insert(runs, at, r)
}

// walk visits the cells of runs, and all that was typed around them, in the order of the text.
func walk(runs []*run, visit func(*cell)) {
	for _, r := range runs {
		for _, c := range r.cells {
			walk(c.before, visit)
			visit(c)
			walk(c.after, visit)
		}
	}
}

func texts(cells []*cell) []string {
	tokens := make([]string, len(cells))
	for i, c := range cells {
		tokens[i] = c.text
	}
	return tokens
}
