package authority

import "harborline/internal/identity"

// SamePerson reports whether two devices are, or were, one person's.
func (g *Graph) SamePerson(a, b identity.DeviceID) bool {
	first, known := g.PersonOf(a)
	second, _ := g.PersonOf(b)
	return known && first == second
}
