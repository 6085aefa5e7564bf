package guests

import (
	"context"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// CheckCopies fails if this device holds a guest's copy that lacks a change to its original. A bundle would give him what has been cut.
func (s *Service) CheckCopies(ctx context.Context, space authority.SpaceID, guest identity.PersonID) error {
	for _, team := range s.Catalog.ReadableScopes(space) {
		for _, l := range s.linksIn(vault.Scope{Space: space, ID: team}) {
			if _, held := s.Node.Reader.Document(space, l.copyID()); !held || !s.readsOnlyCopy(l, guest) {
				continue
			}
			_ = s.tend(ctx, l, new(sums), nil, nil) // What it could not do shows below.
			if s.readsOnlyCopy(l, guest) && !s.newRound(ctx, l, new(sums)).isPassedOn() {
				return schema.Errorf(schema.CodeUnavailable, "a document that is shared with that person has changed, and their copy may have what was taken out").
					WithHint("make the bundle when `harborline status` shows the space in sync, and `harborline shares` shows nothing held")
			}
		}
	}
	return nil
}

func (s *Service) readsOnlyCopy(l link, person identity.PersonID) (does bool) {
	_ = s.Node.Graph(l.team.Space, func(g *authority.Graph) { // an unknown space has no readers
		does = g.Level(person, l.group.ID) >= authority.Read && g.Level(person, l.team.ID) < authority.Read
	})
	return does
}

// isPassedOn reports whether the copy is known to be deleted, or to be the original but for its guest's new edits.
func (r *round) isPassedOn() bool {
	if r.load() != nil {
		return false
	} else if !slices.ContainsFunc(r.heads(), func(head vault.Revision) bool { return !head.Deleted }) {
		return true
	}
	original, err := r.Vault.Stat(r.team, r.Resource, item.ID{})
	if err != nil || original.Deleted || len(r.settler().Heads(r.team, r.Resource)) > 1 {
		return false
	}
	settled, err := r.settled()
	for _, v := range slices.Backward(r.theirs) {
		if err == nil && settled[v.Version] {
			same, err := r.same(original.Version, v.Version)
			return err == nil && same && v.Path == titleOf(original)
		}
	}
	return false
}
