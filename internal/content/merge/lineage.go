package merge

import (
	"cmp"
	"slices"
	"strings"
)

// paragraph is one paragraph of a text, and where it comes from.
type paragraph struct {
	text string
	// id is its number in the base, if it is that paragraph or a rewording of it. An added one has a higher number.
	id int
	// share is how much of their words the two have in common. It is 1 or more for the same text.
	share float64
}

// prose is a text as paragraphs.
type prose struct{ list []*paragraph }

// proseFrom takes each of some texts for a paragraph.
func proseFrom(texts []string) *prose {
	p := new(prose)
	for id, text := range texts {
		p.list = append(p.list, &paragraph{text: text, id: id})
	}
	return p
}

func (p *prose) texts() []string {
	texts := make([]string, len(p.list))
	for i, s := range p.list {
		texts[i] = s.text
	}
	return texts
}

// trace finds out which paragraph of base each one is, and numbers the added ones from firstNew.
// A new paragraph is a rewording of one that has gone if they have half of their words in common, or if it stands in its place.
func (p *prose) trace(base *prose, firstNew int) {
	// gone and came give the number of the change that took out a paragraph of base, or put in one of p.
	gone, came := map[int]int{}, map[*paragraph]int{}
	found, from, rest := changes(base.texts(), p.texts()), 0, p.list
	for number, c := range append(found, change{start: len(base.list), end: len(base.list)}) {
		for ; from < c.start; from, rest = from+1, rest[1:] {
			rest[0].id, rest[0].share = from, identical
		}
		for ; from < c.end; from++ {
			gone[from] = number
		}
		for range c.with {
			rest[0].id, came[rest[0]] = firstNew, number
			firstNew, rest = firstNew+1, rest[1:]
		}
	}
	pair := func(old int, s *paragraph, share float64) {
		_, isGone := gone[old]
		if _, isNew := came[s]; isGone && isNew {
			s.id, s.share = old, share
			delete(gone, old)
			delete(came, s)
		}
	}
	for _, like := range p.likenesses(base, gone, came) {
		pair(like.old, like.now, like.share)
	}
	next := map[int]int{}
	for _, s := range p.list {
		if number, isNew := came[s]; isNew {
			for c := found[number]; c.start+next[number] < c.end && s.id >= len(base.list); next[number]++ {
				pair(c.start+next[number], s, 0)
			}
		}
	}
}

// likeness is the share of their words that a paragraph which has gone and a new one have in common.
type likeness struct {
	old   int
	now   *paragraph
	share float64
	// inPlace is set if one change took out the first and put in the second.
	inPlace bool
}

// identical is the share of a paragraph that has only moved.
const identical = 3

// score puts a fair likeness in the same place before a better one elsewhere, unless that is close.
func (l likeness) score() float64 {
	if l.inPlace && l.share >= minRewording || l.share >= minClose {
		return l.share + 1
	}
	return l.share
}

// likenesses returns the pairs that may be rewordings, the likeliest first.
func (p *prose) likenesses(base *prose, gone map[int]int, came map[*paragraph]int) (found []likeness) {
	byText, byWord, sizes := map[string][]*paragraph{}, map[string][]*paragraph{}, map[*paragraph]int{}
	for _, s := range p.list {
		if _, isNew := came[s]; isNew {
			byText[s.text] = append(byText[s.text], s)
			for _, word := range distinctWords(s.text) {
				byWord[word], sizes[s] = append(byWord[word], s), sizes[s]+1
			}
		}
	}
	for old, number := range gone {
		list, shared := distinctWords(base.list[old].text), map[*paragraph]int{}
		for _, word := range list {
			if len(byWord[word]) <= maxSharers {
				for _, s := range byWord[word] {
					shared[s]++
				}
			}
		}
		for s, n := range shared {
			if share := 2 * float64(n) / float64(len(list)+sizes[s]); share >= minRewording || came[s] == number {
				found = append(found, likeness{old, s, share, came[s] == number})
			}
		}
		if same := byText[base.list[old].text]; len(same) <= maxSharers {
			for _, s := range same {
				found = append(found, likeness{old, s, identical, came[s] == number})
			}
		}
	}
	slices.SortFunc(found, func(x, y likeness) int {
		return cmp.Or(cmp.Compare(y.score(), x.score()), x.old-y.old, x.now.id-y.now.id)
	})
	return found
}

func lowerWords(text string) []string {
	return slices.DeleteFunc(words(strings.ToLower(text)), func(word string) bool { return !isWord(word) })
}

func countWords(text string) map[string]int { return count(lowerWords(text)) }

func distinctWords(text string) []string {
	list := lowerWords(text)
	slices.Sort(list)
	return slices.Compact(list)
}
