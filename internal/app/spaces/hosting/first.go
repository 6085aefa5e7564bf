package hosting

import (
	"context"

	"harborline/internal/app/local/links"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/authority"
	"harborline/schema"
)

// awaitListed waits until the person's home peers know that a space has hosts. Its first ones rest on this
// device's signature alone, so they would end if another device retired this one and could not hear of them.
func (s *Service) awaitListed(ctx context.Context, space authority.SpaceID) error {
	if s.Self.IsAlias || len(s.Home.Settings.Get().Peers) == 0 || len(s.Mesh.Card().Unconfined()) <= 1 {
		return nil
	}
	var listed bool
	s.Life.Poll(ctx, seatWait, func() bool {
		link, _ := links.Unmarshal(s.Mesh.Get(ownlist.Key(ownlist.SpaceEntry, space))) // One that is not there yet names no host.
		listed = len(link.Hosts) > 0 && s.Mesh.IsListSpread(s.Life.Ctx)
		return listed
	})
	if listed {
		return nil
	}
	return schema.Errorf(schema.CodeTimeout, "the host is named, but your home peers have not heard of it yet").
		WithHint("keep this device online; if it is retired before they have, the space can lose the host")
}
