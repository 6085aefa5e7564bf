package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/app/note"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// hostCard reads a community peer's card or contact name, or asks an address for its card.
func (p *Peer) hostCard(ctx context.Context, text string) (identity.Card, error) {
	if address := strings.TrimSpace(text); isDialable(address) {
		ctx, cancel := p.bound(ctx, askTimeout)
		defer cancel()
		card, err := p.mesh.HostCard(ctx, mesh.Seed{Address: address})
		if err != nil {
			return card, client.Errorf(client.CodeUnavailable, "no community peer answers at %s: %v", address, err).
				WithHint("check the address, or give the peer's card")
		}
		text = card.String()
	}
	card, err := p.resolvePerson(text)
	if err != nil {
		return card, err
	}
	if len(card.Live()) == 0 {
		return card, client.Errorf(client.CodeInvalid, "no device is known for the host %q", clip(text)).
			WithHint("give the card that `harborline id` prints on the community peer")
	}
	p.learnAddress(card)
	if _, listed := p.mesh.Address(card.Live()[0].Device()); !listed {
		return card, client.Errorf(client.CodeInvalid, "the host's card has no usable address").
			WithHint("start the community peer with `harborline serve`, then take its card from `harborline id` again")
	}
	return card, nil
}

// learnAddress lets the mesh reach the community peer on a card.
func (p *Peer) learnAddress(card identity.Card) {
	if live := card.Live(); len(live) == 1 && isDialable(card.Address) {
		p.mesh.AddSeed(mesh.Seed{Key: live[0].Device(), Address: card.Address})
	}
}

// introduceHosts lets a space's hosts find each other, unless one directory lists them all already.
func (p *Peer) introduceHosts(ctx context.Context, space authority.SpaceID) {
	hosts, _ := inGraph(p, space, func(g *authority.Graph) ([]identity.DeviceID, error) {
		if !g.IsOwner(p.device.ID()) {
			return nil, nil
		}
		return g.Hosts(), nil
	})
	if len(hosts) < 2 {
		return
	}
	directory := p.mesh.Directory()
	if slices.ContainsFunc(hosts, func(host identity.DeviceID) bool {
		return !slices.ContainsFunc(directory, func(entry mesh.Entry) bool { return entry.Key == host })
	}) {
		ctx, cancel := p.bound(ctx, askTimeout)
		defer cancel()
		p.logFailure("introducing hosts to each other", p.mesh.Introduce(ctx, hosts))
	}
}

// hostRecords returns what makes the peer on a card a host: nothing if it is one.
func (p *Peer) hostRecords(g *authority.Graph, card identity.Card) ([]*authority.Record, error) {
	if slices.ContainsFunc(card.Live(), func(chain identity.Chain) bool { return g.IsHost(chain.Device()) }) {
		return nil, nil
	}
	_, records, err := g.GrantCard(p.device, card, authority.Terms{Scope: g.Space().Root(), Level: authority.Hold})
	return records, err
}

// Hosts lists a space's hosts.
func (p *Peer) Hosts(space string) ([]client.Host, error) {
	id, err := p.resolveSpace(space)
	if err != nil {
		return nil, err
	}
	return p.describeHosts(id)
}

// describeHosts lists a space's hosts, and those that some cuts have dismissed.
func (p *Peer) describeHosts(space authority.SpaceID, dismissals ...*authority.Record) ([]client.Host, error) {
	chains, err := inGraph(p, space, func(g *authority.Graph) (chains []identity.Chain, _ error) {
		for _, device := range slices.Concat(g.Hosts(), hostsCutBy(g, dismissals)) {
			chain, _ := g.ChainOf(device)
			chains = append(chains, chain)
		}
		return chains, nil
	})
	status, _ := p.node.SpaceStatus(space)
	hosts := make([]client.Host, len(chains))
	for i, chain := range chains {
		hosts[i] = client.Host{Person: chain.Person().String(), Device: chain.Device().String()}
		hosts[i].Address, _ = p.mesh.Address(chain.Device())
		for _, other := range status.Peers {
			if other.Device == chain.Device() {
				hosts[i].Connected, hosts[i].LastSync = other.Connected, other.LastSync
			}
		}
	}
	return hosts, err
}

// AddHost makes a community peer a host of a space.
func (p *Peer) AddHost(ctx context.Context, req client.HostRequest) ([]client.Host, error) {
	space, err := p.resolveSpace(req.Space)
	if err != nil {
		return nil, err
	}
	card, err := p.hostCard(ctx, req.Host)
	if err != nil {
		return nil, err
	}
	return p.hostsAfter(space, p.changeDurably(ctx, space, func(g *authority.Graph) ([]*authority.Record, error) { return p.hostRecords(g, card) }))
}

