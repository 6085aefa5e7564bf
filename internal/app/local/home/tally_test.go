package home

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func restore(t *testing.T, dir string, files map[string]string) {
	t.Helper()
	for name, content := range files {
		if !strings.HasSuffix(name, "/") {
			must(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600))
		}
	}
}

// changedSince returns a home, and a backup from before its last write of the contacts and of the settings.
func changedSince(t *testing.T, passphrase Passphrase) (dir string, backup map[string]string) {
	dir = usedHome(t)
	must(t, open(t, dir).SetPassphrase("", passphrase))
	h := unlock(t, dir, passphrase)
	backup = snapshot(t, dir)
	table, err := LoadTable[string, int](h, "contacts.json")
	must(t, errors.Join(err, table.Put("later", 2), h.Settings.Set(Settings{Proxy: "127.0.0.1:9050", MembersOnly: true})))
	return dir, backup
}

func start(t *testing.T, dir string, passphrase Passphrase) *Home {
	t.Helper()
	h := unlock(t, dir, passphrase)
	_, err := LoadTable[string, int](h, "contacts.json")
	must(t, err)
	return h
}

func TestAFileThatIsPutBackIsNamedUntilThatIsAccepted(t *testing.T) {
	for _, passphrase := range []Passphrase{"", words} {
		for suffix, want := range map[string][]string{
			"contacts.json": {"contacts.json"},
			SettingsFile:    {SettingsFile},
			".json":         {"contacts.json", SettingsFile},
			censusFile:      nil,
			tallyFile:       nil,
			"":              nil, // the whole home
		} {
			dir, backup := changedSince(t, passphrase)
			restore(t, dir, only(backup, suffix))
			for range 2 {
				h := start(t, dir, passphrase)
				if got := h.PutBack(); !slices.Equal(got, want) {
					t.Fatalf("with *%s put back, it names %q", suffix, got)
				} else if s := h.Settings.Get(); (s.Proxy != "" && s.MembersOnly) != (suffix != "") {
					t.Fatalf("with *%s put back, the settings are %+v", suffix, s)
				}
			}
			must(t, start(t, dir, passphrase).AcceptLoss())
			if got := start(t, dir, passphrase).PutBack(); len(got) > 0 {
				t.Errorf("it still names %q", got)
			}
		}
	}
}

func TestNoOtherChangePassesForAFileThatIsPutBack(t *testing.T) {
	for name, change := range map[string]func(dir string){
		"an edited table":     func(dir string) { restore(t, dir, map[string]string{"contacts.json": "{}"}) },
		"settings made anew":  func(dir string) { restore(t, dir, map[string]string{SettingsFile: `{"format": 1}`}) },
		"a tally that is cut": func(dir string) { restore(t, dir, map[string]string{tallyFile: ""}) },
		"a store that's gone": func(dir string) { must(t, os.RemoveAll(filepath.Join(dir, StoreDir))) },
		"a passphrase": func(dir string) {
			must(t, open(t, dir).SetPassphrase("", words))
			must(t, start(t, dir, words).SetPassphrase(words, ""))
		},
	} {
		dir, _ := changedSince(t, "")
		change(dir)
		for range 2 {
			h := start(t, dir, "")
			if must(t, h.Settings.Rewrite()); len(h.PutBack()) > 0 {
				t.Errorf("after %s, it names %q", name, h.PutBack())
			}
		}
	}
}
