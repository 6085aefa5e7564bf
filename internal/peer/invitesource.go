package peer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/app/alias"
	"harborline/internal/authority"
	"harborline/internal/base/atrest"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// InviteSource makes an alias, a space for it and one outside source, and the link that
// admits the source. Given the name of such a space whose link has lapsed unused, it makes
// only a new link. If ctx ends first, nothing is kept.
func (p *Peer) InviteSource(ctx context.Context, req client.SourceRequest) (_ client.Invitation, err error) {
	if req.Name == "" {
		req.Name = "source-" + strings.ToLower(rand.Text()[:6])
	}
	if req.Name, err = cleanName(req.Name); err != nil {
		return client.Invitation{}, err
	}
	for _, q := range p.aliases.running() {
		if len(q.spacesCalled(req.Name)) > 0 {
			return q.inviteSourceAgain(req)
		}
	}
	_, badTicket := p.newTicket(req.Expires)
	if err := cmp.Or(p.checkManagesDevices(), p.checkRoomForAlias(req.Name), badTicket); err != nil {
		return client.Invitation{}, err
	}
	p.poll(ctx, listPatience, p.registered.Load) // for the directory, and this person's other devices
	made, keys, err := alias.New(p.pickAliasSeed(), p.Card().Live())
	if err != nil {
		return client.Invitation{}, err
	}
	kept := keptAlias{Alias: made, Keys: keys, HomeKey: string(atrest.NewKey().Marshal())}
	kept.Space, err = p.foundAliasSpace(ctx, kept, req)

	p.aliases.mu.Lock()
	defer p.aliases.mu.Unlock()
	if err = cmp.Or(ctx.Err(), err, p.checkRoomForAlias(req.Name)); err == nil {
		err = p.keepAlias(kept)
	}
	if err != nil {
		dir, _, _ := p.aliasHome(kept) // its key was made above
		return client.Invitation{}, errors.Join(err, os.RemoveAll(dir))
	}
	if err := p.runAlias(kept); err != nil {
		return client.Invitation{}, err
	}
	return p.aliases.peerOf(kept.Person).issueToSource(req)
}

func (p *Peer) checkRoomForAlias(name string) error {
	if len(p.aliases.table.Get()) >= alias.MaxAliases {
		return client.Errorf(client.CodeTooLarge, "you have %d sources' spaces, which is the most", alias.MaxAliases).
			WithHint("invite further sources from another home, made with `harborline --home NEW-FOLDER init`")
	}
	return p.checkSpaceNameIsFree(name)
}

// pickAliasSeed draws secrets until one gives an alias whose home peers do not know the everyday identity.
func (p *Peer) pickAliasSeed() (best [32]byte) {
	circle, least := p.circle(), -1
	for range alias.Draws {
		seed, risk := identity.NewSeed(), 0
		for _, home := range p.mesh.Homes(identity.RecoveryFromSeed(seed).Person()) {
			risk += int(circle[home] * circle[home] * circle[home]) // one insider outweighs three acquaintances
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

// foundAliasSpace runs a new alias for as long as it takes to make its space.
func (p *Peer) foundAliasSpace(ctx context.Context, kept keptAlias, req client.SourceRequest) (_ authority.SpaceID, err error) {
	device, err := kept.Keys.Live(p.device.ID(), identity.Card{})[0].Open(p.device)
	if err != nil {
		return authority.SpaceID{}, err
	}
	q, err := p.startAlias(kept, device)
	if err != nil {
		return authority.SpaceID{}, err
	}
	defer func() { err = errors.Join(err, q.Close()) }()
	if err := q.extendCard(identity.Card{Devices: kept.Keys.Chains()}); err != nil {
		return authority.SpaceID{}, err
	}
	made, err := q.createSpace(ctx, client.SpaceRequest{Name: req.Name, Hosts: req.Hosts}, true)
	if err != nil {
		return authority.SpaceID{}, err
	}
	return authority.ParseSpaceID(made.Space)
}

// inviteSourceAgain replaces a lost link. Only the device that made the first can know
// that it admitted nobody, and a second source would read what the first had sent.
func (p *Peer) inviteSourceAgain(req client.SourceRequest) (client.Invitation, error) {
	p.everyday().aliases.mu.Lock()
	defer p.everyday().aliases.mu.Unlock()
	taken := client.Errorf(client.CodeExists, "you already have a space called %q", req.Name).WithHint("pick another name")
	earlier := slices.DeleteFunc(p.Invitations(), func(i client.Invitation) bool { return !i.Source })
	if len(earlier) == 0 {
		return client.Invitation{}, taken
	}
	for _, i := range earlier {
		if i.State == client.InvitationOpen {
			return client.Invitation{}, taken.WithHint("pick another name, or if its link is lost run `harborline invite withdraw %.8s` and then this again", i.ID)
		}
	}
	// One that has only just expired could still admit someone who accepted it in time.
	if err := p.closeInvitations(client.InvitationExpired, func(i invitation) bool { return i.Source }); err != nil {
		return client.Invitation{}, err
	}
	if slices.ContainsFunc(p.Invitations(), func(i client.Invitation) bool { return i.Source && i.Person != "" }) {
		return client.Invitation{}, taken
	}
	return p.issueToSource(req)
}

func (p *Peer) issueToSource(req client.SourceRequest) (client.Invitation, error) {
	t, err := p.newTicket(req.Expires)
	if err != nil {
		return client.Invitation{}, err
	}
	space := p.cover.space
	out, err := p.issue(t, invitation{Source: true, Space: space, Scope: space.Root(), Level: client.Write}, req.QR)
	circle := p.circle()
	out.SharedHosts = slices.ContainsFunc(p.hostsLink(space).Hosts, func(h LinkHost) bool { return circle[h.Key] == mesh.Insider })
	return out, err
}
