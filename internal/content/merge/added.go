package merge

import "slices"

// placeAddedSentences deals with the sentences that one side added at a place which the other has changed:
//
//  1. If their paragraph has moved away sentence by sentence, they follow the one that was beside them, and are marked. If that was deleted, they lose as in a clash.
//  2. They are marked if the word before the stop that they follow is new, since no list has every abbreviation.
func (m *merger) placeAddedSentences() {
	for _, a := range m.all {
		if a.void || a.clashed || a.repeated || !a.inserts() || !a.isWhole() || a.addsParagraphs() {
			continue
		}
		other := m.sides[1-a.by.side]
		if !slices.Contains(a.wording(), paragraphEnd) && other.hasScatteredParagraphAt(a.start) { // 1
			if a.follows, a.marked = other.moveBeside(a.start), true; a.follows == nil && (!m.Firm || a.by.side != m.favoured) {
				a.drop()
				m.lost[a.by.side] = true
			}
		} else if other.hasTypedBeforeStop(a.start) { // 2
			a.marked = true
		}
	}
}

// hasScatteredParagraphAt reports whether some words of a paragraph of the base have been moved out of it, and all the others deleted.
func (r *revision) hasScatteredParagraphAt(place int) (scattered bool) {
	for _, way := range []struct{ from, step int }{{place - 1, -1}, {place, 1}} {
		for i := way.from; 0 <= i && i < len(r.to) && r.base.tokens[i] != paragraphEnd; i += way.step {
			if r.movesSentenceOf(i) {
				scattered = true
			} else if r.to[i] != absent && isWord(r.base.tokens[i]) {
				return false
			}
		}
	}
	return scattered
}

func (r *revision) movesSentenceOf(token int) bool {
	moved := r.wasIn[token]
	return moved != nil && !moved.paragraphs && !moved.undone && r.base.tokens[token] != paragraphEnd
}

// moveBeside returns the moved sentences that end at a place of the base, or else those that begin there, or nil.
func (r *revision) moveBeside(place int) *move {
	for _, i := range []int{place - 1, place} {
		if 0 <= i && i < len(r.to) && r.movesSentenceOf(i) {
			return r.wasIn[i]
		}
	}
	return nil
}

// hasTypedBeforeStop reports whether the side has typed the word before a full stop that ends at a place of the base, and its paragraph goes on.
func (r *revision) hasTypedBeforeStop(place int) bool {
	if place == 0 || r.base.tokens[place-1] != "." {
		return false
	}
	stop := r.to[place-1]
	return stop > 0 && r.from[stop-1] == absent && isWord(r.tokens[stop-1]) && r.tokens[stop+1] != paragraphEnd
}
