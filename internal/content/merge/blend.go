package merge

import (
	"cmp"
	"slices"
	"strings"
)

// blend takes the changes of one text, theirs, into another, ours, a whole paragraph at a time. So a clash costs only its own paragraph.
//
//  1. A paragraph that only one side cut or reworded is as that side has it, wherever either has moved it.
//  2. One that both changed clashes. So do all the changes to a stretch in which it is unsure where a paragraph ends, or whose a repeated one is.
//  3. A passage that they added follows the paragraph that it follows in their text, after any of ours there. It is taken whole
//     or clashes whole, which it does if it may carry on a wording that we took out.
//
// Where they clash, ours stay. With yield, theirs are taken, and nothing else differs.
type blend struct {
	base, ours, theirs *prose
	yield              bool
	// tied are the paragraphs that clash along with others, and tiedPlaces the places where additions are part of a stretch of rule 2.
	tied, tiedPlaces map[int]bool
	// dropped are the words and the paragraphs of base that we no longer have.
	dropped map[string]bool
	// cuts are ours.
	cuts Cuts
}

func newBlend(base, ours, theirs string) *blend {
	b := &blend{base: proseOf(base), ours: proseOf(ours), theirs: proseOf(theirs), dropped: map[string]bool{}, cuts: CutsOf(base, ours, false)}
	b.ours.trace(b.base, len(b.base.list))
	b.theirs.trace(b.base, len(b.base.list)+len(b.ours.list))
	b.matchPassages()
	b.tie()
	for _, token := range append(distinctWords(base), b.base.texts()...) {
		b.dropped[token] = true
	}
	for _, token := range append(distinctWords(ours), b.ours.texts()...) {
		delete(b.dropped, token)
	}
	b.tiePassages()
	return b
}

// passages returns the runs of paragraphs that a side added, or wrote in the place of others that they are not like.
func (b *blend) passages(side *prose) (runs [][]*paragraph) {
	start := 0
	for i, p := range side.list {
		if !b.isAdded(p) && !p.unlike {
			start = i + 1
		} else if next := side.list[i+1:]; len(next) == 0 || !b.isAdded(next[0]) && !next[0].unlike {
			runs = append(runs, side.list[start:i+1])
		}
	}
	return runs
}

// matchPassages makes one of two passages at one place, if one is all of the other or its beginning.
func (b *blend) matchPassages() {
	ours := map[int][]*paragraph{}
	for _, passage := range b.passages(b.ours) {
		ours[b.ours.idBefore(passage[0])] = passage
	}
	for _, passage := range b.passages(b.theirs) {
		same := ours[b.theirs.idBefore(passage[0])]
		n := min(len(passage), len(same))
		if slices.EqualFunc(passage[:n], same[:n], func(x, y *paragraph) bool {
			return x.text == y.text && (x.id == y.id || b.isAdded(x) && b.isAdded(y))
		}) {
			for i := range n {
				passage[i].id = same[i].id
			}
		}
	}
	b.theirs.index()
}

// changed reports whether a side has cut or reworded a paragraph of base.
func (b *blend) changed(side *prose, id int) bool {
	p := side.find(id)
	return p == nil || p.text != b.base.list[id].text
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
	for id, p := range b.base.list {
		byUs, byThem = byUs || b.changed(b.ours, id), byThem || b.changed(b.theirs, id)
		if next := b.base.find(id + 1); next != nil && mayRunOn(p.text, next.gap, next.text) && touched(id) && touched(id+1) {
			continue
		}
		for part := start; byUs && byThem && id > start && part <= id; part++ {
			b.tied[part] = true
		}
		start, byUs, byThem = id+1, false, false
	}
}

// tiePassages leaves out the whole of a passage of theirs, if a part of it clashes.
func (b *blend) tiePassages() {
	for _, passage := range b.passages(b.theirs) {
		if slices.ContainsFunc(passage, func(p *paragraph) bool {
			return b.isAdded(p) && b.ours.find(p.id) == nil && !b.takesAddition(p) || !b.isAdded(p) && b.clashes(p.id)
		}) {
			for _, part := range passage {
				b.tied[part.id] = true
			}
		}
	}
}

// clashes reports whether rule 2 applies to a paragraph of base.
func (b *blend) clashes(id int) bool {
	ours, theirs := b.ours.find(id), b.theirs.find(id)
	switch {
	case ours == nil && theirs == nil, ours != nil && theirs != nil && ours.text == theirs.text:
		return false
	case b.tied[id], b.changed(b.ours, id) && b.changed(b.theirs, id):
		return true
	}
	return theirs != nil && b.changed(b.theirs, id) && (b.absorbs(theirs) || theirs.unlike && ours.moved)
}

