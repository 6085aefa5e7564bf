// Package naming turns the names that a user gives into scopes and people, and checks the rights of this device
// there.
package naming

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/contacts"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Resolver looks names up. It waits briefly for one that may be on its way.
type Resolver struct {
	Device *identity.Device
	Home   *home.Home
	Node   *replicate.Node

	Life     *lifetime.Lifetime
	Catalog  *catalog.Catalog
	Contacts *contacts.Book
	Arrival  *awaitsync.Waiter

	// CountNotices returns how many grants wait for consent.
	CountNotices func() int
}

// Scope reads SPACE[/GROUP...], each part a name or an ID. The first may be any scope's ID.
// A scope that is not here is waited for while it may be on its way, as after a grant or a crash.
func (r *Resolver) Scope(text string) (scope vault.Scope, err error) {
	missed, mail := r.Arrival.KeepLooking(r.Life.Ctx, func() (missed *awaitsync.Search) {
		scope, missed, err = r.LookUpScope(text)
		return missed
	})
	if missed != nil {
		err = r.Arrival.ExplainSearch(err, *missed, mail)
	}
	if schema.CodeOf(err) == schema.CodeNotFound {
		if unread := r.Catalog.CheckNames(); unread != nil {
			return scope, apitypes.DocumentError(fmt.Errorf("%q may be a name that cannot be read: %w", input.Clip(text), unread))
		}
	}
	return scope, err
}

// currentScope is resolveScope for a question whose answer must not come from an old disk.
func (r *Resolver) currentScope(text string) (vault.Scope, error) {
	scope, err := r.Scope(text)
	if err == nil {
		r.Arrival.AwaitCatchUp(scope)
	}
	return scope, err
}

// LookUpScope answers from what is here. If more records could change a refusal, it says what it missed.
func (r *Resolver) LookUpScope(text string) (_ vault.Scope, missed *awaitsync.Search, _ error) {
	part, rest, _ := strings.Cut(text, "/")
	scope, err := r.First(part)
	space := scope.Space
	if err == nil && r.Node.Parked(space) {
		return vault.Scope{}, nil, apitypes.Error(replicate.ErrParked)
	}
	for child := range strings.SplitSeq(rest, "/") {
		if err == nil && child != "" {
			part = child
			scope, err = r.resolveChild(scope, part)
		}
	}
	if code := schema.CodeOf(err); code == schema.CodeNotFound || code == schema.CodeForbidden {
		_, notID := authority.ParseScopeID(part)
		return vault.Scope{}, &awaitsync.Search{Space: space, ByID: notID == nil}, err
	}
	return scope, nil, err
}

// Target reads SCOPE or SCOPE:PATH for a question of access, and says how current
// the answer will be. A document has the access of its scope.
func (r *Resolver) Target(text string) (vault.Scope, schema.Freshness, error) {
	asked := time.Now()
	name, _, _ := strings.Cut(text, ":")
	scope, err := r.currentScope(name)
	if err != nil {
		return scope, schema.Freshness{}, err
	}
	fresh, err := r.Arrival.AwaitRecords(scope, asked)
	return scope, fresh, err
}

// Space is resolveScope for an operation on a whole space.
func (r *Resolver) Space(text string) (authority.SpaceID, error) {
	scope, err := r.Scope(text)
	if err == nil && scope.ID != scope.Space.Root() {
		err = schema.Errorf(schema.CodeInvalid, "%q is not a whole space", input.Clip(text)).WithHint("leave out the group")
	}
	return scope.Space, err
}

// First returns the space with its refusal, if this device has been removed from it.
func (r *Resolver) First(text string) (vault.Scope, error) {
	if id, err := authority.ParseScopeID(text); err == nil {
		if space, ok := r.Catalog.SpaceOf(id); ok {
			return vault.Scope{Space: space, ID: id}, nil
		}
	}
	name := input.NormalName(text)
	if name == "" {
		return vault.Scope{}, schema.Errorf(schema.CodeInvalid, "no space was named").WithHint("write SPACE or SPACE/GROUP")
	}
	// Neither reading wins, or an admin could name a space after the start of another's ID.
	found := codec.SortIDs(append(r.Catalog.SpacesCalled(name), input.WithPrefix(r.Node.Spaces(), name)...))
	switch {
	case len(found) > 1:
		return vault.Scope{}, input.Ambiguous("spaces", name, found)
	case len(found) == 1 && len(r.Catalog.ScopesOf(found[0])) > 0:
		return catalog.RootOf(found[0]), nil
	}
	for _, space := range r.Node.Spaces() {
		if r.Catalog.Membership(space) == authority.Former && r.Catalog.LastName(space) == name {
			return catalog.RootOf(space), r.errRevoked(name)
		}
	}
	err := schema.Errorf(schema.CodeNotFound, "this peer has no space %q", input.Clip(name))
	if waiting := r.CountNotices(); waiting > 0 {
		return vault.Scope{}, err.WithHint("%d grants from people who are not contacts wait for your consent; `harborline status` shows them", waiting)
	}
	return vault.Scope{}, err.WithHint("`harborline ls` lists its spaces, and `harborline join LINK` adds one")
}

func (r *Resolver) errRevoked(space string) error {
	return schema.Errorf(schema.CodeForbidden, "your access to %q was revoked", space).
		WithHint("any unsaved work is in %s; ask an admin of the space for a new grant", r.Home.UnsavedPath())
}

