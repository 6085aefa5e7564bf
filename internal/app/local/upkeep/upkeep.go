// Package upkeep collects what a peer's background work has to look at next.
package upkeep

import (
	"maps"
	"slices"
	"sync"

	"harborline/internal/authority"
	"harborline/internal/base/await"
)

// Queue collects the spaces that have changed, for one goroutine to look after.
type Queue struct {
	wake await.Bell

	mu     sync.Mutex
	all    bool
	spaces map[authority.SpaceID]bool
}

// Mark asks for a round that looks at a space.
func (u *Queue) Mark(space authority.SpaceID) {
	u.mu.Lock()
	if u.spaces == nil {
		u.spaces = map[authority.SpaceID]bool{}
	}
	u.spaces[space] = true
	u.mu.Unlock()
	u.wake.Ring()
}

// MarkAll asks for a round that looks at every space.
func (u *Queue) MarkAll() {
	u.mu.Lock()
	u.all = true
	u.mu.Unlock()
	u.wake.Ring()
}

// Take returns the marked spaces, and clears the marks. It asks every for them if all were marked.
func (u *Queue) Take(every func() []authority.SpaceID) []authority.SpaceID {
	u.mu.Lock()
	all, spaces := u.all, u.spaces
	u.all, u.spaces = false, nil
	u.mu.Unlock()
	if all {
		return every()
	}
	return slices.Collect(maps.Keys(spaces))
}

// Ring asks for a round, for what concerns no one space.
func (u *Queue) Ring() { u.wake.Ring() }

// Due receives when a round has been asked for.
func (u *Queue) Due() <-chan struct{} { return u.wake }

// NewQueue returns a queue with nothing marked.
func NewQueue() *Queue { return &Queue{wake: await.NewBell()} }
