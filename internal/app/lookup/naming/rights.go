package naming

import (
	"cmp"
	"context"
	"time"

	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/schema"
)

// PermittedScope resolves a scope whose documents this device may read.
func (r *Resolver) PermittedScope(text string) (vault.Scope, error) {
	scope, err := r.currentScope(text)
	if err != nil {
		return scope, err
	}
	if scope.ID == scope.Space.Public() {
		return scope, r.RequirePublic(scope.Space)
	}
	return scope, r.Require(scope, authority.Read)
}

// RequirePublic refuses a space's publications to a device that is not given them, and would take them for none.
func (r *Resolver) RequirePublic(space authority.SpaceID) error {
	return r.Arrival.Retry(space, func() error {
		if r.Catalog.Vault.HoldsPublic(space) {
			return nil
		}
		return schema.Errorf(schema.CodeForbidden, "only a space's admins, and those who read it with its history, are shown its publications").
			WithHint("read one by its link, with `harborline follow LINK`")
	})
}

// ReadableScope is permittedScope for a question that needs those documents to be here.
func (r *Resolver) ReadableScope(text string) (vault.Scope, error) {
	scope, _, err := r.awaitScope(text)
	return scope, err
}

// Freshness waits as a question about a scope's documents would, and says what an answer from now on is worth at least.
func (r *Resolver) Freshness(scope string) (schema.Freshness, error) {
	_, fresh, err := r.awaitScope(scope)
	return fresh, err
}

func (r *Resolver) awaitScope(text string) (scope vault.Scope, fresh schema.Freshness, err error) {
	asked := time.Now()
	if scope, err = r.PermittedScope(text); err == nil {
		fresh, err = r.Arrival.AwaitItems(scope, asked)
	}
	return scope, fresh, err
}

// Require fails, and says what this device has instead, unless it has a level on a scope.
func (r *Resolver) Require(scope vault.Scope, wanted authority.Level) error {
	r.Arrival.AwaitLevel(r.Life.Ctx, scope, wanted)
	return r.RequireNow(scope, wanted)
}

// RequireNow is Require for a request that has already waited for a grant.
func (r *Resolver) RequireNow(scope vault.Scope, wanted authority.Level) error {
	level, err := r.Catalog.LevelIn(scope)
	if err != nil || level >= wanted {
		return err
	}
	has := "only " + level.String()
	if level == authority.None {
		has = "no"
	}
	err = schema.Errorf(schema.CodeForbidden, "this takes %s access to %s, and this device has %s access", wanted, r.Catalog.ScopePath(scope), has).
		WithHint("`harborline can me %s SCOPE` says why; an admin can grant it", wanted)
	if r.Catalog.Membership(scope.Space) == authority.Former { // The space was named by ID, or just before its name was forgotten.
		err = r.errRevoked(cmp.Or(r.Catalog.LastName(scope.Space), scope.Space.String()))
	}
	return r.Arrival.Explain(err, scope.Space)
}

// CheckOpen refuses a group that is closed to this device, once no grant to it is on its way.
func (r *Resolver) CheckOpen(ctx context.Context, scope vault.Scope) error {
	check := func() error {
		_, err := catalog.InGraph(r.Node, scope.Space, func(g *authority.Graph) (struct{}, error) {
			if r.Catalog.ViewOf(g).Closed(scope.ID) {
				return struct{}{}, catalog.ErrClosed()
			}
			return struct{}{}, nil
		})
		return err
	}
	if scope == catalog.RootOf(scope.Space) || check() == nil {
		return nil
	}
	r.Arrival.AwaitLevel(ctx, scope, authority.Read)
	if err := check(); err != nil {
		return r.Arrival.Explain(err, scope.Space)
	}
	return nil
}
