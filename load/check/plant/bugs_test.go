package main

import (
	"go/parser"
	"go/token"
	"slices"
	"testing"

	"harborline/load/check"
)

func TestEveryBugStillFitsTheSource(t *testing.T) {
	for _, b := range bugs {
		changed, err := b.sources("../../..")
		if err != nil {
			t.Error(err)
		}
		for path, text := range changed {
			if _, err := parser.ParseFile(token.NewFileSet(), path, text, 0); err != nil {
				t.Errorf("%s: %v", b.name, err)
			}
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
