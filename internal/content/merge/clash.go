package merge

import (
	"cmp"
	"slices"
	"strings"
)

// inOrder sorts the alterations of both sides by place. Of those at one place, what carries on
// the sentence before comes first, and what leads into the next one last.
func inOrder(all []*alteration) {
	rank := func(a *alteration) int {
		switch {
		case !a.opens():
			return 0
		case a.addsParagraphs():
			return 1
		case !a.closes():
			return 4
		case slices.Contains(a.wording(), paragraphEnd):
			return 3
		}
		return 2
	}
	slices.SortStableFunc(all, func(x, y *alteration) int {
		order := cmp.Or(x.start-y.start, x.end-y.end, rank(x)-rank(y))
		if order == 0 && x.by != y.by && x.addsParagraphs() && !x.deletes() && !y.deletes() {
			return byStructure(x, y)
		}
		return order
	})
}

// voidRepeats voids each alteration that the other side has made too, or has made and added to.
func (m *merger) voidRepeats() {
	for i, x := range m.all {
		for _, y := range m.all[i+1:] {
			if y.stretch != x.stretch {
				break
			} else if x.by == y.by || x.void || y.void || x.deletes() != y.deletes() {
				continue
			}
			short, long := y, x
			if len(x.wording()) < len(y.wording()) {
				short, long = x, y
			}
			if long.includes(short) {
				short.drop()
				long.repeated = len(short.wording()) == len(long.wording())
			}
		}
	}
}

// includes reports whether an alteration begins with a shorter one's wording, or adds its sentences among others.
func (a *alteration) includes(short *alteration) bool {
	n, adds := len(short.wording()), a.inserts() && a.isWhole() && short.isWhole()
	for place := a.now.start; place+n <= a.now.end; place++ {
		if (place == a.now.start || adds && a.by.between[place] && a.by.between[place+n]) && slices.Equal(short.wording(), a.by.tokens[place:place+n]) {
			return true
		}
	}
	return false
}

// drop voids an alteration. The passages that it would have brought stay where they were.
func (a *alteration) drop() {
	a.void = true
	for _, p := range a.with {
		if p.move != nil {
			p.move.undone = true
		}
	}
}

// touch reports whether an alteration touches a later one of the other side, with no word between them. It does unless:
//
//  1. both only delete;
//  2. one adds paragraphs between paragraphs that the other deletes, and still has what they stand under; or
//  3. a sentence ends between them, and neither has run on over that place.
func (m *merger) touch(x, y *alteration) bool {
	switch {
	case x.deletes() && y.deletes(): // 1
		return false
	case !x.inserts() && y.isOrphaned(x.by): // 2
		return true
	case y.start < x.end:
		return !x.deletes() || !y.addsParagraphs() || !x.opensParagraph() // 2
	case sharesSentence(x, y), m.shareNewParagraph(x, y):
		return true
	case x.end == y.start && y.addsParagraphs():
		return !x.closesParagraph()
	case x.end == y.start && x.inserts() && !x.addsParagraphs() && y.deletes() && y.opensParagraph() && slices.Contains(m.base.tokens[y.start:y.end], paragraphEnd):
		return true // It adds to a paragraph that is gone.
	}
	for place := x.end; place <= y.start; place++ { // 3
		if m.base.between[place] && (place > x.end || x.closes()) && (place < y.start || y.opens()) && !x.splits(y.by, place) && !y.splits(x.by, place) {
			return false
		}
	}
	return true
}

// sharesSentence reports whether two additions may be two states of one, so that keeping both would say things twice.
func sharesSentence(x, y *alteration) bool {
	seen := map[string]*alteration{}
	for _, a := range []*alteration{x, y} {
		start := a.now.start
		begins := func(place int) bool { return a.by.between[place] || a.by.tokens[place-1] == "." }
		for place := start + 1; place <= a.now.end; place++ {
			if !begins(place) {
				continue
			}
			if begins(start) && place-start >= minShared && a.by.from[start] == absent {
				sentence := strings.Join(a.by.tokens[start:place], " ")
				if seen[sentence] == x && a == y {
					return true
				}
				seen[sentence] = a
			}
			start = place
		}
	}
	return false
}

