package mesh

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"harborline/internal/identity"
)

// ErrNoHosts reports that no community peer agreed to host a space.
var ErrNoHosts = errors.New("no community peer agreed to host the space")

const (
	minHosts = 3
	// safeHosts outlast a second loss during a repair, which a network of largeNetwork peers or more must expect.
	safeHosts    = 5
	largeNetwork = 20
	// OwnerPool is how many hosts share the spaces of one owner.
	OwnerPool = 6
	// spareHosts is how many more than were wanted are asked before giving up.
	spareHosts = 16
)

// HostCount returns how many hosts a space should have in a network of so many community peers.
// Its size and its traffic play no part: relays carry those.
func HostCount(peers int) int {
	if peers >= largeNetwork {
		return safeHosts
	}
	return minHosts
}

// RankHosts returns the peers that may take a space, best first. It leaves out those that are down,
// full or closed, and puts last those that host only for a list.
//
// The ranking follows the owner and not the space, because the people of one newsroom share many
// spaces and should share few connections. Only the order of the owner's first few hosts depends on
// salt, which spreads one owner's spaces among them. Those few, and the first three of them, are [Spread] over providers.
func RankHosts(entries []Entry, owner identity.PersonID, salt [32]byte) []Entry {
	byOwner, bySpace := subjectOf("harborline hosts", owner), subjectOf("harborline space", salt)
	offering := func(h Hosting) []Entry {
		ranked := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return e.Down || e.Full || e.Hosting != h })
		slices.SortFunc(ranked, func(a, b Entry) int { return byOwner.compare(a.Key, b.Key) })
		return ranked
	}
	open := offering(HostAnyone)
	pool, providerOf := open[:min(len(open), OwnerPool)], func(e Entry) Provider { return e.Provider }
	Spread(open, providerOf)
	slices.SortFunc(pool, func(a, b Entry) int { return bySpace.compare(a.Key, b.Key) })
	Spread(pool, providerOf)
	return append(open, offering(HostListed)...)
}

// ProposeHosts asks the best-ranked peers whether they would host a space of these owners, and
// returns the cards of up to n that said yes. So a peer that has just died is never proposed.
func (m *Mesh) ProposeHosts(ctx context.Context, owners []identity.PersonID, salt [32]byte, n int, exclude []identity.DeviceID) ([]identity.Card, error) {
	return m.propose(ctx, owners, salt, n, exclude, func() []Seed { return m.candidates(owners[0], salt) })
}

// Willing asks some peers in turn whether they would host a space of these owners, and returns the cards of the first n that say yes.
func (m *Mesh) Willing(ctx context.Context, peers []Entry, owners []identity.PersonID, n int) []identity.Card {
	seeds := make([]Seed, len(peers))
	for i, e := range peers {
		seeds[i] = Seed{Key: e.Key, Address: e.Address}
	}
	cards, _ := m.askToHost(ctx, seeds, owners, nil, n) // none is an answer too
	return cards
}

func (m *Mesh) propose(ctx context.Context, owners []identity.PersonID, space [32]byte, n int, exclude []identity.DeviceID, ranked func() []Seed) ([]identity.Card, error) {
	if len(owners) == 0 || len(owners) > maxOwners || n < 1 {
		return nil, fmt.Errorf("hosts are proposed for 1 to %d owners, and at least one at a time", maxOwners)
	}
	m.awaitDirectory(ctx)
	m.refresh(ctx)
	peers := slices.DeleteFunc(ranked(), func(s Seed) bool { return slices.Contains(exclude, s.Key) })
	var shown *credentials
	if len(peers) > 0 {
		shown = m.credentialsFor(ctx, space)
	}
	return m.askToHost(ctx, peers, owners, shown, n)
}

