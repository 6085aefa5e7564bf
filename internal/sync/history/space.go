package history

import (
	"harborline/internal/authority"
	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
)

// Space is the history of one space.
type Space struct {
	n       *Node
	id      authority.SpaceID
	auth    Authority
	effects Effects

	Scopes  []*Scope
	ByScope map[authority.ScopeID]*Scope
	Sets    []*ItemSet
	index
	Bytes    int64
	Arrivals Arrivals
	Evidence Evidence
	Recounts Recounts
	Moments  Moments
}

// Add readies a zero Space, which must not be copied afterwards.
func (n *Node) Add(s *Space, id authority.SpaceID, auth Authority, effects Effects) {
	s.n, s.id, s.auth, s.effects = n, id, auth, effects
	s.Blobs.space, s.Arrivals.space, s.Evidence.Space, s.Recounts.space = s, s, s, s
	collect.Put(&n.spaces, id, s)
	n.order = append(n.order, s)
}

// Effects returns those that the space was added with.
func (s *Space) Effects() Effects { return s.effects }

// Settles reports whether this device's own unsent work waits to be merged.
func (s *Space) Settles() bool { return s.n.cfg.Settles && !s.auth.Host() }

// IDs returns those of some entries.
func IDs(entries []*Entry) []item.ID {
	list := make([]item.ID, len(entries))
	for i, e := range entries {
		list[i] = e.ID
	}
	return list
}
