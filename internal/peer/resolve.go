package peer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/app/visible"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// resolveScope reads SPACE[/GROUP...], each part a name or an ID. The first may be any scope's ID.
// A scope that is not here is waited for while it may be on its way, as after a grant or a crash.
func (p *Peer) resolveScope(text string) (scope vault.Scope, err error) {
	missed, mail := p.keepLooking(p.ctx, func() (missed *search) {
		scope, missed, err = p.lookUpScope(text)
		return missed
	})
	if missed != nil {
		err = p.explainSearch(err, *missed, mail)
	}
	return scope, err
}

// currentScope is resolveScope for a question whose answer must not come from an old disk.
func (p *Peer) currentScope(text string) (vault.Scope, error) {
	scope, err := p.resolveScope(text)
	if err == nil {
		p.awaitCatchUp(scope)
	}
	return scope, err
}

// lookUpScope answers from what is here. If more records could change a refusal, it says what it missed.
func (p *Peer) lookUpScope(text string) (_ vault.Scope, missed *search, _ error) {
	part, rest, _ := strings.Cut(text, "/")
	scope, err := p.resolveFirst(part)
	space := scope.Space
	for child := range strings.SplitSeq(rest, "/") {
		if err == nil && child != "" {
			part = child
			scope, err = p.resolveChild(scope, part)
		}
	}
	if code := client.CodeOf(err); code == client.CodeNotFound || code == client.CodeForbidden {
		_, notID := authority.ParseScopeID(part)
		return vault.Scope{}, &search{space: space, byID: notID == nil}, err
	}
	return scope, nil, err
}

// resolveTarget reads SCOPE or SCOPE:PATH for a question of access, and says how current
// the answer will be. A document has the access of its scope.
func (p *Peer) resolveTarget(text string) (vault.Scope, client.Freshness, error) {
	asked := time.Now()
	name, _, _ := strings.Cut(text, ":")
	scope, err := p.currentScope(name)
	if err != nil {
		return scope, client.Freshness{}, err
	}
	fresh, err := p.awaitRecords(scope, asked)
	return scope, fresh, err
}

// resolveSpace is resolveScope for an operation on a whole space.
func (p *Peer) resolveSpace(text string) (authority.SpaceID, error) {
	scope, err := p.resolveScope(text)
	if err == nil && scope.ID != scope.Space.Root() {
		err = client.Errorf(client.CodeInvalid, "%q is not a whole space", clip(text)).WithHint("leave out the group")
	}
	return scope.Space, err
}

func rootOf(space authority.SpaceID) vault.Scope { return vault.Scope{Space: space, ID: space.Root()} }

// resolveFirst returns the space with its refusal, if this device has been removed from it.
func (p *Peer) resolveFirst(text string) (vault.Scope, error) {
	if id, err := authority.ParseScopeID(text); err == nil {
		if space, ok := p.spaceOf(id); ok {
			return vault.Scope{Space: space, ID: id}, nil
		}
	}
	name := normalName(text)
	if name == "" {
		return vault.Scope{}, client.Errorf(client.CodeInvalid, "no space was named").WithHint("write SPACE or SPACE/GROUP")
	}
	// Neither reading wins, or an admin could name a space after the start of another's ID.
	found := codec.SortIDs(append(p.spacesCalled(name), withPrefix(p.node.Spaces(), name)...))
	switch {
	case len(found) > 1:
		return vault.Scope{}, ambiguous("spaces", name, found)
	case len(found) == 1 && len(p.scopesOf(found[0])) > 0:
		return rootOf(found[0]), nil
	}
	for _, space := range p.node.Spaces() {
		if p.membership(space) == authority.Former && p.lastName(space) == name {
			return rootOf(space), p.errRevoked(name)
		}
	}
	err := client.Errorf(client.CodeNotFound, "this peer has no space %q", clip(name))
	if waiting := len(p.pending.Get()); waiting > 0 {
		return vault.Scope{}, err.WithHint("%d grants from people who are not contacts wait for your consent; `harborline status` shows them", waiting)
	}
	return vault.Scope{}, err.WithHint("`harborline ls` lists its spaces, and `harborline join LINK` adds one")
}

