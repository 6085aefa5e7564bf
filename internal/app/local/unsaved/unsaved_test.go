package unsaved

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/schema"
)

func TestOnlyExportedWorkIsReadAndDiscarded(t *testing.T) {
	for _, key := range []*atrest.Key{nil, atrest.NewKey()} {
		dir := t.TempDir()
		const name, text = "batch/port/late.md", "Written on the ferry."
		w := Work{atrest.Tree{Dir: filepath.Join(dir, "unsaved"), Key: key}}
		if err := os.WriteFile(filepath.Join(dir, "device.key"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := w.files.Put(name, strings.NewReader(text)); err != nil {
			t.Fatal(err)
		}
		if list, err := w.List(); err != nil || len(list) != 1 || list[0] != (schema.UnsavedFile{Name: name, Size: int64(len(text))}) || len(w.Problems()) != 1 {
			t.Fatalf("got %v, %v, %v", list, err, w.Problems())
		}
		if _, err := w.Open("../device.key"); schema.CodeOf(err) != schema.CodeNotFound || schema.CodeOf(w.Discard("../device.key")) != schema.CodeNotFound {
			t.Errorf("a name outside the work was taken: %v", err)
		}
		file, err := w.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := io.ReadAll(file); string(got) != text || file.Close() != nil {
			t.Errorf("it reads %q", got)
		}
		if err := w.Discard(name); err != nil || len(w.Problems()) > 0 {
			t.Errorf("after discarding: %v, %v", err, w.Problems())
		}
	}
}
