package osfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
)

func holdsOnly(t *testing.T, path, want string) {
	t.Helper()
	files, _ := os.ReadDir(filepath.Dir(path))
	if got, err := os.ReadFile(path); err != nil || string(got) != want || len(files) != 1 {
		t.Fatalf("got %q, %v among %v; want only %q", got, err, files, want)
	}
}

func TestReplaceIsWholeOrNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	for text, d := range map[string]Durability{"cached": Cached, "durable": Durable} {
		if err := Replace(path, strings.NewReader(text), d); err != nil {
			t.Fatal(err)
		}
		holdsOnly(t, path, text)
		broken := io.MultiReader(strings.NewReader("half"), iotest.ErrReader(io.ErrUnexpectedEOF))
		if err := Replace(path, broken, d); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("a failed write gave %v", err)
		}
		holdsOnly(t, path, text)
	}
}

func TestSweepTakesOnlyLeftovers(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"state", ".state.123"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	Sweep(dir)
	holdsOnly(t, filepath.Join(dir, "state"), "state")
}

func TestCauseNamesNoFile(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "private", "name")
	for _, err := range []error{Replace(missing, strings.NewReader(""), Cached), os.Rename(missing, missing+"2")} {
		if err = Cause(err); !errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), "private") {
			t.Errorf("got %v", err)
		}
	}
}
