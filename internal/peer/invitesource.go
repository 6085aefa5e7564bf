package peer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"harborline/internal/app/local/alias"
	"harborline/internal/app/local/input"
	"harborline/internal/app/local/ownlist"
	"harborline/internal/app/lookup/awaitsync"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/people/access"
	"harborline/internal/app/people/invitations"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/schema"
)

// invite is [Aliases.InviteSource] without a move.
func (as *Aliases) invite(ctx context.Context, req schema.SourceRequest) (_ schema.Invitation, err error) {
	if req.Name == "" {
		req.Name = "source-" + strings.ToLower(rand.Text()[:6])
	}
	if req.Name, err = input.CleanName(req.Name); err != nil {
		return schema.Invitation{}, err
	}
	if slices.ContainsFunc(as.running(), func(q *Peer) bool { return len(q.catalog.SpacesCalled(req.Name)) > 0 }) {
		return schema.Invitation{}, schema.Errorf(schema.CodeExists, "you already have a source's space called %q", req.Name).
			WithHint("pick another name for another source. If this one's link is lost, use `harborline source invite --replace`")
	}
	_, badTicket := as.everyday.Invitations.NewTicket(req.Expires)
	if err := cmp.Or(as.everyday.Self.CheckManagesDevices(), as.everyday.Self.CheckMeetsSources(), as.checkRoom(req.Name), badTicket); err != nil {
		return schema.Invitation{}, err
	}
	as.everyday.life.Poll(ctx, awaitsync.ListPatience, as.everyday.Self.Registered.Load) // for the directory, and this person's other devices
	made, keys, err := alias.New(as.pickSeed(), as.everyday.Self.Card().Unconfined())
	if err != nil {
		return schema.Invitation{}, err
	}
	kept := newKeptAlias(made, keys)
	kept.Space, err = as.foundSpace(ctx, &kept, req)

	as.mu.Lock()
	defer as.mu.Unlock()
	if err = cmp.Or(ctx.Err(), err, as.checkRoom(req.Name)); err == nil {
		err = as.keep(kept)
	}
	if err != nil {
		return schema.Invitation{}, errors.Join(err, as.nest.DestroyHome(kept.Home))
	}
	if err := as.run(kept); err != nil {
		return schema.Invitation{}, err
	}
	return as.peerOf(kept.Person).issueToSource(req)
}

func (as *Aliases) checkRoom(name string) error {
	if len(as.table.Get()) >= alias.MaxAliases {
		return schema.Errorf(schema.CodeTooLarge, "you have %d sources' spaces, which is the most", alias.MaxAliases).
			WithHint("close one that is finished, with `harborline space delete`")
	}
	return cmp.Or(ownlist.CheckRoomForSpace(as.everyday.mesh), as.everyday.checkSpaceNameIsFree(name))
}

// pickSeed draws secrets until one gives an alias whose home peers do not know the everyday identity.
func (as *Aliases) pickSeed() (best [32]byte) {
	circle, least := as.everyday.circle(), -1
	for range alias.Draws {
		seed, risk := identity.NewSeed(), 0
		for _, home := range as.everyday.mesh.Homes(identity.RecoveryFromSeed(seed).Person()) {
			risk += 1<<(2*circle[home]) - 1 // one home outweighs three that are less close
		}
		if least < 0 || risk < least {
			best, least = seed, risk
		}
		if least == 0 {
			break
		}
	}
	return best
}

// foundSpace runs a new alias for as long as it takes to make its space, and notes its terms.
func (as *Aliases) foundSpace(ctx context.Context, kept *keptAlias, req schema.SourceRequest) (_ authority.SpaceID, err error) {
	device, err := kept.Keys.Live(as.everyday.device.ID(), identity.Card{})[0].Open(as.everyday.device)
	if err != nil {
		return authority.SpaceID{}, err
	}
	q, err := as.start(*kept, device)
	if err != nil {
		return authority.SpaceID{}, err
	}
	defer func() { err = errors.Join(err, q.Close()) }()
	if err := q.Devices.ExtendCard(identity.Card{Devices: kept.Keys.Chains()}); err != nil {
		return authority.SpaceID{}, err
	}
	if len(req.Hosts) > 0 { // One may be of another network, where the person's other devices would not look for the alias's list.
		q.life.Poll(ctx, awaitsync.JoinWait, q.Self.Registered.Load)
	}
	made, err := q.Spaces.CreateWith(ctx, schema.SpaceRequest{Name: req.Name, Hosts: req.Hosts}, func(hosts []identity.Card) error {
		if req.Confirmed {
			return nil
		}
		return as.everyday.checkHostsOfSource(hosts, req.Interactive)
	})
	if err != nil {
		return authority.SpaceID{}, err
	}
	space, err := authority.ParseSpaceID(made.Space)
	// After a restart, the hosts would take this key's word for the space only together with the alias's other keys.
	q.life.Poll(ctx, awaitsync.JoinWait, func() bool {
		status, _ := q.node.SpaceStatus(space)
		return status.Unsaved == 0 && len(status.Pending) == 0 && status.Freshness.State.Current()
	})
	kept.Terms.Shared = q.hostsWithin(space, q.circle(), mesh.Fallback)
	if as.proxy() == "" {
		kept.Terms.Guarded = q.toGuard(space, kept.Terms)
	}
	return space, err
}

