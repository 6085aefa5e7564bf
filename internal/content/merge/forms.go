package merge

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// Grammar changes a name: Ольга becomes Ольгой, Virtanen Virtasen, and 김민수가 김민수를. That two words are forms of one name is a guess, so it only ever asks:
//
//  1. Both have a capital, or are in a script that has none.
//  2. They begin alike for as long as the stem of the shorter, whatever accents they have or spell out, and whatever particles are written onto their front.
//     A name of three letters may also begin without its e, as Лев does in Льва. An h in second place does not count.
//  3. The text that lost the one lacks the other. Where any word may be a name, it also has none that begins as much like it.

// stem is how a word begins. beginnings has a mark for its first letter, its first two, and so on. least of those letters are in all its forms.
type stem struct {
	beginnings []mark
	least      int
	// givenName has the beginnings of a Korean name without its first syllable, which is the family's.
	givenName []mark
	// contracted has the two consonants of a name whose e may drop out, as a beginning.
	contracted []mark
}

func hasNoCase(r rune) bool { return unicode.Is(unicode.Lo, r) }

// mayBeName is rule 1.
func (w word) mayBeName() bool {
	return w.standsAlone() && !w.slight() && !w.isGrammar() && inWord(firstRune(w.text)) && (w.form != noCapital || hasNoCase(firstRune(w.text)))
}

// particles are the letters that Arabic and Hebrew write onto the front of a word, for "and", "to", "the" and the like.
const particles = "وفبلكا" + "והבלמשכ"

// Slavic languages drop an e, in Latin or Cyrillic letters, from most forms of some names. A soft sign may stand in its place.
const fleetingVowels, softSign = "e" + "е", 'ь'

// lenition is what Irish and Gaelic put after a name's first letter, as in Sheáin for Seán.
const lenition = 'h'

// plainLetters gives one spelling to a letter and to what people type who lack it: Müller and Mueller, Søren and Soeren, Håkon and Haakon.
var plainLetters = strings.NewReplacer("ae", "a", "oe", "o", "ue", "u", "aa", "a", "æ", "a", "ø", "o", "œ", "o", "ß", "ss", "ł", "l", "đ", "d", "ı", "i")

func stemOf(w word) *stem {
	letters := []rune(plainLetters.Replace(norm.NFC.String(strings.Map(withoutAccent, norm.NFD.String(w.text)))))
	var s stem
	if len(letters) == minStem && strings.ContainsRune(fleetingVowels, letters[1]) {
		s.contracted = beginningsOf([]rune{letters[0], letters[2]})[1:]
	} else if len(letters) > minStem && (letters[1] == softSign || letters[1] == lenition) {
		letters = slices.Delete(letters, 1, 2)
	}
	switch n := len(letters); {
	case n == 0:
	case unicode.In(letters[0], unicode.Arabic, unicode.Hebrew):
		for len(letters) > minStem && strings.ContainsRune(particles, letters[0]) {
			letters = letters[1:]
		}
		s.least = max(minStem, len([]rune(strings.TrimRight(string(letters), "ةا"))))
	case unicode.Is(unicode.Hangul, letters[0]):
		s.least, s.givenName = minShortStem, beginningsOf(letters[1:])
	case hasNoCase(letters[0]):
		s.least = max(minStem, (2*n+2)/3)
	case n <= maxSlight:
		s.least = minShortStem
	default:
		s.least = (n + 1) / 2
	}
	s.beginnings, s.least = beginningsOf(letters), min(s.least, maxStem)
	return &s
}

// withoutAccent keeps the marks that are a script's vowels, unless writers mostly leave those out.
func withoutAccent(r rune) rune {
	if unicode.Is(unicode.Mn, r) && unicode.In(r, unicode.Inherited, unicode.Arabic, unicode.Hebrew) {
		return -1
	}
	return r
}

func beginningsOf(letters []rune) (marks []mark) {
	for n := range min(len(letters), maxBeginning) {
		marks = append(marks, markOf("", string(letters[:n+1]), string(inOtherForms)))
	}
	return marks
}

// OtherForms returns the words of a text that may be forms of a name which was cut. kept is the text that it was cut from, as that is now.
func (c Cuts) OtherForms(text, kept string) (found []Span) {
	isStem := map[mark]bool{} // It has every beginning of those names.
	for _, s := range c {
		if s == nil {
			continue
		}
		for _, m := range s.givenName {
			isStem[m] = isStem[m] || false
		}
		for _, m := range s.contracted {
			isStem[m] = true
		}
		for i, m := range s.beginnings {
			isStem[m] = isStem[m] || i+1 >= s.least
		}
	}
	if len(isStem) == 0 {
		return nil
	}
	stays, staying := map[string]bool{}, map[mark]bool{}
	for w := range wordsOf(kept) {
		if !w.mayBeName() || stays[w.text] {
			continue
		} else if stays[w.text] = true; hasNoCase(firstRune(w.text)) {
			for _, m := range stemOf(w).beginnings {
				staying[m] = true
			}
		}
	}
	for w, at := range wordsOf(text) {
		if !w.mayBeName() || stays[w.text] {
			continue
		}
		s := stemOf(w)
		if slices.ContainsFunc(s.contracted, func(m mark) bool { _, shared := isStem[m]; return shared }) {
			found = append(found, at)
			continue
		}
		for i, m := range slices.Backward(s.beginnings) {
			if whole, shared := isStem[m]; shared {
				if (whole || i+1 >= s.least) && !staying[m] { // 2, 3
					found = append(found, at)
				}
				break
			}
		}
	}
	return found
}

// respells reports whether a word in small letters only mends a slip in another, and so hides nothing that the other told.
// It has two neighbouring letters the other way round, or one more. A word that is not [word.slight] may also have one fewer, or one other.
func (w word) respells(old word) bool {
	if w.form != noCapital || old.form != noCapital || strings.ContainsFunc(w.text+old.text, func(r rune) bool { return !unicode.IsLower(r) }) {
		return false
	}
	was, is := []rune(old.text), []rune(w.text)
	if was[0] != is[0] || len(was) == 1 {
		return false
	}
	for len(was) > 0 && len(is) > 0 && was[0] == is[0] {
		was, is = was[1:], is[1:]
	}
	for len(was) > 0 && len(is) > 0 && was[len(was)-1] == is[len(is)-1] {
		was, is = was[:len(was)-1], is[:len(is)-1]
	}
	swapped := len(was) == 2 && len(is) == 2 && was[0] == is[1] && was[1] == is[0]
	return swapped || len(is) <= 1 && (len(was) == 0 || len(was) == 1 && !old.slight())
}
