package passage

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"
)

// none is the index of no sentence.
const none = -1

type text struct {
	whole     string
	sentences []sentence
}

type sentence struct {
	Span
	// line is the same for the sentences of one paragraph.
	line int
	// twin is the index of the same sentence in the other text.
	twin int
	// above and below are the nearest sentences with twins, by their indexes in the earlier text.
	above, below int
	// words is filled on first use.
	words *bag
}

// parse cuts a text at line ends, and after the marks that end a sentence.
func parse(whole string) *text {
	t, start, line, ended := &text{whole: whole}, 0, 0, false
	cut := func(end int) {
		if s, left := (Span{start, end}).trimmed(whole); left {
			t.sentences = append(t.sentences, sentence{Span: s, line: line, twin: none})
		}
		start, ended = end, false
	}
	for i, r := range whole {
		if r == '\n' || ended && (unicode.IsSpace(r) || standsAlone(r)) {
			cut(i)
		}
		if r == '\n' {
			line++
		}
		ended = unicode.Is(unicode.Sentence_Terminal, r) || ended && !inWord(r)
	}
	cut(len(whole))
	return t
}

func (t *text) wording(i int) string { return t.sentences[i].of(t.whole) }

func (t *text) has(i int) bool { return 0 <= i && i < len(t.sentences) }

// bag returns a sentence's words. Beyond the ends of the text there are none.
func (t *text) bag(i int) *bag {
	if !t.has(i) {
		return &bag{}
	} else if t.sentences[i].words == nil {
		t.sentences[i].words = bagOf(t.wording(i))
	}
	return t.sentences[i].words
}

// pair finds the twins. What says most about a sentence goes first: that it is the only such one, its own paragraph, what is above it, and what is on both sides.
func pair(a, b *text) {
	link := func(i, j int) {
		if a.has(i) && b.has(j) && a.sentences[i].twin == none && b.sentences[j].twin == none && a.wording(i) == b.wording(j) {
			a.sentences[i].twin, b.sentences[j].twin = j, i
		}
	}
	// spread goes from each pair to the next sentences in one direction.
	spread := func(step int, may func(i, j int) bool) {
		for n := range a.sentences {
			i := n
			if step < 0 {
				i = len(a.sentences) - 1 - n
			}
			if j := a.sentences[i].twin; j != none && a.has(i+step) && b.has(j+step) && may(i+step, j+step) {
				link(i+step, j+step)
			}
		}
	}
	inB := b.only()
	for wording, i := range a.only() {
		if j, is := inB[wording]; is {
			link(i, j)
		}
	}
	for _, step := range []int{1, -1} {
		spread(step, func(i, j int) bool {
			return a.sentences[i].line == a.sentences[i-step].line && b.sentences[j].line == b.sentences[j-step].line
		})
	}
	link(0, 0)
	spread(1, func(int, int) bool { return true })
	followAlike := func(i, j int) bool { return i > 0 && j > 0 && a.wording(i-1) == b.wording(j-1) }
	if i, j := len(a.sentences)-1, len(b.sentences)-1; followAlike(i, j) {
		link(i, j)
	}
	spread(-1, followAlike)
	a.markGaps(func(i int) int { return i })
	b.markGaps(func(j int) int { return b.sentences[j].twin })
}

// only returns the index of each sentence that the text has once, and none for the others.
func (t *text) only() map[string]int {
	at := make(map[string]int, len(t.sentences))
	for i := range t.sentences {
		if _, seen := at[t.wording(i)]; seen {
			at[t.wording(i)] = none
		} else {
			at[t.wording(i)] = i
		}
	}
	return at
}

func (t *text) markGaps(inEarlier func(int) int) {
	above, below := none, none
	for i := range t.sentences {
		j := len(t.sentences) - 1 - i
		if t.sentences[i].above = above; t.sentences[i].twin != none {
			above = inEarlier(i)
		}
		if t.sentences[j].below = below; t.sentences[j].twin != none {
			below = inEarlier(j)
		}
	}
}

func inWord(r rune) bool { return unicode.In(r, unicode.Letter, unicode.Number, unicode.Mark) }

// standsAlone reports whether a letter is of a script that is written without spaces.
func standsAlone(r rune) bool {
	return r >= utf8.RuneSelf && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar)
}

// joins reports whether two characters that stand side by side are of one word.
func joins(a, b rune) bool { return inWord(a) && inWord(b) && !standsAlone(a) && !standsAlone(b) }

// Words yields a text's words in small letters. In a script without spaces, each letter with the one before it counts as one.
func Words(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for word := range strings.FieldsFuncSeq(strings.ToLower(text), func(r rune) bool { return !inWord(r) }) {
			from, start, before := 0, 0, rune(0)
			for i, r := range word {
				if i > 0 && !joins(before, r) {
					if !yield(word[from:i]) {
						return
					}
					from, start = start, i
				}
				before = r
			}
			if !yield(word[from:]) {
				return
			}
		}
	}
}

// bag counts words. They weigh as much as they are long, so the small ones that any two sentences share count for little.
type bag struct {
	count  map[string]int
	weight int
}

func bagOf(text string) *bag {
	b := &bag{count: map[string]int{}}
	for word := range Words(text) {
		b.count[word]++
		b.weight += len(word)
	}
	return b
}

// overlap returns the share of the lighter bag that the other has, and the share that they have in common of both.
func (b *bag) overlap(other *bag) (ofLighter, ofBoth float64) {
	if b.weight > other.weight {
		b, other = other, b
	}
	shared := 0
	for word, n := range b.count {
		shared += len(word) * min(n, other.count[word])
	}
	return float64(shared) / float64(max(1, b.weight)), float64(2*shared) / float64(max(1, b.weight+other.weight))
}
