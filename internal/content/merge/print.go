package merge

import (
	"cmp"
	"slices"
	"strings"
)

// printer turns the tokens of a merge into text.
type printer struct {
	*merger
	// versions are those that a node's indexes are in.
	versions [3]*tokenized
	out      strings.Builder
	// edited has, for each side, where it has changed the inside of a sentence.
	edited [2][]int
	// offsets has where each token of each side is in the result, or absent.
	offsets [2][]int
}

// print fills in the result.
func (m *merger) print(order []node) {
	p := &printer{merger: m, versions: [3]*tokenized{m.texts[0], m.texts[1], m.base}}
	for side, l := range m.texts {
		p.offsets[side] = slices.Repeat([]int{absent}, len(l.tokens))
	}
	p.out.WriteString(m.dress.mark)
	var last *node
	var applied []*alteration
	parted := false
	for i, n := range order {
		switch {
		case n.text == "":
			applied = append(applied, m.all[n.of])
		case n.text == paragraphEnd:
			p.noteEdits(applied)
			applied, parted = nil, true
		case n.text == Blank && last != nil && last.text == Blank && !parted:
			last = &order[i]
		default:
			if last == nil {
				p.space(p.edge(func(*tokenized) int { return -1 }))
			} else {
				p.space(p.between(*last, n, parted))
			}
			p.noteEdits(applied)
			p.token(n)
			last, applied, parted = &order[i], nil, false
		}
	}
	if last != nil {
		p.space(p.edge(func(l *tokenized) int { return len(l.tokens) - 1 }))
	}
	m.Text = []byte(p.out.String())
	m.Shared = p.shared()
	p.markStructure()
}

// result returns the text so far, with line ends that can be read, and the same offsets.
func (p *printer) result() string {
	if p.dress.lineEnd == "\r" {
		return strings.ReplaceAll(p.out.String(), "\r", "\n")
	}
	return p.out.String()
}

func (p *printer) space(text string) {
	p.out.WriteString(strings.ReplaceAll(text, "\n", p.dress.lineEnd))
}

func (p *printer) token(n node) {
	at := Span{p.out.Len(), p.out.Len() + len(n.text)}
	p.out.WriteString(n.text)
	for side, offsets := range p.offsets {
		if n.in[side] != absent {
			offsets[n.in[side]] = at.Start
		}
	}
	switch last := len(p.Typed) - 1; {
	case n.spared:
		p.Spared = append(p.Spared, at)
	case n.of == absent || p.all[n.of].repeated:
	case last >= 0 && p.Typed[last].ID == n.of:
		p.Typed[last].End = at.End
	default:
		p.Typed = append(p.Typed, Typed{at, p.all[n.of].by.side ^ p.favoured, n.of})
	}
}

// edge returns the space at the top or the end of the result.
func (p *printer) edge(after func(*tokenized) int) string {
	var spaces [3]string
	for i, l := range p.versions {
		spaces[i] = l.spaceAfter(after(l))
	}
	if len(p.base.tokens) == 0 { // Its only space is at neither end.
		spaces[inBase] = ""
	}
	for side, l := range p.texts {
		if len(l.tokens) == 0 {
			spaces[side] = spaces[inBase]
		}
	}
	return changed(spaces[inBase], spaces[0], spaces[1])
}

