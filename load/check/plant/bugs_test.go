package main

import (
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"slices"
	"testing"

	"harborline/load/check"
	"harborline/tools/slow"
)

func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, b := range bugs {
		changed, err := b.sources("../../..")
		if err != nil {
			t.Error(err)
		}
		for file, text := range changed {
			if _, err := parser.ParseFile(token.NewFileSet(), file, text, 0); err != nil {
				t.Errorf("%s: %v", b.name, err)
			}
		}
	}
}

func TestEveryBugCompiles(t *testing.T) {
	slow.Test(t)
	root, err := moduleRoot(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		overlay, err := b.overlay(root, t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		args := []string{"build", "-gcflags=-N -l", "-overlay", overlay} // Optimising takes most of the time.
		for _, e := range b.edits {
			args = append(args, "./"+path.Dir(e.file))
		}
		build := exec.CommandContext(t.Context(), "go", args...)
		build.Dir = root
		if out, err := build.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", b.name, err, out)
		}
	}
}

func TestEveryCheckHasABug(t *testing.T) {
	for _, id := range check.IDs() {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.caught == id }) {
			t.Errorf("no planted bug shows that %s can fail", id)
		}
	}
}
