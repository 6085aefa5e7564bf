package merge

import (
	_ "embed"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"
)

// "He told the Calif. Senate" and "He told Smith. Police came" look alike, and no list has every
// abbreviation. Nor does any tell "the dep. Prime Minister" from "the dock. Police came". So a stop ends a sentence for sure only
// after a word that is known to be whole and is too long to stand for many others, or before a word that begins sentences and is no name.

// openers are such words, in English, German, French, Spanish and Norwegian.
var openers = strings.Fields(`a after also although an and another as at because before both but by despite during each for from he her here his how however
	i if in it its later many meanwhile more most neither nobody none not nothing now on one only our several she since so some still such that the their then
	there these they this those to two we what when where while who why with yet you
	aber als auch das der die ein eine er es ich im nach sie und wir
	ce cette dans elle il ils je les mais nous selon un une
	el ella en los pero según una
	den det han hun jeg men vi`)

// mayRunOn reports whether two sentences, with a gap between them, may be parts of one.
func mayRunOn(first, gap, second string) bool {
	stopped := strings.TrimRightFunc(first, isCloser)
	stop, size := utf8.DecodeLastRuneInString(stopped)
	if !strings.ContainsRune(".!?", stop) || strings.Count(gap, "\n") > 1 || startsBlock(gap, second) || strings.HasPrefix(first, "#") {
		return false
	}
	before := stopped[:len(stopped)-size]
	word := before[len(strings.TrimRightFunc(before, isWordRune)):]
	initial, _ := utf8.DecodeRuneInString(word)
	next, _ := utf8.DecodeRuneInString(second)
	length := utf8.RuneCountInString(word)
	switch {
	case word == "" || stop == '.' && (length > maxListed && hasEnding(word) || slices.Contains(dates, word)):
		return false
	case unicode.IsUpper(initial):
	case stop != '.':
		return false
	case slices.Contains(shortForms, word) || unicode.IsLetter(initial) && (unicode.IsDigit(next) || unicode.Is(unicode.Sc, next)):
		return true
	case !unicode.IsLower(initial) || strings.ContainsFunc(word, unicode.IsDigit):
		return false
	case isWhole(word) && (length >= minWhole || hasEnding(word) || slices.Contains(openers, word)):
		return false
	}
	return !opensSentence(second)
}

// nameStarts are the openers that also begin names, as in "The Times" and "Her Majesty". In German every noun has a capital, so that says nothing.
var nameStarts = strings.Fields(`a an el her his los one our she the two un une`)

func opensSentence(text string) bool {
	opening, rest, spaced := strings.Cut(strings.TrimLeftFunc(text, unicode.IsPunct), " ")
	opening = strings.ToLower(strings.TrimSuffix(opening, ","))
	next, _ := utf8.DecodeRuneInString(rest)
	return spaced && slices.Contains(openers, opening) && (!unicode.IsUpper(next) || !slices.Contains(nameStarts, opening))
}

// endings are those of whole words. A word is shortened by cutting its ending off.
var endings = strings.Fields(`a e i o u y al an ant ard ct ed en ent er ght ic ing ip ist on or ort ous rs ns ts ds ls es ys gs ms ks ss`)

func hasEnding(word string) bool {
	return slices.ContainsFunc(endings, func(ending string) bool { return len(word) > len(ending)+1 && strings.HasSuffix(word, ending) })
}

//go:embed words.txt
var wordList string

var wholeWords = sync.OnceValue(func() []string {
	return slices.DeleteFunc(strings.Split(wordList, "\n"), func(line string) bool { return line == "" || line[0] == '#' })
})

// isWhole reports whether a word in lower case is known to be no abbreviation.
func isWhole(word string) bool {
	_, found := slices.BinarySearch(wholeWords(), word)
	return found
}

// dates end many sentences, and are no abbreviations.
var dates = strings.Fields(`January March April May June July August October Monday Tuesday Friday Sunday`)

// shortForms are abbreviations in lower case that can stand before any word, but also at the end of a sentence.
var shortForms = strings.Fields(`abbr acc admin alias arr attn cit def dir dist div ed eds esp est excl feat gem govt incl inkl intl max min natl orig ref resp sog trans vol`)

func startsBlock(gap, text string) bool {
	return strings.Contains(gap, "\n") && blockStart.MatchString(text[:min(len(text), maxIndent)])
}

func isStopped(text string) bool {
	last, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(text, isCloser))
	return isStop(last)
}

// isWrapped reports whether two lines with no stop between them may be one sentence.
func isWrapped(first, gap, second string) bool {
	return !isStopped(first) && strings.Count(gap, "\n") == 1 && !startsBlock(gap, second) && !strings.HasPrefix(first, "#")
}

// wholeSentences is [sentences], with those that may run on as one piece.
func wholeSentences(text string) []string { return runsOf(text, true) }

// runsOf is wholeSentences, but joins those on separate lines only with acrossLines.
func runsOf(text string, acrossLines bool) (whole []string) {
	tokens, start, last := sentences(text), 0, -1
	for i, token := range tokens {
		if isGap(token) {
			continue
		}
		if gap := join(tokens[last+1 : i]); last < 0 || !mayRunOn(tokens[last], gap, token) || !acrossLines && strings.Contains(gap, "\n") {
			if last >= 0 {
				whole = append(whole, join(tokens[start:last+1]))
			}
			whole, start = append(whole, tokens[last+1:i]...), i
		}
		last = i
	}
	if last >= 0 {
		whole = append(whole, join(tokens[start:last+1]))
	}
	return append(whole, tokens[last+1:]...)
}
