package check

import (
	"os"
	"path/filepath"
	"testing"
)

func TestSearchFindsANeedleAcrossItsBuffers(t *testing.T) {
	home := t.TempDir()
	for at := 128<<10 - 2*len(Marker); at <= 128<<10; at++ {
		if err := os.WriteFile(filepath.Join(home, "log"), append(make([]byte, at), Marker...), 0o600); err != nil {
			t.Fatal(err)
		}
		if file, err := searchHome(home, []byte(Marker)); file != "log" || err != nil {
			t.Errorf("at byte %d: found in %q: %v", at, file, err)
		}
	}
	if file, err := searchHome(home, []byte("absent")); file != "" || err != nil {
		t.Errorf("found what is absent in %q: %v", file, err)
	}
	if _, err := searchHome(filepath.Join(home, "nowhere"), []byte(Marker)); err == nil {
		t.Error("a missing home passes as searched")
	}
}
