package model

import (
	"maps"
	"slices"
)

// Level returns a person's level on a scope (rules 1, 8 and 9).
func (v *View) Level(person, scope ID) Level {
	levels, ok := v.access[person]
	if !ok {
		levels = v.levels(person, v.counts, v.Owner(person))
		v.access[person] = levels
	}
	if scope != v.space.public {
		return levels[scope]
	}
	if levels[v.space.id] == Admin {
		return Admin
	}
	return Read
}

// counts reports whether a grant gives its audience anything.
func (v *View) counts(grant *Node) bool { return v.Live(grant) || v.seats(grant) }

// levels finds the least fixed point of rule 8 over the grants that count.
func (v *View) levels(person ID, counts func(*Node) bool, owner bool) map[ID]Level {
	s, levels := v.space, map[ID]Level{}
	give := func(scope ID, level Level) {
		if level == Admin || level == Hold {
			for _, g := range s.groups {
				if v.Has(g) && s.within(g.ID, scope) {
					levels[g.ID] = max(levels[g.ID], level)
				}
			}
		}
		levels[scope] = max(levels[scope], level)
	}
	if owner {
		give(s.id, Admin)
	}
	for _, g := range s.toPerson[person] {
		if counts(g) {
			give(g.Scope, g.Level)
		}
	}
	for grew := true; grew; {
		grew = false
		for _, g := range s.toScopes {
			if level := min(g.Level, levels[g.ToScope]); level >= Read && level > levels[g.Scope] && counts(g) {
				levels[g.Scope], grew = level, true
			}
		}
	}
	return levels
}

// DeviceLevel returns a device's level on a scope.
func (v *View) DeviceLevel(device, scope ID) Level {
	best := None
	if scope == v.space.public {
		best = Read
	}
	for _, d := range v.space.devices[device] {
		if v.Live(d) {
			best = max(best, v.Level(d.Person, scope))
		}
	}
	return best
}

// Member reports whether a device is live and its person owns the space or has
// a live grant in it.
func (v *View) Member(device ID) bool {
	return slices.ContainsFunc(v.space.devices[device], func(d *Node) bool {
		if !v.Live(d) {
			return false
		}
		v.Level(d.Person, v.space.id)
		return len(v.access[d.Person]) > 0
	})
}

// Known reports whether the view holds a record for the device, live or not.
func (v *View) Known(device ID) bool { return slices.ContainsFunc(v.space.devices[device], v.Has) }

// Admitted reports whether a device is a member or once was: whether it would be
// one by a record of it and at most one grant or succession, with their pasts.
func (v *View) Admitted(device ID) bool {
	if v.Member(device) {
		return true
	}
	return slices.ContainsFunc(v.space.devices[device], func(d *Node) bool {
		suffices := func(n *Node) bool { return v.Has(n) && v.space.Past([]ID{d.ID, n.ID}).Member(device) }
		return v.Has(d) && (suffices(d) || slices.ContainsFunc(v.space.toPerson[d.Person], suffices) || slices.ContainsFunc(v.space.terms, suffices))
	})
}

// Host reports whether the roster names a device, or without one whether it has a live hold grant that is not a relay's or a learner's.
func (v *View) Host(device ID) bool {
	if r := v.roster(); r != nil {
		return slices.Contains(r.Listed, device) && slices.ContainsFunc(v.space.devices[device], v.Live)
	}
	return slices.ContainsFunc(v.space.devices[device], func(d *Node) bool {
		return v.Live(d) && slices.ContainsFunc(v.space.toPerson[d.Person], func(g *Node) bool { return g.makesHost() && v.Live(g) })
	})
}

// Relay reports whether a device is a member by relays' grants alone.
func (v *View) Relay(device ID) bool {
	return v.Member(device) && !slices.ContainsFunc(v.space.devices[device], func(d *Node) bool {
		return v.Live(d) && (v.Owner(d.Person) || slices.ContainsFunc(v.space.toPerson[d.Person], func(g *Node) bool { return !g.Relay && v.counts(g) }))
	})
}

// EverHosts reports whether any record of the space grants a person hold.
func (s *Space) EverHosts(person ID) bool {
	return slices.ContainsFunc(s.toPerson[person], func(g *Node) bool { return g.Level == Hold })
}

// LevelWithoutCuts returns the level that a device would have if the view held no cut.
func (v *View) LevelWithoutCuts(device, scope ID) Level {
	best := None
	for _, d := range v.space.devices[device] {
		if v.Has(d) {
			best = max(best, v.levels(d.Person, v.Has, v.listed(d.Person))[scope])
		}
	}
	return best
}

// CutsAgainst lists the cuts in the view that kill a record of the device, or a
// grant to its person or a seat of theirs.
func (v *View) CutsAgainst(device ID) []*Node {
	var cuts []*Node
	for _, d := range v.space.devices[device] {
		for _, term := range v.space.terms {
			for _, cut := range v.space.terms {
				if v.Has(d) && v.Has(term) && v.Has(cut) && slices.Contains(term.Owners, d.Person) && v.space.unseats(cut, term, d.Person) && !slices.Contains(cuts, cut) {
					cuts = append(cuts, cut)
				}
			}
		}
		for _, n := range append([]*Node{d}, v.space.toPerson[d.Person]...) {
			if !v.Has(n) {
				continue
			}
			for _, cut := range v.space.killersOf(n) {
				if v.Has(cut) && !slices.Contains(cuts, cut) {
					cuts = append(cuts, cut)
				}
			}
		}
	}
	return cuts
}

// Who returns everyone with a level on a private scope.
func (v *View) Who(scope ID) map[ID]Level {
	who := map[ID]Level{}
	for _, person := range v.space.People() {
		if level := v.Level(person, scope); level > None {
			who[person] = level
		}
	}
	return who
}

// Devices lists the devices that the view has a record for, in no order.
func (v *View) Devices() []ID {
	var devices []ID
	for device := range v.space.devices {
		if v.Known(device) {
			devices = append(devices, device)
		}
	}
	return devices
}

// Readers lists the devices that may read a private scope, in no order.
func (v *View) Readers(scope ID) []ID {
	return slices.DeleteFunc(v.Devices(), func(device ID) bool { return v.DeviceLevel(device, scope) < Read })
}

// People lists the owners and everyone whom any record of the space grants to, in no order.
func (s *Space) People() []ID {
	var people []ID
	for _, term := range s.terms {
		people = append(people, term.Owners...)
	}
	return slices.AppendSeq(people, maps.Keys(s.toPerson))
}

// Holds reports whether a device may hold a scope. The public scope goes with the root, since no workload grants without history.
func (v *View) Holds(device, scope ID) bool {
	if scope == v.space.public {
		scope = v.space.id
	}
	return v.DeviceLevel(device, scope) >= Hold
}
