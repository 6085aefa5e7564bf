package peer

import (
	"context"
	"slices"

	"harborline/client"
	"harborline/internal/app/home"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
)

// Settings returns the choices that can change while the peer runs.
func (p *Peer) Settings() client.Settings {
	settings := p.home.Settings.Get().Settings
	settings.Policy.HostFor = append([]string{}, settings.Policy.HostFor...)
	settings.Policy.Refuse = append([]string{}, settings.Policy.Refuse...)
	return settings
}

// SetSettings replaces them. A policy governs new spaces and new writes, and drops nothing already held.
func (p *Peer) SetSettings(_ context.Context, settings client.Settings) (client.Settings, error) {
	policy := &settings.Policy
	if policy.Quota < 0 || policy.SpaceQuota < 0 {
		return client.Settings{}, client.Errorf(client.CodeInvalid, "a quota cannot be negative").WithHint("use 0 for no quota")
	}
	for _, people := range []*[]string{&policy.HostFor, &policy.Refuse} {
		ids, err := resolveAll(*people, func(who string) (identity.PersonID, error) {
			card, err := p.resolvePerson(who)
			return card.Person, err
		})
		if err != nil {
			return client.Settings{}, err
		}
		*people = hexes(codec.SortIDs(ids))
	}
	if err := p.home.Settings.Update(func(s home.Settings) (home.Settings, error) {
		s.Settings = settings
		return s, nil
	}); err != nil {
		return client.Settings{}, err
	}
	stored := p.Settings()
	p.node.SetQuota(stored.Policy.Quota, stored.Policy.SpaceQuota)
	p.upkeep.wake.Ring() // waiting notices may need no consent now
	return stored, nil
}

// admits reports whether the operator hosts a space with these owners.
func (p *Peer) admits(owners []identity.PersonID) bool {
	policy := p.home.Settings.Get().Policy
	anyIn := func(people []string) bool {
		return slices.ContainsFunc(owners, func(owner identity.PersonID) bool { return slices.Contains(people, owner.String()) })
	}
	return !anyIn(policy.Refuse) && (!policy.Restricted || anyIn(policy.HostFor))
}

// hostingOffer is what the directory says of this community peer.
func (p *Peer) hostingOffer() mesh.Policy {
	policy := p.home.Settings.Get().Policy
	offer := mesh.Policy{Hosting: mesh.HostAnyone, Room: -1}
	switch {
	case policy.Restricted && len(policy.HostFor) == 0:
		offer.Hosting = mesh.HostNobody
	case policy.Restricted:
		offer.Hosting = mesh.HostListed
	}
	if policy.Quota > 0 {
		offer.Room = max(0, policy.Quota-p.store.Size())
	}
	return offer
}
