package spaces

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/schema"
)

// CreateGroup makes the group that the last part of the scope names.
func (s *Service) CreateGroup(ctx context.Context, req schema.ScopeRequest) (schema.Scope, error) {
	text := strings.TrimSuffix(req.Scope, "/")
	split := strings.LastIndex(text, "/")
	if split < 0 {
		return schema.Scope{}, schema.Errorf(schema.CodeInvalid, "%q does not say where the group belongs", input.Clip(text)).
			WithHint("write SPACE/GROUP")
	}
	name, err := input.CleanName(text[split+1:])
	if err != nil {
		return schema.Scope{}, err
	}
	parent, err := s.Names.Scope(text[:split])
	if err == nil {
		err = s.Catalog.CheckNotGuestGroup(parent, "a group")
	}
	if err != nil {
		return schema.Scope{}, err
	}
	if len(s.Catalog.GroupsCalled(parent, name)) > 0 {
		return schema.Scope{}, schema.Errorf(schema.CodeExists, "%s already has a group called %q", s.Catalog.ScopePath(parent), name)
	}
	if len(s.Catalog.Lineage(parent)) > maxGroupDepth {
		return schema.Scope{}, schema.Errorf(schema.CodeTooLarge, "groups nest at most %d deep", maxGroupDepth)
	}
	if err := s.Ledger.CheckRoom(ctx); err != nil {
		return schema.Scope{}, err
	}
	group := vault.Scope{Space: parent.Space}
	if err := s.Ledger.Change(parent.Space, func(g *authority.Graph) ([]*authority.Record, error) {
		record, err := g.Group(s.Device, parent.ID, identity.NewSeed())
		if err == nil {
			group.ID = authority.ScopeID(record.ID())
		}
		return records.One(record, err)
	}); err != nil {
		return schema.Scope{}, err
	}
	named := note.Name{Path: s.namePath(group, s.Catalog.ScopeNames(group.Space)[group.Space.Root()], name)}
	err = s.Life.Insist("naming a group", func() error { return s.Catalog.WriteNote(group, named) })
	s.Upkeep.Mark(group.Space)
	return s.Catalog.DescribeScope(group), apitypes.DoneHere(cmp.Or(err, s.Node.Sync(ctx)))
}

// namePath returns the path for a scope's name note.
func (s *Service) namePath(scope vault.Scope, spaceName, ownName string) []string {
	path := make([]string, len(s.Catalog.Lineage(scope)))
	path[len(path)-1], path[0] = ownName, spaceName
	return path
}

// Rename gives a space or group a new name. A space's goes into the notes of its groups too.
func (s *Service) Rename(ctx context.Context, req schema.RenameRequest) (schema.Scope, error) {
	name, err := input.CleanName(req.Name)
	if err != nil {
		return schema.Scope{}, err
	}
	scope, err := s.Names.Scope(req.Scope)
	if err != nil {
		return schema.Scope{}, err
	}
	if described := s.Catalog.DescribeScope(scope); described.Public || described.Level != schema.Admin {
		return schema.Scope{}, schema.Errorf(schema.CodeForbidden, "you cannot rename %s", described.Path).
			WithHint("only an admin renames a space or group")
	}
	line := s.Catalog.Lineage(scope)
	depth := len(line) - 1
	if depth > 0 {
		taken := s.Catalog.GroupsCalled(vault.Scope{Space: scope.Space, ID: line[depth-1]}, name)
		if len(taken) > 0 && !slices.Contains(taken, scope.ID) {
			return schema.Scope{}, schema.Errorf(schema.CodeExists, "there is already a group called %q", name)
		}
	}
	names, root := maps.Clone(s.Catalog.ScopeNames(scope.Space)), scope.Space.Root()
	names[scope.ID] = name
	begun := false
	for _, id := range s.Catalog.ReadableScopes(scope.Space) {
		if id != scope.ID && scope.ID != root {
			continue
		}
		below := vault.Scope{Space: scope.Space, ID: id}
		path := s.namePath(below, names[root], names[id])
		renamed := s.Catalog.NameNote(below)
		renamed.Path, renamed.Revision = path, renamed.Revision+1
		if err := s.Catalog.WriteNote(below, renamed); err != nil && begun {
			return schema.Scope{}, schema.Errorf(schema.CodeTimeout, "renamed, but those who are only in some of its groups still see the old name: %s", apitypes.Error(err).Message).
				WithHint("put that right, and rename it again")
		} else if err != nil {
			return schema.Scope{}, err
		}
		begun = true
	}
	return s.Catalog.DescribeScope(scope), apitypes.DoneHere(s.Node.Sync(ctx))
}

// Scopes lists the scopes of a space, parents first; or of every space if space is empty.
func (s *Service) Scopes(space string) ([]schema.Scope, error) {
	spaces := []string{space}
	if space == "" {
		spaces = nil
		for _, described := range s.List() {
			spaces = append(spaces, described.Space)
		}
	}
	scopes := []schema.Scope{}
	for _, text := range spaces {
		id, err := s.Names.Space(text)
		if err != nil {
			return nil, err
		}
		scopes = append(scopes, s.Catalog.DescribeScopes(id)...)
	}
	return scopes, nil
}
