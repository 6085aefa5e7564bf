// Package spaces creates, lists and renames spaces and groups.
package spaces

import (
	"cmp"
	"context"
	"slices"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/local/home"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/lifetime"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/local/self"
	"harborline/internal/app/local/upkeep"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/app/lookup/note"
	"harborline/internal/app/spaces/dial"
	"harborline/internal/app/spaces/hosting"
	"harborline/internal/app/spaces/joining"
	"harborline/internal/app/spaces/records"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/identity/memberlist"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service manages spaces and groups.
type Service struct {
	Device *identity.Device
	Home   *home.Home
	Node   *replicate.Node
	Role   mesh.Role
	Upkeep *upkeep.Queue

	Life    *lifetime.Lifetime
	Self    *self.Self
	Catalog *catalog.Catalog
	Reach   *dial.Service
	Arrival *awaitsync.Waiter
	Joining *joining.Service
	Names   *naming.Resolver
	Ledger  *records.Ledger
	Hosting *hosting.Service

	// CheckSpaceNameIsFree refuses a name that any of the person's identities has for a space.
	CheckSpaceNameIsFree func(name string) error

	// MemberList returns the list of members that this person has joined, or zero.
	MemberList func() memberlist.ID

	// introduced holds the scopes in which this device has said who and where it is. Only upkeep uses it.
	introduced map[authority.ScopeID]bool
}

// Create makes a space. It works offline: hosts are then found later.
func (s *Service) Create(ctx context.Context, req schema.SpaceRequest) (schema.Space, error) {
	made, err := s.CreateWith(ctx, req, nil)
	if made.Space != "" {
		err = apitypes.DoneHere(err)
	}
	return made, err
}

// CreateWith makes a space. Given a check of its hosts, it is for a source, and must have hosts that pass.
// If it was made but not finished, it is returned with the error.
func (s *Service) CreateWith(ctx context.Context, req schema.SpaceRequest, checkHosts func([]identity.Card) error) (schema.Space, error) {
	if err := cmp.Or(self.Unconfined(s.Device), ownlist.CheckRoomForSpace(s.Joining.Mesh)); err != nil {
		return schema.Space{}, err
	}
	discreet := checkHosts != nil
	if s.Role == mesh.RoleCommunity {
		return schema.Space{}, schema.Errorf(schema.CodeForbidden, "a community peer only hosts spaces").
			WithHint("create the space on a person's device, made with `harborline init` without --community")
	}
	name, err := input.CleanName(req.Name)
	if err != nil {
		return schema.Space{}, err
	}
	if req.NoHosts && len(req.Hosts) > 0 {
		return schema.Space{}, schema.Errorf(schema.CodeInvalid, "a space cannot both have hosts and have none")
	}
	charter, owners, err := s.charterOf(ctx, req)
	if err != nil {
		return schema.Space{}, err
	}
	hosts, err := input.ResolveAll(req.Hosts, func(host string) (identity.Card, error) { return s.Hosting.HostCard(ctx, host) })
	if err != nil {
		return schema.Space{}, err
	}
	genesis, err := authority.Found(s.Device, charter, identity.NewSeed())
	if err != nil {
		return schema.Space{}, err
	}
	space, byHand := genesis.Space(), req.NoHosts || len(hosts) > 0
	if !byHand {
		hosts = s.Hosting.FindHosts(ctx, space, genesis.Owners(), s.Hosting.WantedHosts(), nil)
	}
	if discreet && len(hosts) == 0 {
		return schema.Space{}, schema.Errorf(schema.CodeUnavailable, "no community peer has agreed to host the space, and a source talks only to hosts").
			WithHint("check that you are online, and on the network's list of members if it has one; or name one with --host CARD")
	}
	if discreet {
		if err := checkHosts(hosts); err != nil {
			return schema.Space{}, err
		}
	}
	if err := ctx.Err(); err != nil { // the search for hosts may have been cut short
		return schema.Space{}, err
	}
	var refusing []identity.DeviceID
	if byHand {
		refusing = s.Hosting.Ask(ctx, space, genesis.Owners(), hosts...)
	}
	if discreet && len(refusing) > 0 {
		return schema.Space{}, schema.Errorf(schema.CodeUnavailable, "the source's space was not made: the host %.12s does not accept it", refusing[0]).WithHint(hosting.RefusalHint)
	}
	records, err := s.founding(genesis, append(owners, s.Self.Card()), hosts, byHand, discreet)
	if err != nil {
		return schema.Space{}, err
	}
	if err := s.Ledger.CheckRoom(ctx); err != nil {
		return schema.Space{}, err
	}
	if err = s.found(records, name, byHand, discreet); s.Catalog.CountHeld(space, records) == 0 {
		return schema.Space{}, err
	}
	s.Life.Go(func(ctx context.Context) { s.Hosting.IntroduceHosts(ctx, space) })
	unannounced := s.Life.Insist("announcing a space", func() error { return s.announce(space, owners) })
	return s.describeSpace(space), cmp.Or(err, unannounced, s.Hosting.CheckTaken(ctx, space, refusing))
}

// announce tells the person's other devices and the other owners of a new space, once that is durable.
func (s *Service) announce(space authority.SpaceID, owners []identity.Card) error {
	if err := s.Node.Sync(s.Life.Ctx); err != nil {
		return err
	}
	err := s.Joining.RememberSpaces([]authority.SpaceID{space})
	for _, owner := range owners {
		err = cmp.Or(err, s.Joining.NotifyGrant(owner, space))
	}
	return err
}

// charterOf returns a new space's further owners and its trustees, and those owners' cards.
func (s *Service) charterOf(ctx context.Context, req schema.SpaceRequest) (charter authority.Charter, owners []identity.Card, err error) {
	fresh := func(who string) (identity.Card, error) { return s.Reach.FreshCard(ctx, who) }
	if owners, err = input.ResolveAll(req.Owners, fresh); err != nil {
		return charter, nil, err
	}
	for _, owner := range owners {
		charter.Owners = append(charter.Owners, owner.Person)
	}
	trustees, err := input.ResolveAll(req.Trustees.People, fresh)
	if err == nil {
		charter.Trustees, err = input.Quorum(trustees, req.Trustees.Need)
	}
	return charter, owners, err
}

// founding returns a new space's first records: its genesis, its hosts, their policy, the list that it follows and its owners' devices.
// The hosts come first, so that no device can know of the space without knowing that it needs a lease.
func (s *Service) founding(genesis *authority.Record, owners, hosts []identity.Card, byHand, discreet bool) ([]*authority.Record, error) {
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
	for _, host := range hosts {
		if err := add(s.Hosting.HostRecords(g, host)); err != nil {
			return nil, err
		}
	}
	if !byHand {
		if err := add(s.Hosting.PolicyRecords(g)); err != nil {
			return nil, err
		}
	}
	if list := s.MemberList(); list != (memberlist.ID{}) && !discreet {
		if err := add(records.One(g.Follow(s.Device, list))); err != nil {
			return nil, err
		}
	}
	for _, owner := range owners {
		if err := add(g.Admit(owner)); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// found adds a new space and its first notes, before anything else can change it.
func (s *Service) found(records []*authority.Record, name string, hostsByHand, discreet bool) error {
	defer s.Ledger.LockChanges()()
	if err := s.CheckSpaceNameIsFree(name); err != nil {
		return err
	}
	if err := s.Node.AddRecords(records); err != nil {
		return err
	}
	root := catalog.RootOf(records[0].Space())
	return s.Life.Insist("naming a space", func() error { return s.writeFirstNotes(root, name, hostsByHand, discreet) })
}

func (s *Service) writeFirstNotes(root vault.Scope, name string, hostsByHand, discreet bool) error {
	if hostsByHand {
		if err := s.Catalog.WriteNote(root, note.Placement{ByHand: true}); err != nil {
			return err
		}
	}
	// The name goes first, because it decides whether the introduction has addresses.
	if err := s.Catalog.WriteNote(root, note.Name{Path: []string{name}, Discreet: discreet}); err != nil || s.Role != mesh.RoleDevice {
		return err
	}
	// Upkeep would do this a moment later. By then a member may have gone offline with no address to come back to.
	return s.Catalog.WriteNote(root, s.Introduction(root))
}

// List lists the spaces whose records this peer holds, by name.
func (s *Service) List() []schema.Space {
	s.Arrival.AwaitSpaces()
	spaces := []schema.Space{}
	for _, space := range s.Node.Spaces() {
		if s.Catalog.Membership(space) == authority.Member && !s.Catalog.Deleted(catalog.RootOf(space)) || s.Node.Cuts.Needed(space) {
			spaces = append(spaces, s.describeSpace(space))
		}
	}
	slices.SortFunc(spaces, func(a, b schema.Space) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Space, b.Space)) })
	return spaces
}

func (s *Service) describeSpace(space authority.SpaceID) schema.Space {
	out := schema.Space{Space: space.String(), Name: s.Catalog.ScopeNames(space)[space.Root()], Link: s.Reach.LinkTo(space).String()}
	_ = s.Node.Graph(space, func(g *authority.Graph) {
		out.Owners, out.Hosts = apitypes.IDs(g.Owners()), apitypes.IDs(g.Hosts())
		out.Level = apitypes.Level(g.DeviceLevel(s.Device.ID(), space.Root()))
	})
	return out
}
