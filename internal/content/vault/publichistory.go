package vault

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
)

// The gate keeps the public scope from guests and from members without history. But a scope is held whole. So an admin without
// history, who needs it to publish and withdraw, has its past, and any holder has what was withdrawn before they came and not erased.

// HoldsPublic reports whether this device is given a space's public scope.
func (v *Vault) HoldsPublic(space authority.SpaceID) (holds bool) {
	_ = v.node.Graph(space, func(g *authority.Graph) { holds = gate.Holds(g, v.me, space.Public()) }) // An unknown space gives nothing.
	return holds
}

// WithholdsPublic reports whether a version is a public one that this device's person is not to be shown. A holder is shown
// what is current, what was published since they came, and with history the past of what was not deleted before.
func (v *Vault) WithholdsPublic(in Scope, version item.ID) (withholds bool) {
	s, err := v.scope(in)
	if err != nil || !s.public {
		return false
	}
	it, err := s.item(item.Version, version)
	if err != nil {
		return !errors.Is(err, ErrNotFound)
	}
	doc, _ := s.v.node.Latest.Document(s.Space, it.Resource)
	if slices.Contains(doc.Heads, it.ID) {
		return false
	}
	shown, err := s.show(doc)
	if err == nil && shown.item.ID == it.ID {
		return false
	}
	me := s.v.me
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		since := func(it *item.Item) bool {
			return slices.ContainsFunc(g.LiveGrantsTo(authority.Audience{Person: s.v.config.Device.Person()}), func(grant authority.Grant) bool { return g.Covers(it.Heads, grant.ID) })
		}
		history := g.MayOpen(me, s.Space.Root(), g.Heads(), true)
		withholds = !g.IsOwner(me) && !since(it) && (!history || err == nil && shown.ended() && !since(shown.item))
	})
	return withholds
}