func (m *Mesh) askToHost(ctx context.Context, peers []Seed, owners []identity.PersonID, shown *credentials, n int) ([]identity.Card, error) {
	hedge := m.timing.hedge
	if m.config.Avoid != nil || len(m.shunned()) > 0 { // A peer further down may know the other identity, so only a failure lets it move up.
		hedge = math.MaxInt64
	}
	peers = peers[:min(len(peers), n+spareHosts)]
	offers, directory := make([]offer, len(peers)), m.directory.view()
	for rank, peer := range peers {
		offers[rank].rank = rank
		if l := directory.find(peer.Key); l != nil {
			offers[rank].provider = l.provider()
		}
	}
	best := func(made []*offer) []*offer {
		slices.SortFunc(made, func(a, b *offer) int { return a.rank - b.rank })
		return made[:min(n, len(made))]
	}
	made, err := canvass[*offer]{
		peers: peers,
		width: n,
		try: func(ctx context.Context, peer Seed) (o *offer, err error) {
			o = &offers[slices.Index(peers, peer)]
			o.card, err = m.hostCard(ctx, peer, owners, shown)
			o.failed.Store(err != nil)
			return o, err
		},
		enough: func(made []*offer) bool { return len(made) >= n && !worthWaiting(best(made), offers) },
	}.run(ctx, hedge)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoHosts, err)
	}
	var cards []identity.Card
	for _, o := range best(made) {
		cards = append(cards, o.card)
	}
	return cards, nil
}

// offer is a peer's answer to whether it would host a space, or the place for that.
type offer struct {
	rank     int
	provider Provider
	card     identity.Card
	failed   atomic.Bool
}

// worthWaiting reports whether a peer that has yet to answer outranks a chosen one, and would spread them over providers better.
func worthWaiting(chosen []*offer, all []offer) bool {
	var providers []Provider
	for _, o := range chosen {
		providers = append(providers, o.provider)
	}
	for _, o := range chosen {
		for rank := range o.rank {
			if slow := &all[rank]; !slices.Contains(chosen, slow) && !slow.failed.Load() && slow.provider.Count(providers)+1 < o.provider.Count(providers) {
				return true
			}
		}
	}
	return false
}

// candidates returns whom to ask, in order. A seed that hosts for a list comes first, being most
// likely the user's own newsroom's machine. Bootstrap peers that the directory lacks come last.
func (m *Mesh) candidates(owner identity.PersonID, salt [32]byte) []Seed {
	var own, others []Seed
	for _, e := range RankHosts(m.Directory(), owner, salt) {
		if _, seeded := m.seeds.address(e.Key); seeded && e.Hosting == HostListed {
			own = append(own, Seed{Key: e.Key, Address: e.Address})
		} else {
			others = append(others, Seed{Key: e.Key, Address: e.Address})
		}
	}
	peers := slices.Concat(own, others)
	for _, seed := range m.unlistedBootstrap() {
		if seed.Key != (identity.DeviceID{}) && !slices.ContainsFunc(peers, func(p Seed) bool { return p.Key == seed.Key }) {
			peers = append(peers, seed)
		}
	}
	if m.config.Avoid != nil {
		return m.config.Avoid().Farthest(peers)
	}
	return m.shunned().Farthest(peers)
}

// HostCard returns the card of a community peer, with the address at which it answered.
func (m *Mesh) HostCard(ctx context.Context, peer Seed) (identity.Card, error) {
	return m.hostCard(ctx, peer, nil, nil)
}

func (m *Mesh) hostCard(ctx context.Context, peer Seed, owners []identity.PersonID, shown *credentials) (_ identity.Card, err error) {
	var r *reply
	q, key := &request{Host: &hostQuery{Owners: owners}, Credentials: shown}, peer.Key
	if m.pool != nil && len(owners) > 0 && m.members.digestFor(outline) != 0 { // A host's word gets its space in.
		r, err = m.pool.to(peer)(ctx, q)
	} else {
		r, key, err = m.ask(ctx, peer, q)
	}
	if err != nil {
		return identity.Card{}, err
	}
	card, err := identity.UnmarshalCard(r.Card)
	if err != nil || len(card.Devices) != 1 || card.Devices[0].Device() != key {
		return identity.Card{}, errProtocol
	}
	card.Address = peer.Address
	return card, nil
}

// offerHosting is a community peer's answer to hostCard.
func (m *Mesh) offerHosting(asker identity.DeviceID, owners []identity.PersonID, shown *credentials) *reply {
	if len(owners) > 0 {
		switch policy := m.policy(); {
		case len(owners) > maxOwners, policy.Hosting == HostNobody, m.config.Admit != nil && !m.config.Admit(owners),
			policy.Hosting == HostAnyone && !policy.ForAnyone && !m.accepts(asker, owners, shown):
			return &reply{Refusal: errPolicy}
		case policy.full():
			return &reply{Refusal: errFull}
		}
	}
	return &reply{Card: m.config.Device.Card().Marshal()}
}
