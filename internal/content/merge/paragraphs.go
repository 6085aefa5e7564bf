package merge

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline/internal/base/lazyre"
)

// Nothing tells "the secret. General" from "the secret. Police came", so no stop inside a line parts two changes.

// paragraphs cuts text into paragraphs and the gaps between them. The pieces join to text exactly.
//
//  1. A paragraph ends before a blank line, a heading, an item of a list or a row of a table.
//  2. It may end with a line that ends in a stop or a tag. [mayRunOn] keeps changes on the two sides of that apart.
//  3. Lines with no stop in them at all are a list, and each may be a paragraph.
func paragraphs(text string) (tokens []string) {
	for text != "" {
		n := len(text) - len(strings.TrimLeftFunc(text, unicode.IsSpace))
		if n == 0 {
			n = paragraphLength(text)
		}
		switch {
		case hasStop(text[:n]):
			tokens = append(tokens, text[:n])
		case isGap(text[:n]):
			tokens = append(tokens, lines(text[:n])...)
		default: // 3
			for line := range strings.Lines(text[:n]) {
				words := strings.TrimRightFunc(line, unicode.IsSpace)
				tokens = append(tokens, words, line[len(words):])
			}
			tokens = tokens[:len(tokens)-1]
		}
		text = text[n:]
	}
	return tokens
}

func isGap(token string) bool { return strings.TrimSpace(token) == "" }

var (
	// blockStart matches a line that cannot be the rest of a sentence: a blank one, a heading, an item of a list or a row of a table.
	blockStart = lazyre.New(`^[ \t]*(\r?\n|$|#{1,6} |[-*+] |\||` + "```)")
	// listItem also matches a numbered item, which could be the rest of a sentence, as in "am\n3. Mai".
	listItem = lazyre.New(`^[ \t]*([-*+] |\||\d{1,3}[.)] )`)
)

func begins(pattern *lazyre.Regexp, text string) bool {
	return pattern.MatchString(text[:min(len(text), maxIndent)])
}

func isHeading(text string) bool { return strings.HasPrefix(text, "#") && begins(blockStart, text) }

// paragraphLength measures the paragraph that text starts with, by rules 1 and 2.
func paragraphLength(text string) (n int) {
	for line := range strings.Lines(text) {
		n += len(line)
		line = strings.TrimRightFunc(line, unicode.IsSpace)
		if isHeading(line) || begins(blockStart, text[n:]) || begins(listItem, text[n:]) || isStopped(line) || strings.HasSuffix(line, ">") {
			break
		}
	}
	return len(strings.TrimRightFunc(text[:n], unicode.IsSpace))
}

func isStop(r rune) bool { return unicode.Is(unicode.Sentence_Terminal, r) }

func isStopped(text string) bool {
	last, _ := utf8.DecodeLastRuneInString(strings.TrimRightFunc(text, func(r rune) bool {
		return strings.ContainsRune(`"'*_`, r) || unicode.In(r, unicode.Pe, unicode.Pf)
	}))
	return isStop(last)
}

// hasStop passes over one inside a word or a number, as in "4.2".
func hasStop(text string) bool {
	for word := range strings.FieldsSeq(text) {
		if isStopped(word) || strings.ContainsFunc(word, func(r rune) bool { return r >= utf8.RuneSelf && isStop(r) }) {
			return true
		}
	}
	return false
}

// mayRunOn reports whether two paragraphs, with a gap between them, may be the lines of one.
func mayRunOn(first, gap, second string) bool {
	return strings.Count(gap, "\n") == 1 && !begins(blockStart, second) && !isHeading(first)
}

// changesNeighbours reports whether the two sides changed lines next to each other that may be one paragraph.
func changesNeighbours(base []string, all []sided) bool {
	by := make([][2]*change, len(base))
	for _, c := range all {
		for i := c.start; i < c.end; i++ {
			by[i][c.side] = &c.change
		}
	}
	alone := func(i, side int) bool { return by[i][side] != nil && by[i][1-side] == nil }
	for last := slices.IndexFunc(base, func(token string) bool { return !isGap(token) }); last >= 0; {
		next := last + 1 + slices.IndexFunc(base[last+1:], func(token string) bool { return !isGap(token) })
		if next == last {
			break
		}
		if (alone(last, 0) && alone(next, 1) || alone(last, 1) && alone(next, 0)) && mayRunOn(base[last], join(base[last+1:next]), base[next]) {
			return true
		}
		last = next
	}
	return false
}