// shareNewParagraph reports whether both add a paragraph, however short, that is no line which the text repeats.
func (m *merger) shareNewParagraph(x, y *alteration) bool {
	if x.stretch != y.stretch || !x.addsParagraphs() || !y.addsParagraphs() {
		return false
	}
	added := func(a *alteration) []string { return strings.Split(strings.Join(a.wording(), " "), paragraphEnd) }
	ofY := count(added(y))
	return slices.ContainsFunc(added(x), func(paragraph string) bool {
		paragraph = strings.TrimSpace(paragraph)
		return isWord(paragraph) && ofY[paragraph] > 0 && !slices.Contains(m.base.wordings(m.base.paragraphs()), paragraph)
	})
}

// keepsApart reports whether edits on the two sides of a token do not touch. It is a word, the wall of a table's cell, or the end of a tick box.
func keepsApart(token string) bool { return isWord(token) || token == "|" || token == "]" }

// clashes returns the runs of alterations that touch each other. All those in a tied stretch do.
func (m *merger) clashes() (groups [][]*alteration) {
	tied := m.tied
	live := slices.DeleteFunc(slices.Clone(m.all), func(a *alteration) bool { return a.void })
	isTied := func(a *alteration) bool { return tied.start < tied.end && a.start <= tied.end && tied.start <= a.end }
	lastTied := -1
	for i, a := range live {
		if isTied(a) {
			lastTied = i
		}
	}
	first, last := 0, -1
	for i, x := range live {
		if i > last {
			first = i
		}
		if last = max(last, i); isTied(x) {
			last = max(last, lastTied)
		}
		reach := x.end
		for reach < len(m.base.tokens) && !keepsApart(m.base.tokens[reach]) {
			reach++
		}
		for n := i + 1; n < len(live) && live[n].start <= reach; n++ {
			if live[n].by != x.by && m.touch(x, live[n]) {
				last = max(last, n)
			}
		}
		if i == last && slices.ContainsFunc(live[first:i], func(a *alteration) bool { return a.by != x.by }) {
			groups = append(groups, live[first:i+1])
		}
	}
	return groups
}

// decide gives a passage the wording of one side: that which undoes least of the other's deletions, or else the favoured one.
func (m *merger) decide(group []*alteration) {
	var undone [2][]int
	var harm [2]int
	for side := range 2 {
		undone[side], harm[side] = m.undoneBy(side, group)
	}
	winner := m.favoured
	if !m.Firm && harm[1-winner] < harm[winner] {
		winner = 1 - winner
	}
	loser := m.sides[1-winner]
	isName := func(token int) bool { return !m.Verbatim && m.exposure(token, loser) != NoName }
	// Either wording would undo a deletion.
	bothUndo := !m.Firm && !m.Verbatim && len(undone[0]) > 0 && len(undone[1]) > 0 && m.isCutBesideEdit(group)
	meetsName := slices.ContainsFunc(undone[winner], isName) || !m.Verbatim && len(undone[winner]) > 0 && slices.ContainsFunc(group, m.correctsName)
	if bothUndo || !m.Firm && meetsName && m.canMix(group) {
		m.lost = [2]bool{true, true}
		for _, a := range group {
			a.clashed, a.marked = true, !bothUndo
		}
		return
	}
	m.lost[loser.side] = true
	for _, a := range group {
		if a.clashed = true; a.by == loser && !a.repeated {
			a.drop()
		}
	}
	for _, a := range group {
		if a.by != loser {
			continue
		}
		kept := within(undone[winner], a.stretch)
		if a.void && slices.ContainsFunc(kept, isName) && m.putIn(a, group) {
			m.lost[winner] = true
			continue
		}
		for _, token := range kept {
			if m.spared[token] = a.takesOut(token); isName(token) || m.Strict && !m.Verbatim && m.spared[token] {
				m.blanked[token], m.lost[winner] = true, true
			} else {
				m.Undoes = true
			}
		}
	}
}

