package releases

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"harborline/internal/app/local/home"
	"harborline/internal/identity"
	"harborline/internal/net/release"
)

func TestANewProgramKeepsTheRightToAPort(t *testing.T) {
	dir := t.TempDir()
	s := &Service{Path: filepath.Join(dir, "harborline")}
	err := home.Create(filepath.Join(dir, "home"), home.Contents{Device: identity.NewDevice(identity.NewRecovery())})
	if err == nil {
		s.Home, err = home.Open(filepath.Join(dir, "home"))
	}
	p := release.Program{Size: 3, Sum: sha256.Sum256([]byte("new"))}
	if err != nil {
		t.Fatal(err)
	} else if err := errors.Join(s.keep(p, strings.NewReader("new")), os.WriteFile(s.Path, []byte("old"), 0o700)); err != nil {
		t.Fatal(err)
	}
	bindService := append([]byte{1, 0, 0, 2, 0, 4}, make([]byte, 14)...) // cap_net_bind_service=+ep
	if err := unix.Setxattr(s.Path, capabilities, bindService, 0); err != nil {
		t.Skipf("this user cannot give a file rights: %v", err)
	}
	if err := s.replaceProgram(p); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, len(bindService))
	if _, err := unix.Getxattr(s.Path, capabilities, got); err != nil || !bytes.Equal(got, bindService) {
		t.Errorf("its rights are %x: %v", got, err)
	}
}
