package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/identity"
)

// hotRounds is how many quick rounds follow each piece of news. They miss a given peer with a
// chance of about e to the minus that, and then its own next round fetches the news.
const hotRounds = 10

// gossiper keeps a community peer's directory in step with the others'. Each round compares
// directories with one random peer, which doubles as the check that the peer is alive. Rounds are
// quick while there is news and slow otherwise, so an idle peer's traffic does not depend on the
// size of the network.
type gossiper struct {
	mesh     *Mesh
	heat     atomic.Int32 // quick rounds still to do
	news     await.Bell
	doubting atomic.Bool // a peer that failed a round is being given more chances

	mu      sync.Mutex
	own     advert
	refuted time.Time
	// forAnyoneSince is when the advert began to say that.
	forAnyoneSince time.Time
}

func newGossiper(m *Mesh, address string) *gossiper {
	g := &gossiper{mesh: m, news: await.NewBell()}
	g.own = advert{Key: m.config.Device.ID(), Boot: rand.Uint32(), Address: address, Bridge: m.config.Bridge.Address}
	if old := m.directory.view().find(g.own.Key); old != nil {
		g.own.Serial = old.Advert.Serial
	}
	return g
}

// MoveTo lists a community peer at a new address.
func (m *Mesh) MoveTo(address string) {
	m.gossiper.mu.Lock()
	m.gossiper.own.Address = address
	m.gossiper.mu.Unlock()
	m.pool.trim(0) // They were made from the old one.
	m.gossiper.advertise()
}

// advertise signs a new advert if the policy or the address has changed, or if this run has signed none.
func (g *gossiper) advertise() {
	policy, mint := g.mesh.policy(), g.mesh.minter.key()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.own.Hosting, g.own.Full, g.own.Provider = policy.Hosting, policy.full(), policy.Provider
	if policy.ForAnyone && !g.own.About.ForAnyone {
		g.forAnyoneSince = time.Now()
	}
	g.own.About = g.own.About.following(policy, mint)
	if listed := g.mesh.directory.view().find(g.own.Key); listed == nil || listed.Advert != g.own {
		g.sign(g.own.Serial)
	}
}

// sign lists an advert that beats a serial.
func (g *gossiper) sign(beat uint64) {
	g.own.Serial = nextSerial(beat)
	g.mesh.directory.setOwn(signAdvert(g.mesh.config.Device, g.own))
}

// hear merges gossip, and answers any that calls this peer dead or outranks its advert.
func (g *gossiper) hear(heard []listing) error {
	if len(heard) > maxListings {
		return errProtocol
	}
	self := g.mesh.config.Device.ID()
	isOwn := func(l listing) bool { return l.key() == self }
	if i := slices.IndexFunc(heard, isOwn); i >= 0 {
		g.refute(&heard[i])
	}
	heard = slices.DeleteFunc(slices.Clone(heard), isOwn)
	g.mesh.expulsions.strike(heard)
	return g.mesh.directory.merge(heard)
}

// refute is paced, so that two machines run with one key cannot flood the network with their quarrel.
func (g *gossiper) refute(rumour *listing) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !rumour.supersedes(g.mesh.directory.view().find(g.own.Key)) || !rumour.signed() {
		return
	}
	if time.Since(g.refuted) < g.mesh.timing.settle {
		g.warm()
		return
	}
	g.refuted = time.Now()
	g.sign(rumour.Advert.Serial)
}

func (g *gossiper) warm() {
	if g.heat.Swap(hotRounds) <= 0 {
		g.news.Ring()
	}
}

// spread runs rounds with live peers.
func (g *gossiper) spread(ctx context.Context) {
	m := g.mesh
	for {
		started := time.Now()
		if peer := g.live(); peer != nil {
			g.round(ctx, peer)
		}
		if g.heat.Load() > 0 {
			g.heat.Add(-1)
			// Resting as long as the round took makes an overloaded network slow its own gossip.
			if await.Sleep(ctx, jitter(max(m.timing.hotGossip, min(time.Since(started), m.timing.retry)))) != nil {
				return
			}
			continue
		}
		if !g.news.Wait(ctx, jitter(m.timing.idleGossip)) {
			return
		}
	}
}

// search tries the peers that are down, and those that the operator named and that are not listed. It is how a peer joins,
// and how the sides of a partition find each other again.
func (g *gossiper) search(ctx context.Context) {
	m := g.mesh
	pause := backoff{ceiling: m.timing.retry}
	for {
		if seed, ok := pick(append(m.unlistedBootstrap(), m.roster.awaited()...)); ok {
			m.tasks.start(func(ctx context.Context) { g.join(ctx, seed) })
		}
		down := m.directory.view().filter(func(l *listing) bool { return l.down() && !m.expulsions.expelled(l.key()) })
		if recent := slices.DeleteFunc(slices.Clone(down), func(l listing) bool { return l.Gone }); len(recent) > 0 && rand.N(2) == 0 {
			down = recent
		}
		if peer, ok := pick(down); ok {
			m.tasks.start(func(ctx context.Context) { _ = g.exchange(ctx, peer.seed()) }) // failure is expected
		}
		if !m.seeds.added.Wait(ctx, min(pause.next(), jitter(m.timing.retry))) {
			return
		}
		g.advertise()
		m.directory.age(time.Now(), m.timing.goneAfter)
		m.pool.trim(poolSize)
	}
}

