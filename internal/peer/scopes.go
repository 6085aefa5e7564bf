package peer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/app/note"
	"harborline/internal/app/visible"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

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
	err = p.writeNote(group, note.Name{Path: p.namePath(group, p.scopeNames(group.Space)[group.Space.Root()], name)})
	p.upkeep.mark(group.Space)
	return p.describeScope(group), doneHere(cmp.Or(err, p.node.Sync(ctx)))
}

// namePath returns the path for a scope's name note.
func (p *Peer) namePath(scope vault.Scope, spaceName, ownName string) []string {
	path := make([]string, len(p.lineage(scope)))
	path[len(path)-1], path[0] = ownName, spaceName
	return path
}

// Rename gives a space or group a new name. A space's goes into the notes of its groups too.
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
	names, root := maps.Clone(p.scopeNames(scope.Space)), scope.Space.Root()
	names[scope.ID] = name
	for _, id := range p.readableScopes(scope.Space) {
		if id != scope.ID && scope.ID != root {
			continue
		}
		below := vault.Scope{Space: scope.Space, ID: id}
		path := p.namePath(below, names[root], names[id])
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

func (p *Peer) describeScopes(space authority.SpaceID) []client.Scope {
	names := p.scopeNames(space)
	scopes, _ := inGraph(p, space, func(g *authority.Graph) (scopes []client.Scope, _ error) {
		view := p.viewOf(g)
		for _, id := range view.Scopes(g) {
			scopes = append(scopes, p.describeInView(g, view, names, id))
		}
		return scopes, nil
	})
	return scopes
}

func (p *Peer) describeScope(scope vault.Scope) client.Scope {
	names := p.scopeNames(scope.Space)
	out := client.Scope{Scope: scope.ID.String(), Space: scope.Space.String()}
	_ = p.node.Graph(scope.Space, func(g *authority.Graph) { out = p.describeInView(g, p.viewOf(g), names, scope.ID) })
	return out
}

func (p *Peer) describeInView(g *authority.Graph, view visible.View, names map[authority.ScopeID]string, id authority.ScopeID) client.Scope {
	parent, _ := view.Parent(g, id)
	return client.Scope{
		Scope: id.String(), Space: g.Space().String(), Parent: hexOrEmpty(parent), Public: id == g.Space().Public(),
		Name: names[id], Path: pathIn(g, view, names, id), Level: levelName(g.DeviceLevel(p.device.ID(), id)),
	}
}