// hostsAfter returns a space's hosts with the outcome of a change to them, unless that failed.
func (p *Peer) hostsAfter(space authority.SpaceID, outcome error) ([]client.Host, error) {
	if failed(outcome) {
		return nil, outcome
	}
	hosts, err := p.describeHosts(space)
	return hosts, cmp.Or(outcome, doneHere(err))
}

// RemoveHost dismisses a host, and waits until that is confirmed. The host keeps its copy until live holders confirm theirs.
func (p *Peer) RemoveHost(ctx context.Context, req client.HostRequest) ([]client.Host, error) {
	if err := checkWaiting(req.Waiting); err != nil {
		return nil, err
	}
	space, err := p.resolveSpace(req.Space)
	if err != nil {
		return nil, err
	}
	host, err := p.resolveHost(space, req.Host)
	if err != nil {
		return nil, err
	}
	cuts, err := p.dismiss(space, host)
	if err == nil {
		_, err = p.confirmRecords(ctx, rootOf(space), req.Waiting, cuts...)
		if pending, ok := errors.AsType[*client.Error](err); ok {
			pending.Hint += "; if half of the hosts or more are gone for good, see `harborline host abandon`"
		}
	}
	return p.hostsAfter(space, err)
}

// AbandonHosts dismisses hosts that are gone for good, and settles that without their majority.
func (p *Peer) AbandonHosts(ctx context.Context, req client.AbandonRequest) ([]client.Host, error) {
	space, err := p.ownedSpace(req.Space)
	if err != nil {
		return nil, err
	}
	gone, err := resolveAll(req.Hosts, func(text string) (client.Host, error) { return p.resolveHost(space, text) })
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(gone, func(h client.Host) bool { return h.Connected }); i >= 0 {
		return nil, client.Errorf(client.CodeConflict, "the host %.12s is not gone: it is connected now", gone[i].Device).
			WithHint("dismiss it with `harborline host remove`")
	}
	if !req.AcceptCost {
		return nil, client.Errorf(client.CodeInvalid, "nothing was changed, because abandoning hosts has a cost that you have not accepted").WithHint("%s", client.AbandonCost)
	}
	key, err := p.ownersKey(req.Recovery)
	if err != nil {
		return nil, err
	}
	if _, err := p.dismiss(space, gone...); failed(err) {
		return nil, err
	}
	return p.hostsAfter(space, doneHere(cmp.Or(p.node.Override(space, key), p.node.Sync(ctx))))
}

// ownersKey reads the person's recovery secret, and returns the key of the identity that this peer acts for.
func (p *Peer) ownersKey(secret string) (*identity.Recovery, error) {
	person := p.everyday()
	key, err := person.ownRecovery(secret)
	if secret == "" && client.CodeOf(err) == client.CodeForbidden {
		return nil, client.Errorf(client.CodeForbidden, "nothing was changed: this takes your recovery file or secret, or a stolen device could do it").
			WithHint("pass --recovery-file FILE, or - to type the secret; without it, the operator of a host that is left can run `harborline host release`")
	}
	if err != nil || person == p {
		return key, err
	}
	kept, _ := person.aliases.table.Lookup(p.device.Person())
	return kept.Open(key)
}

// resolveHost reads the card, contact name, address, or start of the ID of one of a space's hosts,
// which may be one whose dismissal is still pending.
func (p *Peer) resolveHost(space authority.SpaceID, text string) (client.Host, error) {
	hosts, err := p.describeHosts(space, p.pendingIn(space)...)
	if err != nil {
		return client.Host{}, err
	}
	wanted := strings.TrimSpace(text)
	if card, err := p.resolvePerson(wanted); err == nil {
		wanted = card.Person.String()
	}
	hosts = slices.DeleteFunc(hosts, func(h client.Host) bool {
		byID := len(wanted) >= minIDPrefix && (strings.HasPrefix(h.Person, wanted) || strings.HasPrefix(h.Device, wanted))
		return !byID && (wanted == "" || wanted != h.Address)
	})
	if len(hosts) != 1 {
		return client.Host{}, client.Errorf(client.CodeNotFound, "%q is not one host of this space", clip(text)).
			WithHint("list the space's hosts, and give one's ID")
	}
	return hosts[0], nil
}

