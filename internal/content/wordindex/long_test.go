package wordindex

import (
	"strings"
	"testing"
)

func TestLettersAreFoundAnywhereInALongWord(t *testing.T) {
	for _, letters := range []string{"ottoline", "ობისთანამ", strings.Repeat("ottoline", 20)} {
		terms, _ := Parse(letters)
		for _, before := range []int{0, 60, 63, 64, 125, 100_000} {
			text := "a " + strings.Repeat("0", before) + letters + "9 b"
			if !has(t, text, terms[0]) || !NewLine(text).Has(terms[0]) {
				t.Errorf("%s is not found after %d bytes", letters, before)
			}
			if shown := marked(text, terms); len(shown) > 2*(snippetBefore+snippetAfter) {
				t.Errorf("after %d bytes, the snippet has %d", before, len(shown))
			}
		}
	}
}