// absorbs reports whether their rewording has taken in words that we dropped elsewhere, or any from a
// paragraph next to it that they no longer have and that stays in a wording of ours.
func (b *blend) absorbs(p *paragraph) bool {
	own := count(distinctWords(b.base.list[p.id].text))
	added := slices.DeleteFunc(distinctWords(p.text), func(word string) bool { return own[word] > 0 })
	return slices.ContainsFunc(added, func(word string) bool { return b.dropped[word] }) || slices.ContainsFunc([]int{p.id - 1, p.id + 1}, func(id int) bool {
		other := b.base.find(id)
		if other == nil || b.theirs.find(id) != nil || b.ours.find(id) == nil || !b.changed(b.ours, id) {
			return false
		}
		there := count(distinctWords(other.text))
		return slices.ContainsFunc(added, func(word string) bool { return there[word] > 0 })
	})
}

func (b *blend) isAdded(p *paragraph) bool { return p.id >= len(b.base.list) }

// takesAddition applies rule 3.
func (b *blend) takesAddition(p *paragraph) bool {
	for _, near := range b.base.list[max(p.at-1, 0):min(p.at+2, len(b.base.list))] {
		if b.clashes(near.id) && b.changed(b.theirs, near.id) && strings.Contains(near.text, p.text) { // They split that paragraph.
			return false
		}
	}
	return !b.tied[p.id] && !b.tiedPlaces[p.at] && !b.dropped[p.text] && b.cuts.In(p.text) == 0 &&
		!slices.ContainsFunc(distinctWords(p.text), func(word string) bool { return b.dropped[word] })
}

// wording returns the paragraph that stands for an id in the result, or nil.
func (b *blend) wording(id int) *paragraph {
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

// takesMove reports whether a paragraph that we have goes to the place that they gave it.
func (b *blend) takesMove(id int) bool {
	ours, theirs := b.ours.find(id), b.theirs.find(id)
	return theirs != nil && theirs.moved && !ours.moved && !ours.unlike && !b.tied[id] && !b.tiedPlaces[theirs.at] && !b.clashes(id)
}

// arrange returns the ids of the result in order: ours, with each of theirs after its neighbour.
func (b *blend) arrange() (order []int) {
	stays, inside := map[int]bool{}, map[int]bool{}
	for _, p := range b.ours.list {
		stays[p.id] = !b.takesMove(p.id)
	}
	for _, passage := range b.passages(b.ours) {
		for _, p := range passage[1:] {
			inside[p.id] = true
		}
	}
	below, last := map[int][]int{}, top
	for _, p := range b.theirs.list {
		if stays[p.id] {
			last = p.id
		} else {
			below[last] = append(below[last], p.id)
		}
	}
	waiting := below[top]
	for _, p := range b.ours.list {
		theirs := b.theirs.find(p.id)
		if theirs != nil && !inside[p.id] {
			order, waiting = append(order, waiting...), nil // after what we added there
		}
		if stays[p.id] {
			order, waiting = append(order, p.id), append(waiting, below[p.id]...)
		}
		if stays[p.id] && theirs != nil && theirs.unlike && b.wording(p.id) == theirs { // The rest of their passage follows at once.
			order, waiting = append(order, waiting...), nil
		}
	}
	return slices.DeleteFunc(append(order, waiting...), func(id int) bool { return b.wording(id) == nil })
}

// text returns the result.
func (b *blend) text() string {
	var text strings.Builder
	order := b.arrange()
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

// gap returns the space between two paragraphs of the result.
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
	var near []string
	for _, side := range []*prose{b.ours, b.theirs} {
		if i := side.place[second]; i > 0 {
			near = append(near, side.list[i].gap)
		}
		if i, found := side.place[first]; found && i+1 < len(side.list) {
			near = append(near, side.list[i+1].gap)
		}
	}
	byLines := func(x, y string) int { return strings.Count(x, "\n") - strings.Count(y, "\n") }
	switch {
	case len(near) == 0:
		return cmp.Or(b.ours.firstGap(), b.theirs.firstGap(), "\n")
	case begins(listItem, b.wording(first).text) && begins(listItem, b.wording(second).text):
		return slices.MinFunc(near, byLines)
	}
	return slices.MaxFunc(near, byLines)
}
