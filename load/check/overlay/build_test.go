package overlay

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"harborline/tools/slow"
)

func TestAChangedBuildLeavesNothingInTheCache(t *testing.T) {
	slow.Test(t)
	root, cache := t.TempDir(), t.TempDir()
	t.Setenv("GOCACHE", cache)
	for name, text := range map[string]string{"go.mod": "module example\n", "main.go": `package main; func main() { print("sound") }`} {
		if err := os.WriteFile(filepath.Join(root, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	compiled := func() []string {
		names, _ := filepath.Glob(filepath.Join(cache, "*", "*-d")) // The pattern is sound.
		return names
	}
	if err := Prepare(t.Context(), root, "."); err != nil {
		t.Fatal(err)
	}
	before := compiled()

	changed, err := Apply(root, []Edit{{File: "main.go", Old: "sound", New: "planted"}})
	if err != nil {
		t.Fatal(err)
	}
	program := filepath.Join(t.TempDir(), "program.exe")
	if err := Build(t.Context(), root, changed, "-o", program, "."); err != nil {
		t.Fatal(err)
	}
	if said, err := exec.CommandContext(t.Context(), program).CombinedOutput(); err != nil || string(said) != "planted" {
		t.Errorf("the program says %q, and ends with %v", said, err)
	}
	if after := compiled(); len(before) == 0 || !slices.Equal(before, after) {
		t.Errorf("the cache went from %d entries to %d", len(before), len(after))
	}
}
