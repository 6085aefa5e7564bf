package leftovers

import (
	"slices"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// Groups returns the groups of a space that still have documents, though the space or a group above them has been deleted.
// An owner's device deletes those, unless an earlier release made the deletion: the group may then have been in use ever since.
func (f Finder) Groups(space authority.SpaceID) (groups []schema.UndeletedGroup) {
	c := f.Catalog
	isDeleted := func(id authority.ScopeID) bool { return c.Deleted(vault.Scope{Space: space, ID: id}) }
	scopes := c.ReadableScopes(space)
	if !slices.ContainsFunc(scopes, isDeleted) {
		return nil
	}
	for _, id := range scopes {
		in := vault.Scope{Space: space, ID: id}
		if id != space.Public() && !isDeleted(id) && slices.ContainsFunc(c.Lineage(in), isDeleted) && len(c.Node.Latest.Documents(space, id)) > 0 {
			groups = append(groups, schema.UndeletedGroup{Scope: id.String(), Path: c.ScopePath(in)})
		}
	}
	return groups
}
