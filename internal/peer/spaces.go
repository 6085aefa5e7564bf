package peer

import (
	"cmp"
	"context"
	"slices"

	"harborline/client"
	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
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
	if err := ctx.Err(); err != nil { // the search for hosts may have been cut short
		return client.Space{}, err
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

func (p *Peer) checkSpaceNameIsFree(name string) error {
	for _, q := range p.Identities() {
		if slices.ContainsFunc(q.spacesCalled(name), func(other authority.SpaceID) bool { return q.membership(other) == authority.Member }) {
			return client.Errorf(client.CodeExists, "you already have a space called %q", name).WithHint("pick another name")
		}
	}
	return nil
}

// found adds a new space and its first notes, before anything else can change it.
func (p *Peer) found(records []*authority.Record, name string, hostsByHand, discreet bool) error {
	p.changing.Lock()
	defer p.changing.Unlock()
	if err := p.checkSpaceNameIsFree(name); err != nil {
		return err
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
	// The name goes first, because it decides whether the introduction has addresses.
	if err := p.writeNote(root, note.Name{Path: []string{name}, Discreet: discreet}); err != nil || p.role != mesh.RoleDevice {
		return err
	}
	// Upkeep would do this a moment later. By then a member may have gone offline with no address to come back to.
	return p.writeNote(root, p.introduction(root))
}

// Spaces lists the spaces whose records this peer holds, by name.
func (p *Peer) Spaces() []client.Space {
	p.awaitSpaces()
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