// dismiss cuts hosts at the user's word, and leaves it to the user to name others.
// It returns the new cuts, and those of the same hosts that are still pending.
func (p *Peer) dismiss(space authority.SpaceID, hosts ...client.Host) (cuts []*authority.Record, _ error) {
	if len(hosts) == 0 {
		return nil, nil
	}
	devices := make([]identity.DeviceID, len(hosts))
	for i, host := range hosts {
		devices[i], _ = identity.ParseDeviceID(host.Device) // describeHosts wrote it
	}
	// The note goes first, so that the last host still carries it to the owners' other devices.
	if err := p.chooseHostsByHand(space, true); err != nil {
		return nil, err
	}
	pending := p.pendingIn(space)
	err := p.change(space, func(g *authority.Graph) ([]*authority.Record, error) {
		fresh, err := p.dismissal(g, devices...)
		cuts = append(enders(pending, holdGrants(g, devices)), fresh...)
		return fresh, err
	})
	return cuts, err
}

// dismissedBy counts the hosts that some held cuts took away.
func (p *Peer) dismissedBy(space authority.SpaceID, cuts []*authority.Record) (hosts int) {
	_ = p.node.Graph(space, func(g *authority.Graph) { hosts = len(hostsCutBy(g, cuts)) })
	return hosts
}

func hostsCutBy(g *authority.Graph, cuts []*authority.Record) []identity.DeviceID {
	if len(cuts) == 0 {
		return nil
	}
	return slices.DeleteFunc(g.FormerHosts(), func(host identity.DeviceID) bool {
		return len(enders(cuts, holdGrants(g, []identity.DeviceID{host}))) == 0
	})
}

// chooseHostsByHand says who picks a space's hosts. Only an owner's word counts, so another's device says nothing.
func (p *Peer) chooseHostsByHand(space authority.SpaceID, byHand bool) error {
	if !p.owns(space) {
		return nil
	}
	return p.writeNote(rootOf(space), note.Placement{ByHand: byHand})
}

func (p *Peer) owns(space authority.SpaceID) bool {
	owner, _ := inGraph(p, space, func(g *authority.Graph) (bool, error) { return g.IsOwner(p.device.ID()), nil })
	return owner
}

// ownedSpace is resolveSpace for a choice of hosts.
func (p *Peer) ownedSpace(text string) (authority.SpaceID, error) {
	space, err := p.resolveSpace(text)
	if err == nil && !p.owns(space) {
		err = client.Errorf(client.CodeForbidden, "only an owner chooses a space's hosts").WithHint("`harborline who SPACE` lists the owners")
	}
	return space, err
}

// AutoHosts has the owners' devices choose a space's hosts again, starting now. They never pick one that was dismissed.
func (p *Peer) AutoHosts(ctx context.Context, req client.ScopeRequest) ([]client.Host, error) {
	space, err := p.ownedSpace(req.Scope)
	if err != nil {
		return nil, err
	}
	if err := p.place(ctx, space, mesh.Traffic{}, nil); err != nil {
		return nil, err
	}
	hosts, err := p.describeHosts(space)
	if err == nil && len(hosts) == 0 {
		err = client.Errorf(client.CodeUnavailable, "no community peer that you have not dismissed has agreed to host the space").
			WithHint("check that you are online, or name one with `harborline host add SPACE CARD`")
	}
	if err != nil {
		return nil, err
	}
	return hosts, doneHere(cmp.Or(p.chooseHostsByHand(space, false), p.node.Sync(ctx)))
}

// dismissal cuts the hold grants of hosts, and nothing else that their people have.
func (p *Peer) dismissal(g *authority.Graph, hosts ...identity.DeviceID) (cuts []*authority.Record, _ error) {
	for _, grant := range holdGrants(g, hosts) {
		if grant.EndedBy == nil {
			cut, err := g.Revoke(p.device, grant.ID, false)
			if err != nil {
				return nil, err
			}
			cuts = append(cuts, cut)
		}
	}
	return cuts, nil
}

// holdGrants returns the grants, live or dead, that made some devices hosts.
func holdGrants(g *authority.Graph, hosts []identity.DeviceID) (grants []authority.Grant) {
	for _, host := range hosts {
		person, _ := g.PersonOf(host)
		grants = append(grants, g.GrantsTo(authority.Audience{Person: person})...)
	}
	return slices.DeleteFunc(grants, func(grant authority.Grant) bool { return grant.Level != authority.Hold })
}

// Release makes a restarted host serve a space without hearing from its other hosts first.
func (p *Peer) Release(_ context.Context, req client.ReleaseRequest) error {
	space, err := p.resolveSpace(req.Space)
	if err != nil {
		return err
	}
	if p.role != mesh.RoleCommunity { // or a stolen device could serve without a lease
		return client.Errorf(client.CodeInvalid, "this is for a host's operator").WithHint("an owner can run `harborline host abandon`, which says what it gives up")
	}
	return p.node.Release(space)
}
