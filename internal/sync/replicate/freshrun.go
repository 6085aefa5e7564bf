package replicate

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// freshRun is the grants that have only just come. Nobody can store a write before the records that it cites,
// so while a long run spreads, a writer stamps its edits as if that had yet to reach it.
type freshRun struct {
	// before is the graph without them. It has every cut.
	before authority.Prefix
	// until is when they count as having reached everyone.
	until time.Time
}

// note follows the adding of records to a graph that was as given.
func (r *freshRun) note(s *space, was authority.Prefix) {
	g, now := s.graph, s.n.now
	if !now.Before(r.until) {
		r.before = was
	}
	if cuts := g.BeforeGrants(); cuts.Len > r.before.Len {
		r.before = cuts
	}
	if r.until = now.Add(runPause); r.long(g) {
		r.until = now.Add(runSpreadsWithin)
	}
}

func (r *freshRun) long(g *authority.Graph) bool { return g.Len()-r.before.Len > recordsPerFrame }

// HeadsForEdit returns the heads that an edit needs to cite: its stamp's, or earlier ones that give its author the same level.
func (n *Node) HeadsForEdit(stamp item.Stamp) []authority.RecordID {
	n.lock()
	defer n.unlock()
	s, err := n.known(stamp.Space)
	if err != nil || !n.now.Before(s.freshRun.until) || !s.freshRun.long(s.graph) || s.freshRun.before.Heads == nil {
		return stamp.Heads
	}
	g, earlier := s.graph, s.freshRun.before.Heads
	// If a cut has come since the stamp, the edit's key was chosen without it, and it must not seem otherwise.
	if !g.CoversAll(stamp.Heads, earlier) || !g.Entitled(n.self, stamp.Scope, authority.Write, stamp.Grants, earlier) ||
		!g.HadLevel(n.self, stamp.Scope, g.DeviceLevel(n.self, stamp.Scope), earlier) {
		return stamp.Heads
	}
	return slices.Clone(earlier)
}
