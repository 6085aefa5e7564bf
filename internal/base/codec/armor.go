package codec

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

const (
	checksumSize  = 4
	armorAlphabet = "abcdefghijklmnopqrstuvwxyz234567"
)

var armorEncoding = base32.NewEncoding(armorAlphabet).WithPadding(base32.NoPadding)

// Armor returns data as one word that survives mail and chat: prefix, then
// base32 of the data and a checksum. The prefix is lower-case letters and
// digits, and says what the value is.
func Armor(prefix string, data []byte) string {
	return prefix + armorEncoding.EncodeToString(slices.Concat(data, checksum(prefix, data)))
}

// Dearmor reads what Armor wrote. It ignores case and what pasting adds: white
// space, line wraps, quotation marks and the markers of a quoted reply.
func Dearmor(prefix, text string) ([]byte, error) {
	if len(text) > MaxArmorSize {
		return nil, fmt.Errorf("%w: longer than %d bytes", ErrEncoding, MaxArmorSize)
	}
	word, ok := strings.CutPrefix(strings.Map(unpaste, text), prefix)
	if !ok {
		return nil, fmt.Errorf("%w: it should start with %q", ErrEncoding, prefix)
	}
	raw, err := armorEncoding.DecodeString(word)
	if n := len(raw) - checksumSize; err == nil && n >= 0 && armorEncoding.EncodeToString(raw) == word {
		if data := raw[:n]; bytes.Equal(raw[n:], checksum(prefix, data)) {
			return data, nil
		}
	}
	return nil, fmt.Errorf("%w: it is cut short or mistyped; copy the whole of it again", ErrEncoding)
}

// IsArmored reports whether text looks meant as a value with this prefix, even
// if it is damaged.
func IsArmored(prefix, text string) bool {
	return strings.HasPrefix(strings.Map(unpaste, text), prefix)
}

func unpaste(r rune) rune {
	if unicode.In(r, unicode.White_Space, unicode.Quotation_Mark, unicode.Cf) || strings.ContainsRune("`<>", r) {
		return -1
	}
	return unicode.ToLower(r)
}

func checksum(prefix string, data []byte) []byte {
	sum := sha256.Sum256(slices.Concat([]byte(prefix), data))
	return sum[:checksumSize]
}
