package merge

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// blend takes the changes of one text, theirs, into another, ours, a whole sentence at a time. So a clash costs only its own sentence.
//
//  1. A sentence that only one side cut or reworded is as that side has it, wherever either has moved it.
//  2. One that both changed clashes. So do all the changes to a stretch in which it is unsure where a sentence ends, or whose a repeated one is.
//  3. A sentence that they added follows the one that it follows in their text. It clashes if it may carry on a wording that we took out.
//
// Where they clash, ours stay. With yield, theirs are taken, and nothing else differs.
type blend struct {
	base, ours, theirs *prose
	yield              bool
	// tied are the sentences of base in the stretches of rule 2, and tiedPlaces the places where additions are part of one.
	tied, tiedPlaces map[int]bool
	// dropped are the words of base that we no longer have.
	dropped map[string]bool
}

func blended(base, ours, theirs string, yield bool) string {
	b := blend{base: proseOf(base), ours: proseOf(ours), theirs: proseOf(theirs), yield: yield, dropped: map[string]bool{}}
	b.ours.trace(b.base, len(b.base.list))
	b.theirs.trace(b.base, len(b.base.list)+len(b.ours.list))
	b.matchNew()
	if b.tie(); yield && len(b.tiedPlaces) > 0 {
		return theirs // no mixture of two lists of records is safe
	}
	for _, word := range distinctWords(base) {
		b.dropped[word] = true
	}
	for _, word := range distinctWords(ours) {
		delete(b.dropped, word)
	}
	b.tieTheirs()
	return b.write(b.arrange())
}

// matchNew makes one sentence of a new one that both sides have.
func (b *blend) matchNew() {
	inBase, inTheirs, inOurs, ours := count(b.base.texts()), count(b.theirs.texts()), count(b.ours.texts()), map[string]*sentence{}
	for _, s := range b.ours.list {
		ours[s.text] = s
	}
	for _, s := range b.theirs.list {
		same := ours[s.text]
		if inBase[s.text] > 0 || inTheirs[s.text] != 1 || inOurs[s.text] != 1 || same.id == s.id {
			continue
		} else if old := b.base.find(s.id); old != nil && inBase[old.text] > 1 {
			continue // the same answer in two records
		}
		if other := b.theirs.find(same.id); other != nil {
			other.id, b.theirs.place[s.id] = s.id, b.theirs.place[same.id]
		}
		s.id, s.moved = same.id, false
	}
	b.matchRepeated(slices.All(b.theirs.list), 1)
	b.matchRepeated(slices.Backward(b.theirs.list), -1)
	b.theirs.index()
}

// matchRepeated matches the new sentences that repeat, by the new one that is next to them on both sides.
func (b *blend) matchRepeated(theirs iter.Seq2[int, *sentence], step int) {
	taken := map[int]bool{}
	for _, s := range b.theirs.list {
		taken[s.id] = true
	}
	for i, s := range theirs {
		at, shared := b.ours.place[s.id]
		if i, at = i+step, at+step; !shared || !b.isAdded(s) || min(i, at) < 0 || i >= len(b.theirs.list) || at >= len(b.ours.list) {
			continue
		}
		if next, same := b.theirs.list[i], b.ours.list[at]; b.isAdded(next) && b.ours.find(next.id) == nil && !taken[same.id] && next.text == same.text {
			next.id, taken[same.id] = same.id, true
		}
	}
}

// changed reports whether a side has cut or reworded a sentence of base.
func (b *blend) changed(side *prose, id int) bool {
	s := side.find(id)
	return s == nil || s.text != b.base.list[id].text
}

// tie finds the stretches of rule 2.
func (b *blend) tie() {
	b.tied, b.tiedPlaces = map[int]bool{}, map[int]bool{}
	old, ours, theirs := b.base.texts(), b.ours.texts(), b.theirs.texts()
	if all := bothChanges(old, ours, theirs); unsure(old, ours, theirs, all) {
		at := records(old, ours, theirs, all)
		for id := at.start; id <= at.end; id++ {
			b.tied[id], b.tiedPlaces[id] = id < at.end, true
		}
	}
	touched := func(id int) bool { return b.changed(b.ours, id) || b.changed(b.theirs, id) }
	start, byUs, byThem := 0, false, false
	for id, s := range b.base.list {
		byUs, byThem = byUs || b.changed(b.ours, id), byThem || b.changed(b.theirs, id)
		if next := b.base.find(id + 1); next != nil &&
			(mayRunOn(s.text, next.gap, next.text) || isWrapped(s.text, next.gap, next.text) && touched(id) && touched(id+1)) {
			continue
		}
		for part := start; byUs && byThem && id > start && part <= id; part++ {
			b.tied[part] = true
		}
		start, byUs, byThem = id+1, false, false
	}
}

