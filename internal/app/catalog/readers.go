package catalog

import (
	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// HasShared reports whether any document of a scope has ever been shared with a guest.
func (c *Catalog) HasShared(team vault.Scope) bool {
	return len(c.Vault.Topics(team, note.ShareTopic)) > 0
}

// GuestsOf returns the people who read a document through a share and not through its scope, with what they call themselves.
func (c *Catalog) GuestsOf(doc vault.Doc) map[identity.PersonID]string {
	guests := map[identity.PersonID]string{}
	for _, topic := range c.Vault.Topics(doc.Scope, note.ShareTopic) {
		group, err := authority.ParseScopeID(topic[len(note.ShareTopic):])
		terms, _, found := c.ShareTerms(vault.Scope{Space: doc.Scope.Space, ID: group})
		if err != nil || !found || terms.Resource != doc.Resource {
			continue
		}
		_ = c.Node.Graph(doc.Scope.Space, func(g *authority.Graph) { // it has just given the terms
			for _, access := range g.Who(group) {
				switch {
				case access.Level < authority.Read || g.Level(access.Person, doc.Scope.ID) >= authority.Read:
				case access.Person == terms.Person:
					guests[access.Person] = c.GuestName(doc.Scope, group)
				case guests[access.Person] == "":
					guests[access.Person] = ""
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
