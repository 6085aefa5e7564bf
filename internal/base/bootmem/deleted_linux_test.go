package bootmem

import (
	"os"
	"testing"
)

func TestANoteThatHasBeenDeletedIsNotCalledAmended(t *testing.T) {
	f := open(t.TempDir(), "name", func() stamp { return stamp{} })
	if f.Keep([]byte("old text")); !f.Amend([]byte("new")) {
		t.Fatal("a sound note cannot be amended")
	}
	if err := os.Remove(f.path); err != nil || f.Amend([]byte("end")) {
		t.Errorf("its owner is not told to write it again: %v", err)
	}
}
