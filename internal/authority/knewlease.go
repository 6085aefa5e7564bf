package authority

import "slices"

// KnewLease reports whether some heads cover every setting that [Graph.Lease] goes by.
func (g *Graph) KnewLease(heads []RecordID) bool {
	return !slices.ContainsFunc(g.settings, func(s *setting) bool { return !g.Covers(heads, s.record.id) })
}
