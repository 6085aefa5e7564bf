package revival

import (
	"context"
	"io"
	"slices"

	"harborline/internal/sync/item"
)

// startSize is how much of a file tells its sorts.
const startSize = 4096

// isWordless reports whether a file has content, and no words by which to compare it.
func (t text) isWordless() bool { return len(t.words) == 0 && !t.blank && !t.known }

// sortsOfVersion goes by a version's first bytes.
func (s Scope) sortsOfVersion(resource item.ResourceID, version item.ID) []Sort {
	content, err := s.Vault.Open(s.In, resource, version)
	if err != nil || content.Entry.Size == 0 {
		return nil
	}
	start, _ := io.ReadAll(io.LimitReader(content, startSize)) // Less of it only gives more sorts.
	return sortsOf(start)
}

func shareSort(a, b []Sort) bool {
	return slices.ContainsFunc(a, func(sort Sort) bool { return slices.Contains(b, sort) })
}

// MayBeResaved reports whether neither a file nor a version has words, and nothing shows that they are unrelated.
func (s Scope) MayBeResaved(ctx context.Context, file *File, resource item.ResourceID, version item.ID) bool {
	old, _ := s.textOf(ctx, resource, version) // What cannot be read has no words.
	if !old.isWordless() || !file.text(ctx).isWordless() {
		return false
	}
	return file.Size > MaxCompared || shareSort(sortsOf(file.Content()), s.sortsOfVersion(resource, version))
}
