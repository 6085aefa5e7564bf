package peer

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/input"
	"harborline/internal/app/people/access"
	"harborline/internal/app/people/members"
	"harborline/internal/app/people/teams"
	"harborline/internal/app/status/operator"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/observe"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// wireMembers follows wireParts, and connects the list of members and the teams.
func (p *Peer) wireMembers(files members.Files) error {
	*p.Teams = teams.Service{
		Device: p.device, Node: p.node, Mesh: p.mesh, Life: p.life, Catalog: p.catalog, Names: p.Names, Ledger: p.ledger, Access: p.Access, Spaces: p.Spaces,
		Suspensions: p.Members.Suspensions, IsSuspended: p.Members.IsSuspended, Due: p.Teams.Due,
	}
	*p.Members = members.Service{
		Device: p.device, Home: p.home, Mesh: p.mesh, Node: p.node, Upkeep: p.upkeep, Watchers: p.watchers,
		Life: p.life, Self: p.Self, OwnList: p.ownList, Catalog: p.catalog, Contacts: p.Contacts, Reach: p.reach,
		Names: p.Names, Ledger: p.ledger, Access: p.Access, Invitations: p.Invitations, Teams: p.Teams, Secrecy: p.secrecyOf,
		Files: files, Lapsed: await.NewBell(), Joins: await.NewBell(),
	}
	*p.enforcer = members.Enforcer{
		Device: p.device, Mesh: p.mesh, Node: p.node, Life: p.life, Ledger: p.ledger, Due: p.enforcer.Due,
		IsEveryday: p.Self.IsEveryday(), Hosted: p.hostedAndKept, IsListedAgain: p.Members.IsListedAgain,
	}
	p.Access.Lifts, p.Spaces.MemberList = p.Members.Lifts, p.Members.Joined
	p.Joining.OwnListing, p.Joining.Vouches = p.Members.OwnListing, p.Members.Vouches
	p.Invitations.Enlist, p.Invitations.Welcomed = p.Members.Enlist, p.Members.Welcomed
	p.Operator.Hosting, p.Owners.CheckNotSuspended = p.Hosting, p.Members.CheckNotSuspended
	return p.Members.Resume()
}

func (p *Peer) hostedAndKept() []authority.SpaceID {
	settings := p.home.Settings.Get()
	dropped := settings.DroppedIDs()
	return slices.DeleteFunc(slices.Clone(settings.Hosted), func(space authority.SpaceID) bool { return dropped[space] })
}

func (p *Peer) runMembers() {
	if p.role == mesh.RoleCommunity || p.Self.IsEveryday() {
		p.life.Go(p.enforcer.Run)
		p.life.Go(p.Members.TellOfLapses)
	}
	if p.Self.IsEveryday() {
		p.life.Go(p.Teams.Run)
		p.life.Go(p.Members.KeepTokens)
	}
}

// tellMembers passes on what may leave a suspension, a team's change or a follow record owing. It must not wait.
func (p *Peer) tellMembers(e replicate.Event) {
	if e.Kind == replicate.RecordsAdded && (p.role == mesh.RoleCommunity || p.Self.IsEveryday()) {
		p.enforcer.Due.Mark(e.Space)
	}
	if slices.Contains([]observe.EventKind{observe.RecordsAdded, observe.FreshnessChanged, observe.ItemsErased, observe.ScopeErased}, e.Kind) && p.Self.IsEveryday() {
		p.mesh.Restate()
	}
	if (e.Kind == replicate.RecordsAdded || e.Kind == replicate.FreshnessChanged) && p.Self.IsEveryday() { // A space without hosts catches up and is not current.
		p.Teams.Due.Mark(e.Space)
		if e.Kind == replicate.FreshnessChanged && p.Members.OwesFollowing(e.Space) {
			p.upkeep.Mark(e.Space)
		}
	}
}

type dialFunc = func(context.Context, authority.SpaceID, identity.DeviceID) (*gate.Port, error)

// cleared returns a dial that hands its connection over only once [members.Enforcer.Clear] allows that.
func (p *Peer) cleared(dial dialFunc) dialFunc {
	return func(ctx context.Context, space authority.SpaceID, device identity.DeviceID) (*gate.Port, error) {
		port, err := dial(ctx, space, device)
		if err != nil {
			return nil, err
		} else if err := p.enforcer.Clear(ctx, device); err != nil {
			port.Close()
			return nil, err
		}
		return port, nil
	}
}

