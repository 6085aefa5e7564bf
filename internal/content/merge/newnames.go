package merge

import (
	"slices"
	"strings"
	"sync"
	"unicode"
)

// Spelling cannot show that Sheáin is not Seán, that Bob is not Robert, or that Иванов is not Ivanov.
// So once an edit has taken a name out of a story, every name that a colleague has brought into it meanwhile may stand for that one.
// Nor can it show that a word is no name if that begins a sentence, is a German noun, or is in a script without capitals.
// So each of those counts as one, unless it is a stock word or follows an indefinite article.

// NewNames returns the names of a merged text that are neither in its base nor in one side, if that side has taken some names out. It returns those too.
// In a script without spaces, the first are characters and the second are passages.
func NewNames(base, side, merged string) (brought, gone []string) {
	if side == merged || keepsEveryWord(base, side) {
		return nil, nil
	}
	was, is := layOut(base), layOut(side)
	german := was.capitalisesNouns()
	if german {
		was = was.withoutNounCapitals(indefiniteArticles)
	}
	if gone = was.namesLostIn(is, base, side); len(gone) == 0 {
		return nil, nil
	}
	now, known := layOut(merged), readingOf(was, is)
	if german {
		now = now.withoutNounCapitals(indefiniteArticles)
	}
	for i, w := range now.words {
		if known.lacks(now, i) && now.mayName(w) {
			brought = append(brought, now.tokens[w.token])
		}
	}
	if len(brought) == 0 {
		return nil, nil
	}
	return slices.Compact(slices.Sorted(slices.Values(brought))), slices.Compact(slices.Sorted(slices.Values(gone)))
}

// keepsEveryWord reports whether the lines that an edit has changed are enough to show that it took out no name.
func keepsEveryWord(before, after string) bool {
	changed := Unshared(before, after)
	was, kept := layOut(changed[0]), readingOf(layOut(changed[1]))
	for i := range was.words {
		if kept.lacks(was, i) {
			return false
		}
	}
	return true
}

// namesLostIn returns the names of a text that a later one lacks. A word that was half typed is not lost.
func (l layout) namesLostIn(later layout, text, laterText string) (gone []string) {
	kept, keys := readingOf(later), sync.OnceValue(func() typing { return typingOf(l.words, later.words) })
	for i := 0; i < len(l.words); i++ {
		w, token := l.words[i], l.tokens[l.words[i].token]
		switch {
		case !kept.lacks(l, i) || !l.mayName(w):
		case isUnspaced(token):
			first := l.words[max(i-1, 0)]
			for i+1 < len(l.words) && kept.lacks(l, i) {
				i++
			}
			gone = append(gone, text[l.at[first.token]:l.at[l.words[i].token+1]])
		case hasNoCase(firstRune(token)) && !keys().wentInto(w), !hasNoCase(firstRune(token)) && !strings.Contains(laterText, lastPart(token)):
			gone = append(gone, token)
		}
	}
	return gone
}

// mayName reports whether nothing shows that a word is no name.
func (l layout) mayName(w word) bool {
	return !calendarWords.Has(w.text) && l.isName(w) || w.tells() && (w.form != noCapital || hasNoCase(firstRune(w.text)))
}

// reading is the words of some texts. A character of a script without spaces is also there with its neighbours.
type reading map[mark]bool

func readingOf(texts ...layout) reading {
	r := reading{}
	for _, l := range texts {
		for _, w := range l.words {
			if r[w.markAs(anywhere)] = true; isUnspaced(w.text) || isUnspaced(w.before) || isUnspaced(w.after) {
				r[markOf(w.before, w.text, w.after)] = true
			}
		}
	}
	return r
}

// lacks reports whether a word of another text is not there. A character that is, but with other neighbours, may only border on a change.
// It is a part of that change if the same is true of the characters beside it.
func (r reading) lacks(l layout, i int) bool {
	w := l.words[i]
	stays := func(w word) bool { return r[markOf(w.before, w.text, w.after)] }
	return !r[w.markAs(anywhere)] || isUnspaced(w.text) && !stays(w) && (w.before == "" || !stays(l.words[i-1])) && (w.after == "" || !stays(l.words[i+1]))
}

// isName reports whether a word has a capital that no sentence's start accounts for.
func (l layout) isName(w word) bool {
	if w.form != opening || !w.mayBeName() {
		return w.form == asName
	}
	before := strings.TrimRight(strings.Join(l.tokens[max(0, w.token-2):w.token], ""), " ")
	return strings.HasSuffix(before, ",") || strings.HasSuffix(before, "(") || unicode.IsLower(firstRune(l.tokens[w.token]))
}

// lastPart returns a word from its last capital on, unless that ends it. People who type at one point run their words together, as in "saiThe".
// So a name is gone only if no word has that part.
func lastPart(token string) string {
	if last := strings.LastIndexFunc(token, unicode.IsUpper); last > 0 && strings.ContainsFunc(token[last:], unicode.IsLower) {
		return token[last:]
	}
	return token
}
