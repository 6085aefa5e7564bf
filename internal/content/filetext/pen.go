package filetext

import (
	"cmp"
	"slices"
	"strings"
)

// pen is the formatting that changes what a text says. Its zero value is ordinary text.
type pen struct {
	// change is "ins" or "del" in a tracked change, and by says whose that is.
	change, by     string
	struck, hidden bool
	// rise is above zero for raised text, and below it for lowered.
	rise int
}

// mark is a stretch of an extraction's words that is inserted or struck.
type mark struct {
	from, to int
	kind, by string
}

var (
	levelSigns   = []rune(" 0123456789+-−=()nsthdre")
	raisedSigns  = []rune(" ⁰¹²³⁴⁵⁶⁷⁸⁹⁺⁻⁻⁼⁽⁾ⁿˢᵗʰᵈʳᵉ")
	loweredSigns = []rune(" ₀₁₂₃₄₅₆₇₈₉₊₋₋₌₍₎")
)

// shifted writes a text in raised or lowered signs, or else in brackets after a prefix.
func shifted(text string, signs []rune, prefix string) string {
	letters := []rune(text)
	for i, r := range letters {
		at := slices.Index(levelSigns[:len(signs)], r)
		if at < 0 {
			return prefix + "(" + text + ")"
		}
		letters[i] = signs[at]
	}
	return string(letters)
}

// put writes a text, and keeps its formatting if it is to be shown.
func (e *extraction) put(p pen, text string) error {
	switch {
	case !e.toShow || text == "":
		return e.write(text)
	case strings.TrimSpace(text) == "":
	case p.rise > 0:
		text = shifted(text, raisedSigns, "^")
	case p.rise < 0:
		text = shifted(text, loweredSigns, "_")
	}
	m := mark{from: e.words.Len(), kind: p.change}
	if p.change != "" {
		m.by = cmp.Or(clip(p.by, maxPartName), "someone")
	}
	if p.struck || p.hidden {
		m.kind = "del"
	}
	if m.kind != "" && 2*len(e.marks) >= maxCells {
		return gapError(TooLarge)
	}
	err := e.write(text)
	m.to = e.words.Len()
	if last := len(e.marks) - 1; last >= 0 && e.marks[last] == (mark{e.marks[last].from, m.from, m.kind, m.by}) {
		e.marks[last].to = m.to
	} else if m.kind != "" {
		e.marks = append(e.marks, m)
	}
	return err
}

func (e *extraction) spans() (spans []Span) {
	words, at := e.words.String(), 0
	for _, m := range e.marks {
		spans, at = append(spans, Span{Text: words[at:m.from]}, Span{words[m.from:m.to], m.kind, m.by}), m.to
	}
	return slices.DeleteFunc(append(spans, Span{Text: words[at:]}), func(s Span) bool { return s.Text == "" })
}

// spelt returns the words for a place that has no formatting, such as a cell.
func (e *extraction) spelt() string {
	var text strings.Builder
	for _, s := range e.spans() {
		if s.Kind == "del" && strings.TrimSpace(s.Text) != "" {
			s.Text = "[struck out: " + s.Text + "]"
		}
		text.WriteString(s.Text)
	}
	return text.String()
}
