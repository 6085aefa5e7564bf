package access

import (
	"slices"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

// A deletion erases a group's documents and cuts none of the grants on it. So what was given
// to the group's readers elsewhere has to be revoked, or they would keep it through a group that nobody sees.

// OpenTo returns the other scopes that are given to the readers of some groups.
func (s *Service) OpenTo(space authority.SpaceID, groups []authority.ScopeID) (scopes []vault.Scope) {
	for _, grant := range s.givenTo(space, groups) {
		if on := (vault.Scope{Space: space, ID: grant.Scope}); grant.EndedBy == nil && !slices.Contains(groups, on.ID) && !slices.Contains(scopes, on) {
			scopes = append(scopes, on)
		}
	}
	return scopes
}

// givenTo returns the grants to some groups, live or dead, on the scopes that have not been deleted.
func (s *Service) givenTo(space authority.SpaceID, groups []authority.ScopeID) []authority.Grant {
	grants, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (grants []authority.Grant, _ error) {
		for _, group := range groups {
			grants = append(grants, g.GrantsTo(authority.Audience{Scope: group})...)
		}
		return grants, nil
	})
	return slices.DeleteFunc(grants, func(grant authority.Grant) bool { return s.Catalog.Deleted(vault.Scope{Space: space, ID: grant.Scope}) })
}

// EndGrantsToDeleted has an owner's device revoke what was given to groups that have been deleted. Those whom their readers
// let in by name stay. It returns the new cuts, and those to the same effect that are still pending.
func (s *Service) EndGrantsToDeleted(space authority.SpaceID) (cuts []*authority.Record, _ error) {
	if !s.Catalog.Owns(space) || s.Catalog.Deleted(catalog.RootOf(space)) {
		return nil, nil
	}
	grants := slices.DeleteFunc(s.givenTo(space, s.Catalog.ScopesOf(space)), func(grant authority.Grant) bool {
		return !s.Catalog.Deleted(vault.Scope{Space: space, ID: grant.To.Scope})
	})
	if len(grants) == 0 {
		return nil, nil
	}
	for i, grant := range grants {
		if err := s.Ledger.Change(space, func(g *authority.Graph) (made []*authority.Record, err error) {
			if grants[i], _ = g.Describe(grant.ID); grants[i].EndedBy == nil {
				made, err = records.One(g.Revoke(s.Device, grant.ID, true))
				cuts = append(cuts, made...)
			}
			return made, err
		}); err != nil {
			return nil, err
		}
	}
	return append(records.Enders(s.Ledger.PendingIn(space), grants), cuts...), nil
}
