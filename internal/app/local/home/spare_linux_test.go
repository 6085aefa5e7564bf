package home

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"harborline/internal/identity"
)

func TestACommunityPeersSettingsChangeOnAFullDisk(t *testing.T) {
	disk := t.TempDir()
	if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=1m"); err != nil {
		t.Skipf("this user cannot mount a small disk: %v", err)
	}
	t.Cleanup(func() { must(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
	dir := filepath.Join(disk, "home")
	must(t, Create(dir, Contents{Settings: Settings{Community: true}, Device: identity.NewDevice(identity.NewRecovery())}))
	h := open(t, dir)
	must(t, h.Lock())
	h.KeepRoom()
	filler, err := os.Create(filepath.Join(disk, "filler"))
	must(t, err)
	defer filler.Close()
	for round := range 20 {
		if _, err := filler.Write(make([]byte, 1<<20)); err == nil {
			t.Fatal("the disk is not full")
		}
		s := h.Settings.Get()
		s.Policy.Draining = round%2 == 0
		must(t, h.Settings.Set(s))
	}
}
