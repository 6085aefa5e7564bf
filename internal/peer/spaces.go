package peer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/mesh"
	"harborline/internal/note"
	"harborline/internal/vault"
)

// CreateSpace makes a space. It works offline: hosts are then found later.
func (p *Peer) CreateSpace(ctx context.Context, req client.SpaceRequest) (client.Space, error) {
	return p.createSpace(ctx, req, false)
}

// createSpace makes a space, which if discreet is for a source and must have hosts.
func (p *Peer) createSpace(ctx context.Context, req client.SpaceRequest, discreet bool) (client.Space, error) {
	if p.role == mesh.RoleCommunity {
		return client.Space{}, client.Errorf(client.CodeForbidden, "a community peer only hosts spaces").
			WithHint("create the space on a person's device, made with `harborline init` without --community")
	}
	name, err := cleanName(req.Name)
	if err != nil {
		return client.Space{}, err
	}
	if req.NoHosts && len(req.Hosts) > 0 {
		return client.Space{}, client.Errorf(client.CodeInvalid, "a space cannot both have hosts and have none")
	}
	owners, err := resolveAll(req.Owners, func(who string) (identity.Card, error) { return p.freshCard(ctx, who) })
	if err != nil {
		return client.Space{}, err
	}
	hosts, err := resolveAll(req.Hosts, func(host string) (identity.Card, error) { return p.hostCard(ctx, host) })
	if err != nil {
		return client.Space{}, err
	}
	people := []identity.PersonID{p.device.Person()}
	for _, owner := range owners {
		people = append(people, owner.Person)
	}
	genesis, err := authority.Genesis(p.device, people, identity.NewSeed())
	if err != nil {
		return client.Space{}, err
	}
	space, byHand := genesis.Space(), req.NoHosts || len(hosts) > 0
	if !byHand {
		hosts = p.findHosts(ctx, space, genesis.Owners(), mesh.HostCount(1, mesh.Traffic{}), nil)
	}
	if discreet && len(hosts) == 0 {
		return client.Space{}, client.Errorf(client.CodeUnavailable, "no community peer has agreed to host the space, and a source talks only to hosts").
			WithHint("check that you are online, or name one with --host CARD")
	}
	records, err := p.founding(genesis, append(owners, p.Card()), hosts)
	if err != nil {
		return client.Space{}, err
	}
	if err := p.found(records, name, byHand, discreet); err != nil {
		return client.Space{}, err
	}
	p.Go(func(ctx context.Context) { p.introduceHosts(ctx, space) })
	if err := p.node.Sync(ctx); err != nil {
		return client.Space{}, err
	}
	if err := p.rememberSpaces([]authority.SpaceID{space}); err != nil {
		return client.Space{}, err
	}
	for _, owner := range owners {
		if err := p.notifyGrant(owner, space); err != nil {
			return client.Space{}, err
		}
	}
	return p.describeSpace(space), nil
}

func resolveAll[T any](texts []string, resolve func(string) (T, error)) ([]T, error) {
	all := make([]T, len(texts))
	for i, text := range texts {
		var err error
		if all[i], err = resolve(text); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// founding returns a new space's first records: its genesis, its owners' devices and its hosts.
func (p *Peer) founding(genesis *authority.Record, owners, hosts []identity.Card) ([]*authority.Record, error) {
	g, err := authority.New(genesis)
	if err != nil {
		return nil, err
	}
	all := []*authority.Record{genesis}
	add := func(records []*authority.Record, err error) error {
		for _, record := range records {
			err = cmp.Or(err, g.Add(record))
		}
		all = append(all, records...)
		return err
	}
	for _, owner := range owners {
		if err := add(g.Admit(owner)); err != nil {
			return nil, err
		}
	}
	for _, host := range hosts {
		if err := add(p.hostRecords(g, host)); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// found adds a new space and its first notes, before anything else can change it.
func (p *Peer) found(records []*authority.Record, name string, hostsByHand, discreet bool) error {
	p.changing.Lock()
	defer p.changing.Unlock()
	if slices.ContainsFunc(p.spacesCalled(name), func(other authority.SpaceID) bool { return p.membership(other) == authority.Member }) {
		return client.Errorf(client.CodeExists, "you already have a space called %q", name).WithHint("pick another name")
	}
	if err := p.node.AddRecords(records); err != nil {
		return err
	}
	root := rootOf(records[0].Space())
	if hostsByHand {
		if err := p.writeNote(root, note.Placement{ByHand: true}); err != nil {
			return err
		}
	}
	// Upkeep would do this a moment later. By then a member may have gone offline with no address to come back to.
	if p.role == mesh.RoleDevice {
		if err := p.writeNote(root, p.introduction(root)); err != nil {
			return err
		}
	}
	return p.writeNote(root, note.Name{Path: []string{name}, Discreet: discreet})
}

// Spaces lists the spaces whose records this peer holds, by name.
func (p *Peer) Spaces() []client.Space {
	spaces := []client.Space{}
	for _, space := range p.node.Spaces() {
		if p.membership(space) == authority.Member {
			spaces = append(spaces, p.describeSpace(space))
		}
	}
	slices.SortFunc(spaces, func(a, b client.Space) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space)) })
	return spaces
}

func (p *Peer) describeSpace(space authority.SpaceID) client.Space {
	out := client.Space{Space: space.String(), Name: p.scopeNames(space)[space.Root()], Link: p.linkTo(space).String()}
	_ = p.node.Graph(space, func(g *authority.Graph) {
		out.Owners, out.Hosts = hexes(g.Owners()), hexes(g.Hosts())
		out.Level = levelName(g.DeviceLevel(p.device.ID(), space.Root()))
	})
	return out
}

// CreateGroup makes the group that the last part of the scope names.
func (p *Peer) CreateGroup(ctx context.Context, req client.ScopeRequest) (client.Scope, error) {
	text := strings.TrimSuffix(req.Scope, "/")
	split := strings.LastIndex(text, "/")
	if split < 0 {
		return client.Scope{}, client.Errorf(client.CodeInvalid, "%q does not say where the group belongs", clip(text)).
			WithHint("write SPACE/GROUP")
	}
	name, err := cleanName(text[split+1:])
	if err != nil {
		return client.Scope{}, err
	}
	parent, err := p.resolveScope(text[:split])
	if err != nil {
		return client.Scope{}, err
	}
	if len(p.groupsCalled(parent, name)) > 0 {
		return client.Scope{}, client.Errorf(client.CodeExists, "%s already has a group called %q", p.scopePath(parent), name)
	}
	if len(p.lineage(parent)) > maxGroupDepth {
		return client.Scope{}, client.Errorf(client.CodeTooLarge, "groups nest at most %d deep", maxGroupDepth)
	}
	group := vault.Scope{Space: parent.Space}
	if err := p.change(parent.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		record, err := g.Group(p.device, parent.ID, identity.NewSeed())
		if err == nil {
			group.ID = authority.ScopeID(record.ID())
		}
		return one(record, err)
	}); err != nil {
		return client.Scope{}, err
	}
	if err := p.writeNote(group, note.Name{Path: append(p.namePath(parent), name)}); err != nil {
		return client.Scope{}, err
	}
	p.upkeep.mark(group.Space)
	return p.describeScope(group), p.node.Sync(ctx)
}

