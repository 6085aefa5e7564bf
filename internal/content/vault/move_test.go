package vault

import (
	"context"

	"harborline/internal/sync/item"
)

// Move makes both halves of a move at once.
func (m *member) Move(ctx context.Context, from Scope, resource item.ResourceID, to Scope, path string) (Entry, error) {
	if from == to {
		return m.Rename(ctx, from, resource, path)
	}
	copied, seen, err := m.Copy(ctx, from, resource, item.ID{}, to, path)
	if err == nil {
		_, err = m.Supersede(ctx, from, resource, seen, copied.Resource)
	}
	return copied, err
}
