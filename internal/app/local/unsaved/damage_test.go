package unsaved

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/schema"
)

func TestSealedWorkThatIsDamagedIsNamed(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func([]byte) []byte{
		"start":  func(b []byte) []byte { b[3] ^= 1; return b },
		"middle": func(b []byte) []byte { b[150_000] ^= 1; return b },
		"end":    func(b []byte) []byte { b[len(b)-100] ^= 1; return b },
		"cut":    func(b []byte) []byte { return b[:len(b)/2] },
		"empty":  func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := Work{atrest.Tree{Dir: t.TempDir(), Key: atrest.NewKey()}}
			if err := w.files.Put("draft.md", bytes.NewReader(make([]byte, 300_000))); err != nil {
				t.Fatal(err)
			}
			paths, _ := filepath.Glob(filepath.Join(w.files.Dir, "*"))
			sealed, err := os.ReadFile(paths[0])
			if err = errors.Join(err, os.WriteFile(paths[0], harm(sealed), 0o600), w.files.Put("sound.md", strings.NewReader("text"))); err != nil {
				t.Fatal(err)
			}
			if err := w.Damaged(); schema.CodeOf(err) != schema.CodeDamaged || !strings.Contains(err.Error(), paths[0]) {
				t.Errorf("the check gives %v", err)
			}
			if whole, _, _ := w.files.Check(); !slices.Equal(whole, []string{"sound.md"}) {
				t.Errorf("%q are whole", whole)
			}
			if listed, _ := w.List(); len(listed) < 2 && !strings.Contains(strings.Join(w.Problems(), ""), paths[0]) {
				t.Errorf("the file is not listed, and the status has only %q", w.Problems())
			}
		})
	}
}
