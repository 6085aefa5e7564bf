package authority

import "harborline/internal/identity"

// SamePerson reports whether two devices are, or were, one person's.
func (g *Graph) SamePerson(a, b identity.DeviceID) bool {
	first, known := g.PersonOf(a)
	second, _ := g.PersonOf(b)
	return known && first == second
}

// WasOwner reports whether a person has ever owned the space.
func (g *Graph) WasOwner(id identity.PersonID) bool {
	p := g.people[id]
	return p != nil && len(p.seats) > 0
}
