package digest

import "slices"

// Gap is a run of members that the other side lacks, but for a few that it has named.
type Gap struct {
	first, last key
	except      []key
}

// Has reports whether the other side lacks a member.
func (g *Gap) Has(rank uint64, id [32]byte) bool {
	k := key{rank, id}
	return g.first.compare(k) <= 0 && k.compare(g.last) <= 0 && !slices.Contains(g.except, k)
}

// Lacks is what one step finds that the other side lacks.
type Lacks struct {
	IDs  [][32]byte
	Gaps []Gap
}

// Ranks returns those of its first and last members.
func (g *Gap) Ranks() (first, last uint64) { return g.first.rank, g.last.rank }