// namePath returns the names from the space down to a scope; empty where unknown.
func (p *Peer) namePath(scope vault.Scope) (path []string) {
	names := p.scopeNames(scope.Space)
	for _, id := range p.lineage(scope) {
		path = append(path, names[id])
	}
	return path
}

// Rename gives a space or group a new name, in its own note and in those of the groups below it.
func (p *Peer) Rename(ctx context.Context, req client.RenameRequest) (client.Scope, error) {
	name, err := cleanName(req.Name)
	if err != nil {
		return client.Scope{}, err
	}
	scope, err := p.resolveScope(req.Scope)
	if err != nil {
		return client.Scope{}, err
	}
	if described := p.describeScope(scope); described.Public || described.Level != client.Admin {
		return client.Scope{}, client.Errorf(client.CodeForbidden, "you cannot rename %s", described.Path).
			WithHint("only an admin renames a space or group")
	}
	line := p.lineage(scope)
	depth := len(line) - 1
	if depth > 0 {
		taken := p.groupsCalled(vault.Scope{Space: scope.Space, ID: line[depth-1]}, name)
		if len(taken) > 0 && !slices.Contains(taken, scope.ID) {
			return client.Scope{}, client.Errorf(client.CodeExists, "there is already a group called %q", name)
		}
	}
	for _, id := range p.readableScopes(scope.Space) {
		below := vault.Scope{Space: scope.Space, ID: id}
		if !slices.Contains(p.lineage(below), scope.ID) {
			continue
		}
		path := p.namePath(below)
		path[depth] = name
		renamed := p.nameNote(below)
		renamed.Path, renamed.Revision = path, renamed.Revision+1
		if err := p.writeNote(below, renamed); err != nil {
			return client.Scope{}, err
		}
	}
	return p.describeScope(scope), p.node.Sync(ctx)
}

// Scopes lists the scopes of a space, parents first; or of every space if space is empty.
func (p *Peer) Scopes(space string) ([]client.Scope, error) {
	spaces := []string{space}
	if space == "" {
		spaces = nil
		for _, described := range p.Spaces() {
			spaces = append(spaces, described.Space)
		}
	}
	scopes := []client.Scope{}
	for _, text := range spaces {
		id, err := p.resolveSpace(text)
		if err != nil {
			return nil, err
		}
		scopes = append(scopes, p.describeScopes(id)...)
	}
	return scopes, nil
}

// Resolve looks a scope up by name or ID.
func (p *Peer) Resolve(text string) (client.Scope, error) {
	scope, err := p.resolveScope(text)
	if err != nil {
		return client.Scope{}, err
	}
	return p.describeScope(scope), nil
}

func (p *Peer) describeScopes(space authority.SpaceID) (scopes []client.Scope) {
	for _, id := range p.scopesOf(space) {
		scopes = append(scopes, p.describeScope(vault.Scope{Space: space, ID: id}))
	}
	return scopes
}

func (p *Peer) describeScope(scope vault.Scope) client.Scope {
	out := client.Scope{
		Scope: scope.ID.String(), Space: scope.Space.String(), Public: scope.ID == scope.Space.Public(),
		Name: p.scopeNames(scope.Space)[scope.ID], Path: p.scopePath(scope),
	}
	_ = p.node.Graph(scope.Space, func(g *authority.Graph) {
		parent, _ := g.Parent(scope.ID)
		out.Parent, out.Level = hexOrEmpty(parent), levelName(g.DeviceLevel(p.device.ID(), scope.ID))
	})
	return out
}
