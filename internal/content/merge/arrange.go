package merge

import "slices"

// node is a token of the result. One with no text only shows where an alteration was applied.
type node struct {
	text string
	// in has its index in each side and then in the base, or absent.
	in [3]int
	// of is the alteration that it comes from, as an index of all, or absent.
	of     int
	spared bool
}

const inBase = 2

var nowhere = [3]int{absent, absent, absent}

// arranger puts the tokens of a merge in order. Each token and each alteration goes with the smallest moved passage that has it.
type arranger struct {
	*merger
	// owner has that passage for each token of the base, and at has the alterations at each place, by their indexes.
	owner []*move
	at    map[int][]int
	// index has the index of each alteration.
	index map[*alteration]int
	// deleted says of each token of the base whether an alteration takes it out.
	deleted []bool
	// placed are the moves that have been made.
	placed map[*move]bool
	order  []node
}

// arrange reports whether all moves could be made.
func (m *merger) arrange() (order []node, whole bool) {
	n := len(m.base.tokens)
	r := &arranger{merger: m, owner: make([]*move, n), deleted: make([]bool, n), at: map[int][]int{}, index: map[*alteration]int{}, placed: map[*move]bool{}}
	typed := 0
	for _, a := range m.all {
		typed += len(a.with)
	}
	r.order = make([]node, 0, n+typed+len(m.all))
	moves := slices.DeleteFunc(slices.Concat(m.sides[0].moves, m.sides[1].moves), func(moved *move) bool { return moved.undone })
	for _, moved := range moves {
		for i := moved.start; i < moved.end; i++ {
			r.owner[i] = smaller(r.owner[i], moved)
		}
	}
	for i, a := range m.all {
		if r.index[a] = i; a.void {
			continue
		}
		r.at[a.start] = append(r.at[a.start], i)
		for token := a.start; token < a.end; token++ {
			r.deleted[token] = true
		}
	}
	r.passage(nil, stretch{0, n})
	return r.order, len(r.placed) == len(moves)
}

// smaller returns the shorter of two moves, or the first side's if they are as long. Either may be nil.
func smaller(x, y *move) *move {
	if x == nil || y != nil && (y.end-y.start < x.end-x.start || y.end-y.start == x.end-x.start && y.side < x.side) {
		return y
	}
	return x
}

// ownerOf returns the moved passage that an alteration goes with. At the edge of one, a whole sentence stays behind if sentences
// were moved, and so does a whole paragraph, unless what it stands under has moved.
func (r *arranger) ownerOf(a *alteration) (owner *move) {
	switch {
	case !a.inserts():
		return r.owner[a.start]
	case a.follows != nil:
		return a.follows
	case a.within != nil && !a.within.undone:
		owner = a.within
	}
	other := r.sides[1-a.by.side]
	for _, near := range other.wasIn[max(a.start-1, 0):min(a.start+1, len(other.wasIn))] {
		for moved := near; moved != nil; moved = moved.outOf {
			if !moved.undone && moved.takes(a) {
				owner = smaller(owner, moved)
			}
		}
	}
	return owner
}

func (m *move) takes(insertion *alteration) bool {
	switch insertion.start {
	case m.start:
		return !insertion.closes() || m.paragraphs && !insertion.addsParagraphs()
	case m.end:
		holder := insertion.holder()
		return !insertion.opens() || m.paragraphs && m.start <= holder && holder < m.end
	}
	return m.start < insertion.start && insertion.start < m.end
}

// passage adds what goes with a move, or with none.
func (r *arranger) passage(moved *move, within stretch) {
	for place := within.start; place <= within.end; place++ {
		for _, i := range r.at[place] {
			if r.ownerOf(r.all[i]) == moved {
				r.apply(i)
			}
		}
		if place == within.end || r.owner[place] != moved || r.deleted[place] {
			continue
		}
		n := node{r.base.tokens[place], [3]int{r.sides[0].to[place], r.sides[1].to[place], place}, absent, r.spared[place]}
		if r.blanked[place] {
			n.text, n.spared = Blank, false
		} else if s, has := r.standIns[place]; has {
			r.order, n = append(r.order, node{in: nowhere, of: r.index[s.of]}), r.typed(s.of, s.token)
		}
		r.order = append(r.order, n)
	}
}

func (r *arranger) apply(i int) {
	a := r.all[i]
	vanishes := a.held && a.inserts() && !a.isPartOfRewording()
	r.order = append(r.order, node{in: nowhere, of: i})
	for n, p := range a.with {
		if p.move != nil {
			if !p.move.undone && !r.placed[p.move] {
				r.placed[p.move] = true
				r.passage(p.move, p.move.stretch)
			}
			continue
		}
		switch {
		case vanishes:
		case n == len(a.with)-1 && a.by.tokens[p.token] == paragraphEnd: // It stays though the words are held.
			r.order = append(r.order, r.asTyped(a, p.token))
		default:
			r.order = append(r.order, r.typed(a, p.token))
		}
	}
}

// typed returns a token of an alteration's, or a [Blank] if that is held.
func (r *arranger) typed(a *alteration, token int) node {
	n := r.asTyped(a, token)
	if a.held {
		n.text, n.of = Blank, absent
	}
	return n
}

func (r *arranger) asTyped(a *alteration, token int) node {
	n := node{text: a.by.tokens[token], in: nowhere, of: r.index[a]}
	n.in[a.by.side] = token
	return n
}
