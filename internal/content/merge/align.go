package merge

import (
	"slices"
	"strconv"
)

// revision is what one side has done to the base: the passages that it moved, and what it altered in them and elsewhere.
type revision struct {
	*tokenized
	base *tokenized
	side int
	// from has the token of the base that each token is, and to the reverse. Either is absent for one that was typed or deleted.
	from, to    []int
	moves       []*move
	alterations []*alteration
	// wasIn and isIn have the innermost move of each token of the base and of this side, or nil.
	wasIn, isIn []*move
	// vocabulary counts its words. It is nil until it is needed.
	vocabulary map[string]int
}

const absent = -1

// move is some whole paragraphs or sentences that a side has put elsewhere.
type move struct {
	// The stretch is in the base, and now in the side.
	stretch
	now        stretch
	side       int
	paragraphs bool
	// outOf and within are the moved paragraphs that it has been taken from and put in, or nil.
	outOf, within *move
	// undone is set if the passage stays where it was.
	undone bool
}

// piece is a token that a side typed, or a passage that it moved there.
type piece struct {
	token int
	move  *move
}

// alteration replaces a stretch of the base, which may be empty.
type alteration struct {
	stretch
	with []piece
	by   *revision
	// within is the move of that side in whose passage it is, or nil.
	within *move
	// follows is the other side's move that it goes with, though it is not inside that, or nil.
	follows *move
	// now is the stretch of the side that has taken its place.
	now stretch
	// void is set if it is not applied, held if what it typed is left out, and clashed if it touches one of the other side's.
	void, held, clashed bool
	// marked is set if its sentence needs a second look, whatever else has changed there.
	marked bool
	// repeated is set if it stands for the same one of the other side's.
	repeated bool
}

func (a *alteration) inserts() bool { return a.start == a.end }
func (a *alteration) deletes() bool { return len(a.with) == 0 }

// opens reports whether its wording begins a sentence, and closes whether a sentence begins after it.
func (a *alteration) opens() bool  { return a.by.between[a.now.start] }
func (a *alteration) closes() bool { return a.by.between[a.now.end] }

func (a *alteration) opensParagraph() bool  { return a.by.opensParagraph(a.now.start) }
func (a *alteration) closesParagraph() bool { return a.by.opensParagraph(a.now.end) }

// isWhole reports whether it adds and takes out only whole sentences.
func (a *alteration) isWhole() bool {
	return a.opens() && a.closes() && a.by.base.between[a.start] && a.by.base.between[a.end]
}

func (a *alteration) addsParagraphs() bool {
	return a.inserts() && a.opensParagraph() && a.closesParagraph()
}

func (a *alteration) wording() []string { return a.by.tokens[a.now.start:a.now.end] }

// revisionOf compares a side with the base. Without withMoves, a move is a deletion and an addition.
func revisionOf(base, text *tokenized, side int, withMoves bool) *revision {
	r := &revision{
		tokenized: text, base: base, side: side, wasIn: make([]*move, len(base.tokens)), isIn: make([]*move, len(text.tokens)),
		from: slices.Repeat([]int{absent}, len(text.tokens)), to: slices.Repeat([]int{absent}, len(base.tokens)),
	}
	if withMoves {
		r.addMoves(outOfOrder(counterparts(base, text, (*tokenized).paragraphs)), true)
	}
	sentences := counterparts(base, text, (*tokenized).sentences)
	if withMoves {
		var strays []counterpart
		together := map[*move][]counterpart{}
		for _, c := range sentences {
			if m := r.wasIn[c.old.start]; m == r.isIn[c.now.start] {
				together[m] = append(together[m], c)
			} else {
				strays = append(strays, c)
			}
		}
		for _, list := range together {
			strays = append(strays, outOfOrder(list)...)
		}
		r.addMoves(strays, false)
	}
	for _, p := range r.parts(sentences) {
		r.match(p)
		r.findAlterations(p)
	}
	return r
}

// counterpart is a paragraph or a sentence of the base, and what it has become.
type counterpart struct {
	old, now stretch
	same     bool
	// sure is set if they are so alike, and so unlike all else, that their places do not matter.
	sure bool
}

// counterparts returns them in the side's order.
func counterparts(base, side *tokenized, units func(*tokenized) []stretch) (found []counterpart) {
	old, now := units(base), units(side)
	oldTexts, nowTexts := base.wordings(old), side.wordings(now)
	inBase, inSide, traced := count(oldTexts), count(nowTexts), proseFrom(nowTexts)
	traced.trace(proseFrom(oldTexts), len(old))
	for i, p := range traced.list {
		if p.id < len(old) && p.share >= minRewording {
			was := oldTexts[p.id]
			found = append(found, counterpart{old[p.id], now[i], was == p.text, p.share >= minMoved && inBase[was] == 1 && inSide[p.text] == 1})
		}
	}
	return found
}