// heardOfMembers follows a change of the list.
func (p *Peer) heardOfMembers() {
	p.enforcer.Due.Ring()
	p.Members.Lapsed.Ring()
	if p.Self.IsEveryday() {
		p.Members.Heard()
	}
}

// secrecyOf says whether a person is a source of this one's, or an alias.
func (p *Peer) secrecyOf(person identity.PersonID) members.Secrecy {
	if p.Self.IsAlias || person == p.device.Person() {
		return members.NoSource
	}
	_, known := p.Contacts.Table.Lookup(person)
	knownToAlias, lacking := false, false
	for _, q := range p.Identities() {
		for _, space := range q.node.Spaces() {
			var knows, isSource bool
			forSource, _ := q.catalog.ForSource(space)         // An earlier release made these without an alias.
			_ = q.node.Graph(space, func(g *authority.Graph) { // One that has not arrived is counted below.
				if knows = g.Knows(person); knows && (forSource || q != p) {
					source, _ := access.SourceOf(g)
					isSource = source.To.Person == person
				}
			})
			if isSource {
				return members.Source
			}
			known, knownToAlias = known || knows && q == p, knownToAlias || knows && q != p
		}
	}
	for _, kept := range p.Aliases.table.Get() {
		q := p.Aliases.peerOf(kept.Person)
		knownToAlias, lacking = knownToAlias || kept.Person == person, lacking || q == nil || q.catalog.Membership(kept.Space) != authority.Member
	}
	switch {
	case knownToAlias && !known:
		return members.Source
	case lacking && !known:
		return members.MaybeSource
	}
	return members.NoSource
}

// resolvePerson reads someone in any of this person's spaces, or else on the list of members. A name has to fit one person in both.
func (c Combined) resolvePerson(ctx context.Context, who string) (identity.PersonID, error) {
	person, err := c.Access.ResolveAmong(c.openSpaces(), who)
	if c.Members.Membership.Get() == nil {
		return person, err
	} else if schema.CodeOf(err) == schema.CodeNotFound {
		return c.Members.Resolve(ctx, who)
	} else if _, unknown := c.Contacts.Resolve(who); err != nil || unknown == nil || strings.HasPrefix(person.String(), who) || c.secrecyOf(person) == members.Source {
		return person, err
	}
	listed, _ := c.Members.Called(ctx, who) // Without the list nobody is suspended, and the name means whom it does in the spaces.
	if found := codec.SortIDs(append(listed, person)); len(found) > 1 {
		return identity.PersonID{}, input.Ambiguous("people", who, found)
	}
	return person, nil
}

// Sees covers the spaces of every identity.
func (c Combined) Sees(ctx context.Context, who string) (schema.Sight, error) {
	mail := c.awaitMail(ctx)
	c.awaitAliases()
	person, err := c.resolvePerson(ctx, who)
	if err != nil {
		return schema.Sight{}, err
	}
	missed := c.unreachedSpaces(ctx)
	out, err := c.Access.Sees(ctx, c.openSpaces(), person)
	for _, m := range missed {
		out.Unsure = append(out.Unsure, m.Name+": this device does not have it")
	}
	if why, _ := c.mayBeUntold(mail); why != "" {
		out.Unsure = append(out.Unsure, "spaces that this device does not have: "+why)
	}
	if out.Name == "" {
		out.Name = c.Members.NameOf(ctx, person)
	}
	return out, err
}

// RemoveFromTeam also says if this device may lack one of the team's spaces.
func (c Combined) RemoveFromTeam(ctx context.Context, req schema.TeamMemberRequest) (schema.TeamChange, error) {
	team, _ := c.Teams.Named(req.Team) // Remove says what is wrong with it.
	lacking := c.lackingSpaces(ctx, team, req.Waiting)
	out, err := c.Teams.Remove(ctx, req)
	return out, cmp.Or(err, lacking)
}

// Revoke goes on into a team's spaces, if it takes someone out of the team's own.
func (c Combined) Revoke(ctx context.Context, req schema.RevokeRequest) (schema.Revocation, error) {
	team, isTeam := c.Teams.Named(req.Scope)
	if !isTeam || req.DryRun {
		return c.Access.Revoke(ctx, req)
	}
	lacking := c.lackingSpaces(ctx, team, req.Waiting)
	out, err := c.Access.Revoke(ctx, req)
	if len(out.Lost) == 0 {
		return out, err
	}
	return out, cmp.Or(err, c.Teams.TakeOut(ctx, team, out.Lost, req.Waiting), lacking)
}

