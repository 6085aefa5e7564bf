package blackout

import (
	"sort"
	"strings"
	"sync"
	"unicode/utf8"

	"harborline/internal/content/pdf"
	"harborline/internal/content/wordindex"
)

// fonts are those of a file that are known to draw the letters which they name. A font may name them wrongly, and a search
// of its text then misses a name that shows. A page that has only text in honest fonts needs no scanner, which takes seconds.
type fonts struct{ honest sync.Map }

func (f *fonts) haveAll(letters []pdf.Letter) bool {
	for font := range wordsByFont(letters) {
		if _, known := f.honest.Load(font); !known {
			return false
		}
	}
	return true
}

// learn compares the text of a page with what the scanner has seen on it.
func (f *fonts) learn(letters []pdf.Letter, seen []string) {
	isSeen := map[string]bool{}
	for _, word := range wordindex.Words(strings.Join(seen, " ")) {
		isSeen[word.Folded] = true
	}
	for font, words := range wordsByFont(letters) {
		var long, agreeing float64
		for _, word := range words {
			if utf8.RuneCountInString(word) >= minProof {
				if long++; isSeen[word] {
					agreeing++
				}
			}
		}
		if font != "" && agreeing > honestShare*long {
			f.honest.Store(font, true)
		}
	}
}

// wordsByFont has an entry for every font that draws something, even if it names no word.
func wordsByFont(letters []pdf.Letter) map[string][]string {
	byFont := map[string][]string{}
	for _, l := range letters {
		if !l.Box.Empty() {
			byFont[l.Font] = nil
		}
	}
	text, ends := textOf(letters)
	for _, word := range wordindex.Words(text) {
		font := letters[sort.SearchInts(ends, word.Start+1)].Font
		byFont[font] = append(byFont[font], word.Folded)
	}
	return byFont
}
