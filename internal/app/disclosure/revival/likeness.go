package revival

import (
	"context"
	"sync"

	"harborline/internal/sync/item"
)

// Likeness returns a test of whether a file has most of a version. It reads that version once, when it is first needed.
func (s Scope) Likeness(ctx context.Context, resource item.ResourceID, version item.ID) func(*File) bool {
	old := sync.OnceValue(func() text {
		read, _ := s.textOf(ctx, resource, version) // What cannot be read has no words.
		return read
	})
	return func(file *File) bool { return len(old().words) > 0 && file.text(ctx).hasMostOf(old()) }
}
