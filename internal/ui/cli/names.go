package cli

import (
	"context"
	"strings"

	"harborline/client"
)

// knownNames lists the peer's names of one kind ("who", "scope" or "doc") for
// completing word. A peer that does not answer simply offers none.
func knownNames(ctx context.Context, e *env, kind, word string) []string {
	c, err := e.connect()
	if err != nil {
		return nil
	}
	var names []string
	switch scope, prefix, inScope := strings.Cut(word, ":"); {
	case kind == "who":
		contacts, _ := c.Contacts(ctx)
		for _, contact := range contacts {
			names = append(names, contact.Name)
		}
	case inScope:
		docs, _ := c.List(ctx, scope, client.ListOptions{Prefix: prefix})
		for _, doc := range docs {
			names = append(names, scope+":"+doc.Path)
		}
	default:
		scopes, _ := c.Scopes(ctx, "")
		for _, s := range scopes {
			names = append(names, s.Path+when(kind == "doc", ":"))
		}
	}
	return names
}
