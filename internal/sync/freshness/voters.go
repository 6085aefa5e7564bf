package freshness

import (
	"slices"

	"harborline/internal/identity"
)

// Voters are the hosts among which a majority is counted.
//
// They are those of the roster. A change that the hosts before it have not signed is yet to be confirmed. Until then other
// peers may count with or without it, so a majority has to be one of every set of
// hosts that they could be using. That keeps any two majorities overlapping.
type Voters struct {
	// Steady are hosts in all of those sets, and Changing in some.
	Steady, Changing []identity.DeviceID
	// Senior is the one that has been a host the longest.
	Senior identity.DeviceID
}

// Change is what one record did to a space's hosts.
type Change struct{ Added, Removed []identity.DeviceID }

// Changed compares the hosts before and after a record.
func Changed(before, after []identity.DeviceID) Change {
	return Change{Added: without(after, before), Removed: without(before, after)}
}

// IsZero reports whether the hosts stayed the same.
func (c Change) IsZero() bool { return len(c.Added)+len(c.Removed) == 0 }

// Undo returns the hosts as they were before the change.
func (c Change) Undo(hosts []identity.DeviceID) []identity.DeviceID {
	return append(without(hosts, c.Added, c.Removed), c.Removed...)
}

// VotersOf returns the voters of a space with these hosts, and these changes still unconfirmed.
func VotersOf(hosts []identity.DeviceID, unconfirmed []Change) Voters {
	if len(unconfirmed) == 0 {
		return Voters{Steady: hosts}
	}
	var changing []identity.DeviceID
	for _, c := range unconfirmed {
		changing = slices.Concat(without(changing, c.Added, c.Removed), c.Added, c.Removed)
	}
	return Voters{Steady: without(hosts, changing), Changing: changing}
}

// Len returns the number of voters.
func (v Voters) Len() int { return len(v.Steady) + len(v.Changing) }

// All returns every voter.
func (v Voters) All() []identity.DeviceID { return slices.Concat(v.Steady, v.Changing) }

// Has reports whether a device is a voter.
func (v Voters) Has(id identity.DeviceID) bool {
	return slices.Contains(v.Steady, id) || slices.Contains(v.Changing, id)
}

// among leaves out the voters that are not among some others.
func (v Voters) among(others Voters) Voters {
	gone := without(v.All(), others.All())
	return Voters{Steady: without(v.Steady, gone), Changing: without(v.Changing, gone), Senior: v.Senior}
}

// Majority reports whether some devices are more than half of every possible set of hosts.
func (v Voters) Majority(some []identity.DeviceID) bool {
	in, size := v.worstSet(some)
	return 2*in > size || size == 0
}

// Prevails reports whether some devices are a majority, or exactly half with the senior host among them.
// Any two such sets overlap. That is enough for a host to know that it has missed no write.
func (v Voters) Prevails(some []identity.DeviceID) bool {
	in, size := v.worstSet(some)
	return v.Majority(some) || 2*in == size && slices.Contains(v.Steady, v.Senior) && slices.Contains(some, v.Senior)
}

// worstSet sizes the set of hosts in which some devices have the least share, and counts them in it.
func (v Voters) worstSet(some []identity.DeviceID) (in, size int) {
	size = len(v.Steady)
	for _, host := range v.Steady {
		if slices.Contains(some, host) {
			in++
		}
	}
	for _, host := range v.Changing {
		if !slices.Contains(some, host) {
			size++
		}
	}
	return in, size
}

func without(list []identity.DeviceID, others ...[]identity.DeviceID) (rest []identity.DeviceID) {
	for _, id := range list {
		if !slices.ContainsFunc(others, func(other []identity.DeviceID) bool { return slices.Contains(other, id) }) {
			rest = append(rest, id)
		}
	}
	return rest
}
