package home

import (
	"testing"

	"harborline/internal/base/osfile"
	"harborline/schema"
)

func TestAPassphraseIsNeitherSetNorRemovedWithoutRoomToRewriteTheHome(t *testing.T) {
	h := unlock(t, usedHome(t), "")
	t.Cleanup(func() { freeBytes = osfile.Free })
	for _, change := range [][2]Passphrase{{"", words}, {words, ""}} {
		freeBytes = func(string) (int64, bool) { return 1000, true }
		if err := h.SetPassphrase(change[0], change[1]); schema.CodeOf(err) != schema.CodeFull {
			t.Fatalf("from %q to %q: %v", change[0], change[1], err)
		}
		must(t, h.SetPassphrase(change[0], change[0]))
		freeBytes = osfile.Free
		must(t, h.SetPassphrase(change[0], change[1]))
		_, err := h.Unlock(change[1])
		must(t, err)
	}
}
