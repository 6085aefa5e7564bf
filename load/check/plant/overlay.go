package main

import (
	"context"
	"fmt"

	"harborline/load/check/overlay"
)

// sources returns the files that the bug changes, by their absolute paths.
func (b bug) sources(root string) (map[string]string, error) {
	var edits []overlay.Edit
	for _, e := range b.edits {
		edits = append(edits, overlay.Edit{File: e.file, Old: e.old, New: e.new})
	}
	changed, err := overlay.Apply(root, edits)
	if err != nil {
		return nil, fmt.Errorf("%w: update %s in load/check/plant/bugs.go", err, b.name)
	}
	return changed, nil
}

// build runs go build on the source with the bug in it.
func (b bug) build(ctx context.Context, root string, args ...string) error {
	changed, err := b.sources(root)
	if err != nil {
		return err
	}
	return overlay.Build(ctx, root, changed, args...)
}
