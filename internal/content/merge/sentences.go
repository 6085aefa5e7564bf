package merge

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// sentences cuts text into sentences and the gaps between them. The pieces join to text exactly.
//
// In doubt a sentence goes on, since that costs at worst a conflict. Unicode's
// own rules lean the other way: they end one at every line end, and after "Dr.".
func sentences(text string) (tokens []string) {
	unicodeStops := utf8.ValidString(text)
	for text != "" {
		if gap := len(text) - len(strings.TrimLeftFunc(text, unicode.IsSpace)); gap > 0 {
			tokens, text = append(tokens, lines(text[:gap])...), text[gap:]
			continue
		}
		n, stopped := sentenceLength(text, unicodeStops)
		if stopped {
			tokens = append(tokens, text[:n])
		} else { // a heading, a list, or a script that has no full stop
			tokens = append(tokens, lines(text[:n])...)
		}
		text = text[n:]
	}
	return tokens
}

func isGap(token string) bool { return strings.TrimSpace(token) == "" }

// blockStart matches a line that cannot be the rest of a sentence: a blank one, a heading, an item of a list or a row of a table.
var blockStart = regexp.MustCompile(`^[ \t]*(\r?\n|$|#{1,6} |[-*+] |\||` + "```)")

// sentenceLength measures the sentence that text starts with, and reports whether a stop ends it, rather than its block.
func sentenceLength(text string, unicodeStops bool) (n int, stopped bool) {
	heading := strings.HasPrefix(text, "#") && blockStart.MatchString(text)
	for i, r := range text {
		if r == '\n' && (heading || blockStart.MatchString(text[i+1:min(len(text), i+maxIndent)])) {
			return len(strings.TrimRightFunc(text[:i], unicode.IsSpace)), false
		}
		if (r < utf8.RuneSelf || unicodeStops) && isStop(r) {
			after := i + utf8.RuneLen(r)
			end := len(text) - len(strings.TrimLeftFunc(text[after:], isCloser))
			if endsSentence(text[:i], r, end > after, text[end:]) {
				return end, true
			}
		}
	}
	return len(strings.TrimRightFunc(text, unicode.IsSpace)), false
}

func isStop(r rune) bool {
	return r == '.' || r == '!' || r == '?' || r >= utf8.RuneSelf && unicode.Is(unicode.Sentence_Terminal, r)
}

func isCloser(r rune) bool {
	return strings.ContainsRune(`"'*_`, r) || unicode.In(r, unicode.Pe, unicode.Pf)
}

// endsSentence judges a stop by what is around it. With quoted, a closing quotation mark or bracket came right after it.
func endsSentence(before string, stop rune, quoted bool, after string) bool {
	rest := strings.TrimLeftFunc(after, unicode.IsSpace)
	gap := after[:len(after)-len(rest)]
	next, _ := utf8.DecodeRuneInString(rest)
	switch {
	case rest == "":
		return true
	case gap == "" && (stop < utf8.RuneSelf || isStop(next) || unicode.IsDigit(next) && stop != '。'):
		return false
	case quoted && stop != '.': // “Was he?” Smith asked.
		return false
	case stop != '.':
		return !unicode.IsLower(next) || strings.Contains(gap, "\n")
	case strings.Count(gap, "\n") > 1:
		return true
	}
	return (!unicode.IsLower(next) || strings.Contains(gap, "\n")) && !mayBeShortened(before, next)
}

// abbreviations are common ones that stand before a name, and whose shape does not give them away.
var abbreviations = strings.Fields(`adm adv amb approx apr art asst assoc atty aug ave avv brig ca capt cdr co col comm corp cf
	dec dept det doña dott dra esq etc feb fig gen gov hon inc ing insp jan lic lieut maj messrs mlle mme nov oct pres prof rep
	rev sec sen sep sept sig sra srta sta ste supt ul univ viz акад ген обл пер пос проф тов`)

// mayBeShortened reports whether the last word of text could be an abbreviation, an initial or an ordinal number.
func mayBeShortened(text string, next rune) bool {
	text = text[max(0, len(text)-maxAbbreviationBytes):]
	stem := strings.TrimRightFunc(text, isWordRune)
	word := text[len(stem):]
	first, _ := utf8.DecodeRuneInString(word)
	lower, n := strings.ToLower(word), utf8.RuneCountInString(word)
	switch {
	case n == 0:
		return strings.HasSuffix(stem, ".") // an ellipsis
	case unicode.IsDigit(first):
		return n <= 2
	case n == 1, n <= 4 && unicode.IsDigit(next), slices.Contains(abbreviations, lower):
		return true
	case first >= utf8.RuneSelf:
		return n <= 2 || n == 3 && !unicode.IsUpper(first) && !unicode.IsLower(first)
	}
	return n == 2 && unicode.IsUpper(first) || n <= 4 && isASCII(word) && !strings.ContainsAny(lower, "aeiouy")
}

// isWordRune takes bytes that are not UTF-8 for letters of another encoding.
func isWordRune(r rune) bool {
	return r == utf8.RuneError || unicode.IsLetter(r) || unicode.IsDigit(r) || unicode.IsMark(r)
}