func (r *Resolver) resolveChild(parent vault.Scope, text string) (vault.Scope, error) {
	space := parent.Space
	if text == schema.PublicScope && parent.ID == space.Root() {
		return vault.Scope{Space: space, ID: space.Public()}, nil
	}
	if id, err := authority.ParseScopeID(text); err == nil {
		if of, ok := r.Catalog.SpaceOf(id); ok && of == space {
			return vault.Scope{Space: space, ID: id}, nil
		}
	}
	name := input.NormalName(text)
	found := codec.SortIDs(append(r.Catalog.GroupsCalled(parent, name), input.WithPrefix(r.Catalog.GroupsIn(parent), name)...))
	switch len(found) {
	case 0:
		return vault.Scope{}, schema.Errorf(schema.CodeNotFound, "%s has no group %q that you can read", r.Catalog.ScopePath(parent), input.Clip(name)).
			WithHint("`harborline group list` has the path of each that you can; an admin can grant you another, or make it with `harborline group create`")
	case 1:
		return vault.Scope{Space: space, ID: found[0]}, nil
	default:
		return vault.Scope{}, input.Ambiguous("groups", name, found)
	}
}

// In returns the names of a space's scopes and people. A name that a
// member gave themselves never passes for a contact's, or for another member's.
func (r *Resolver) In(space authority.SpaceID) schema.Names {
	names := r.Catalog.ScopePaths(space)
	maps.Copy(names, r.Catalog.TeamNames(space))
	members := r.Catalog.MembersOf(space)
	claimed := map[identity.PersonID]string{}
	known := map[identity.PersonID]string{}
	for person, c := range r.Contacts.Table.Get() {
		known[person] = c.Name
	}
	known[r.Device.Person()] = cmp.Or(r.Home.Settings.Get().Name, contacts.Me)
	_ = r.Node.Graph(space, func(g *authority.Graph) {
		view := r.Catalog.ViewOf(g)
		for device, member := range members {
			if person, ok := g.PersonOf(device); ok && known[person] == "" && member.Name > claimed[person] && view.Shows(g, person) {
				claimed[person] = member.Name
			}
		}
	})
	users := map[string]int{}
	for person, name := range known {
		names[person.String()] = name
		users[name]++
	}
	for _, name := range claimed {
		users[name]++
	}
	for person, name := range claimed {
		if users[name] > 1 {
			name += " (" + person.String()[:input.MinIDPrefix] + ")"
		}
		names[person.String()] = name
	}
	return names
}

// Member is resolvePerson, and also reads the name or the start of the ID by which a space
// lists someone. Members pick their names themselves, so this serves to ask and to remove, never to grant.
func (r *Resolver) Member(space authority.SpaceID, who string) (identity.PersonID, error) {
	card, unknown := r.Contacts.Resolve(who)
	if schema.CodeOf(unknown) != schema.CodeNotFound {
		return card.Person, unknown
	}
	who, names := input.NormalName(who), r.In(space)
	people := r.shownIn(space)
	found := input.WithPrefix(people, who)
	for _, person := range people {
		if who != "" && names[person.String()] == who {
			found = append(found, person)
		}
	}
	switch found = codec.SortIDs(found); len(found) {
	case 0:
		return identity.PersonID{}, schema.Errorf(schema.CodeNotFound, "there is no contact or member called %q", input.Clip(who)).
			WithHint("`harborline who SPACE` lists the members by name and ID")
	case 1:
		return found[0], nil
	default:
		return identity.PersonID{}, input.Ambiguous("people", who, found)
	}
}

// shownIn returns a space's present and former members, but for those of groups that are closed to this device.
func (r *Resolver) shownIn(space authority.SpaceID) []identity.PersonID {
	people, _ := catalog.InGraph(r.Node, space, func(g *authority.Graph) (people []identity.PersonID, _ error) {
		people = slices.Clone(g.Owners())
		for _, grant := range r.Catalog.ViewOf(g).Grants(g, g.Grants(), space.Root()) {
			if grant.To.Scope == (authority.ScopeID{}) {
				people = append(people, grant.To.Person)
			}
		}
		return codec.SortIDs(people), nil
	})
	return people
}

// Grantee finds someone to give access to. It also reads the start of an ID, if only one of all
// those whom this device shows has it. Anyone can make a key that starts like another's.
func (r *Resolver) Grantee(who string) (identity.Card, error) {
	card, unknown := r.Contacts.Resolve(who)
	if schema.CodeOf(unknown) != schema.CodeNotFound {
		return card, unknown
	}
	people := slices.Collect(maps.Keys(r.Contacts.Table.Get()))
	for _, space := range r.Node.Spaces() {
		people = append(people, r.shownIn(space)...)
		if person, err := r.Member(space, who); err == nil {
			unknown = schema.Errorf(schema.CodeNotFound, "there is no contact called %q", input.Clip(who)).
				WithHint("the member %s goes by that name, as anyone could; if you mean them, give that ID", schema.Names(nil).Of(person.String()))
		}
	}
	switch found := input.WithPrefix(codec.SortIDs(people), who); len(found) {
	case 0:
		return card, unknown
	case 1:
		return r.Contacts.KnownCard(found[0]), nil
	default:
		return card, input.Ambiguous("people", who, found)
	}
}

// Describe looks a scope up by name or ID.
func (r *Resolver) Describe(text string) (schema.Scope, error) {
	scope, err := r.Scope(text)
	if err != nil {
		return schema.Scope{}, err
	}
	described := r.Catalog.DescribeScope(scope)
	described.HeldBack = r.Catalog.Vault.HeldBack(scope)
	return described, nil
}
