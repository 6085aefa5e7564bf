package replicate

import (
	"slices"

	"harborline/internal/authority"
)

// Backlog is what a node is in the middle of fetching. An answer that depends on it could be wrong.
type Backlog uint8

// Each backlog may hide the one before it.
const (
	NoBacklog Backlog = iota
	// ItemBacklog is a scope's content, since a start, a sleep or a grant.
	ItemBacklog
	// RecordBacklog is records that another peer has announced.
	RecordBacklog
)

// Backlog reports what a scope still lacks, however long the fetch takes. A fetch that has
// brought nothing for catchUpPatience counts for nothing, like a peer that is out of reach.
func (n *Node) Backlog(space authority.SpaceID, scope authority.ScopeID) Backlog {
	n.lock()
	defer n.unlock()
	s := n.spaces[space]
	switch {
	case s == nil || n.reached(s.catchUp.newsAt.Add(catchUpPatience)):
		return NoBacklog
	case s.lacksRecords():
		return RecordBacklog
	}
	if sc := s.byScope[scope]; sc != nil && sc.held && (!s.catchUp.reconciled || !sc.filledBy.IsZero()) {
		return ItemBacklog
	}
	return NoBacklog
}

// lacksRecords reports whether a host, or a peer that this node sought out, has announced heads that are not here.
func (s *space) lacksRecords() bool {
	return s.catchUp.behindHost || slices.ContainsFunc(s.channels, func(c *channel) bool { return c.opener && len(c.records.missing) > 0 })
}

// noteNews follows the arrival of part of a backlog, or of a grant or a first answer that opens one.
func (s *space) noteNews() { s.catchUp.newsAt = s.n.now }
