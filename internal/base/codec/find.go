package codec

import (
	"bytes"
	"crypto/sha256"
	"strings"
	"unicode"
)

// Find is [Dearmor] for text with more in it than the value, such as a whole
// message: it starts at the prefix, and stops where the checksum fits. No space
// need set the value apart from what is around it.
func Find(prefix, text string) ([]byte, error) {
	data, err := Dearmor(prefix, text)
	if err == nil || len(text) > MaxArmorSize {
		return data, err
	}
	for _, rest := range strings.Split(letters(text), prefix)[1:] {
		if data, err = Dearmor(prefix, prefix+armoredStart(prefix, rest)); err == nil {
			break
		}
	}
	return data, err
}

// FindAll is [Find] for text that may hold several values. It fails if there is none, or if any is damaged.
func FindAll(prefix, text string) (values [][]byte, err error) {
	if !Mentions(prefix, text) || len(text) > MaxArmorSize {
		_, err = Dearmor(prefix, text)
		return nil, err
	}
	for _, rest := range strings.Split(letters(text), prefix)[1:] {
		data, err := Dearmor(prefix, prefix+armoredStart(prefix, rest))
		if err != nil {
			return nil, err
		}
		values = append(values, data)
	}
	return values, nil
}

// armoredStart returns the shortest start of text that ends in its own checksum, or nothing.
func armoredStart(prefix, text string) string {
	text = text[:len(text)-len(strings.TrimLeft(text, armorAlphabet))]
	raw, _ := armorEncoding.DecodeString(text + "aaaaaaa"[:-len(text)&7]) // whole groups of the alphabet always decode
	hash, sum := sha256.New(), make([]byte, 0, sha256.Size)
	hash.Write([]byte(prefix))
	for n := 0; armorEncoding.EncodedLen(n+checksumSize) <= len(text); n++ {
		if bytes.Equal(hash.Sum(sum)[:checksumSize], raw[n:n+checksumSize]) {
			return text[:armorEncoding.EncodedLen(n+checksumSize)]
		}
		hash.Write(raw[n : n+1])
	}
	return ""
}

// Mentions reports whether text holds something meant as a value with this prefix.
func Mentions(prefix, text string) bool { return strings.Contains(letters(text), prefix) }

// letters returns the letters and digits of text, in lower case.
func letters(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, text)
}
