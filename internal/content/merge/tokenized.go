package merge

import (
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// Span is the bytes of a text from Start to End.
type Span struct{ Start, End int }

// paragraphEnd is the token that follows every paragraph, also the last.
const paragraphEnd = "\n"

// tokenized is prose as tokens: words, punctuation and the ends of paragraphs. Spaces are no tokens, so no edit clashes over them.
type tokenized struct {
	text   string
	tokens []string
	// at has the offset of each token. The end of a paragraph takes no room.
	at []int
	// between says of each place, from before the first token to after the last, whether it is between sentences.
	between []bool
	// outline reads the text as Markdown, once.
	outline func() outline
}

func tokenize(text string) *tokenized {
	l, offset := &tokenized{text: text, outline: sync.OnceValue(func() outline { return outlineOf(text) })}, 0
	l.tokens, l.at = make([]string, 0, len(text)/usualWord), make([]int, 0, len(text)/usualWord)
	for _, part := range paragraphs(text) {
		if isGap(part) {
			offset += len(part)
			continue
		}
		end := offset
		for token := range tokensOf(part) {
			if offset += len(token); !isGap(token) {
				l.tokens, l.at, end = append(l.tokens, token), append(l.at, offset-len(token)), offset
			}
		}
		l.tokens, l.at = append(l.tokens, paragraphEnd), append(l.at, end)
	}
	l.between = make([]bool, len(l.tokens)+1)
	l.between[0] = true
	stopped := false
	for i, token := range l.tokens {
		if token == paragraphEnd {
			l.between[i], l.between[i+1], stopped = true, true, false
			continue
		}
		stopped = (isStop(firstRune(token)) || token == "…") && !l.endsLabel(i) || stopped && l.closes(i)
		switch next := l.tokens[i+1]; {
		case stopped && !l.closes(i+1):
			l.between[i+1] = l.spaceAfter(i) != "" || !isASCII(token) && !unicode.IsDigit(firstRune(next))
		case l.spaceAfter(i) != "": // Thai and its like have no stop, and put a space between sentences.
			l.between[i+1] = unicode.In(firstRune(token), unspacedAlphabets...) && unicode.In(firstRune(next), unspacedAlphabets...)
		}
	}
	return l
}

// endsLabel reports whether a stop follows a sentence's first word, and that is as short as "Mr" or "12". Two sentences that begin so would seem to share one.
func (l *tokenized) endsLabel(i int) bool {
	return i > 0 && l.tokens[i] == "." && l.between[i-1] && utf8.RuneCountInString(l.tokens[i-1]) <= maxSlightOpening
}

func firstRune(token string) rune {
	r, _ := utf8.DecodeRuneInString(token)
	return r
}

// closes reports whether a token after a stop still belongs to that sentence.
func (l *tokenized) closes(i int) bool {
	r, attached := firstRune(l.tokens[i]), l.spaceAfter(i-1) == ""
	switch {
	case unicode.In(r, unicode.Pi, unicode.Pf): // Languages differ on which quote opens.
		return attached && unicode.Is(unicode.Pf, r) || l.spaceAfter(i) != "" && (attached || unicode.Is(unicode.Pf, r)) || l.tokens[i+1] == paragraphEnd
	default:
		return attached && (isStop(r) || unicode.Is(unicode.Pe, r) || strings.ContainsRune(`"'*_`, r))
	}
}

// end returns the offset after a token.
func (l *tokenized) end(i int) int {
	if l.tokens[i] == paragraphEnd {
		return l.at[i]
	}
	return l.at[i] + len(l.tokens[i])
}

// spaceAfter returns the space between a token and the next. After -1 it is that at the top of the text.
func (l *tokenized) spaceAfter(i int) string {
	start, end := 0, len(l.text)
	if i >= 0 {
		start = l.end(i)
	}
	if i+1 < len(l.tokens) {
		end = l.at[i+1]
	}
	return l.text[start:end]
}

func (l *tokenized) opensParagraph(place int) bool {
	return place == 0 || l.tokens[place-1] == paragraphEnd
}

// mayRunOn reports whether the end of a paragraph may be only that of a line in it.
func (l *tokenized) mayRunOn(end int) bool {
	if end+1 == len(l.tokens) || strings.Count(l.spaceAfter(end), "\n") != 1 {
		return false
	}
	line := l.text[strings.LastIndexByte(l.text[:l.at[end]], '\n')+1 : l.at[end]]
	return mayRunOn(line, "\n", l.text[l.at[end+1]:]) && !begins(listItem, l.text[l.at[end+1]:])
}

// followsOpenLine reports whether a place is after a line with no stop, whose sentence may go on there.
func (l *tokenized) followsOpenLine(place int) bool {
	return place > 0 && l.opensParagraph(place) && isWord(l.tokens[place-2]) && l.mayRunOn(place-1)
}

// paragraphEnds returns those among some tokens.
func (l *tokenized) paragraphEnds(tokens []int) []int {
	return slices.DeleteFunc(slices.Clone(tokens), func(i int) bool { return l.tokens[i] != paragraphEnd })
}

// paragraphs returns each with its end.
func (l *tokenized) paragraphs() (all []stretch) {
	start := 0
	for i, token := range l.tokens {
		if token == paragraphEnd {
			all, start = append(all, stretch{start, i + 1}), i+1
		}
	}
	return all
}

func (l *tokenized) sentences() (all []stretch) {
	start := 0
	for i, token := range l.tokens {
		if !l.between[i+1] {
			continue
		} else if token != paragraphEnd {
			all = append(all, stretch{start, i + 1})
		}
		start = i + 1
	}
	return all
}

// wordings returns the tokens of some stretches, however they were spaced.
func (l *tokenized) wordings(units []stretch) []string {
	texts := make([]string, len(units))
	for i, u := range units {
		texts[i] = strings.TrimSpace(strings.Join(l.tokens[u.start:u.end], " "))
	}
	return texts
}

// wordAt returns a token without its neighbours. A single letter that begins a sentence, and has no stop, is no initial.
func (l *tokenized) wordAt(i int) word {
	w := word{text: strings.ToLower(l.tokens[i]), form: l.form(i)}
	if w.form == opening && l.between[i] && utf8.RuneCountInString(w.text) == 1 && isWord(l.tokens[i+1]) {
		w.form = noCapital
	}
	return w
}

// form says how the word at a token is written.
func (l *tokenized) form(i int) form {
	switch token := l.tokens[i]; {
	case token == strings.ToLower(token):
		return noCapital
	case !l.between[i] && len(token) > 1 && isWord(l.tokens[i-1]):
		return asName
	}
	return opening
}
