package merge

import "slices"

// headSet has a bit for each of the versions that are being merged.
type headSet uint64

// view is what some versions of a ledger show together.
//
//  1. A cell is shown until a step that saw it cuts it.
//  2. A cut gives way if someone who had not seen it typed inside it.
//  3. Equal insertions at one point are shown once, unless someone who had not seen that typed on.
//  4. Different insertions at one point are a conflict, as are two words that would run together. A space parts them.
type view struct {
	// seenBy gives, by a step's index, the heads that have it behind them.
	seenBy []headSet
	// disputed gives the runs that each cut gives way to.
	disputed map[*cut][]*run

	cells     []*cell
	conflicts int
	// What the view did beyond rule 1: cells that it shows again, hides, or puts a space before.
	restored []*cell
	twins    []twin
	spaced   map[*cell]bool
}

// twin is two equal insertions.
type twin struct{ shown, hidden []*cell }

// show takes at most maxHeads heads.
func (l *ledger) show(heads []*step) *view {
	v := &view{seenBy: make([]headSet, len(l.steps)), disputed: map[*cut][]*run{}, spaced: map[*cell]bool{}}
	for i, head := range heads {
		for _, s := range l.steps {
			if head.saw(s) {
				v.seenBy[s.index] |= 1 << i
			}
		}
	}
	for _, r := range l.runs {
		v.dispute(r)
	}
	present := make([]*cell, 0, l.size)
	walk(l.start.after, func(c *cell) {
		if v.has(c, nil) {
			present = append(present, c)
		} else if len(v.disputed) > 0 && v.has(c, v.disputed) {
			present, v.restored = append(present, c), append(v.restored, c)
		}
	})
	v.arrange(present)
	return v
}

func (v *view) heads(s *step) headSet { return v.seenBy[s.index] }

// apart reports whether two steps meet for the first time in this view.
func (v *view) apart(a, b *step) bool {
	return v.heads(a) != 0 && v.heads(b) != 0 && v.heads(a)&v.heads(b) == 0
}

// dispute finds the cuts that give way to a run (rules 2 and 3).
func (v *view) dispute(r *run) {
	note := func(c *cut) {
		if runs := v.disputed[c]; v.apart(c.by, r.by) && (runs == nil || runs[len(runs)-1] != r) {
			v.disputed[c] = append(runs, r)
		}
	}
	for _, c := range r.left.cuts {
		if c.twin || r.right != nil && slices.Contains(r.right.cuts, c) {
			note(c)
		}
	}
	for _, c := range r.left.twins {
		note(c)
	}
	for _, replaced := range r.replaced {
		for _, c := range slices.Concat(replaced.cuts, replaced.twins) {
			note(c)
		}
	}
}

// has applies rule 1, leaving out the disputed cuts. What a run replaced stays cut.
func (v *view) has(c *cell, disputed map[*cut][]*run) bool {
	stands := func(shown *step) bool {
		return v.heads(shown) != 0 && !slices.ContainsFunc(c.cuts, func(k *cut) bool {
			return v.heads(k.by) != 0 && k.by.saw(shown) &&
				!slices.ContainsFunc(disputed[k], func(r *run) bool { return !slices.Contains(c.cuts, r.cut) })
		})
	}
	return stands(c.run.by) || slices.ContainsFunc(c.kept, stands)
}

// arrange applies rules 3 and 4, to stretches of cells that the same heads have seen.
func (v *view) arrange(present []*cell) {
	var last []*cell
	v.cells = make([]*cell, 0, len(present))
	for len(present) > 0 {
		n := 1
		for n < len(present) && v.heads(present[n].run.by) == v.heads(present[0].run.by) {
			n++
		}
		next := present[:n]
		present = present[n:]
		if last != nil && v.apart(last[0].run.by, next[0].run.by) {
			if slices.Equal(texts(last), texts(next)) && asTyped(last) && asTyped(next) {
				v.twins = append(v.twins, twin{last, next})
				continue
			}
			v.conflicts++
			v.spaced[next[0]] = !endsBlank(last[len(last)-1].text) && startsWord(next[0].text)
		}
		v.cells, last = append(v.cells, next...), next
	}
	for i := 1; i < len(v.cells); i++ {
		if c := v.cells[i]; startsWord(v.cells[i-1].text) && startsWord(c.text) && !v.spaced[c] {
			v.spaced[c] = true
			v.conflicts++
		}
	}
	if len(v.restored) > 0 {
		v.conflicts++
	}
}

// asTyped reports whether cells are whole runs. What is left of two different insertions is equal only by chance.
func asTyped(cells []*cell) bool {
	present := map[*run]int{}
	for _, c := range cells {
		present[c.run]++
	}
	return !slices.ContainsFunc(cells, func(c *cell) bool { return present[c.run] < len(c.run.cells) })
}

func (v *view) result() Result {
	out := Result{Text: []byte{}, Conflicts: v.conflicts}
	for _, c := range v.cells {
		if v.spaced[c] {
			out.Text = append(out.Text, ' ')
		}
		out.Text = append(out.Text, c.text...)
	}
	return out
}

// adopt records what the view did as the work of s, which was made from it, and returns the cells that s began with.
func (v *view) adopt(s *step) []*cell {
	for _, c := range v.restored {
		c.kept = append(c.kept, s)
	}
	for _, t := range v.twins {
		hiding := &cut{by: s, twin: true}
		hiding.remove(t.hidden)
		for _, c := range t.shown {
			c.twins = append(c.twins, hiding)
		}
	}
	cells := make([]*cell, 0, len(v.cells)+len(v.spaced))
	for _, c := range v.cells {
		if v.spaced[c] {
			space := newRun(s, []string{" "})
			space.placeBefore(c)
			cells = append(cells, space.cells...)
		}
		cells = append(cells, c)
	}
	return cells
}
