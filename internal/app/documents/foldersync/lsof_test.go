//go:build programs

package foldersync

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestLsofListsTheFilesThatAreOpenForWriting(t *testing.T) {
	for flag, want := range map[int]bool{os.O_RDONLY: false, os.O_WRONLY: true, os.O_RDWR: true} {
		file, err := os.OpenFile(filepath.Join(t.TempDir(), "a name"), flag|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		info, err := fstat(file)
		if err != nil {
			t.Fatal(err)
		}
		writers, err := listOpen(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if got := writers.has(sysOf(info).place()); got != want {
			t.Errorf("opened with %#x, it is listed: %v", flag, got)
		}
	}
}

func TestLsofListsAFileThatAnotherProgramReads(t *testing.T) {
	file, err := os.OpenFile(filepath.Join(t.TempDir(), "a name"), os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	reader := exec.CommandContext(t.Context(), "sleep", "600")
	if reader.Stdin = file; reader.Start() != nil {
		t.Fatal("sleep did not start")
	}
	t.Cleanup(func() { _ = reader.Wait() }) // the test's context has ended it
	info, err := fstat(file)
	if err != nil {
		t.Fatal(err)
	}
	if opened, err := listOpen(t.Context()); err != nil || !opened.has(sysOf(info).place()) {
		t.Errorf("it is not listed: %v", err)
	}
}
