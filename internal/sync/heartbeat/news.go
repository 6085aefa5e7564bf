package heartbeat

import (
	"slices"
	"time"
)

// News is what waits for a link's next beat: new items to name, and the sets whose sums are to be checked.
type News[Set comparable, Item any] struct {
	names []Named[Set, Item]
	// namedAt is when the oldest name was added.
	namedAt time.Time
	// changed is in order of age, and listed has its sets and those of owed.
	changed []change[Set]
	owed    []Set
	listed  map[Set]struct{}
}

// Named is a new item of a set.
type Named[Set, Item any] struct {
	Set  Set
	Item Item
}

type change[Set any] struct {
	set Set
	at  time.Time
}

// Name adds an item, and reports whether there was room.
func (n *News[Set, Item]) Name(now time.Time, set Set, item Item) bool {
	if len(n.names) >= MaxNames {
		return false
	}
	if len(n.names) == 0 {
		n.namedAt = now
	}
	n.names = append(n.names, Named[Set, Item]{set, item})
	return true
}

// Changed has a set's sum sent in a while, however often it changes until then.
func (n *News[Set, Item]) Changed(now time.Time, set Set) {
	if n.list(set) {
		n.changed = append(n.changed, change[Set]{set, now})
	}
}

// Owe has a set's sum sent with the next beat.
func (n *News[Set, Item]) Owe(set Set) {
	if n.list(set) {
		n.owed = append(n.owed, set)
	}
}

func (n *News[Set, Item]) list(set Set) (isNew bool) {
	if _, listed := n.listed[set]; listed {
		return false
	}
	if n.listed == nil {
		n.listed = map[Set]struct{}{}
	}
	n.listed[set] = struct{}{}
	return true
}

// Due reports whether something can wait no longer. It must be asked every second.
func (n *News[Set, Item]) Due(now time.Time) bool { return n.waited(now, dueAfter, sumBy) }

// Rides reports whether something should go with a packet that is leaving anyway.
func (n *News[Set, Item]) Rides(now time.Time) bool { return n.waited(now, ridesAfter, sumAfter) }

func (n *News[Set, Item]) waited(now time.Time, names, sums time.Duration) bool {
	return len(n.names) > 0 && now.Sub(n.namedAt) >= names || len(n.changed) > 0 && now.Sub(n.changed[0].at) >= sums
}

// Owes reports whether the other end is waiting for a sum.
func (n *News[Set, Item]) Owes() bool { return len(n.owed) > 0 }

// TakeNames empties the names, and returns when the oldest was added.
func (n *News[Set, Item]) TakeNames() (names []Named[Set, Item], since time.Time) {
	names, n.names = n.names, nil
	return names, n.namedAt
}

// TakeSums returns the sets whose sums should go now.
func (n *News[Set, Item]) TakeSums(now time.Time) []Set {
	count := min(len(n.owed), MaxSums)
	sets := slices.Clone(n.owed[:count])
	n.owed = slices.Delete(n.owed, 0, count)
	for len(sets) < MaxSums && len(n.changed) > 0 && now.Sub(n.changed[0].at) >= sumAfter {
		sets, n.changed = append(sets, n.changed[0].set), n.changed[1:]
	}
	for _, set := range sets {
		delete(n.listed, set)
	}
	if len(n.listed) == 0 {
		n.changed, n.owed, n.listed = nil, nil, nil
	}
	return sets
}
