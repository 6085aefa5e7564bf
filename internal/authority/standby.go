package authority

import (
	"slices"

	"harborline/internal/identity"
)

// PossibleStandby returns the device that stands where a source's space has its trustees' standby, or zero: it is the
// only one of a second owner, whom the first has seated so that either can decide. A real colleague can stand there too.
func (g *Graph) PossibleStandby() (none identity.DeviceID) {
	terms := g.latestTerms()
	if len(terms) != 1 {
		return none
	}
	t := terms[0]
	if len(t.Owners) != 2 || t.Trustees.Need != 1 || !slices.Equal(t.Trustees.People, t.Owners) {
		return none
	}
	added := slices.DeleteFunc(slices.Clone(t.seats), func(s *seat) bool { return len(s.holder.seats) > 1 })
	if len(added) != 1 || len(added[0].holder.devices) != 1 {
		return none
	}
	return added[0].holder.devices[0].chain.Device()
}
