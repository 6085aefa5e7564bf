package merge

import (
	"strings"
	"testing"
)

func TestIsText(t *testing.T) {
	if !IsText([]byte("caf\xe9\r\n")) || IsText([]byte("a\x00b\x00")) || IsText([]byte(strings.Repeat("a", MaxText+1))) {
		t.Error("Latin-1 is text; UTF-16 and huge files are not")
	}
}

func TestBetween(t *testing.T) {
	const base = "One two.\n"
	for _, c := range []struct {
		middle, text string
		want         bool
	}{
		{"One two.\nA\n", "One two.\nA\nB\n", true},
		{"One more two.\n", "One more two. Three.\n", true},
		{"One.\n", "First: One.\n", true},
		{"One two.\nA\n", "One two.\nB\n", false},
		{"One two.\nA\nB\n", "One two.\nA\nC\n", false},
		{"One.\n", "First: One two.\n", false},
		{"One three.\n", "One four.\n", false},
	} {
		if got := Between([]byte(base), []byte(c.middle), []byte(c.text)); got != c.want {
			t.Errorf("%q on the way to %q: %v", c.middle, c.text, got)
		}
	}
}
