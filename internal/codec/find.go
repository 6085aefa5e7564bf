package codec

import (
	"strings"
	"unicode"
)

// Find is [Dearmor] for text with more in it than the value, such as a whole
// message: it starts at the prefix, and stops where the checksum fits.
func Find(prefix, text string) ([]byte, error) {
	data, err := Dearmor(prefix, text)
	if err == nil || len(text) > MaxArmorSize {
		return data, err
	}
	text = strings.ToLower(text)
	start := strings.Index(text, prefix)
	if start < 0 {
		return nil, err
	}
	word, pieces := "", 0
	for piece := range strings.FieldsFuncSeq(text[start:], func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
		word += piece
		if data, err = Dearmor(prefix, word); err == nil {
			return data, nil
		}
		if pieces++; pieces == maxFindWords {
			break
		}
	}
	return nil, err
}

// Mentions reports whether text holds something meant as a value with this prefix.
func Mentions(prefix, text string) bool {
	return IsArmored(prefix, text) || strings.Contains(strings.ToLower(text), prefix)
}
