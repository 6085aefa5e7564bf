package phrases

import (
	"slices"
	"strings"
	"unicode"

	"harborline/internal/content/merge"
)

// Redacted returns the words of one text in whose place another has a [merge.Blank], and which that has nowhere else.
func Redacted(before, after string) List { return atBlanks(before, after).NotIn(after) }

// NotIn returns those of the phrases that some texts lack. A redaction leaves its words nowhere, so any that its text still has were not its own.
func (all List) NotIn(texts ...string) List {
	return slices.DeleteFunc(slices.Clone(all), func(p Phrase) bool { return slices.ContainsFunc(texts, List{p}.In) })
}

// atBlanks returns the words of one text in whose place another has a blank. It goes by place alone:
// a blank whose nearest surroundings have changed, or fit two different passages, tells nothing.
func atBlanks(before, after string) (gone List) {
	parts := strings.SplitN(after, merge.Blank, maxBlanks+2)
	for i := 1; i < len(parts); i++ {
		left, walls := parts[i-1], ""
		for i < len(parts)-1 && !hasWord(parts[i]) && joins(parts[i]) { // Blanks in a row stand for one phrase.
			walls += parts[i]
			i++
		}
		right := parts[i]
		left, right = upToBlanks(before, left[max(0, len(left)-setting):], right[:min(len(right), setting)])
		left, right = upToEdits(before, after, left, right)
		words, sure := between(before, left, right)
		if p, ok := Parse(Readable(words)); ok && sure && !slices.ContainsFunc(gone, func(known Phrase) bool { return known.joined == p.joined }) {
			p.marks = strings.Join(strings.FieldsFunc(p.marks, func(r rune) bool { return r != ' ' && strings.ContainsRune(walls, r) }), "") // The redaction left those.
			gone = append(gone, p)
		}
	}
	return gone
}

// upToBlanks shortens each side that a text lacks because it has a blank of its own there, as it does after another redaction.
func upToBlanks(text, left, right string) (string, string) {
	for kept := left; !strings.Contains(text, left) && hasWord(kept); kept = kept[1:] {
		if strings.Contains(text, merge.Blank+kept) {
			left = merge.Blank + kept
		}
	}
	for kept := right; !strings.Contains(text, right) && hasWord(kept); kept = kept[:len(kept)-1] {
		if strings.Contains(text, kept+merge.Blank) {
			right = kept + merge.Blank
		}
	}
	return left, right
}

// upToEdits shortens each side that one text lacks to what it has of it, if that still marks just one place in both texts.
func upToEdits(before, after, left, right string) (string, string) {
	marks := func(kept string) bool {
		return hasWord(kept) && strings.Count(before, kept) == 1 && strings.Count(after, kept) == 1
	}
	for kept := left; len(kept) >= leastSetting && !strings.Contains(before, left); kept = kept[1:] {
		if marks(kept) {
			left = kept
		}
	}
	for kept := right; len(kept) >= leastSetting && !strings.Contains(before, right); kept = kept[:len(kept)-1] {
		if marks(kept) {
			right = kept
		}
	}
	return left, right
}

func hasWord(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) })
}

// between returns what a text has between two sides, if that is the same wherever it has both. An empty side is an end of the text.
func between(text, left, right string) (words string, sure bool) {
	if !hasWord(left + right) {
		return "", false
	}
	for from := 0; from <= len(text); from++ {
		at := strings.Index(text[from:], left)
		if at < 0 || left == "" && from > 0 {
			break
		}
		from += at
		rest := text[from+len(left):]
		length := strings.Index(rest[:min(len(rest), maxRedacted+len(right))], right)
		if right == "" {
			length = len(rest)
		}
		switch {
		case length < 0 || length > maxRedacted || left != "" && strings.Contains(rest[:length], left):
		case strings.Contains(rest[:length], merge.Blank) || sure && rest[:length] != words:
			return "", false
		default:
			words, sure = rest[:length], true
		}
	}
	return words, sure
}