// within returns those of some tokens, which are in order, that a stretch has.
func within(tokens []int, s stretch) []int {
	takeUpTo(&tokens, s.start)
	return takeUpTo(&tokens, s.end)
}

// takesOut reports whether a word that an alteration replaces may have told something, which its own wording does not.
func (a *alteration) takesOut(token int) bool {
	old := a.by.base.wordAt(token)
	if token-a.start < len(a.with) {
		if p := a.with[token-a.start]; p.move == nil && a.by.wordAt(p.token).respells(old) {
			return false
		}
	}
	return !old.isGrammar()
}

// isCutBesideEdit reports whether one side of a clash only deletes, and only words that the other has left alone.
func (m *merger) isCutBesideEdit(group []*alteration) bool {
	var types [2]bool
	for _, a := range group {
		types[a.by.side] = types[a.by.side] || !a.deletes()
	}
	return types[0] != types[1] && m.tied == (stretch{}) && !overlaps(group)
}

// undoneBy returns the words of the base that a side's wording of a passage keeps and the other side deleted.
// The harm is 0 if that wording has no word which the other's lost, and otherwise grows with their [Exposure].
func (m *merger) undoneBy(side int, group []*alteration) (kept []int, harm int) {
	other, gone, retyped := m.sides[1-side], map[string]Exposure{}, map[string]bool{}
	for _, a := range group {
		for _, token := range a.wording() {
			retyped[token] = retyped[token] || a.by == other
		}
	}
	for _, a := range group {
		for i := a.start; i < a.end && a.by == other; i++ {
			if token := m.base.tokens[i]; isWord(token) && !retyped[token] {
				if gone[token] = m.exposure(i, other); m.sides[side].to[i] != absent {
					kept, harm = append(kept, i), max(harm, 1+int(gone[token]))
				}
			}
		}
	}
	for _, a := range group {
		for _, token := range a.wording() {
			if exposure, is := gone[token]; is && a.by != other {
				harm = max(harm, 1+int(exposure))
			}
		}
	}
	return kept, harm
}

// exposure returns that of a word of the base which a side has deleted.
func (m *merger) exposure(token int, by *revision) Exposure {
	switch w := m.base.wordAt(token); {
	case w.form == asName:
		return Name
	case w.form == opening && !w.slight() && !w.isGrammar() && !by.has(w.text):
		return PerhapsName
	}
	return NoName
}

func (r *revision) has(word string) bool {
	if r.vocabulary == nil {
		r.vocabulary = countWords(r.text)
	}
	return r.vocabulary[word] > 0
}

// undoTornMoves leaves a passage where it was if the other side has run it together with a neighbour.
func (m *merger) undoTornMoves() {
	for _, r := range m.sides {
		if len(r.moves) == 0 {
			continue
		}
		// tears has the places that an alteration of the other side has run over, for sentences and for paragraphs.
		tears := map[bool]map[int]bool{false: {}, true: {}}
		for _, a := range m.sides[1-r.side].alterations {
			for place := a.start + 1; place <= a.end && !a.void; place++ {
				inside := place < a.end
				tears[false][place] = !a.closes() || inside && (!a.deletes() || !a.opens())
				tears[true][place] = !a.closesParagraph() || inside && (!a.deletes() || !a.opensParagraph())
			}
		}
		for _, moved := range r.moves {
			if torn := tears[moved.paragraphs]; !moved.undone && (torn[moved.start] || torn[moved.end]) {
				moved.undone, m.lost[r.side], m.torn = true, true, true
			}
		}
	}
}
