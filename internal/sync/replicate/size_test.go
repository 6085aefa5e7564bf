package replicate

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// maxLines only ever goes down.
const maxLines = 26_800

// Nearly every part of this package can reach every other, so each line makes all of it harder to change.
func TestReplicateDoesNotGrow(t *testing.T) {
	files, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	lines := 0
	for _, name := range files {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		lines += bytes.Count(text, []byte("\n"))
	}
	if lines == 0 || lines > maxLines {
		t.Errorf("the package has %d lines, and may have %d: give a part a package of its own, as docs/code.md describes", lines, maxLines)
	}
}
