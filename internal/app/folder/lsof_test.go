//go:build programs

package folder

import (
	"os"
	"path/filepath"
	"testing"
)

func TestLsofListsTheFilesThatAreOpenForWriting(t *testing.T) {
	for flag, want := range map[int]bool{os.O_RDONLY: false, os.O_WRONLY: true, os.O_RDWR: true} {
		file, err := os.OpenFile(filepath.Join(t.TempDir(), "a name"), flag|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		info, err := fstat(file)
		if err != nil {
			t.Fatal(err)
		}
		writers, err := listWriters(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if got := writers.has(sysOf(info).place()); got != want {
			t.Errorf("opened with %#x, it is listed: %v", flag, got)
		}
	}
}