// between returns the space between two tokens of the result, which are parted if a paragraph ends there.
// It is that of a text in which they are neighbours, or else like those that they have beside them.
func (p *printer) between(x, y node, parted bool) string {
	step := 1
	if parted {
		step = 2
	}
	var spaces [3]string
	var found [3]bool
	for i, l := range p.versions {
		if first := x.in[i]; first != absent && y.in[i] == first+step && parted == (l.tokens[first+1] == paragraphEnd) {
			spaces[i], found[i] = l.spaceAfter(y.in[i]-1), true
		}
	}
	switch {
	case found[0] && found[1] && found[inBase]:
		return changed(spaces[inBase], spaces[0], spaces[1])
	case found[0] || found[1]:
		return changed("", spaces[0], spaces[1])
	case found[inBase]:
		return spaces[inBase]
	}
	var before, after []string
	for i, l := range p.versions {
		if n := y.in[i]; n > 0 && parted == l.opensParagraph(n) {
			before = append(before, l.spaceAfter(n-1))
		}
		if n := x.in[i]; n != absent && n+step < len(l.tokens) && parted == (l.tokens[n+1] == paragraphEnd) {
			after = append(after, l.spaceAfter(n+step-1))
		}
	}
	if parted {
		return p.paragraphSpace(x, y, before, after)
	}
	if near := slices.Concat(before, after); len(near) > 0 && (len(before) > 0 && before[0] != "" || !isWord(y.text)) {
		return near[0]
	} else if len(after) > 0 && !isWord(x.text) {
		return after[0]
	} else if isUnspaced(x.text) || isUnspaced(y.text) {
		return cmp.Or(near...)
	}
	return " "
}

func isUnspaced(token string) bool { return isWordRune(firstRune(token)) && !inWord(firstRune(token)) }

// paragraphSpace returns the widest of the spaces beside two paragraphs, or between items of a list the narrowest. The second keeps its indent.
func (p *printer) paragraphSpace(x, y node, before, after []string) string {
	lineEnds := func(space string) string { return space[:strings.LastIndexByte(space, '\n')+1] }
	near := slices.DeleteFunc(slices.Concat(before, after), func(space string) bool { return lineEnds(space) == "" })
	if len(near) == 0 {
		return "\n\n"
	}
	pick, indent := slices.MaxFunc[[]string], ""
	if p.isInList(x) && p.isInList(y) {
		pick = slices.MinFunc[[]string]
	}
	if len(before) > 0 {
		indent = before[0][len(lineEnds(before[0])):]
	}
	return lineEnds(pick(near, func(a, b string) int { return strings.Count(a, "\n") - strings.Count(b, "\n") })) + indent
}

func (p *printer) isInList(n node) bool {
	for i, l := range p.versions {
		if start := n.in[i]; start != absent {
			for !l.opensParagraph(start) {
				start--
			}
			return begins(listItem, l.text[l.at[start]:])
		}
	}
	return false
}

func (p *printer) noteEdits(applied []*alteration) {
	for _, a := range applied {
		if a.marked {
			p.edited[0], p.edited[1] = append(p.edited[0], p.out.Len()), append(p.edited[1], p.out.Len())
		} else if (!a.isWhole() || a.by.followsOpenLine(a.now.start)) && !a.clashed && !a.repeated {
			p.edited[a.by.side] = append(p.edited[a.by.side], p.out.Len())
		}
	}
}

// shared returns the sentences that both sides have changed. Nothing tells a stop from that of an abbreviation,
// so each span runs from the first such change in a paragraph to the last.
func (p *printer) shared() (spans []Span) {
	if len(p.edited[0]) == 0 || len(p.edited[1]) == 0 {
		return nil
	}
	l := tokenize(p.result())
	sentences := l.sentences()
	by := make([][2]bool, len(sentences)+1)
	for side, offsets := range p.edited {
		for _, offset := range offsets {
			i, _ := slices.BinarySearchFunc(sentences, offset, func(s stretch, offset int) int { return l.end(s.end-1) - offset })
			by[i][side] = true
		}
	}
	var span Span
	var sides [2]bool
	for i, s := range sentences {
		if by[i] != [2]bool{} {
			if span.End = l.end(s.end - 1); sides == [2]bool{} {
				span.Start = l.at[s.start]
			}
			sides = [2]bool{sides[0] || by[i][0], sides[1] || by[i][1]}
		}
		if l.tokens[s.end] == paragraphEnd && !l.mayRunOn(s.end) {
			if sides == [2]bool{true, true} {
				spans = append(spans, span)
			}
			sides = [2]bool{}
		}
	}
	return spans
}
