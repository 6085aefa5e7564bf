// Package budget works out how much a device may store: what its user has set, or less if the disk has no room for that.
package budget

import (
	"context"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/sync/replicate"
)

const (
	// The store leaves reserve bytes of the disk free, or one part in reserveShare of what it could use if that is less.
	reserve      = 64 << 20
	reserveShare = 10
	// The disk is looked at every lookEvery, and every lookEveryWhenLight while room is short.
	lookEvery          = 5 * time.Second
	lookEveryWhenLight = time.Second
)

// Keeper keeps a node's budget up to date.
type Keeper struct {
	Node *replicate.Node
	// Chosen returns the user's setting, which is zero for none.
	Chosen func() int64
	// Free returns the room on the store's disk.
	Free func() (bytes int64, known bool)
}

// Update sets the budget, and reports whether the spaces exceed it.
func (k *Keeper) Update() (light bool) {
	limit := k.Chosen()
	if free, known := k.Free(); known {
		room := k.Node.Budget.Status().Held + free
		if room = max(1, room-min(reserve, room/reserveShare)); limit == 0 || room < limit {
			limit = room
		}
	}
	k.Node.Budget.SetLimit(limit)
	return k.Node.Budget.Status().Light
}

// Run follows the room on the disk until the context ends.
func (k *Keeper) Run(ctx context.Context) {
	for ctx.Err() == nil {
		wait := lookEvery
		if k.Update() {
			wait = lookEveryWhenLight
		}
		_ = await.Beat(ctx, wait) // the loop ends with ctx
	}
}
