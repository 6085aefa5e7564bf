package wordindex

import (
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// place is where a word stands in a text, in bytes.
type place struct{ start, end int }

// unspaced are the scripts that put no spaces between words. Each of their characters counts as one.
var unspaced = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar}

// plainLetters has the letters that Unicode does not take apart into a plain one and an accent.
var plainLetters = map[rune]string{
	'ł': "l", 'ø': "o", 'đ': "d", 'ð': "d", 'ħ': "h", 'ŧ': "t", 'ı': "i", 'ŋ': "n", 'ə': "e",
	'ß': "ss", 'æ': "ae", 'œ': "oe", 'þ': "th", 'ς': "σ",
	// Arabic, Persian and Urdu keyboards each have their own yeh, kaf and heh, and some forms are typed as the plain letter.
	'\u06cc': "\u064a", '\u0649': "\u064a", '\u06a9': "\u0643", '\u06aa': "\u0643", '\u0671': "\u0627",
	'\u0629': "\u0647", '\u06be': "\u0647", '\u06c1': "\u0647", '\u06c3': "\u0647", '\u06d5': "\u0647",
}

// isIgnored reports whether a character is an accent, an optional vowel sign, a stroke that draws out a word, or invisible, as a soft hyphen is.
func isIgnored(r rune) bool {
	const afterArabic, tatweel, zeroWidthSpace = 0x700, 0x640, 0x200b
	return r < afterArabic && unicode.Is(unicode.Mn, r) || r == tatweel || r != zeroWidthSpace && unicode.In(r, unicode.Cf, unicode.Variation_Selector)
}

// isVoicing reports whether a character is one of the marks of kana that take a place of their own.
func isVoicing(r rune) bool { return r == '\uff9e' || r == '\uff9f' || r == '\u309b' || r == '\u309c' }

// plainDigit returns the ASCII form of any script's. Unicode has them in runs of ten.
func plainDigit(r rune) byte {
	first := r
	for unicode.IsDigit(first - 1) {
		first--
	}
	return '0' + byte((r-first)%10)
}

func appendFolded(word []byte, letter string) []byte {
	for _, r := range norm.NFKD.String(letter) {
		r = unicode.ToLower(r)
		if plain, ok := plainLetters[r]; ok {
			word = append(word, plain...)
		} else if unicode.IsDigit(r) {
			word = append(word, plainDigit(r))
		} else if !isIgnored(r) && r != ' ' {
			word = utf8.AppendRune(word, r)
		}
	}
	return word
}

// Fold returns a text without case or accents, and with its punctuation.
func Fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf }) { // A filter folds every path.
		return strings.ToLower(text)
	}
	var folded []byte
	for word := range strings.SplitSeq(text, " ") {
		folded = append(appendFolded(folded, word), ' ')
	}
	return string(folded[:len(folded)-1])
}

// readings returns the ways to read a text. A soft hyphen, as a PDF's text has where a line ends
// in a hyphen, may break one word or join two, so a text with any is read in both ways.
func readings(text string) []string {
	if split := strings.ReplaceAll(text, "\u00ad", "-"); len(split) != len(text) {
		return []string{text, split}
	}
	return []string{text}
}

// Word is a run of letters and digits without case or accents, and where it stands in its text, in bytes.
type Word struct {
	Folded     string
	Start, End int
}

// Words returns those of a text, as a search reads them.
func Words(text string) (all []Word) {
	for word, at := range words(text) {
		all = append(all, Word{string(word), at.start, at.end})
	}
	return all
}

// words yields a text's runs of letters and digits, without case or accents. Each is valid until the next.
func words(text string) iter.Seq2[[]byte, place] {
	return func(yield func([]byte, place) bool) {
		var (
			word  = make([]byte, 0, usualWord)
			at    place
			alone bool // whether word is one character of an unspaced script
		)
		for i, r := range text {
			letter, mark, single := 'a' <= r|0x20 && r|0x20 <= 'z' || '0' <= r && r <= '9', false, false
			if r >= utf8.RuneSelf {
				if isIgnored(r) {
					at.end = i + utf8.RuneLen(r)
					continue
				}
				mark = (unicode.IsMark(r) || isVoicing(r)) && len(word) > 0
				letter = mark || unicode.IsLetter(r) && r != 'ʼ' || unicode.In(r, unicode.Number, unicode.Radical)
				single = letter && r >= 0xe00 && unicode.In(r, unspaced...)
			}
			if len(word) > 0 && (!letter || !mark && (single || alone)) {
				if !yield(word, at) {
					return
				}
				word = word[:0]
			}
			if !letter {
				continue
			}
			if len(word) == 0 {
				at.start, alone = i, single
			}
			if at.end = i + utf8.RuneLen(r); r < utf8.RuneSelf {
				word = append(word, byte(r)|0x20)
			} else {
				word = appendFolded(word, text[i:at.end])
			}
		}
		if len(word) > 0 {
			yield(word, at)
		}
	}
}
