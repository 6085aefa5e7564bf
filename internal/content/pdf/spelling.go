package pdf

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/base/lazyre"
)

// A PDF stores shapes in the order in which they are drawn. Nothing shows whether the letters that it gives for them are in the order of writing.

var (
	// reordered are the scripts that are drawn in another order than they are written.
	reordered = []*unicode.RangeTable{
		unicode.Arabic, unicode.Hebrew, unicode.Syriac, unicode.Thaana, unicode.Nko, unicode.Devanagari, unicode.Bengali, unicode.Gurmukhi, unicode.Gujarati, unicode.Oriya,
		unicode.Tamil, unicode.Telugu, unicode.Kannada, unicode.Malayalam, unicode.Sinhala, unicode.Thai, unicode.Lao, unicode.Tibetan, unicode.Myanmar, unicode.Khmer,
	}
	// unmapped matches what comes of a font that does not say what its shapes mean. One private sign alone is a bullet.
	unmapped    = lazyre.New(`[\x00-\x08\x0e-\x1f\x{fffd}]|\p{Co}[\p{Co}\pL]|\pL\p{Co}`)
	rightToLeft = lazyre.New(`[\p{Arabic}\p{Hebrew}][\p{Arabic}\p{Hebrew}\pM\x{640} ]*`)
	// lamAlef mends the two letters that Arabic draws as one shape.
	lamAlef = lazyre.New(`(\p{Arabic})([اأإآ])ل`)
	// spacedOut matches four or more letters that each stand alone, and dropCap a capital that has a line to itself, with the word after it.
	spacedOut = lazyre.New(`(^|[^\pL\pM\pN'’])(\pL\pM* +){3,}\pL\pM*($|[^\pL\pM])`)
	dropCap   = lazyre.New(`(?m)^\pP?\p{Lu} *\n\pL.*`)
	// cluster matches a letter with its signs.
	cluster = lazyre.New(`\PM\pM*`)
)

// MayBeMisspelt reports whether a page's text may have other letters than the page shows.
func MayBeMisspelt(text string) bool {
	return unmapped.MatchString(text) || strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxLatin1 && unicode.IsLetter(r) && unicode.In(r, reordered...) })
}

// Respelt returns the other ways to read a page's text, by the faults that common programs' files have.
func Respelt(text string) string {
	var others []string
	for _, run := range rightToLeft.FindAllString(text, -1) {
		letters := []rune(run)
		slices.Reverse(letters)
		if others = append(others, string(letters)); lamAlef.MatchString(run) {
			others = append(others, lamAlef.ReplaceAllString(run, "${1}ل$2"))
		}
	}
	for line := range strings.Lines(text) {
		others = append(others, joinedSyllables(strings.Fields(line))...)
		if single := withoutEchoes(line); single != line {
			others = append(others, single)
		}
	}
	return strings.Join(others, "\n")
}

// Rejoined returns the lines in which a drop cap or wide spacing may have taken a word apart, with its letters together.
// In a line that is spaced out, nothing tells where one word ends and the next begins.
func Rejoined(text string) (joined string, isSpacedOut bool) {
	var others []string
	for _, start := range dropCap.FindAllString(text, -1) {
		capital, rest, _ := strings.Cut(start, "\n")
		others = append(others, strings.TrimSpace(capital)+rest)
	}
	for line := range strings.Lines(text) {
		if spacedOut.MatchString(line) {
			others, isSpacedOut = append(others, strings.Join(strings.Fields(line), "")), true
		}
	}
	return strings.Join(others, "\n"), isSpacedOut
}

// joinedSyllables returns each word that some pieces in an Indian script may be.
func joinedSyllables(pieces []string) (words []string) {
	for i, word := range pieces {
		for _, next := range pieces[i+1 : min(i+maxSyllables, len(pieces))] {
			if last, _ := utf8.DecodeLastRuneInString(word); !unicode.IsMark(last) || last < '\u0900' || last > '\u0dff' {
				break
			}
			word += next
			words = append(words, word)
		}
	}
	return words
}

// withoutEchoes leaves out a Thai letter with signs that comes again at once, or after one other.
func withoutEchoes(line string) string {
	if !strings.ContainsFunc(line, func(r rune) bool { return unicode.Is(unicode.Thai, r) }) {
		return line
	}
	var kept []string
	for _, letter := range cluster.FindAllString(line, -1) {
		if utf8.RuneCountInString(letter) == 1 || !slices.Contains(kept[max(len(kept)-2, 0):], letter) {
			kept = append(kept, letter)
		}
	}
	return strings.Join(kept, "")
}
