package merge

import (
	"slices"
	"unicode"
	"unicode/utf8"
)

// What one side did to a sentence stands or falls together. Half of one rewording and half of another would say what nobody wrote.

// surelyBetween reports whether a place is between sentences, and not after what may be "Dr.", "vs." or "Yahoo!".
func (l *tokenized) surelyBetween(place int) bool {
	if !l.between[place] || place < 2 || l.opensParagraph(place) || l.tokens[place] == paragraphEnd {
		return l.between[place]
	}
	last, stop := l.tokens[place-2], l.tokens[place-1]
	mayBeShortened := unicode.IsUpper(firstRune(last)) || unicode.IsLower(firstRune(last)) && utf8.RuneCountInString(last) <= maxSlightOpening
	return !isASCII(stop) || !isStop(firstRune(stop)) || !mayBeShortened && !unicode.IsLower(firstRune(l.tokens[place]))
}

// titles come before a name, so their stops end no sentence.
var titles = VocabularyOf("dr mr mrs ms mx prof st fr rev sen rep gov gen col lt sgt capt det insp supt sr sra mme")

// splits reports whether an alteration inserts at a place where the other side may have made one sentence of two.
// That side has typed the word before the stop, which may be an abbreviation. It is a title or an initial, or the word after the stop has changed too.
func (a *alteration) splits(other *revision, place int) bool {
	if !a.inserts() || a.start != place || place == 0 || place == len(other.to) || other.to[place-1] == absent {
		return false
	}
	at := other.to[place-1] + 1
	if at < 2 || other.from[at-2] != absent || other.surelyBetween(at) {
		return false
	}
	last := other.tokens[at-2]
	return titles.Has(last) || utf8.RuneCountInString(last) == 1 || other.to[place] == absent
}

// around widens a stretch to whole sentences.
func (l *tokenized) around(s stretch) stretch {
	for !l.surelyBetween(s.start) {
		s.start--
	}
	for !l.surelyBetween(s.end) {
		s.end++
	}
	return s
}

// sentences returns those of the base that an alteration is in.
func (a *alteration) sentences() stretch {
	s := a.stretch
	if !a.deletes() && !a.by.surelyBetween(a.now.start) {
		s.start = max(s.start-1, 0)
	}
	if !a.deletes() && !a.by.surelyBetween(a.now.end) {
		s.end = min(s.end+1, len(a.by.base.tokens))
	}
	return a.by.base.around(s)
}

// standsApart reports whether an alteration only adds sentences: all typed, or all moved there.
func (a *alteration) standsApart() bool {
	return a.inserts() && a.isWhole() && !slices.ContainsFunc(a.with, func(p piece) bool { return (p.move == nil) != (a.with[0].move == nil) })
}

// isPartOfRewording reports whether an insertion is in a sentence that keeps other changes of its side. Without it, that would say what nobody wrote.
func (a *alteration) isPartOfRewording() bool {
	in := a.by.around(a.now)
	return !a.isWhole() && slices.ContainsFunc(a.by.alterations, func(other *alteration) bool {
		return !other.void && (!other.held || !other.inserts()) && other.now.start < in.end && in.start < other.now.end
	})
}

// leftBehind returns those of some alterations that take out the rest of a sentence, of which this one has brought a part.
func (a *alteration) leftBehind(all []*alteration) (left []*alteration) {
	for _, p := range a.with {
		if p.move == nil {
			continue
		}
		from := a.by.base.around(p.move.stretch)
		for _, other := range all {
			if other.within != p.move && other.start < from.end && from.start < other.end {
				left = append(left, other)
			}
		}
	}
	return left
}

// uniteOverlapping calls unite so that all the alterations whose stretches overlap are linked.
func uniteOverlapping(all []*alteration, of func(*alteration) stretch, unite func(x, y *alteration)) {
	stretches := map[*alteration]stretch{}
	for _, a := range all {
		stretches[a] = of(a)
	}
	var last *alteration
	end := 0
	for _, a := range slices.SortedStableFunc(slices.Values(all), func(x, y *alteration) int { return stretches[x].start - stretches[y].start }) {
		if s := stretches[a]; s.start < s.end {
			if s.start < end {
				unite(last, a)
			}
			last, end = a, max(end, s.end)
		}
	}
}

// inWholeSentences adds to each clash the other alterations inside its sentences, as the base or a side has them. Clashes that share a sentence become one.
func (m *merger) inWholeSentences(clashes [][]*alteration) (groups [][]*alteration) {
	if len(clashes) == 0 {
		return nil
	}
	leader := map[*alteration]*alteration{}
	find := func(a *alteration) *alteration {
		for leader[a] != nil {
			a = leader[a]
		}
		return a
	}
	unite := func(x, y *alteration) {
		if x, y = find(x), find(y); x != y {
			leader[y] = x
		}
	}
	for _, clash := range clashes {
		for _, a := range clash {
			unite(clash[0], a)
		}
	}
	live := slices.DeleteFunc(slices.Clone(m.all), func(a *alteration) bool { return a.void })
	parts := slices.DeleteFunc(slices.Clone(live), (*alteration).standsApart)
	uniteOverlapping(parts, (*alteration).sentences, unite)
	for _, side := range m.sides {
		own := slices.DeleteFunc(slices.Clone(parts), func(a *alteration) bool { return a.by != side })
		uniteOverlapping(own, func(a *alteration) stretch { return side.around(a.now) }, unite)
		for _, a := range own {
			for _, left := range a.leftBehind(own) {
				unite(a, left)
			}
		}
	}
	members := map[*alteration][]*alteration{}
	for _, a := range live {
		members[find(a)] = append(members[find(a)], a)
	}
	for _, clash := range clashes {
		if group := members[find(clash[0])]; group != nil {
			groups, members[find(clash[0])] = append(groups, group), nil
		}
	}
	return groups
}