// tieTheirs leaves out the whole of what may be one sentence of theirs, if a part of it clashes.
func (b *blend) tieTheirs() {
	start, refused := 0, false
	for i, s := range b.theirs.list {
		refused = refused || b.isAdded(s) && b.ours.find(s.id) == nil && !b.takesAddition(s) || !b.isAdded(s) && b.changed(b.theirs, s.id) && b.clashes(s.id)
		if next := b.theirs.list[i+1:]; len(next) > 0 && mayRunOn(s.text, next[0].gap, next[0].text) {
			continue
		}
		for _, part := range b.theirs.list[start : i+1] {
			b.tied[part.id] = b.tied[part.id] || refused && i > start
		}
		start, refused = i+1, false
	}
}

// clashes reports whether rule 2 applies to a sentence of base.
func (b *blend) clashes(id int) bool {
	ours, theirs := b.ours.find(id), b.theirs.find(id)
	switch {
	case ours == nil && theirs == nil, ours != nil && theirs != nil && ours.text == theirs.text:
		return false
	case b.tied[id], b.changed(b.ours, id) && b.changed(b.theirs, id):
		return true
	}
	return theirs != nil && b.changed(b.theirs, id) && b.absorbs(theirs)
}

// absorbs reports whether their rewording has taken in words from a sentence next to it that they no longer have:
// words that we dropped, or any if that sentence stays in a wording of ours.
func (b *blend) absorbs(s *sentence) bool {
	own := distinctWords(b.base.list[s.id].text)
	return slices.ContainsFunc([]int{s.id - 1, s.id + 1}, func(id int) bool {
		other := b.base.find(id)
		stays := other != nil && b.ours.find(id) != nil && b.changed(b.ours, id)
		return other != nil && b.theirs.find(id) == nil && slices.ContainsFunc(distinctWords(s.text), func(word string) bool {
			return (stays || b.dropped[word]) && !slices.Contains(own, word) && slices.Contains(distinctWords(other.text), word)
		})
	})
}

func (b *blend) isAdded(s *sentence) bool { return s.id >= len(b.base.list) }

// takesAddition applies rule 3.
func (b *blend) takesAddition(s *sentence) bool {
	if b.tied[s.id] || b.tiedPlaces[s.at] || slices.ContainsFunc(distinctWords(s.text), func(word string) bool { return b.dropped[word] }) {
		return false
	}
	if i := slices.IndexFunc(b.base.list, func(old *sentence) bool { return old.text == s.text }); i >= 0 && !slices.Contains(b.ours.texts(), s.text) {
		return false
	}
	kin := slices.DeleteFunc(slices.Clone(b.theirs.paragraphOf(s)), b.isAdded)
	return len(kin) == 0 || slices.ContainsFunc(kin, func(other *sentence) bool { return b.ours.find(other.id) != nil }) &&
		!slices.ContainsFunc(kin, func(other *sentence) bool { return other.id >= s.at-1 && other.id <= s.at+1 && b.clashes(other.id) })
}

// wording returns the sentence that stands for an id in the result, or nil.
func (b *blend) wording(id int) *sentence {
	ours, theirs := b.ours.find(id), b.theirs.find(id)
	switch added := id >= len(b.base.list); {
	case added && ours != nil:
		return ours
	case added && !b.yield && !b.takesAddition(theirs):
		return nil
	case added:
		return theirs
	case b.clashes(id) && b.yield, !b.clashes(id) && b.changed(b.theirs, id):
		return theirs
	}
	return ours
}

// takesMove reports whether a sentence that we have goes to the place that they gave it. One that clashes does so only along with its paragraph.
func (b *blend) takesMove(id int) bool {
	theirs := b.theirs.find(id)
	if theirs == nil || !theirs.moved || b.ours.find(id).moved || b.tied[id] || b.tiedPlaces[theirs.at] {
		return false
	}
	return !b.clashes(id) || slices.ContainsFunc(b.theirs.paragraphOf(theirs), func(other *sentence) bool {
		return other.moved && !b.clashes(other.id)
	})
}

