package catalog

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/schema"
)

// A guest group holds one guest's copy of one document of the scope above it. That scope's
// admins read the group only to keep the two in step, so they are shown the original in its place.

// GuestGroup is what this device knows of such a group.
type GuestGroup struct {
	// Team is the scope of the original.
	Team vault.Scope
	// Original is zero unless this device reads Team.
	Original item.ResourceID
	// Hidden is set on the device of an admin of Team.
	Hidden bool
	// OtherGuests is how many read the original through other shares, by the latest word of an admin. Revision is that word's.
	OtherGuests int
	Revision    uint32
}

// GuestGroupName returns the name that a guest group is given. The guest knows it by that.
func GuestGroupName(group authority.ScopeID) string { return "shared-" + group.String()[:6] }

// ShareTerms returns the terms that a group was made for, if they are in the notes of the scope above it.
// Any reader can write a note, so the nonce of the group's record is their SHA-256: only terms that an admin signed for are believed.
func (c *Catalog) ShareTerms(group vault.Scope) (terms note.Share, record *authority.Record, found bool) {
	team := vault.Scope{Space: group.Space}
	_ = c.Node.Graph(group.Space, func(g *authority.Graph) { // an unknown space has no shares
		team.ID, _ = g.Parent(group.ID)
		record = g.Record(authority.RecordID(group.ID))
	})
	notes, _ := c.Vault.Notes(team, note.ShareTopic+group.ID.String()) // a guest cannot read them
	for _, n := range notes {
		if record != nil && sha256.Sum256(n.Value) == record.Nonce() && codec.Unmarshal(n.Value, &terms) == nil {
			return terms, record, true
		}
	}
	return note.Share{}, nil, false
}

// GuestGroup describes a scope that is a guest group. For any other it returns nil.
func (c *Catalog) GuestGroup(scope vault.Scope) *GuestGroup {
	if scope.ID == scope.Space.Root() || scope.ID == (authority.ScopeID{}) {
		return nil
	}
	known := &c.catalogEntry(scope.Space).guestGroups
	group, read := known.Load(scope.ID)
	if !read {
		if c.Vault.WithEveryRead(func() { group = c.readGuestGroup(scope) }) == nil {
			group, _ = known.LoadOrStore(scope.ID, group)
		} else {
			c.catalogEntry(scope.Space).paths.Delete(scope.ID)
		}
	}
	return group.(*GuestGroup)
}

// isGuestGroup fails if a failed read may have hidden that a scope is one.
func (c *Catalog) isGuestGroup(scope vault.Scope) (is bool, _ error) {
	err := c.Vault.WithEveryRead(func() { is = c.GuestGroup(scope) != nil })
	return is, err
}

func (c *Catalog) readGuestGroup(scope vault.Scope) *GuestGroup {
	terms, _, found := c.ShareTerms(scope)
	line := c.Lineage(scope)
	if len(line) < 2 || !found && c.cachedPath(c.catalogEntry(scope.Space).paths, scope)[0] != GuestGroupName(scope.ID) {
		return nil
	}
	team := vault.Scope{Space: scope.Space, ID: line[len(line)-2]}
	level, _ := c.LevelIn(team) // an unknown space gives no rights
	group := &GuestGroup{Team: team, Original: terms.Resource, Hidden: level == authority.Admin}
	notes, _ := ReadNotes[note.OtherGuests](c.Vault, scope) // with none, there are no others
	_ = c.Node.Graph(scope.Space, func(g *authority.Graph) {
		for _, n := range notes {
			later := cmp.Or(cmp.Compare(n.Note.Revision, group.Revision), cmp.Compare(int(n.Note.Count), group.OtherGuests)) > 0
			if later && g.HadLevel(n.Author, scope.ID, authority.Admin, n.Heads) {
				group.OtherGuests, group.Revision = int(n.Note.Count), n.Note.Revision
			}
		}
	})
	return group
}

// Hidden reports whether a scope is left out of whatever lists or searches scopes.
func (c *Catalog) Hidden(scope vault.Scope) bool {
	group := c.GuestGroup(scope)
	return group != nil && group.Hidden
}

// foldGuestGroups takes the hidden groups out of a space's scopes, and notes each on the scope above it.
func (c *Catalog) foldGuestGroups(space authority.SpaceID, scopes []schema.Scope) []schema.Scope {
	copies := map[string][]schema.GuestCopy{}
	scopes = slices.DeleteFunc(scopes, func(scope schema.Scope) bool {
		in := scopeOf(space, scope)
		group := c.GuestGroup(in)
		if group == nil || !group.Hidden {
			return false
		}
		copies[scope.Parent] = append(copies[scope.Parent], c.guestCopy(in, group))
		return true
	})
	for i, scope := range scopes {
		scopes[i].GuestCopies, scopes[i].ForGuest = copies[scope.Scope], c.GuestGroup(scopeOf(space, scope)) != nil
		if in := scopeOf(space, scope); scopes[i].ForGuest {
			if title, err := c.Vault.PathOf(vault.Doc{Scope: in, Resource: vault.GuestCopyOf(in)}); err == nil {
				scopes[i].GuestTitle = title
			}
		}
	}
	return scopes
}

func (c *Catalog) guestCopy(scope vault.Scope, group *GuestGroup) schema.GuestCopy {
	held := schema.GuestCopy{Group: scope.ID.String(), Resource: vault.GuestCopyOf(scope).String()}
	if path, err := c.Vault.PathOf(vault.Doc{Scope: group.Team, Resource: group.Original}); err == nil {
		held.Original, held.Path = group.Original.String(), path
	}
	return held
}

// guestCopyPath names a hidden group where access to it has to be told: to have the group is to have the document.
func guestCopyPath(team string, held schema.GuestCopy) string {
	return team + ":" + cmp.Or(held.Path, "(a document that is gone)")
}

// CheckNotGuestGroup refuses to put anything new in a guest group, where the team would never see it.
func (c *Catalog) CheckNotGuestGroup(scope vault.Scope, what string) error {
	if is, err := c.isGuestGroup(scope); !is {
		return err
	}
	return schema.Errorf(schema.CodeForbidden, "only the shared document's text passes between a guest and the team, and %s would not", what).
		WithHint("write it in the document, or send it another way")
}

// CheckReachesTeam refuses words for any document of a guest group but the copy, such as a conflict copy.
func (c *Catalog) CheckReachesTeam(doc vault.Doc) error {
	if err := c.CheckNotGuestGroup(doc.Scope, "what is written in or about another"); err != nil && doc.Resource != vault.GuestCopyOf(doc.Scope) {
		return err
	}
	return nil
}

// CheckNotGuestCopy refuses to do with a guest's copy what would leave it, or a copy of it, out of its original's reach.
func (c *Catalog) CheckNotGuestCopy(scope vault.Scope, done string) error {
	if is, err := c.isGuestGroup(scope); !is {
		return err
	}
	return schema.Errorf(schema.CodeForbidden, "this is a guest's copy, which cannot be %s", done).WithHint("the team can do that with their own document")
}
