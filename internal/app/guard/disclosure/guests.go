package disclosure

import (
	"errors"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// guestsOf returns the guests of the document that a write is a version of, with their names.
// If it cannot be told which document has the path, those of the whole scope count.
func (c *Checker) guestsOf(scope vault.Scope, over audience.Target) map[identity.PersonID]string {
	if c = c.Holder(scope.Space); over == (audience.Target{}) || !c.Catalog.HasShared(scope) {
		return nil
	}
	target, err := c.resolve(scope, over)
	if errors.Is(err, vault.ErrNotFound) {
		return nil
	}
	names := map[identity.PersonID]string{}
	for _, guest := range c.Catalog.GuestsOf(target) {
		if names[guest.Person] = ""; guest.Person == guest.Terms.Person {
			names[guest.Person] = c.Catalog.GuestName(scope, guest.Group)
		}
	}
	return names
}

func (c *Checker) isTarget(doc vault.Doc, scope vault.Scope, over audience.Target) bool {
	target, err := c.Holder(scope.Space).resolve(scope, over)
	return err == nil && target == doc
}

func (c *Checker) resolve(scope vault.Scope, over audience.Target) (vault.Doc, error) {
	if over.Resource != (item.ResourceID{}) {
		return vault.Doc{Scope: scope, Resource: over.Resource}, nil
	}
	listed, err := c.Vault.Lookup(scope, over.Path)
	return vault.Doc{Scope: scope, Resource: listed.Resource}, err
}

// guestsGiven is [audience.Guard.Given].
func (c *Checker) guestsGiven(file handouts.Origin) (people []identity.PersonID) {
	if c = c.Holder(file.Scope.Space); file.Resource == (item.ResourceID{}) {
		return nil
	}
	current, err := c.Vault.Stat(file.Scope, file.Resource, item.ID{})
	if err != nil {
		return nil
	} else if file.Version == (item.ID{}) {
		file.Version = current.Version
	}
	for _, guest := range c.Catalog.GuestsOf(file.Doc) {
		holds := c.Catalog.HoldChanges(file.Scope, guest.Group) // Nothing says which of the versions between were passed on.
		if (file.Version == guest.Terms.Version || holds%2 == 0 && file.Version == current.Version) && c.followsShare(file, guest) {
			people = append(people, guest.Person)
		}
	}
	return people
}

// followsShare reports whether a version is the shared one, or was built on it by someone who knew of the share.
func (c *Checker) followsShare(file handouts.Origin, guest catalog.Guest) (knew bool) {
	space := file.Scope.Space
	if file.Version == guest.Terms.Version {
		return true
	} else if it, err := c.Node.Reader.Item(space, file.Version); err == nil {
		_ = c.Node.Graph(space, func(g *authority.Graph) { knew = g.Covers(it.Heads, authority.RecordID(guest.Group)) }) // it has just given the item
	}
	return knew && ancestry.Of(&c.Node.Reader, space, file.Resource).Includes([]item.ID{file.Version}, []item.ID{guest.Terms.Version})
}