// checkHostsOfSource holds back a source's space whose hosts could give away whose it is.
func (p *Peer) checkHostsOfSource(hosts []identity.Card, interactive bool) error {
	circle, chosen := p.circle(), map[identity.DeviceID]bool{}
	held := func(why string) error {
		return schema.Errorf(schema.CodeHeld, "the source's space was not made: %s", why).
			WithHint("name other community peers with --host, or go ahead with --yes")
	}
	for _, host := range hosts {
		for _, chain := range host.Devices {
			if chosen[chain.Device()] = true; circle[chain.Device()] == mesh.Insider {
				return held("a host of it would also hold your other spaces, and could match the two by your address")
			}
		}
	}
	left := slices.DeleteFunc(slices.Clone(p.mesh.Directory()), func(e mesh.Entry) bool { return chosen[e.Key] })
	if len(left) > 0 && !slices.ContainsFunc(left, func(e mesh.Entry) bool { return circle[e.Key] != mesh.Insider }) {
		return held("it would be on every community peer but those of your other spaces, so the source and the hosts could tell which those are")
	}
	for host := range chosen {
		if interactive && circle[host] != mesh.Unrelated {
			return held("a host of it has seen your everyday key or may be sent it, and could match the two by your address")
		}
	}
	return nil
}

// replaceLink is [Aliases.InviteSource] for a space that exists.
func (as *Aliases) replaceLink(req schema.SourceRequest) (schema.Invitation, error) {
	if req.Name != "" || req.From != "" || len(req.Hosts) > 0 {
		return schema.Invitation{}, schema.Errorf(schema.CodeInvalid, "a new link changes nothing else about a space, so it takes no name, hosts or earlier space")
	}
	q, err := as.everyday.For(req.Replace)
	if err == nil {
		_, err = q.Names.Space(req.Replace)
	}
	if err != nil {
		return schema.Invitation{}, err
	} else if q == as.everyday {
		return schema.Invitation{}, schema.Errorf(schema.CodeInvalid, "%q is not a source's space", input.Clip(req.Replace))
	}
	return q.inviteSourceAgain(req)
}

// inviteSourceAgain replaces a lost link. A second source would read what the first had sent, so that is
// for the device that made the first link, or for any once that device is retired and its link can admit nobody.
func (p *Peer) inviteSourceAgain(req schema.SourceRequest) (schema.Invitation, error) {
	p.everyday().Aliases.mu.Lock()
	defer p.everyday().Aliases.mu.Unlock()
	taken := schema.Errorf(schema.CodeExists, "the link has been used, and a second source would read what the first had sent").WithHint("invite them to a new space")
	earlier := slices.DeleteFunc(p.Invitations.List(), func(i schema.Invitation) bool { return !i.Source })
	space := p.cover.space
	if err := p.Access.AwaitCaughtUp(space); err != nil {
		return schema.Invitation{}, err
	}
	if _, err := catalog.InGraph(p.node, space, func(g *authority.Graph) (none struct{}, _ error) {
		if _, used := access.SourceOf(g); used {
			return none, taken
		} else if !g.IsOwner(p.device.ID()) || len(earlier) == 0 && g.At(0).Chain() != p.device.Chain() && !g.Retired(g.At(0).Chain()) {
			return none, schema.Errorf(schema.CodeExists, "only the device that made the link can replace it").WithHint("use that device, or retire it if it is lost")
		}
		return none, nil
	}); err != nil {
		return schema.Invitation{}, err
	}
	if _, err := p.Invitations.NewTicket(req.Expires); err != nil {
		return schema.Invitation{}, err
	}
	// Even one that has only just expired could still admit someone who accepted it in time.
	if err := p.Invitations.CloseInvitations(schema.InvitationWithdrawn, func(i invitations.Invitation) bool { return i.Source }); err != nil {
		return schema.Invitation{}, err
	}
	if slices.ContainsFunc(p.Invitations.List(), func(i schema.Invitation) bool { return i.Source && i.Person != "" }) {
		return schema.Invitation{}, taken
	}
	return p.issueToSource(req)
}

func (p *Peer) issueToSource(req schema.SourceRequest) (schema.Invitation, error) {
	t, err := p.Invitations.NewTicket(req.Expires)
	if err != nil {
		return schema.Invitation{}, err
	}
	space := p.cover.space
	out, err := p.Invitations.Issue(t, invitations.Invitation{Source: true, Space: space, Scope: space.Root(), Level: schema.Write}, req.QR)
	out.SharedHosts = len(p.hostsWithin(space, p.circle(), mesh.Fallback)) > 0
	return out, err
}