// DeleteScope goes on into a team's spaces, if it deletes the team's own.
func (c Combined) DeleteScope(ctx context.Context, req schema.DeleteScopeRequest) (schema.Erased, error) {
	team, isTeam := c.Teams.Named(req.Scope)
	if !isTeam {
		return c.Peer.DeleteScope(ctx, req)
	}
	lacking, opened := c.lackingSpaces(ctx, team, schema.Waiting{NoWait: req.NoWait || req.DryRun}), c.Teams.Opens(team)
	out, err := c.Peer.DeleteScope(ctx, req)
	if out.Closes = append(out.Closes, opened...); apitypes.Failed(err) || req.DryRun {
		return out, err
	}
	return out, cmp.Or(c.Teams.Disband(ctx, team, req.Waiting), err, lacking)
}

// ChangeOwners calls change, and goes on into a team's spaces if that has taken an owner out of the team.
func (c Combined) ChangeOwners(ctx context.Context, w schema.Waiting, change func() (schema.OwnerChange, error)) (schema.OwnerChange, error) {
	before := map[authority.SpaceID][]identity.PersonID{}
	for _, space := range c.node.Spaces() {
		if _, isTeam := c.Teams.Named(space.String()); isTeam {
			before[space] = c.Teams.Members(space)
		}
	}
	out, err := change()
	team, _ := authority.ParseSpaceID(out.Space) // It has none if it failed.
	left := slices.DeleteFunc(before[team], func(person identity.PersonID) bool { return c.Teams.Has(team, person) })
	if apitypes.Failed(err) || len(left) == 0 {
		return out, err
	}
	return out, cmp.Or(c.Teams.TakeOut(ctx, team, apitypes.IDs(left), w), err, c.lackingSpaces(ctx, team, w))
}

func (c Combined) lackingSpaces(ctx context.Context, team authority.SpaceID, w schema.Waiting) error {
	if w.NoWait {
		return nil
	}
	if c.awaitMail(ctx); c.Teams.IsInOtherSpaces(team) {
		return schema.Errorf(schema.CodeTimeout, "that is done in the team's spaces that this device has, but the team is also in a space that you are not in").
			WithHint("another lead's device does the same there once it is online; if it has no lead left, tell that space's admin")
	}
	if len(c.unreachedIn(ctx, c.Peer)) == 0 && c.Joining.CountNotices() == 0 && !c.isUntold() && !c.device.Chain().IsConfined() {
		return nil
	}
	return schema.Errorf(schema.CodeTimeout, "that is done in the team's spaces that this device has, but it lacks some of your spaces").
		WithHint("any lead's device that has the others does the same there once it is online")
}

// credentials returns what shows a host that a space of this identity's is a member's. An alias never shows a listing.
func (p *Peer) credentials(ctx context.Context, space [32]byte) ([]byte, *mesh.Voucher) {
	if p.Self.IsAlias {
		return nil, p.Members.VoucherFor(ctx, space, p.everyday().Members)
	}
	return p.Members.OwnListing(), nil
}

// takesOn reports whether this community peer hosts a space that it is offered.
func (p *Peer) takesOn(offer replicate.Offer) bool {
	settings := p.home.Settings.Get()
	return operator.TakesOn(settings, offer.Owners) && (settings.Policy.Restricted ||
		p.mesh.IsOfMembers(offer.Space, offer.Signers, offer.By) || settings.Policy.ForAnyone && p.mesh.IsKnownToHostForAnyone())
}

// NetworkHealth asks every community peer how it is. On a device that takes a keeper.
func (p *Peer) NetworkHealth(ctx context.Context) (schema.Network, error) {
	if p.role != mesh.RoleCommunity {
		return p.Members.NetworkHealth(ctx)
	}
	return p.Monitor.AddTo(ctx, p.Network.Describe())
}

// healthForKeeper encodes that for a keeper's device.
func (p *Peer) healthForKeeper(ctx context.Context) []byte {
	network, _ := p.NetworkHealth(ctx) // It fails only on a device.
	report, _ := json.Marshal(network) // It has only numbers and strings.
	return report
}
