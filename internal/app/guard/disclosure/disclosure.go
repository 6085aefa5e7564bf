// Package disclosure takes writes and moves through the audience guard, and tells it who reads each scope.
package disclosure

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"slices"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/handouts"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Checker stands between content and any new readers.
type Checker struct {
	Device *identity.Device
	Node   *replicate.Node
	Role   mesh.Role
	Vault  *vault.Vault
	// IsAlias is set for an identity that was made to meet one source.
	IsAlias bool

	Catalog *catalog.Catalog
	Names   *naming.Resolver
	// Handed covers all of a person's aliases.
	Handed handouts.Records
	// Synced is [audience.Guard.Synced].
	Synced func(wanted func(vault.Scope) bool) audience.Finder
	// HasLoss is [audience.Guard.HasLoss].
	HasLoss func() bool
	// IsLeftover is [audience.Guard.IsLeftover].
	IsLeftover func(name string) bool

	// Who lists everyone with access to a scope.
	Who func(ctx context.Context, target string) ([]schema.Access, error)
	// Holder returns the one that acts in a space, which for a source's space is that of an alias.
	Holder func(space authority.SpaceID) *Checker
}

// Guard returns what every write that may reach new readers has to pass.
func (c *Checker) Guard() audience.Guard {
	return audience.Guard{
		Readers: c.OtherReaders, Describe: c.describeReaders, Source: c.Role == mesh.RoleSource, ForSource: c.forSource, Handed: c.Handed, Synced: c.Synced,
		HasLoss: c.HasLoss, IsLeftover: c.IsLeftover,
		Open: func(doc vault.Doc, version item.ID) (*vault.Reader, error) {
			return c.Holder(doc.Scope.Space).Vault.Open(doc.Scope, doc.Resource, version)
		},
		HasShared: func(scope vault.Scope) bool { return c.Holder(scope.Space).Catalog.HasShared(scope) },
		Guests: func(scope vault.Scope, over audience.Target) []identity.PersonID {
			return slices.Collect(maps.Keys(c.guestsOf(scope, over)))
		},
		Given: c.guestsGiven, IsTarget: c.isTarget,
	}
}

func targetOf(doc schema.Doc) audience.Target {
	resource, _ := item.ParseResourceID(doc.Resource) // without one, the path names it
	return audience.Target{Resource: resource, Path: doc.Path}
}

// forSource also knows the spaces that earlier releases made under the everyday key.
func (c *Checker) forSource(space authority.SpaceID) bool {
	c = c.Holder(space)
	return c.IsAlias || c.Catalog.KnownForSource(space)
}

// OtherReaders goes by what this device is shown, or who is missing from a list of new readers would tell who is
// in a closed group. The scope's ID stands for the members of those that read it, who thus always count as new.
func (c *Checker) OtherReaders(scope vault.Scope) (people []identity.PersonID) {
	c = c.Holder(scope.Space)
	_ = c.Node.Graph(scope.Space, func(g *authority.Graph) { // an unknown space has no known readers
		view := c.Catalog.ViewOf(g)
		if view.Closed(scope.ID) || view.Unlisted(g, scope.ID) >= authority.Read {
			people = append(people, identity.PersonID(scope.ID))
		}
		if view.Closed(scope.ID) {
			return
		}
		for _, access := range view.Who(g, scope.ID) {
			if access.Level >= authority.Read && access.Person != c.Device.Person() {
				people = append(people, access.Person)
			}
		}
	})
	return codec.SortIDs(people)
}

// describeReaders goes by what `who` shows, which leaves out the members of closed groups.
func (c *Checker) describeReaders(ctx context.Context, scope vault.Scope, over audience.Target, people []identity.PersonID) (names []string) {
	unnamed := map[string]bool{}
	for _, person := range people {
		unnamed[person.String()] = true
	}
	who, _ := c.Holder(scope.Space).Who(ctx, scope.ID.String()) // without it nobody is named
	for _, access := range who {
		if unnamed[access.Person] {
			delete(unnamed, access.Person)
			names = append(names, schema.Names{access.Person: access.Name}.Of(access.Person))
		}
	}
	for guest, name := range c.guestsOf(scope, over) {
		if unnamed[guest.String()] {
			delete(unnamed, guest.String())
			names = append(names, cmp.Or(c.Holder(scope.Space).Names.In(scope.Space)[guest.String()], name, "a guest"))
		}
	}
	if slices.Sort(names); len(unnamed) > 0 {
		names = append(names, "members of a closed group")
	}
	return names
}