// byOrder parts the longest run of counterparts that are in the base's order from the others.
func byOrder(all []counterpart) (run, others []counterpart) {
	var sorted []int
	var before, after []string
	for _, c := range all {
		sorted, after = append(sorted, c.old.start), append(after, strconv.Itoa(c.old.start))
	}
	slices.Sort(sorted)
	for _, start := range sorted {
		before = append(before, strconv.Itoa(start))
	}
	pins := anchors(before, after)
	for i, c := range all {
		if len(pins) > 0 && pins[0].b == i {
			run, pins = append(run, c), pins[1:]
		} else {
			others = append(others, c)
		}
	}
	return run, others
}

func outOfOrder(all []counterpart) []counterpart {
	_, others := byOrder(all)
	return others
}

// addMoves makes one move of each run of counterparts that have stayed together.
func (r *revision) addMoves(moved []counterpart, paragraphs bool) {
	slices.SortFunc(moved, func(x, y counterpart) int { return x.now.start - y.now.start })
	var last *move
	for _, c := range moved {
		if !c.sure {
			continue
		}
		if last == nil || last.end != c.old.start || last.now.end != c.now.start {
			last = &move{stretch: c.old, now: c.now, side: r.side, paragraphs: paragraphs, outOf: r.wasIn[c.old.start], within: r.isIn[c.now.start]}
			r.moves = append(r.moves, last)
		}
		last.end, last.now.end = c.old.end, c.now.end
		for i := c.old.start; i < c.old.end; i++ {
			r.wasIn[i] = last
		}
		for i := c.now.start; i < c.now.end; i++ {
			r.isIn[i] = last
		}
	}
}

// part is a moved passage, or all that has not moved: its tokens in the base and in the side, and its sentences that have counterparts.
type part struct {
	move      *move
	old, now  []int
	sentences []counterpart
	// arrivals are the moves into it, in order.
	arrivals []*move
}

func (r *revision) parts(sentences []counterpart) []*part {
	all, of := []*part{{old: make([]int, 0, len(r.to)), now: make([]int, 0, len(r.from))}}, map[*move]*part{}
	of[nil] = all[0]
	for _, m := range r.moves {
		of[m] = &part{move: m}
		all = append(all, of[m])
	}
	for _, m := range slices.SortedFunc(slices.Values(r.moves), func(x, y *move) int { return x.now.start - y.now.start }) {
		of[m.within].arrivals = append(of[m.within].arrivals, m)
	}
	for i, m := range r.wasIn {
		of[m].old = append(of[m].old, i)
	}
	for i, m := range r.isIn {
		of[m].now = append(of[m].now, i)
	}
	for _, c := range sentences {
		if m := r.wasIn[c.old.start]; m == r.isIn[c.now.start] {
			of[m].sentences = append(of[m].sentences, c)
		}
	}
	return all
}

// match fills in from and to for a part. Between the sentences that are unchanged, it compares each with its rewording,
// unless a comparison of them all at once keeps more words, as it does where sentences were split or run together.
func (r *revision) match(p *part) {
	run, _ := byOrder(p.sentences)
	old, now, reworded := p.old, p.now, []counterpart(nil)
	for _, c := range append(run, counterpart{old: stretch{len(r.to), len(r.to)}, now: stretch{len(r.from), len(r.from)}, same: true}) {
		if !c.same {
			reworded = append(reworded, c)
			continue
		}
		before, after := takeUpTo(&old, c.old.start), takeUpTo(&now, c.now.start)
		kept := r.keptBySentence(before, after, reworded)
		if len(reworded) > 0 {
			if atOnce := r.kept(before, after); r.countWords(atOnce) > r.countWords(kept)+1 {
				kept = atOnce
			}
		}
		was, is := takeUpTo(&old, c.old.end), takeUpTo(&now, c.now.end)
		if slices.EqualFunc(was, is, func(a, b int) bool { return r.base.tokens[a] == r.tokens[b] }) { // So are nearly all of a long text's.
			for i := range was {
				r.to[was[i]], r.from[is[i]] = is[i], was[i]
			}
		} else {
			kept = append(kept, r.kept(was, is)...)
		}
		for _, k := range kept {
			r.to[k.a], r.from[k.b] = k.b, k.a
		}
		reworded = nil
	}
}

