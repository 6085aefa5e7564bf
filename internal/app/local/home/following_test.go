package home

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/internal/base/atrest"
)

func TestADamagedFollowedCopyDoesNotKeepAHomeSealed(t *testing.T) {
	h := &Home{dir: t.TempDir()}
	copies := atrest.Tree{Dir: h.Path(FollowingDir), Key: atrest.NewKey()}
	must(t, copies.Put("damaged", strings.NewReader(strings.Repeat("A long story. ", 20000))))
	files, err := filepath.Glob(filepath.Join(copies.Dir, "*"))
	must(t, err)
	stored, err := os.ReadFile(files[0])
	must(t, err)
	stored[len(stored)/2] ^= 1
	must(t, os.WriteFile(files[0], stored, 0o600))
	must(t, copies.Put("sound", strings.NewReader("A short one.")))

	must(t, h.convert(copies.Key, atrest.Plain))
	if plain := (atrest.Tree{Dir: copies.Dir}); plain.Has("damaged") || !plain.Has("sound") {
		t.Error("it has other copies than the sound one")
	}
}
