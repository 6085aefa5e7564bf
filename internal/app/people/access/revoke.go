package access

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/visible"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/schema"
)

// revocation is what a request to revoke picks out.
type revocation struct {
	scope vault.Scope
	// grant is set if it is only that one of the audience's.
	grant    authority.RecordID
	audience authority.Audience
	// view is from before the cut, which may close groups to this device.
	view visible.View
	// closedMayRemain is as in [schema.Revocation].
	closedMayRemain bool
}

func (r revocation) cuts(g *authority.Graph, signer *identity.Device, keepInvitees bool) ([]*authority.Record, error) {
	if r.grant != (authority.RecordID{}) {
		return records.One(g.Revoke(signer, r.grant, keepInvitees))
	}
	cuts, err := g.Remove(signer, r.audience, r.scope.ID, keepInvitees)
	if errors.Is(err, authority.ErrForbidden) && r.audience.Scope == (authority.ScopeID{}) && !r.isShown(g) {
		err = authority.ErrNotFound // or the refusal would tell that they are in a closed group
	}
	return cuts, err
}

func (r revocation) isOtherPerson(than identity.PersonID) bool {
	return r.audience.Scope == (authority.ScopeID{}) && r.audience.Person != than
}

// isShown reports whether the person is an owner, or has a live grant within the scope that this device is shown.
func (r revocation) isShown(g *authority.Graph) bool {
	return r.scope.ID == g.Space().Public() || slices.Contains(g.Owners(), r.audience.Person) ||
		slices.ContainsFunc(r.grantsInside(g), func(grant authority.Grant) bool { return grant.EndedBy == nil })
}

// grantsInside returns the audience's grants within the scope that this device is shown, live or dead.
func (r revocation) grantsInside(g *authority.Graph) []authority.Grant {
	inside := r.view.Below(g, r.scope.ID)
	return slices.DeleteFunc(r.view.Grants(g, g.GrantsTo(r.audience), r.scope.ID), func(grant authority.Grant) bool { return !slices.Contains(inside, grant.Scope) })
}

// Revoke cuts access, makes new keys, and waits until the cut is confirmed. The result comes
// with an error of [schema.CodeStillHasAccess] if the person keeps access by another route,
// and otherwise with one of [schema.CodeTimeout] if the cut is not yet confirmed.
func (s *Service) Revoke(ctx context.Context, req schema.RevokeRequest) (schema.Revocation, error) {
	if err := input.CheckWaiting(req.Waiting); err != nil {
		return schema.Revocation{}, err
	}
	target, err := s.resolveRevocation(ctx, req)
	if err != nil {
		return schema.Revocation{}, err
	}
	current := s.awaitRecords(target.scope.Space, req.Waiting)
	space, names := target.scope.Space, s.namesBefore(target)
	var (
		cuts    []*authority.Record
		refusal error
		pending = s.Ledger.PendingIn(space)
	)
	// The cut goes first, since working out who loses costs more than the cascade.
	unfinished := s.Ledger.Change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		target.view = s.Catalog.ViewOf(g)
		target.closedMayRemain = target.isOtherPerson(s.Device.Person()) && g.DeviceLevel(s.Device.ID(), target.scope.ID) < authority.Admin
		cuts, refusal = target.cuts(g, s.Device, req.KeepInvitees)
		if errors.Is(refusal, authority.ErrNotFound) {
			// Asking again for what is still pending waits for it again.
			if cuts = records.Enders(pending, target.grantsInside(g)); len(cuts) > 0 {
				refusal = nil
				return nil, nil
			}
		}
		if req.DryRun {
			return nil, nil
		}
		return cuts, target.checkExpected(g, cuts, req.Expect)
	})
	if apitypes.Failed(unfinished) {
		return schema.Revocation{}, unfinished
	}
	// With nothing in reach to cut, the person may still have access, and the user must hear how.
	if refusal != nil && !errors.Is(refusal, authority.ErrNotFound) && !errors.Is(refusal, authority.ErrForbidden) {
		return schema.Revocation{}, refusal
	}
	held, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (int, error) { return g.Len(), nil })
	out, err := s.report(target, cuts, req, names())
	if len(cuts) > 0 && !req.DryRun {
		s.Counters.Revocations.Add(1)
		if s.Ledger.DismissedBy(space, cuts) > 0 {
			s.Life.LogFailure("leaving the choice of hosts to the owner", s.Hosting.ChooseHostsByHand(space, true))
		}
		confirmation, unconfirmed := s.Ledger.ConfirmRecords(ctx, target.scope, req.Waiting, cuts...)
		if now, changed := s.reportAgain(target, cuts, out.Names, held); changed {
			out = now
		}
		out.Record = cuts[len(cuts)-1].ID().String()
		out.Confirmation, err = &confirmation, cmp.Or(unfinished, unconfirmed, apitypes.DoneHere(err))
	}
	switch {
	case len(out.Remaining) > 0 && !req.DryRun:
		return out, stillHasAccess(out.Names.Of(target.audience.Person.String()), out)
	case err != nil:
		return out, err
	case len(out.Remaining) > 0:
		return out, nil
	case errors.Is(refusal, authority.ErrNotFound) && !current:
		return out, schema.Errorf(schema.CodeUnavailable, "nothing was revoked: this device knows of no live grant to them on %s or below, and is not up to date", s.Catalog.ScopePath(target.scope)).
			WithHint("try again when `harborline status` shows the space in sync")
	case errors.Is(refusal, authority.ErrNotFound):
		return out, schema.Errorf(schema.CodeNotFound, "there is nothing to revoke: you see no live grant to them on %s or below", s.Catalog.ScopePath(target.scope)).
			WithHint("`harborline who` lists everyone with access")
	case refusal != nil:
		return out, s.Names.Arrival.Explain(refusal, space)
	default:
		return out, nil
	}
}

