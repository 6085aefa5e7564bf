package hosting

import (
	"math"
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// chosenHosts returns those of a space's hosts that no owner can have named.
//
// A grant does not say who picked its host. A policy does. Before the first one, only the hosts that the
// space was founded with are sure to have been chosen, and only if no owner has ever said who picks them.
func (s *Service) chosenHosts(space authority.SpaceID) ([]identity.DeviceID, error) {
	said, err := catalog.ReadNotes[note.Placement](s.Vault, catalog.RootOf(space))
	if err != nil {
		return nil, err
	}
	var epochs [][]authority.RecordID
	for _, id := range s.Node.Reader.Items(space, space.Root(), item.Epoch) {
		it, err := s.Node.Reader.Item(space, id)
		if err != nil {
			return nil, err
		}
		epochs = append(epochs, it.Heads)
	}
	return catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]identity.DeviceID, error) {
		switch {
		case g.Policy().InForce():
			return slices.DeleteFunc(g.Appointed(), func(host identity.DeviceID) bool { return !g.Replaceable(host) }), nil
		case len(said) > 0 || len(epochs) == 0:
			return nil, nil
		}
		return foundingHosts(g, epochs), nil
	})
}

// foundingHosts returns the present hosts that a space was founded with. It takes the heads that each epoch
// of the space's own key cites: the first epoch is made with the founding records, before any other change.
func foundingHosts(g *authority.Graph, epochs [][]authority.RecordID) []identity.DeviceID {
	founded := math.MaxInt
	for _, heads := range epochs {
		founded = min(founded, lastPosition(g, heads...))
	}
	return slices.DeleteFunc(g.Appointed(), func(host identity.DeviceID) bool {
		return slices.ContainsFunc(records.HoldGrants(g, []identity.DeviceID{host}), func(grant authority.Grant) bool { return lastPosition(g, grant.ID) > founded })
	})
}

// lastPosition returns where the latest of some records is in a graph.
func lastPosition(g *authority.Graph, ids ...authority.RecordID) (last int) {
	for _, id := range ids {
		at, _ := g.Position(id)
		last = max(last, at)
	}
	return last
}
