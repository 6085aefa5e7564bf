package home

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/internal/identity"
	"harborline/internal/sync/store"
)

func nestOf(t *testing.T, h *Home) *Nest {
	t.Helper()
	nest, err := h.OpenNest(store.OS, 0, nil)
	must(t, err)
	return nest
}

// A conversion writes a draft, renames it, and then removes the old file. A crash may come after each.
func TestInnerHomesSurviveACrashWhileThePassphraseIsSetOrRemoved(t *testing.T) {
	dir := usedHome(t)
	nest := nestOf(t, unlock(t, dir, ""))
	must(t, errors.Join(nest.CreateHome("inner", Contents{Settings: Settings{Name: secret}, Device: identity.NewDevice(identity.NewRecovery())}), nest.Close()))
	aliases := filepath.Join(dir, AliasesDir)
	for _, step := range []struct{ old, next Passphrase }{{"", words}, {words, ""}} {
		must(t, open(t, dir).SetPassphrase(step.old, step.next))
		before := snapshot(t, dir)
		unlock(t, dir, step.next)
		converted := snapshot(t, aliases)
		delete(converted, "./")
		for name, content := range converted {
			for _, left := range []map[string]string{{"." + name + ".123": content[:1000]}, {name: content}} {
				crashed := t.TempDir()
				for file, content := range left {
					before[AliasesDir+"/"+file] = content
				}
				for file, content := range before {
					if path := filepath.Join(crashed, file); !strings.HasSuffix(file, "/") {
						must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
					}
				}
				nest := nestOf(t, unlock(t, crashed, step.next))
				inner, err := nest.OpenHome("inner")
				must(t, errors.Join(err, nest.Close()))
				if files, _ := os.ReadDir(filepath.Join(crashed, AliasesDir)); inner.Settings.Get().Name != secret || len(files) != 1 {
					t.Fatalf("the inner home has %+v, in %v", inner.Settings.Get(), files)
				}
				if step.next != "" {
					checkShowsNothing(t, crashed)
				}
			}
		}
	}
}
