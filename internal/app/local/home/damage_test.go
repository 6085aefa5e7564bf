package home

import (
	"bytes"
	"maps"
	"os"
	"testing"
)

// eachDamage calls try with each bit of a file flipped in turn, and with the file cut to each length.
func eachDamage(t *testing.T, path string, try func(damaged []byte)) {
	t.Helper()
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for i := range 9 * len(whole) {
		text, at, bit := bytes.Clone(whole), i/9, i%9
		if text[at] ^= 1 << bit; bit == 8 {
			text = text[:at]
		}
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		try(text)
	}
}

func TestADamagedTableIsNeverReadAsAnother(t *testing.T) {
	dir, _ := create(t)
	h := open(t, dir)
	table, err := LoadTable[string, int](h, "numbers.json")
	if err != nil {
		t.Fatal(err)
	} else if err := table.Put("expires", 2030); err != nil {
		t.Fatal(err)
	}
	eachDamage(t, h.Path("numbers.json"), func(text []byte) {
		if read, err := LoadTable[string, int](h, "numbers.json"); err == nil && !maps.Equal(read.Get(), table.Get()) {
			t.Fatalf("%q was read", text)
		}
	})
}

func TestDamagedSettingsNeverDropTheProxy(t *testing.T) {
	dir, _ := create(t)
	h := open(t, dir)
	chosen := Settings{Source: true, MembersOnly: true, Proxy: "127.0.0.1:9050"}
	chosen.NoNeighbours, chosen.Policy.Restricted = true, true
	if err := h.Settings.Set(chosen); err != nil {
		t.Fatal(err)
	}
	eachDamage(t, h.Path(SettingsFile), func(text []byte) {
		read, err := Open(dir)
		if err != nil {
			return
		}
		if s := read.Settings.Get(); s.Proxy == "" || !s.Source || !s.MembersOnly || !s.NoNeighbours || !s.Policy.Restricted {
			t.Fatalf("%s was read", text)
		}
	})
}

func TestAProxyCanBeClearedByHand(t *testing.T) {
	dir, _ := create(t)
	text := bytes.Replace(encodeSettings(Settings{Proxy: "127.0.0.1:9050"}, nil), []byte("127.0.0.1:9050"), nil, 1)
	if err := os.WriteFile(open(t, dir).Path(SettingsFile), text, 0o600); err != nil {
		t.Fatal(err)
	} else if read, err := Open(dir); err != nil || read.Settings.Get().Proxy != "" {
		t.Errorf("the edit was not read: %v", err)
	}
}

func TestDamagedSettingsNeverNameAnotherProxy(t *testing.T) {
	dir, _ := create(t)
	h := open(t, dir)
	chosen := Settings{Proxy: "127.0.0.1:9050", SourceProxy: "127.0.0.1:9150", HTTPProxy: "http://127.0.0.1:3128"}
	chosen.PhoneApp = "https://app.example.org"
	addresses := func(s Settings) [4]string { return [...]string{s.Proxy, s.SourceProxy, s.HTTPProxy, s.PhoneApp} }
	if err := h.Settings.Set(chosen); err != nil {
		t.Fatal(err)
	} else if _, err := Open(dir); err != nil {
		t.Fatal(err)
	}
	eachDamage(t, h.Path(SettingsFile), func(text []byte) {
		if read, err := Open(dir); err == nil && addresses(read.Settings.Get()) != addresses(chosen) {
			t.Fatalf("%s was read", text)
		}
	})
	if err := os.WriteFile(h.Path(SettingsFile), []byte(`{"format": 1, "proxy": "127.0.0.1:1080"}`), 0o600); err != nil {
		t.Fatal(err)
	} else if read, err := Open(dir); err != nil || read.Settings.Get().Proxy != "127.0.0.1:1080" {
		t.Errorf("an edit with no checksum was not read: %v", err)
	}
}
