package replicate

import (
	"context"
	"fmt"

	"harborline/internal/authority"
	"harborline/internal/sync/history"
	"harborline/internal/sync/item"
)

// Eraser answers the questions that erasing raises. An erasure itself is an item, and is published like any other.
type Eraser struct {
	history.Eraser
	node *Node
}

// FindBlob fails unless a held item accounts for a blob. It reads and fetches nothing.
func (er *Eraser) FindBlob(space authority.SpaceID, resource item.ResourceID, blob item.Origin) error {
	_, _, _, err := er.node.Reader.locateBlob(space, resource, blob.Item, int(blob.Index))
	return err
}

// AwaitErasure waits until an erasure has got far enough. It stops waiting, with no
// error, when the context ends, no peer is in reach or the erasure is refused.
func (er *Eraser) AwaitErasure(ctx context.Context, space authority.SpaceID, scope authority.ScopeID, id item.ID, enough func(history.Progress) bool) (p history.Progress, _ error) {
	n := er.node
	err := fmt.Errorf("erasure %w", ErrNotFound)
	_ = n.wait(ctx, func() (*broadcast, error) {
		sc := n.history.OpenScope(space, scope)
		if sc == nil || sc.Erasures.Orders[id] == nil {
			return nil, nil
		}
		spaceOf(sc.Space).standing.stepIfDue()
		o := sc.Erasures.Orders[id]
		p, err = o.Progress(), nil
		if enough(p) || p.Refused || !spaceOf(sc.Space).inReach() && (o.Stage <= history.Hidden || o.Stage == history.Destroyed) {
			return nil, nil
		}
		return &n.stepped, nil
	})
	return p, err
}