func (g *gossiper) join(ctx context.Context, seed Seed) {
	if seed.Key == (identity.DeviceID{}) {
		_, key, err := g.mesh.ask(ctx, seed, &request{Ping: new(outline)})
		if err != nil {
			return
		}
		g.mesh.pin(seed, key)
		seed.Key = key
	}
	if seed.Key != g.mesh.config.Device.ID() {
		if err := g.exchange(ctx, seed); err != nil {
			g.mesh.log.Debug("a bootstrap peer did not answer", "error", err)
		}
	}
}

func pick[T any](from []T) (chosen T, ok bool) {
	if len(from) == 0 {
		return chosen, false
	}
	return from[rand.N(len(from))], true
}

// live returns a random other peer that is thought to be up, or nil.
func (g *gossiper) live() *listing {
	listings := g.mesh.directory.view().listings
	for _, i := range rand.Perm(len(listings)) {
		if l := &listings[i]; !l.down() && l.key() != g.mesh.config.Device.ID() {
			return l
		}
	}
	return nil
}

// round compares directories with a peer.
func (g *gossiper) round(ctx context.Context, peer *listing) {
	if g.exchange(ctx, peer.seed()) != nil && g.doubting.CompareAndSwap(false, true) {
		g.mesh.tasks.start(func(ctx context.Context) {
			defer g.doubting.Store(false)
			g.doubt(ctx, peer)
		})
	}
}

// doubt reports a peer down if it goes on failing for a whole idle interval. A false report costs
// every peer two rumours and a signature check, and overload causes false reports, so a peer doubts
// one other at a time: otherwise the reports would keep the overload going.
func (g *gossiper) doubt(ctx context.Context, peer *listing) {
	for range 2 {
		if await.Sleep(ctx, g.mesh.timing.idleGossip/2) != nil {
			return
		}
		if _, err := g.mesh.pool.to(peer.seed())(ctx, &request{Ping: new(complete)}); err == nil || ctx.Err() != nil {
			return
		}
	}
	g.mesh.directory.markDown(peer)
}

// exchange leaves both directories with the best of each.
func (g *gossiper) exchange(ctx context.Context, peer Seed) error {
	err := g.compare(ctx, peer)
	if err == nil {
		g.mesh.vouchers.collect(ctx, peer)
	}
	return err
}

func (g *gossiper) compareSignatures(ctx context.Context, peer identity.DeviceID, call caller, r *reply) {
	g.mesh.expulsions.compare(ctx, call, r.Expulsions)
	g.mesh.writeOffs.compare(ctx, call, r.WriteOffs)
	g.mesh.members.gossip(ctx, peer, call, r.MemberList)
}

func (g *gossiper) compare(ctx context.Context, peer Seed) error {
	call, directory := g.mesh.pool.to(peer), g.mesh.directory
	if g.heat.Load() <= 0 {
		r, err := call(ctx, &request{Ping: new(complete)})
		if err != nil {
			return err
		}
		if g.compareSignatures(ctx, peer.Key, call, r); r.Digest == directory.view().digests[complete] {
			g.mesh.roster.turnedAway.Store(false)
			return nil
		}
	}
	r, err := call(ctx, &request{Compare: &comparison{Detail: complete, Buckets: directory.view().buckets[complete]}})
	if err != nil {
		return err
	}
	if g.compareSignatures(ctx, peer.Key, call, r); r.Buckets == 0 {
		g.mesh.roster.turnedAway.Store(false)
		return nil
	}
	if err := g.hear(flipAges(r.Listings)); err != nil {
		return err
	}
	theirs := &view{listings: r.Listings}
	lacking := directory.view().filter(func(l *listing) bool {
		old := theirs.find(l.key())
		return r.Buckets.covers(l) && (old == nil || l.supersedes(old))
	})
	if len(lacking) == 0 {
		return nil
	}
	r, err = call(ctx, &request{Tell: flipAges(lacking), Voucher: g.mesh.vouchers.of(peer.Key)})
	if g.mesh.roster.turnedAway.Store(errors.Is(err, errPolicy)); refused(err) {
		return nil // It is alive.
	} else if err != nil {
		return err
	}
	return g.hear(flipAges(r.Listings))
}