// awaitRecords waits while a space's records are on their way, as after a sleep, and reports whether this device can tell who has access.
// Every command that changes what someone already has begins with it, and goes ahead in any case. A space without hosts has nobody who would know better.
func (s *Service) awaitRecords(space authority.SpaceID, w schema.Waiting) (current bool) {
	patience := min(cmp.Or(time.Duration(w.Timeout), awaitsync.JoinWait), awaitsync.JoinWait)
	if w.NoWait {
		patience = 0
	}
	return s.caughtUpBy(space, time.Now().Add(patience))
}

// reportAgain says what confirmed cuts did, if the wait has brought records beyond so many. Those may give access that the cuts do not reach.
func (s *Service) reportAgain(target revocation, cuts []*authority.Record, names schema.Names, held int) (out schema.Revocation, changed bool) {
	space := target.scope.Space
	if now, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (int, error) { return g.Len(), nil }); now <= held {
		return out, false
	}
	all := s.Names.In(space)
	maps.Copy(all, names)
	out, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) (schema.Revocation, error) {
		if !g.ReliesOn(s.Device.Person(), target.audience) {
			target.view = s.Catalog.ViewOf(g)
		}
		return target.describe(g, cuts, all)
	})
	return out, err == nil
}

// checkExpected refuses cuts whose effect is not the one that the user was shown.
func (r revocation) checkExpected(g *authority.Graph, cuts []*authority.Record, digest string) error {
	if digest == "" {
		return nil
	}
	now, err := r.describe(g, cuts, nil)
	if err == nil && digestOf(now) != digest {
		return schema.Errorf(schema.CodeConflict, "nothing was revoked: access has changed since you were shown who would lose it").
			WithHint("look at the new list, and confirm again")
	}
	return err
}

// namesBefore returns a function that gives the space's names as they were before
// the cut. Members' names take long to read in a large space, so they wait, unless
// the cut may leave this device unable to read them.
func (s *Service) namesBefore(target revocation) func() schema.Names {
	space := target.scope.Space
	atRisk, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) (bool, error) {
		return g.ReliesOn(s.Device.Person(), target.audience), nil
	})
	if atRisk {
		names := s.Names.In(space)
		return func() schema.Names { return names }
	}
	// A scope's name rests on its admins' word, which the cut may end.
	paths := s.Catalog.ScopePaths(space)
	return func() schema.Names {
		names := s.Names.In(space)
		maps.Copy(names, paths)
		return names
	}
}

func (s *Service) resolveRevocation(ctx context.Context, req schema.RevokeRequest) (target revocation, err error) {
	if (req.Who == "") == (req.Grant == "") {
		return target, schema.Errorf(schema.CodeInvalid, "name either a person or one grant to revoke")
	}
	if req.Who != "" || req.Scope != "" {
		if target.scope, err = s.Names.Scope(req.Scope); err != nil {
			return target, err
		}
		if err := s.Names.CheckOpen(ctx, target.scope); err != nil {
			return target, err
		}
	}
	if req.Who == "" {
		return s.resolveGrant(req.Grant, target.scope.Space)
	}
	target.audience.Person, err = s.Names.Member(target.scope.Space, req.Who)
	if err != nil && strings.Contains(req.Who, "/") { // a name has no slash, so this is a group
		audience, err := s.Names.Scope(req.Who)
		if err != nil {
			return target, err
		}
		target.audience.Scope = audience.ID
		return target, s.Names.CheckOpen(ctx, audience)
	}
	return target, err
}

// resolveGrant finds a grant that this device is shown, in a space or in [catalog.AnySpace].
func (s *Service) resolveGrant(text string, in authority.SpaceID) (target revocation, err error) {
	if target.grant, err = input.ParseID[authority.RecordID]("grant ID", text); err != nil {
		return target, err
	}
	spaces := []authority.SpaceID{in}
	if in == catalog.AnySpace {
		spaces = s.Node.Spaces()
	}
	for _, space := range spaces {
		shown, _ := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]authority.Grant, error) {
			if grant, held := g.Describe(target.grant); held {
				target.audience = grant.To
				return s.Catalog.ViewOf(g).Grants(g, []authority.Grant{grant}, space.Root()), nil
			}
			return nil, nil
		})
		if len(shown) > 0 {
			target.scope = vault.Scope{Space: space, ID: shown[0].Scope}
			return target, nil
		}
	}
	return target, schema.Errorf(schema.CodeNotFound, "this peer holds no grant %.12s", target.grant).WithHint("`harborline grants SPACE` lists them")
}

