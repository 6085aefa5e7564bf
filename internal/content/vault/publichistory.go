package vault

import (
	"errors"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// A public version has no key, and every member holds it. So the rules of shareOf are kept by the reader's own device.
// Its upkeep of public copies still reads all of them.

// WithholdsPublic reports whether a version is a public one that this device's person is not to be shown. Everyone is shown what is current.
// A member, who reads one of the scopes that memberOf lists, is also shown what was published since they came, and with history the past of what was not deleted before.
func (v *Vault) WithholdsPublic(in Scope, version item.ID, memberOf func(authority.SpaceID) []authority.ScopeID) (withholds bool) {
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
	me, scopes := s.v.me, memberOf(s.Space)
	_ = s.v.node.Graph(s.Space, func(g *authority.Graph) {
		since := func(it *item.Item) bool {
			return slices.ContainsFunc(g.LiveGrantsTo(authority.Audience{Person: s.v.config.Device.Person()}), func(grant authority.Grant) bool { return g.Covers(it.Heads, grant.ID) })
		}
		history := slices.ContainsFunc(scopes, func(scope authority.ScopeID) bool { return g.MayOpen(me, scope, g.Heads(), true) })
		withholds = !g.IsOwner(me) && (len(scopes) == 0 || !since(it) && (!history || err == nil && shown.ended() && !since(shown.item)))
	})
	return withholds
}
