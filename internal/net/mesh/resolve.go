package mesh

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline/internal/base/await"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// ErrNoAddress reports a key that belongs to no known community peer.
var ErrNoAddress = errors.New("no address is known for that peer")

// Directory returns the known community peers, in order of key.
func (m *Mesh) Directory() []Entry {
	now, listings := time.Now(), m.directory.view().listings
	entries, signed, givenUp := make([]Entry, len(listings)), m.expulsions.all(), m.writeOffs.signers()
	for i := range listings {
		l := &listings[i]
		entries[i] = Entry{
			Key: l.key(), Address: l.Advert.Address, Bridge: l.Advert.Bridge, Hosting: l.Advert.Hosting, Full: l.Advert.Full,
			Name: l.Advert.About.Name, Contact: l.Advert.About.Contact, Free: l.Advert.About.Free,
			Provider: l.provider(), Down: l.down(), DownFor: l.downFor(now), Against: against(signed, l.key()),
		}
		entries[i].Expelled = entries[i].Against >= ExpelQuorum
		if l.down() {
			by := len(givenUp[l.mark()])
			entries[i].GivenUpBy, entries[i].WrittenOff = by, by >= ExpelQuorum
		}
	}
	return entries
}

// AddSeed remembers a community peer until the Mesh ends, whether or not the directory lists it.
// A seed without a usable address is ignored.
func (m *Mesh) AddSeed(seed Seed) {
	if checkAddress(seed.Address) == nil {
		m.seeds.add(seed)
	}
}

// Address returns where a community peer listens, without asking the network.
func (m *Mesh) Address(key identity.DeviceID) (string, bool) {
	if l := m.directory.view().find(key); l != nil {
		return l.Advert.Address, true
	}
	if m.guests != nil {
		if address, known := m.guests.address(key); known {
			return address, true
		}
	}
	return m.seeds.address(key)
}

// Dial opens a sync connection to a community peer. If the key is unknown or its address fails, it
// asks for news of the directory once, so that a peer that is new or has moved is found.
func (m *Mesh) Dial(ctx context.Context, key identity.DeviceID) (c *wire.Conn, err error) {
	err = ErrNoAddress
	var tried []string
	try := func(address string, known bool) bool {
		if !known || slices.Contains(tried, address) {
			return false
		}
		tried = append(tried, address)
		if m.config.BeforeSync != nil {
			if err = m.config.BeforeSync(ctx, key); err != nil {
				return false
			}
		}
		c, _, err = m.dialAsDevice(ctx, Seed{Key: key, Address: address}, wire.Sync)
		return err == nil
	}
	if !try(m.Address(key)) && !try(m.seeds.address(key)) {
		m.refresh(ctx)
		try(m.Address(key))
	}
	return c, err
}

// refresher lets many callers share one request for news of the directory.
type refresher struct {
	mu      sync.Mutex
	started time.Time
	done    chan struct{}
}

// refresh brings the directory up to date, unless that was just done. It waits only briefly.
func (m *Mesh) refresh(ctx context.Context) {
	patience := 2 * m.timing.hedge
	r := &m.refresher
	r.mu.Lock()
	if time.Since(r.started) > patience {
		done := make(chan struct{})
		r.started, r.done = time.Now(), done
		m.tasks.start(func(ctx context.Context) {
			defer close(done)
			m.fetchNews(ctx)
		})
	}
	done := r.done
	r.mu.Unlock()
	await.Bell(done).Wait(ctx, patience)
}

func (m *Mesh) fetchNews(ctx context.Context) {
	if m.gossiper != nil {
		if peer := m.gossiper.live(); peer != nil {
			m.gossiper.round(ctx, peer)
		}
	} else if l := m.resident.current(); l != nil && l.ping(ctx) == nil {
		_ = l.followDirectory(ctx) // a failure closes the link, and the next one catches up
	}
}

// copyDirectory brings a device's copy up to date from one peer, and returns that peer's digest.
func (m *Mesh) copyDirectory(ctx context.Context, call caller) (digest, error) {
	r, err := call(ctx, &request{Compare: &comparison{Detail: outline, Buckets: m.directory.view().buckets[outline]}})
	if err != nil {
		return 0, err
	}
	if len(r.Listings) > maxListings {
		return 0, errProtocol
	}
	return r.Digest, m.directory.follow(r.Buckets, flipAges(r.Listings))
}

// bootstrap gives a device the directory of any seed that answers, or of a few other known peers.
func (m *Mesh) bootstrap(ctx context.Context) error {
	const others = 3
	peers := m.seeds.all()
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	if listings := m.directory.view().listings; len(listings) > homeWindow {
		for _, i := range rand.Perm(len(listings))[:others] {
			peers = append(peers, listings[i].seed())
		}
	}
	_, err := canvass[digest]{
		peers: peers[:min(len(peers), homeWindow)],
		width: 1,
		try: func(ctx context.Context, peer Seed) (digest, error) {
			if err := m.resident.awaitDial(ctx); err != nil {
				return 0, err
			}
			c, err := m.dialAnonymous(ctx, peer)
			if err != nil {
				return 0, err
			}
			defer c.Close()
			m.pin(peer, c.Peer())
			return m.copyDirectory(ctx, m.over(c))
		},
	}.run(ctx, m.timing.hedge)
	return err
}

// awaitDirectory gives a device that has only just started the time to fetch its first directory.
func (m *Mesh) awaitDirectory(ctx context.Context) {
	if len(m.seeds.all()) > 0 {
		await.Bell(m.listed).Wait(ctx, m.attempt())
	}
}
