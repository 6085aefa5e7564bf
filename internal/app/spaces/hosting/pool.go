package hosting

import (
	"context"
	"errors"
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/replacehosts"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// Relays lists a space's pool of relays.
func (s *Service) Relays(space string) ([]schema.Host, error) {
	id, err := s.Names.Space(space)
	if err != nil {
		return nil, err
	}
	return s.describe(id, (*authority.Graph).Relays)
}

// audience counts the devices that a space's hosts serve.
func audience(g *authority.Graph) int {
	return len(g.Members()) - len(g.Hosts()) - len(g.Relays()) - len(g.Learners())
}

// fillPool grants a space the relays that its audience could come to need, so that its hosts can call
// on them while no owner is online. It replaces those that stay down. A source's space gets none.
func (s *Service) fillPool(ctx context.Context, space authority.SpaceID, known dismissals) error {
	var (
		owners        []identity.PersonID
		relays, tried []identity.DeviceID
		wanted        int
	)
	if err := s.Node.Graph(space, func(g *authority.Graph) {
		owners, relays, tried = g.Owners(), g.Relays(), slices.Concat(g.Members(), g.FormerHosts(), g.FormerRelays())
		if len(g.Hosts()) > 0 && dismissalsIn(g) == known { // or else it is for the next review
			wanted = mesh.RelayCount(audience(g))
		}
	}); err != nil || wanted == 0 || s.Catalog.IsDiscreet(catalog.RootOf(space)) {
		return err
	}
	var dead []identity.DeviceID
	for _, entry := range s.Mesh.Directory() {
		if entry.Down && entry.DownFor >= replacehosts.DefaultWaits.Urgent && slices.Contains(relays, entry.Key) {
			dead = append(dead, entry.Key)
		}
	}
	lacking := wanted - len(relays) + len(dead)
	if lacking <= 0 {
		return nil
	}
	ctx, cancel := s.Life.Bound(ctx, placementTimeout)
	defer cancel()
	cards, err := s.Mesh.ProposeRelays(ctx, owners, space, lacking, tried)
	if errors.Is(err, mesh.ErrNoHosts) {
		return nil
	}
	for i := 0; err == nil && i < len(cards); i++ {
		err = s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
			if err := known.unchangedIn(g); err != nil {
				return nil, err
			}
			_, grant, err := g.GrantCard(s.Device, cards[i], authority.Terms{Scope: space.Root(), Level: authority.Hold, Relay: true})
			return grant, err
		})
	}
	if replaced := dead[:min(len(dead), len(cards))]; err == nil && len(replaced) > 0 {
		err = s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) { return s.dismissal(g, replaced...) })
	}
	return err
}