func (p *Peer) errRevoked(space string) error {
	return client.Errorf(client.CodeForbidden, "your access to %q was revoked", space).
		WithHint("any unsaved work is in %s; ask an admin of the space for a new grant", p.home.Path(home.UnsavedDir))
}

func (p *Peer) spacesCalled(name string) []authority.SpaceID {
	return slices.DeleteFunc(p.node.Spaces(), func(space authority.SpaceID) bool {
		return p.scopeNames(space)[space.Root()] != name
	})
}

func (p *Peer) resolveChild(parent vault.Scope, text string) (vault.Scope, error) {
	space := parent.Space
	if text == client.PublicScope && parent.ID == space.Root() {
		return vault.Scope{Space: space, ID: space.Public()}, nil
	}
	if id, err := authority.ParseScopeID(text); err == nil {
		if of, ok := p.spaceOf(id); ok && of == space {
			return vault.Scope{Space: space, ID: id}, nil
		}
	}
	name := normalName(text)
	found := codec.SortIDs(append(p.groupsCalled(parent, name), withPrefix(p.groupsIn(parent), name)...))
	switch len(found) {
	case 0:
		return vault.Scope{}, client.Errorf(client.CodeNotFound, "%s has no group %q that you can read", p.scopePath(parent), clip(name)).
			WithHint("`harborline group list` has the path of each that you can; an admin can grant you another, or make it with `harborline group create`")
	case 1:
		return vault.Scope{Space: space, ID: found[0]}, nil
	default:
		return vault.Scope{}, ambiguous("groups", name, found)
	}
}

// groupsIn returns the groups in a scope that this device is shown. Those inside a closed group take its place.
func (p *Peer) groupsIn(parent vault.Scope) (groups []authority.ScopeID) {
	_ = p.node.Graph(parent.Space, func(g *authority.Graph) {
		view := p.viewOf(g)
		for _, scope := range view.Scopes(g) {
			if above, ok := view.Parent(g, scope); ok && above == parent.ID {
				groups = append(groups, scope)
			}
		}
	})
	return groups
}

func (p *Peer) groupsCalled(parent vault.Scope, name string) []authority.ScopeID {
	names := p.scopeNames(parent.Space)
	return slices.DeleteFunc(p.groupsIn(parent), func(group authority.ScopeID) bool { return names[group] != name })
}

// scopePath returns SPACE/GROUP..., without the closed groups on the way, and with an ID in place of each unknown name.
func (p *Peer) scopePath(scope vault.Scope) string { return p.describeScope(scope).Path }

func pathIn(g *authority.Graph, view visible.View, names map[authority.ScopeID]string, scope authority.ScopeID) string {
	var parts []string
	for _, id := range lineage(g, scope) {
		switch {
		case id == g.Space().Public():
			parts = append(parts, client.PublicScope)
		case id == scope || !view.Closed(id):
			parts = append(parts, cmp.Or(names[id], id.String()))
		}
	}
	return strings.Join(parts, "/")
}

// scopePaths returns the paths of the scopes whose names this device can read.
func (p *Peer) scopePaths(space authority.SpaceID) client.Names {
	paths := client.Names{}
	for _, scope := range p.describeScopes(space) {
		if scope.Name != "" {
			paths[scope.Scope] = scope.Path
		}
	}
	return paths
}

// namesIn returns the names of a space's scopes and people. A name that a
// member gave themselves never passes for a contact's, or for another member's.
func (p *Peer) namesIn(space authority.SpaceID) client.Names {
	names := p.scopePaths(space)
	members := p.membersOf(space)
	claimed := map[identity.PersonID]string{}
	known := map[identity.PersonID]string{}
	for person, c := range p.contacts.Get() {
		known[person] = c.Name
	}
	known[p.device.Person()] = cmp.Or(p.home.Settings.Get().Name, me)
	_ = p.node.Graph(space, func(g *authority.Graph) {
		view := p.viewOf(g)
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
			name += " (" + person.String()[:minIDPrefix] + ")"
		}
		names[person.String()] = name
	}
	return names
}
