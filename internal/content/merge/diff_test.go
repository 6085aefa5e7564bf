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
