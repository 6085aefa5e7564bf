package catalog

import (
	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// HasShared reports whether any document of a scope has ever been shared with a guest.
func (c *Catalog) HasShared(team vault.Scope) bool {
	return len(c.Vault.Topics(team, note.ShareTopic)) > 0
}

// GuestsOf returns the people who read a document through a share and not through its scope, with what the share calls them.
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
					guests[access.Person] = terms.Name
				case guests[access.Person] == "":
					guests[access.Person] = ""
				}
			}
		})
	}
	return guests
}
