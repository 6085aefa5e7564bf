package peer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/replicate"
)

// Join accepts an invitation or follows a link, and waits until the space has arrived.
func (p *Peer) Join(ctx context.Context, req client.JoinRequest) (client.Joined, error) {
	if isTicket(req.Link) {
		return p.accept(ctx, req)
	}
	link, err := ParseLink(req.Link)
	if err != nil {
		return client.Joined{}, err
	}
	if p = p.holder(link.Space); p.aliases.owns(link.Space) {
		return client.Joined{}, client.Errorf(client.CodeUnavailable, "that is the space of one of your sources, and this device has no key of it yet").
			WithHint("bring the device that linked this one online, or run `harborline recover`")
	}
	_, earlier := p.joined.Lookup(link.Space)
	return p.joinSpace(ctx, link, req, !earlier)
}

// joinSpace follows a link. If the caller cancels a join that it began, the peer stops trying too.
func (p *Peer) joinSpace(ctx context.Context, link Link, req client.JoinRequest, began bool) (_ client.Joined, err error) {
	if err := p.Follow(link); err != nil {
		return client.Joined{}, err
	}
	if !req.NoWait {
		err = p.awaitSpace(ctx, link, cmp.Or(time.Duration(req.Timeout), joinWait))
	}
	if began && isCancel(ctx) {
		return client.Joined{}, cmp.Or(p.abandonJoin(link.Space), ctx.Err())
	}
	return client.Joined{Space: link.Space.String(), Name: p.scopeNames(link.Space)[link.Space.Root()]}, err
}

// Follow starts fetching a space, even if the disk is full, and remembers it for later starts.
func (p *Peer) Follow(link Link) error {
	if p.aliases.owns(link.Space) { // its hosts must never see this key ask for it
		return nil
	}
	err := p.joined.Edit(func(joined map[authority.SpaceID]Link) error {
		// What this device has learned as a member is better than what an old link says.
		if _, known := joined[link.Space]; !known || p.membership(link.Space) != authority.Member {
			joined[link.Space] = link
		}
		return nil
	})
	return cmp.Or(err, p.fetchSpace(link))
}

func (p *Peer) fetchSpace(link Link) error {
	if cancelled, _ := p.cancelled.Lookup(link.Space); cancelled {
		if err := p.cancelled.Delete(link.Space); err != nil {
			return err
		}
	}
	p.expect(link)
	var peers []identity.DeviceID
	for _, host := range link.Hosts {
		if host.Key == p.device.ID() {
			continue
		}
		if host.Address != "" {
			p.mesh.AddSeed(mesh.Seed(host))
		}
		peers = append(peers, host.Key)
	}
	member := link.Member
	if member == nil || member.Device == p.device.ID() || p.role != mesh.RoleDevice {
		return p.node.Join(link.Space, peers)
	}
	all := append(slices.Clone(peers), member.Device)
	if len(peers) == 0 || len(member.Addresses) > 0 { // the link's maker had no host in reach
		return p.node.Join(link.Space, all)
	}
	p.Go(func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case <-time.After(hostsHeadStart):
			if p.membership(link.Space) != authority.Member && !p.isCancelled(link.Space) {
				p.logFailure("joining through a member", p.node.Join(link.Space, all))
			}
		}
	})
	return p.node.Join(link.Space, peers)
}

// rejoin finds the remembered spaces again, which matters once the store has been lost.
func (p *Peer) rejoin() {
	held := map[authority.SpaceID]bool{}
	for _, space := range p.node.Spaces() {
		held[space] = p.membership(space) != authority.Stranger // a crash may have left only its first records
	}
	for space, link := range p.joined.Get() {
		if !held[space] {
			p.logFailure("joining a remembered space", p.fetchSpace(link))
			continue
		}
		for _, host := range link.Hosts {
			if _, listed := p.mesh.Address(host.Key); !listed && host.Address != "" {
				p.mesh.AddSeed(mesh.Seed(host))
			}
		}
	}
	// The mesh reports an entry of the list only once, and a crash may have come before it was remembered.
	for key, value := range p.mesh.List() {
		if space, ok := listedSpace(key); ok && !held[space] && !p.isCancelled(space) {
			if _, remembered := p.joined.Lookup(space); !remembered {
				p.logFailure("joining a listed space", p.learnSpace(value))
			}
		}
	}
	p.upkeep.markAll()
}

func (p *Peer) membership(space authority.SpaceID) authority.Membership {
	return p.membershipOf(p.device.ID(), space)
}

func (p *Peer) membershipOf(device identity.DeviceID, space authority.SpaceID) authority.Membership {
	membership := authority.Stranger
	_ = p.node.Graph(space, func(g *authority.Graph) { membership = g.Membership(device) })
	return membership
}

// awaitSpace waits until this device is a member, holds the link's grant, can
// read the names of its scopes, and has compared its copy with another peer's.
// At the deadline, membership alone is enough: a large space goes on arriving.
func (p *Peer) awaitSpace(ctx context.Context, link Link, timeout time.Duration) error {
	space := link.Space
	ctx, cancel := p.bound(ctx, timeout)
	defer cancel()
	for pause := time.Millisecond; ctx.Err() == nil; pause = min(2*pause, 20*time.Millisecond) {
		granted, membership := p.holdsGrant(space, link.Grant), p.membership(space)
		if granted && link.Grant != nil && membership == authority.Former && !p.personHasAccess(space) {
			break // the link's grant has been cut
		}
		if granted && membership == authority.Member && p.knowsNames(space) {
			if status, _ := p.node.SpaceStatus(space); status.State == replicate.Synced || status.State == replicate.Offline {
				return nil
			}
		}
		_ = await.Sleep(ctx, pause) // the loop ends with ctx
	}
	status, _ := p.node.SpaceStatus(space)
	switch mismatch := p.versionProblem(); {
	case status.Membership == authority.Member:
		return nil
	case status.Problem != nil:
		return client.Errorf(client.CodeInvalid, "cannot hold this space: %v", status.Problem)
	case status.Membership == authority.Former:
		return client.Errorf(client.CodeForbidden, "your access to this space was revoked").
			WithHint("ask one of its admins for a new grant")
	case slices.ContainsFunc(status.Peers, func(other replicate.PeerStatus) bool { return other.Connected }):
		return client.Errorf(client.CodeForbidden, "the peers in the link did not admit this device").
			WithHint("a link alone grants nothing: send your card (`harborline id`) to an admin of the space, and ask for a grant")
	case mismatch != nil:
		return mismatch
	default:
		return client.Errorf(client.CodeUnavailable, "no peer in the link has given this device the space yet").
			WithHint("check that you are online and that your card (`harborline id`) was granted access; this peer keeps trying until `harborline join --cancel %.12s`", space)
	}
}

// knowsNames reports whether every scope that this device may read has a name.
func (p *Peer) knowsNames(space authority.SpaceID) bool {
	names := p.scopeNames(space)
	return !slices.ContainsFunc(p.readableScopes(space), func(scope authority.ScopeID) bool { return names[scope] == "" })
}
