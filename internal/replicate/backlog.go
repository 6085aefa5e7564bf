package replicate

import "harborline/internal/authority"

// Backlog is what a node is in the middle of fetching.
type Backlog uint8

// The backlogs.
const (
	NoBacklog Backlog = iota
	ItemBacklog
	RecordBacklog
)

// Backlog reports whether a scope is being fetched.
func (n *Node) Backlog(space authority.SpaceID, scope authority.ScopeID) Backlog {
	if n.Freshness(space, scope).State.InProgress() {
		return ItemBacklog
	}
	return NoBacklog
}

// Filling reports whether a scope is being fetched for the first time.
func (n *Node) Filling(space authority.SpaceID, scope authority.ScopeID) bool {
	return n.Freshness(space, scope).Opening
}
