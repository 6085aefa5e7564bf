package catalog

import (
	"slices"

	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// HasShared reports whether any document of a scope has ever been shared with a guest.
func (c *Catalog) HasShared(team vault.Scope) bool { return len(c.guestGroupsOf(team)) > 0 }

// guestGroupsOf goes by the groups as well as by the notes, of which the disk may have lost one.
func (c *Catalog) guestGroupsOf(team vault.Scope) (groups []authority.ScopeID) {
	for _, topic := range c.Vault.Topics(team, note.ShareTopic) {
		if id, err := authority.ParseScopeID(topic[len(note.ShareTopic):]); err == nil {
			groups = append(groups, id)
		}
	}
	for _, id := range c.ScopesOf(team.Space) {
		if group := c.GuestGroup(vault.Scope{Space: team.Space, ID: id}); group != nil && group.Team == team {
			groups = append(groups, id)
		}
	}
	return slices.Compact(codec.SortIDs(groups))
}

// Guest is someone who reads a document through a share, and not through its scope.
type Guest struct {
	Person identity.PersonID
	Group  authority.ScopeID
	// Terms are zero if they cannot be read. The share may then be of any document.
	Terms note.Share
}

// GuestsOf returns those of a document, or with no resource those of all in its scope.
func (c *Catalog) GuestsOf(doc vault.Doc) (guests []Guest) {
	for _, group := range c.guestGroupsOf(doc.Scope) {
		terms, _, found := c.ShareTerms(vault.Scope{Space: doc.Scope.Space, ID: group})
		if found && doc.Resource != (item.ResourceID{}) && terms.Resource != doc.Resource {
			continue
		}
		_ = c.Node.Graph(doc.Scope.Space, func(g *authority.Graph) { // an unknown space has no guests
			if parent, _ := g.Parent(group); parent != doc.Scope.ID {
				return
			}
			for _, access := range g.Who(group) {
				if access.Level >= authority.Read && g.Level(access.Person, doc.Scope.ID) < authority.Read {
					guests = append(guests, Guest{access.Person, group, terms})
				}
			}
		})
	}
	return guests
}

// GuestName returns what a share's guest calls themselves, or "" until an admin's device has passed that on.
func (c *Catalog) GuestName(team vault.Scope, group authority.ScopeID) (name string) {
	for _, told := range ShareNotes[string](c, team, note.GuestTopic, group) {
		name = max(name, told)
	}
	return name
}

// HoldChanges returns the latest count of [note.HeldTopic].
func (c *Catalog) HoldChanges(team vault.Scope, group authority.ScopeID) (highest uint64) {
	for _, count := range ShareNotes[uint64](c, team, note.HeldTopic, group) {
		highest = max(highest, count)
	}
	return highest
}

// ShareNotes returns what those who were admins then have noted about a share.
func ShareNotes[T any](c *Catalog, team vault.Scope, topic string, group authority.ScopeID) (values []T) {
	notes, _ := c.Vault.Notes(team, topic+group.String()) // the others come with the error
	for _, n := range notes {
		var value T
		if c.Vault.NotedWith(team, n, authority.Admin) && codec.Unmarshal(n.Value, &value) == nil {
			values = append(values, value)
		}
	}
	return values
}
