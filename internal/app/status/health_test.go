package status

import (
	"log/slog"
	"testing"

	"harborline/internal/app/local/lifetime"
	"harborline/internal/sync/store"
	"harborline/schema"
	"harborline/tools/crashfs"
)

func TestAFullDiskIsUnhealthyBeforeAnyWriteHasFailed(t *testing.T) {
	log, err := store.Open(crashfs.New(1), "store")
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		free        int64
		known, full bool
	}{
		"with room":         {1 << 30, true, false},
		"with a block left": {4096, true, true},
		"of unknown size":   {0, false, false},
	} {
		r := Reporter{Store: log, Life: lifetime.Begin(t.Context(), slog.Default()), Free: func() (int64, bool) { return c.free, c.known }}
		if _, err := r.Health(); (schema.CodeOf(err) == schema.CodeFull) != c.full {
			t.Errorf("a disk %s gives %v", name, err)
		}
	}
}