// Pass takes new content through the guard. The right to write comes first, so that nobody confirms in vain.
func (c *Checker) Pass(ctx context.Context, in vault.Scope, doc schema.Doc, content io.Reader, consent schema.Consent, doubts ...schema.Warning) (audience.Passed, error) {
	if c.Guard().Examines(in) {
		if err := c.Names.Require(in, authority.Write); err != nil {
			return audience.Passed{}, err
		}
	}
	return c.Guard().Pass(ctx, audience.Passage{To: in, Over: targetOf(doc), Name: doc.String(), Doubts: doubts, Consent: consent}, content)
}

// PassChunks takes a commit through the guard. Chunks cannot be cleaned.
func (c *Checker) PassChunks(ctx context.Context, in vault.Scope, doc schema.Doc, pieces []schema.Piece, consent schema.Consent) error {
	added := make([]io.Reader, len(pieces))
	for i, piece := range pieces {
		added[i] = bytes.NewReader(piece.Data)
	}
	if c.Guard().Examines(in) {
		if err := c.Names.Require(in, authority.Write); err != nil {
			return err
		}
	}
	return c.Guard().Check(ctx, audience.Passage{To: in, Over: targetOf(doc), Name: doc.String(), Consent: consent}, io.MultiReader(added...))
}

// PassTyped takes an editor's text through the guard. It cannot be cleaned, since its edits repeat it,
// and an editor cannot stop to ask. So it passes only if it gives away no more than its parents.
func (c *Checker) PassTyped(ctx context.Context, doc vault.Entry, parents []item.ID, text []byte) error {
	passage := audience.Passage{To: doc.Scope, Name: doc.Path, Consent: schema.Consent{KeepMetadata: true}}
	guard := c.Guard()
	guard.Handed, guard.Synced, guard.HasLoss = nil, nil, nil
	typed, err := guard.Pass(ctx, passage, bytes.NewReader(text))
	if schema.CodeOf(err) != schema.CodeHeld {
		return err
	}
	for _, parent := range parents {
		content, err := c.Vault.Open(doc.Scope, doc.Resource, parent)
		if err != nil {
			continue // It excuses nothing.
		}
		before, _ := guard.Pass(ctx, passage, content) // being held is no failure here
		typed.Warnings = slices.DeleteFunc(typed.Warnings, func(w schema.Warning) bool { return slices.Contains(before.Warnings, w) })
	}
	if len(typed.Warnings) == 0 && !typed.Anyone {
		return nil
	}
	return audience.Held(doc.Path, typed.Disclosure).WithHint("take out what you pasted, or download your text and upload it as a file")
}

// PassAgain takes through the guard an earlier version that is to be current again.
func (c *Checker) PassAgain(ctx context.Context, old vault.Entry, consent schema.Consent) error {
	if old.Scope != publication.ScopeOf(old.Scope.Space) || old.Deleted {
		return nil
	} else if err := audience.CheckSize(old.Scope, old.Size); err != nil {
		return err
	}
	content, err := c.Vault.Open(old.Scope, old.Resource, old.Version)
	if err != nil {
		return err
	}
	return c.Guard().Check(ctx, audience.Passage{To: old.Scope, Name: old.Path, Consent: consent}, content)
}

// PassBack asks before a text returns to a scope that it was moved out of.
func (c *Checker) PassBack(ctx context.Context, old vault.Entry, consent schema.Consent) error {
	readers := c.OtherReaders(old.Scope)
	if consent.Confirmed || len(readers) == 0 {
		return nil
	}
	return audience.Held(old.Path, schema.Disclosure{Readers: c.describeReaders(ctx, old.Scope, audience.Target{}, readers)})
}

// PassOnward takes an edit through the guard if its document has moved away, since to accept it is to write there.
func (c *Checker) PassOnward(ctx context.Context, edit vault.Entry, consent schema.Consent) error {
	moved, err := c.Vault.Stat(edit.Scope, edit.Resource, item.ID{}) // with no current version it has not moved
	if vault.Unknown(err) {
		return err
	} else if moved.Action != document.MovedAway || edit.Deleted {
		return nil
	}
	there, found := c.Vault.Successor(moved)
	if !found {
		return vault.ErrOutOfReach
	}
	content, err := c.Vault.Open(edit.Scope, edit.Resource, edit.Version)
	if err != nil {
		return err
	}
	return c.Guard().Check(ctx, audience.Passage{From: []vault.Scope{edit.Scope}, To: there.Scope, Over: audience.Target{Resource: there.Resource}, Name: there.Path, Consent: consent}, content)
}
