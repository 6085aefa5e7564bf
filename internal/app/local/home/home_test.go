package home

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/identity"
)

func create(t *testing.T) (string, *identity.Device) {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "home")
	person := identity.NewRecovery()
	device := identity.NewDevice(person)
	err := Create(dir, Contents{Settings: Settings{Name: "Ana"}, Device: device, Recovery: person, RecoveryPath: filepath.Join(dir, RecoveryFile)})
	if err != nil {
		t.Fatal(err)
	}
	return dir, device
}

func open(t *testing.T, dir string) *Home {
	t.Helper()
	h, err := Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = h.Close() })
	return h
}

func TestIdentityIsNeverReplaced(t *testing.T) {
	dir, device := create(t)
	err := Create(dir, Contents{Device: identity.NewDevice(identity.NewRecovery())})
	if client.CodeOf(err) != client.CodeExists {
		t.Fatalf("second Create: %v", err)
	}
	got, err := open(t, dir).Device("")
	if err != nil || got.ID() != device.ID() {
		t.Fatalf("device is %v, %v; want %v", got, err, device)
	}
}

func TestEverythingIsPrivate(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("no Unix modes")
	}
	dir, _ := create(t)
	for _, name := range []string{".", SettingsFile, DeviceFile, RecoveryFile} {
		info, err := os.Stat(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", name, info.Mode())
		}
	}
}

func TestFutureFormatIsRefused(t *testing.T) {
	dir, _ := create(t)
	if err := os.WriteFile(filepath.Join(dir, SettingsFile), []byte(`{"format": 5, "peers": 7}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(dir); err == nil || !strings.Contains(err.Error(), "format 5") {
		t.Fatalf("Open: %v", err)
	}
}

func TestOnePeerAtATime(t *testing.T) {
	dir, _ := create(t)
	first, second := open(t, dir), open(t, dir)
	if err := first.Lock(); err != nil {
		t.Fatal(err)
	}
	if err := second.Lock(); client.CodeOf(err) != client.CodeExists {
		t.Fatalf("second Lock: %v", err)
	}
	if err := errors.Join(first.Close(), second.Lock()); err != nil {
		t.Fatalf("after the first closed: %v", err)
	}
}

func TestFailedEditChangesNothing(t *testing.T) {
	dir, _ := create(t)
	h := open(t, dir)
	table, err := LoadTable[string, int](h, "numbers.json")
	if err != nil {
		t.Fatal(err)
	}
	if err := table.Put("a", 1); err != nil {
		t.Fatal(err)
	}
	refusal := errors.New("no")
	if err := table.Edit(func(m map[string]int) error { m["a"] = 2; return refusal }); !errors.Is(err, refusal) {
		t.Fatalf("Edit: %v", err)
	}
	reloaded, err := LoadTable[string, int](h, "numbers.json")
	if err != nil {
		t.Fatal(err)
	}
	if table.Get()["a"] != 1 || reloaded.Get()["a"] != 1 {
		t.Fatalf("in memory %v, on disk %v", table.Get(), reloaded.Get())
	}
}
