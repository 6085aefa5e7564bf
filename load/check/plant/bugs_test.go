package main

import (
	"go/parser"
	"go/token"
	"path"
	"slices"
	"testing"

	"harborline/load/check"
	"harborline/load/check/overlay"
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
	root, err := overlay.Root(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if err := overlay.Prepare(t.Context(), root, "./cmd/harborline-load"); err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		args := []string{"-gcflags=-N -l"} // Optimising takes most of the time.
		for _, e := range b.edits {
			args = append(args, "./"+path.Dir(e.file))
		}
		if err := b.build(t.Context(), root, args...); err != nil {
			t.Errorf("%s: %v", b.name, err)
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
