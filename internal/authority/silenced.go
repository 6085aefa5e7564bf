package authority

import (
	"slices"

	"harborline/internal/identity"
)

// MaySilence returns a test of whether the records from a position on can have ended a device's [Graph.Speaks].
// It errs towards true. For an ordinary removal it costs what that removes, and not what the space holds.
func (g *Graph) MaySilence(from int) func(identity.DeviceID) bool {
	s := suspects{devices: map[identity.DeviceID]bool{}}
	s.add(g.holderDevices()...) // Many records bear on who is a host.
	for x, cuts := range g.newTerms.touches {
		if slices.ContainsFunc(cuts, func(c *cut) bool { return c.at >= position(from) }) {
			s.addBelow(x)
		}
	}
	for at := position(from); at < g.next() && !s.anyone; at++ {
		switch r := g.node(at).record; r.kind {
		case KindHorizon, KindGroup:
		case KindDevice:
			s.add(formAt[enrolment](g, at))
		case KindGrant:
			s.addBelow(formAt[grant](g, at))
		case KindRevoke:
			s.addBelow(formAt[cut](g, at).target)
		case KindRemove:
			if p := g.people[r.Person()]; p != nil {
				s.addBelow(p.grants...)
			}
		default:
			s.anyone = true
		}
	}
	return func(id identity.DeviceID) bool { return s.anyone || s.devices[id] }
}

// suspects are some devices, or anyone if it would take long to tell which.
type suspects struct {
	devices map[identity.DeviceID]bool
	grants  int
	anyone  bool
}

func (s *suspects) add(enrolments ...*enrolment) {
	for _, e := range enrolments {
		s.devices[e.chain.Device()] = true
	}
}

// addBelow adds the holders of some grants and of those below them. Dead ones count too, since a cut can take away their heirs.
func (s *suspects) addBelow(grants ...*grant) {
	for todo := slices.Clone(grants); len(todo) > 0 && !s.anyone; todo = todo[1:] {
		x := todo[0]
		if s.grants++; x.to == nil || s.grants > maxSuspectGrants {
			s.anyone = true
			return
		}
		s.add(x.to.devices...)
		for child := x.child; child != nil; child = child.sibling {
			todo = append(todo, child)
		}
	}
}
