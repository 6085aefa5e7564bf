package teams

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// awaitEquipped waits until other peers have all that a new lead needs: the team's name, their keys, and the notices.
// A key's receipt covers its grant. Any error is of [schema.CodeTimeout].
func (s *Service) awaitEquipped(ctx context.Context, team authority.SpaceID, lead identity.PersonID, patience time.Duration) error {
	if lead == s.Device.Person() {
		return nil
	}
	ctx, cancel := s.Life.Bound(ctx, cmp.Or(patience, schema.DefaultTimeout))
	defer cancel()
	waiting := func(what string) error {
		return schema.Errorf(schema.CodeTimeout, "they are a lead on this device, but no other peer has %s yet", what).
			WithHint("keep this device online, or they cannot lead the team until it is back; where there are no hosts, they have to be online too")
	}
	for _, space := range append([]authority.SpaceID{team}, s.spacesOf(team)...) {
		needed := s.keysOf(lead, space)
		if space == team {
			needed = append(needed, s.Node.Reader.Items(team, team.Root(), item.Note)...)
		}
		for _, id := range needed {
			if _, err := s.Node.Writes.Await(ctx, space, id, replicate.Saved); err != nil && !errors.Is(err, replicate.ErrNotFound) {
				return waiting("all that they need in " + s.spaceName(space))
			}
		}
	}
	unsent := func() bool { return s.Mesh.Status().Peers > 0 && s.Mesh.HasMailFor(lead) } // With no network, they join by a link.
	if s.Life.WaitWhile(ctx, unsent); unsent() {
		return waiting("the notice that tells them")
	}
	return nil
}

// keysOf returns the envelopes for a person's devices in a space.
func (s *Service) keysOf(person identity.PersonID, space authority.SpaceID) (envelopes []item.ID) {
	var devices []identity.Chain
	_ = s.Node.Graph(space, func(g *authority.Graph) { devices = g.Devices(person) }) // An unknown space has no keys.
	for _, scope := range s.Catalog.ReadableScopes(space) {
		for _, epoch := range s.Node.Reader.Items(space, scope, item.Epoch) {
			for _, chain := range devices {
				envelopes = append(envelopes, s.Node.Reader.Envelopes(space, epoch, chain.Device())...)
			}
		}
	}
	return envelopes
}