// arrange returns the ids of the result in order: ours, with each of theirs beside its neighbour.
func (b *blend) arrange() (order []int) {
	const top = -1
	stays := map[int]bool{}
	for _, s := range b.ours.list {
		stays[s.id] = !b.takesMove(s.id)
	}
	// before and after have what joins one of our sentences in its paragraph, and below the paragraphs that follow.
	before, after, below := map[int][]int{}, map[int][]int{}, map[int][]int{}
	last := top
	for _, s := range b.theirs.list {
		if stays[s.id] {
			last = s.id
			continue
		}
		paragraph := b.theirs.paragraphOf(s)
		switch first := slices.IndexFunc(paragraph, func(other *sentence) bool { return stays[other.id] }); {
		case first < 0:
			below[last] = append(below[last], s.id)
		case last != top && b.theirs.find(last).paragraph == s.paragraph:
			after[last] = append(after[last], s.id)
		default:
			before[paragraph[first].id] = append(before[paragraph[first].id], s.id)
		}
	}
	waiting := below[top]
	for i, s := range b.ours.list {
		if b.theirs.find(s.id) != nil && (i == 0 || b.ours.list[i-1].paragraph != s.paragraph || b.theirs.find(b.ours.list[i-1].id) != nil) {
			order, waiting = append(order, waiting...), nil // after what we added there
		}
		if stays[s.id] {
			order = append(order, slices.Concat(before[s.id], []int{s.id}, after[s.id])...)
			waiting = append(waiting, below[s.id]...)
		}
	}
	return slices.DeleteFunc(append(order, waiting...), func(id int) bool { return b.wording(id) == nil })
}

func (b *blend) write(order []int) string {
	var text strings.Builder
	for i, id := range order {
		if i > 0 {
			text.WriteString(b.gap(order[i-1], id))
		} else if len(b.ours.list) > 0 {
			text.WriteString(b.ours.list[0].gap)
		}
		text.WriteString(b.wording(id).text)
	}
	return text.String() + b.ours.end
}

// gap returns the space between two sentences of the result.
func (b *blend) gap(first, second int) string {
	old, inBase := b.base.gapBetween(first, second)
	ours, inOurs := b.ours.gapBetween(first, second)
	theirs, inTheirs := b.theirs.gapBetween(first, second)
	switch {
	case inOurs && inTheirs && inBase && ours == old && !b.clashes(first) && !b.clashes(second):
		return theirs
	case inOurs:
		return ours
	case inTheirs:
		return theirs
	}
	together := b.shareParagraph(b.ours, b.theirs, first, second) || b.shareParagraph(b.theirs, b.ours, first, second)
	for _, side := range []*prose{b.ours, b.theirs} {
		for _, near := range []struct{ id, offset int }{{second, 0}, {first, 1}} {
			if i, found := side.place[near.id]; found && i+near.offset > 0 && i+near.offset < len(side.list) {
				if gap := side.list[i+near.offset].gap; strings.Contains(gap, "\n") != together {
					return gap
				}
			}
		}
	}
	if together {
		return " "
	}
	return cmp.Or(b.ours.paragraphGap(), b.theirs.paragraphGap(), "\n")
}

// shareParagraph reports whether side has two sentences in one paragraph, or for one that it lacks, any that other has beside that.
func (b *blend) shareParagraph(side, other *prose, first, second int) bool {
	paragraph := func(id int) int {
		if s := side.find(id); s != nil {
			return s.paragraph
		}
		for _, beside := range other.paragraphOf(other.find(id)) {
			if s := side.find(beside.id); s != nil {
				return s.paragraph
			}
		}
		return -1 - id
	}
	return paragraph(first) == paragraph(second) && isStopped(b.wording(first).text)
}

// paragraphGap returns the space between the first two paragraphs, if there are two.
func (p *prose) paragraphGap() string {
	if len(p.list) > 0 {
		if n := len(p.paragraphOf(p.list[0])); n < len(p.list) {
			return p.list[n].gap
		}
	}
	return ""
}