// report says what cuts did, or in a dry run what they would do.
func (s *Service) report(target revocation, cuts []*authority.Record, req schema.RevokeRequest, names schema.Names) (schema.Revocation, error) {
	return catalog.InGraph(s.Node, target.scope.Space, func(g *authority.Graph) (schema.Revocation, error) {
		out, err := target.describe(g, cuts, names)
		if err != nil || !req.DryRun {
			return out, err
		}
		if out.Digest = digestOf(out); len(cuts) > 0 {
			out.Invitees, err = s.invitees(g, target, req.KeepInvitees, out.Changes)
		}
		return out, err
	})
}

// describe gives the effect of cuts, whether or not they are held.
func (r revocation) describe(g *authority.Graph, cuts []*authority.Record, names schema.Names) (schema.Revocation, error) {
	out := schema.Revocation{Lost: []string{}, Invitees: []string{}, Names: names, ClosedMayRemain: r.closedMayRemain}
	effect, err := r.view.Effect(g, cuts, r.scope.ID)
	if err != nil {
		return out, err
	}
	if out.Remaining, err = r.remaining(g, cuts, names); err != nil {
		return out, err
	}
	out.UnlistedLose, out.UnlistedKeep = effect.UnlistedLose, describeHoldings(effect.UnlistedKeep, names)
	out.Changes = make([]schema.Change, len(effect.Changes))
	for i, change := range effect.Changes {
		described := schema.Change{Person: change.Person.String(), Out: change.Out, Keeps: describeHoldings(change.Keeps, names)}
		for _, loss := range change.Losses {
			described.Drops = append(described.Drops, schema.Drop{Scope: loss.Scope.String(), From: apitypes.Level(loss.Before), To: apitypes.Level(loss.After)})
		}
		if out.Changes[i] = described; change.Out {
			out.Lost = append(out.Lost, described.Person)
		}
	}
	return out, nil
}

// digestOf identifies what a revocation does, whatever its people and scopes are called.
func digestOf(v schema.Revocation) string {
	sum := sha256.New()
	say := func(words ...any) { fmt.Fprintln(sum, words...) }
	sayHeld := func(held []schema.Holding) {
		for _, h := range held {
			say(h.Scope, h.Level)
		}
	}
	say(v.UnlistedLose)
	sayHeld(v.UnlistedKeep)
	for _, change := range v.Changes {
		say(change.Person, change.Out, change.Drops)
		sayHeld(change.Keeps)
	}
	for _, route := range v.Remaining {
		say(route.Grants)
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// remaining returns the routes by which the target's person has access despite cuts.
func (r revocation) remaining(g *authority.Graph, cuts []*authority.Record, names schema.Names) ([]schema.Route, error) {
	person := r.audience.Person
	if person == (identity.PersonID{}) {
		return []schema.Route{}, nil
	}
	if slices.Contains(g.Owners(), person) {
		return []schema.Route{{
			Scope: r.scope.ID.String(), Level: schema.Admin, Owner: true,
			Why: names.Of(person.String()) + " owns the space",
		}}, nil
	}
	routes, err := r.view.Remaining(g, cuts, person, r.scope.ID)
	described := make([]schema.Route, len(routes))
	for i, route := range routes {
		described[i] = describeRoute(route, names)
	}
	return described, err
}

// invitees returns the people whose access depends on whether invitees are kept.
func (s *Service) invitees(g *authority.Graph, target revocation, kept bool, changes []schema.Change) ([]string, error) {
	cuts, err := target.cuts(g, s.Device, !kept)
	if errors.Is(err, authority.ErrNotFound) { // only grants that an earlier cut kept were left
		cuts, err = nil, nil
	}
	if err != nil {
		return nil, err
	}
	other, err := target.describe(g, cuts, nil)
	all, regardless := changes, other.Changes
	if kept {
		all, regardless = regardless, all
	}
	invitees := []string{}
	for _, change := range all {
		if _, found := slices.BinarySearchFunc(regardless, change.Person, func(c schema.Change, person string) int {
			return strings.Compare(c.Person, person)
		}); !found {
			invitees = append(invitees, change.Person)
		}
	}
	return invitees, err
}

func stillHasAccess(name string, out schema.Revocation) error {
	route := out.Remaining[0]
	err := schema.Errorf(schema.CodeStillHasAccess, "%s still has %s access to %s: %s", name, route.Level, out.Names.Of(route.Scope), route.Why)
	err.Revocation = &out
	if route.Owner {
		return err.WithHint("an owner is removed with `harborline owner remove`")
	}
	cutters := make([]string, min(len(route.CutBy), 5))
	for i := range cutters {
		cutters[i] = out.Names.Of(route.CutBy[i])
	}
	return err.WithHint("that route can be revoked by %s", strings.Join(cutters, ", "))
}
