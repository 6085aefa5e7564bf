package merge

import (
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Cuts is what edits have taken out of a text: words that it then had nowhere, and words that it no longer had between
// the same neighbours. Any of them may tell who someone is. It holds only hashes, which mean nothing to another process.
type Cuts map[mark]bool

// mark stands for a word, or for a word and its neighbours.
type mark uint64

var markSeed = maphash.MakeSeed()

func markOf(before, word, after string) mark {
	return mark(maphash.Comparable(markSeed, [3]string{before, word, after}))
}

// anywhere stands for any neighbour. No word equals it.
const anywhere = "*"

// marked is a word of a text, in lower case.
type marked struct {
	word string
	// token is its index among the text's [words].
	token int
	marks []mark
}

// markWords returns the words among some tokens that may tell something. Neighbours are those of one line.
func markWords(tokens []string) []marked {
	var all []marked
	for i, token := range tokens {
		if isWord(token) {
			all = append(all, marked{word: strings.ToLower(token), token: i})
		} else if strings.HasSuffix(token, "\n") {
			all = append(all, marked{})
		}
	}
	all = slices.Concat([]marked{{}}, all, []marked{{}})
	for i := 1; i < len(all)-1; i++ {
		before, word, after := all[i-1].word, all[i].word, all[i+1].word
		first, size := utf8.DecodeRuneInString(word)
		switch {
		case word == "" || commonWords[word] > 0 && !isNameAt(tokens, all[i].token):
		case !inWord(first): // In a script without spaces, a name is some characters in a row.
			all[i].marks = []mark{markOf(before, word, after)}
			if before != "" {
				all[i].marks = append(all[i].marks, markOf(before, word, anywhere))
			}
			if after != "" {
				all[i].marks = append(all[i].marks, markOf(anywhere, word, after))
			}
		case size == len(word), isEveryday(tokens[all[i].token]), len(word) < minNumber && !strings.ContainsFunc(word, unicode.IsLetter):
			all[i].marks = []mark{markOf(before, word, after)}
		default:
			all[i].marks = []mark{markOf(before, word, after), markOf(anywhere, word, anywhere)}
		}
	}
	return slices.DeleteFunc(all, func(m marked) bool { return m.marks == nil })
}

// isNameAt reports whether a word has a capital in the middle of a sentence, as in "Mr He".
func isNameAt(tokens []string, i int) bool {
	return i >= 2 && len(tokens[i]) > 1 && tokens[i] != strings.ToLower(tokens[i]) && tokens[i-1] == " " && isWord(tokens[i-2])
}

// CutsOf returns what an edit has taken out. If that was typed, a word which has only grown longer is no cut.
func CutsOf(before, after string, typed bool) Cuts {
	old, now := markWords(words(before)), markWords(words(after))
	gain := map[string]int{}
	for _, word := range lowerWords(before) {
		gain[word]--
	}
	for _, word := range lowerWords(after) {
		gain[word]++
	}
	var gained []string
	for word, n := range gain {
		if typed && n > 0 {
			gained = append(gained, word)
		}
	}
	slices.Sort(gained)
	cuts := Cuts{}
	for _, m := range old {
		if i, _ := slices.BinarySearch(gained, m.word); gain[m.word] < 0 && (i == len(gained) || !strings.HasPrefix(gained[i], m.word)) {
			for _, mark := range m.marks {
				cuts[mark] = true
			}
		}
	}
	cuts.spare(now)
	return cuts
}

// ChangedLines returns two texts without the lines that both begin and end with.
func ChangedLines(before, after string) (old, now string) {
	start, end := 0, 0
	for line := range strings.Lines(before) {
		if !strings.HasSuffix(line, "\n") || !strings.HasPrefix(after[start:], line) {
			break
		}
		start += len(line)
	}
	old, now = before[start:], after[start:]
	for {
		at := strings.LastIndexByte(old[:len(old)-end], '\n')
		if at < 0 || !strings.HasSuffix(now[:len(now)-end], old[at:len(old)-end]) {
			return old[:len(old)-end], now[:len(now)-end]
		}
		end = len(old) - at
	}
}

// Add adds more cuts.
func (c Cuts) Add(more Cuts) { maps.Copy(c, more) }

// Drop drops those that are among some others.
func (c Cuts) Drop(others Cuts) { maps.DeleteFunc(c, func(m mark, _ bool) bool { return others[m] }) }

// Spare drops what a later text of the cutter's has, since that was put back knowingly.
func (c Cuts) Spare(text string) {
	if len(c) > 0 {
		c.spare(markWords(words(text)))
	}
}

func (c Cuts) spare(text []marked) {
	for _, m := range text {
		for _, mark := range m.marks {
			delete(c, mark)
		}
	}
}

// find returns the indexes of the tokens that were cut.
func (c Cuts) find(tokens []string) (found []int) {
	for _, m := range markWords(tokens) {
		if slices.ContainsFunc(m.marks, func(mark mark) bool { return c[mark] }) {
			found = append(found, m.token)
		}
	}
	return found
}

// In counts the words of a text that were cut.
func (c Cuts) In(text string) int {
	if len(c) == 0 {
		return 0
	}
	return len(c.find(words(text)))
}

// HasNameIn reports whether a text has a word that was cut, and that has a capital in the middle of a sentence.
func (c Cuts) HasNameIn(text string) bool {
	tokens := words(text)
	return slices.ContainsFunc(c.find(tokens), func(i int) bool { return isNameAt(tokens, i) })
}

// Blanked returns a text with a [Blank] in the place of what was cut.
func (c Cuts) Blanked(text string) string {
	tokens := words(text)
	found := c.find(tokens)
	if len(found) == 0 {
		return text
	}
	goes := make([]bool, len(tokens))
	for _, i := range found {
		goes[i] = true
	}
	return c.Blanked(blanked(tokens, goes)) // Words have new neighbours.
}