// takeUpTo removes from some tokens those before a place, and returns them.
func takeUpTo(tokens *[]int, place int) (taken []int) {
	n := 0
	for n < len(*tokens) && (*tokens)[n] < place {
		n++
	}
	taken, *tokens = (*tokens)[:n], (*tokens)[n:]
	return taken
}

func (r *revision) keptBySentence(old, now []int, reworded []counterpart) (kept []pin) {
	for _, c := range reworded {
		kept = append(kept, r.keptBetween(takeUpTo(&old, c.old.start), takeUpTo(&now, c.now.start))...)
		kept = append(kept, r.kept(takeUpTo(&old, c.old.end), takeUpTo(&now, c.now.end))...)
	}
	return append(kept, r.keptBetween(old, now)...)
}

// keptBetween is [revision.kept] for what lies between two sentences. It compares the rest of the first one's paragraph,
// the start of the second one's, and the paragraphs between them, each by itself.
func (r *revision) keptBetween(old, now []int) (kept []pin) {
	if len(old) == 0 || len(now) == 0 {
		return nil
	}
	oldEnds, nowEnds := r.base.paragraphEnds(old), r.paragraphEnds(now)
	if !r.base.opensParagraph(old[0]) || !r.opensParagraph(now[0]) {
		if len(oldEnds) == 0 || len(nowEnds) == 0 {
			return r.kept(old, now)
		}
		kept = r.kept(takeUpTo(&old, oldEnds[0]+1), takeUpTo(&now, nowEnds[0]+1))
	}
	after := func(ends []int) int { return slices.Max(append(ends, absent)) + 1 }
	kept = append(kept, r.kept(takeUpTo(&old, after(oldEnds)), takeUpTo(&now, after(nowEnds)))...)
	return append(kept, r.kept(old, now)...)
}

// kept returns those of some tokens of the base that are among some of the side's.
func (r *revision) kept(old, now []int) (kept []pin) {
	texts := func(l *tokenized, indexes []int) []string {
		list := make([]string, len(indexes))
		for i, index := range indexes {
			list[i] = l.tokens[index]
		}
		return list
	}
	from, to := 0, 0
	for _, c := range append(changes(texts(r.base, old), texts(r.tokenized, now)), change{start: len(old)}) {
		for ; from < c.start; from, to = from+1, to+1 {
			kept = append(kept, pin{old[from], now[to]})
		}
		from, to = c.end, to+len(c.with)
	}
	return kept
}

func (r *revision) countWords(kept []pin) (n int) {
	for _, k := range kept {
		if isWord(r.tokens[k.b]) {
			n++
		}
	}
	return n
}

// findAlterations finds what lies between each two tokens of a part that were kept.
func (r *revision) findAlterations(p *part) {
	was, is := stretch{0, len(r.to)}, stretch{0, len(r.from)}
	if p.move != nil {
		was, is = p.move.stretch, p.move.now
	}
	old, arrivals, last := p.old, p.arrivals, pin{was.start - 1, is.start - 1}
	var with []piece
	for i := is.start; i <= is.end; i++ {
		next := pin{was.end, i}
		switch {
		case i == is.end:
		case len(arrivals) > 0 && arrivals[0].now.start == i:
			with, i, arrivals = append(with, piece{move: arrivals[0]}), arrivals[0].now.end-1, arrivals[1:]
			continue
		case r.from[i] == absent:
			with = append(with, piece{token: i})
			continue
		default:
			next.a = r.from[i]
		}
		if gone := takeUpTo(&old, next.a); len(gone)+len(with) > 0 {
			a := alteration{stretch: stretch{last.a + 1, last.a + 1}, with: with, by: r, within: p.move, now: stretch{last.b + 1, i}}
			if a.opensParagraph() { // A passage that has moved away may lie between the two.
				a.stretch = stretch{next.a, next.a}
			}
			r.addAlteration(a, gone)
		}
		old, with, last = old[min(1, len(old)):], nil, next
	}
}

// addAlteration makes one of each run of the tokens that are gone. A passage that has only been moved there replaces nothing.
func (r *revision) addAlteration(a alteration, gone []int) {
	if len(gone) == 0 || !a.deletes() && !slices.ContainsFunc(a.with, func(p piece) bool { return p.move == nil }) {
		if len(gone) > 0 {
			a.stretch = stretch{gone[0], gone[0]}
		}
		r.alterations = append(r.alterations, new(a))
		a.with, a.now.start = nil, a.now.end
	}
	for len(gone) > 0 {
		n := 1
		for n < len(gone) && gone[n] == gone[0]+n {
			n++
		}
		a.stretch = stretch{gone[0], gone[0] + n}
		r.alterations = append(r.alterations, new(a))
		a.with, a.now.start, gone = nil, a.now.end, gone[n:]
	}
}
