package authority

import "slices"

// Suppose calls ask while cuts are in force, and leaves the graph as it was.
// ask may put questions about people and grants, and none about devices.
func (g *Graph) Suppose(cuts []*Record, ask func()) error {
	return g.suppose(cuts, func(*trial) { ask() })
}

// Disregarding calls ask while the grants to some scopes give nothing, and leaves
// the graph as it was. The answers that ask gets are for showing, never for deciding.
func (g *Graph) Disregarding(audience func(ScopeID) bool, ask func()) {
	for _, s := range g.scopes {
		disregarded := func(t *tally) bool { return audience(t.from.id) }
		if all := s.feeders; slices.ContainsFunc(all, disregarded) {
			s.feeders = slices.DeleteFunc(slices.Clone(all), disregarded)
			defer func() { s.feeders = all }()
		}
	}
	ask()
}
