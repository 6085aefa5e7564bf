package home

import (
	"bytes"
	"os"
	"testing"
	"time"

	"harborline/schema"
	"harborline/tools/slow"
)

func TestDamageChangesNoSettingAndAnEditStillDoes(t *testing.T) {
	slow.Test(t)
	dir := usedHome(t)
	start := func() *Home {
		h := unlock(t, dir, "")
		h.AcceptSettings()
		return h
	}
	h := start()
	path := h.Path(SettingsFile)
	must(t, h.Settings.Set(Settings{Listen: "127.0.0.1:7400", Gateway: "127.0.0.1:8080"}))
	for _, last := range []string{"the peer", "an editor"} {
		want := encode(start().Settings.Get())
		whole, err := os.ReadFile(path)
		must(t, err)
		info, err := os.Stat(path)
		must(t, err)
		tally, err := os.ReadFile(h.Path(tallyFile))
		must(t, err)
		eachDamage(t, path, func(text []byte) {
			must(t, os.Chtimes(path, time.Time{}, info.ModTime()))
			must(t, os.WriteFile(h.Path(tallyFile), tally, 0o600))
			read, err := Open(dir)
			if err == nil {
				_, err = read.Unlock("")
			}
			if err == nil && !bytes.Equal(encode(read.Settings.Get()), want) {
				t.Fatalf("after a write by %s, %s was read", last, text)
			} else if code := schema.CodeOf(err); err != nil && code != schema.CodeDamaged && code != schema.CodeUpgrade {
				t.Fatal(err)
			}
		})
		must(t, os.WriteFile(h.Path(tallyFile), tally, 0o600))
		for _, port := range []string{"7401", "7402"} { // The second follows a start at once.
			must(t, os.WriteFile(path, bytes.Replace(whole, []byte(h.Settings.Get().Listen), []byte("127.0.0.1:"+port), 1), 0o600))
			if got := start().Settings.Get().Listen; got != "127.0.0.1:"+port {
				t.Fatalf("after an edit to port %s it listens on %s", port, got)
			}
		}
		h = start()
	}
}
