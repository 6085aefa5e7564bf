package standing

import (
	"slices"

	"harborline/internal/sync/item"
)

// Version is what is known of one version by itself.
type Version struct {
	ID item.ID
	// Own is its standing unless a later version says otherwise.
	Own Standing
	// Takes are the parents whose work it goes on with, and Declines those that it turns down.
	// Passes are parents that only stand in for an erased one which it turned down, and Unsure those that it may have turned down.
	Takes, Declines, Passes, Unsure []item.ID
	// Chosen is set if a person picked what it takes, by accepting it.
	Chosen bool
}

// Tally works out the standings in one history.
//
//  1. A version that is set aside stays so.
//  2. One that a decline names is declined, unless it was accepted later.
//  3. Any other stands as well as the best of the versions that go on with it.
type Tally struct {
	done, inherited, decided map[item.ID]Standing
}

// NewTally returns an empty one.
func NewTally() *Tally {
	return &Tally{map[item.ID]Standing{}, map[item.ID]Standing{}, map[item.ID]Standing{}}
}

// Add takes a version after all those that build on it.
func (t *Tally) Add(v Version) {
	is := v.Own
	if is.SetAside() { // 1
		t.done[v.ID] = is
		return
	} else if t.decided[v.ID] == Declined { // 2
		is = Declined
	} else if inherited, followed := t.inherited[v.ID]; followed { // 3
		is = inherited
	}
	t.done[v.ID] = is
	delete(t.inherited, v.ID)
	t.handDown(v.Takes, is)
	t.handDown(v.Passes, Declined)
	t.handDown(v.Unsure, Unknown)
	t.handDown(v.Declines, Declined)
	if is == Declined { // Its own decision has no force.
		return
	} else if t.decide(v.Declines, Declined); v.Chosen {
		t.decide(v.Takes, Counts)
	}
}

// worstFirst orders the standings that a version can inherit.
var worstFirst = []Standing{Declined, Unknown, LeftBehind, Counts}

func (t *Tally) handDown(parents []item.ID, is Standing) {
	for _, id := range parents {
		if has, some := t.inherited[id]; !some || slices.Index(worstFirst, has) < slices.Index(worstFirst, is) {
			t.inherited[id] = is
		}
	}
}

// decide keeps the latest decision on each version.
func (t *Tally) decide(parents []item.ID, is Standing) {
	for _, id := range parents {
		if _, later := t.decided[id]; !later {
			t.decided[id] = is
		}
	}
}

// Of returns the standing of a version, and whether that has been added.
func (t *Tally) Of(id item.ID) (Standing, bool) {
	is, added := t.done[id]
	return is, added
}
