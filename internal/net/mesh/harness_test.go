package mesh

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/ui/cluster"
)

var quick = timing{
	attempt:    time.Second,
	hedge:      150 * time.Millisecond,
	retry:      200 * time.Millisecond,
	hotGossip:  30 * time.Millisecond,
	idleGossip: 300 * time.Millisecond,
	ping:       300 * time.Millisecond,
	settle:     20 * time.Millisecond,
	goneAfter:  time.Hour,
	sweep:      time.Hour,
}

// steady is for tests in which no link falls silent. They make single requests, which must not time out on a busy machine.
var steady = func() timing {
	t := quick
	t.attempt = patience
	return t
}()

// world is a network of real peers on loopback, whose links can be cut.
type world struct {
	t      testing.TB
	timing timing
	rtt    time.Duration
	hosts  []*peer

	mu      sync.Mutex
	at      map[string]*peer
	blocked func(from, to *peer) bool
}

// peer is a Mesh that can be stopped, wiped and started, with a record of its callbacks.
type peer struct {
	*Mesh
	world  *world
	config Config
	listen string
	stop   func()

	mu      sync.Mutex
	notices []Notice
	list    map[string]string
	cards   int
	dials   int
}

// newWorld starts community peers that each know only the first, and waits until they agree.
func newWorld(t testing.TB, hosts int, timing timing) *world {
	w := &world{t: t, timing: timing, at: map[string]*peer{}}
	for range hosts {
		w.host()
	}
	w.converge()
	return w
}

func (w *world) host(options ...func(*Config)) *peer {
	p := w.peer(newDevice(), options...)
	p.config.Role, p.listen = RoleCommunity, must(cluster.FreeAddress())(w.t) // It may restart on that port.
	w.hosts = append(w.hosts, p)
	return p.start()
}

// device starts a device and waits until it is ready.
func (w *world) device(d *identity.Device, options ...func(*Config)) *peer {
	return w.peer(d, options...).start().ready()
}

func newDevice() *identity.Device { return identity.NewDevice(identity.NewRecovery()) }

func (w *world) peer(d *identity.Device, options ...func(*Config)) *peer {
	home := w.t.TempDir()
	p := &peer{world: w, stop: func() {}, list: map[string]string{}}
	p.config = Config{
		Device: d, Dir: filepath.Join(home, "store"), OutboxDir: filepath.Join(home, "outbox"), timing: w.timing,
		OnSync: func(c *wire.Conn) { // says who is calling, and echoes
			caller := c.Peer()
			for frame := caller[:]; frame != nil && c.WriteFrame(frame) == nil; {
				frame, _ = c.ReadFrame()
			}
		},
		OnNotice: func(n Notice) error { p.record(func() { p.notices = append(p.notices, n) }); return nil },
		OnCard:   func(identity.Card) { p.record(func() { p.cards++ }) },
		OnList: func(key string, value []byte) {
			p.record(func() {
				if p.list[key] = string(value); value == nil {
					delete(p.list, key)
				}
			})
		},
	}
	if len(w.hosts) > 0 {
		p.config.Bootstrap = []Seed{w.hosts[0].seed()}
	}
	for _, option := range options {
		option(&p.config)
	}
	w.t.Cleanup(func() { p.stop() })
	return p
}

func (p *peer) record(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *peer) id() identity.DeviceID { return p.config.Device.ID() }
func (p *peer) seed() Seed            { return Seed{Key: p.id(), Address: p.listen} }

func (p *peer) start() *peer {
	t := p.world.t
	config := p.config
	config.Endpoint = must(wire.New(wire.Config{Device: config.Device, Network: network{from: p}}))(t)
	if p.listen != "" {
		config.Listener = must(config.Endpoint.Listen(p.listen))(t)
		p.listen = config.Listener.Addr().String()
		p.world.mu.Lock()
		p.world.at[p.listen] = p
		p.world.mu.Unlock()
	}
	m := must(Open(config))(t)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- m.Run(ctx) }()
	p.Mesh, p.stop = m, sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return p
}

func (p *peer) ready() *peer {
	ctx, cancel := context.WithTimeout(p.world.t.Context(), patience)
	defer cancel()
	ok(p.world.t, p.Ready(ctx))
	return p
}

// wipe stops the peer and deletes everything that can be fetched again.
func (p *peer) wipe() *peer {
	p.stop()
	ok(p.world.t, os.RemoveAll(p.config.Dir))
	p.notices, p.list = nil, map[string]string{}
	return p
}

func (p *peer) traffic() uint64 {
	stats := p.Mesh.config.Endpoint.Stats()
	return stats.Sent + stats.Received
}

// got counts the notices received with this payload.
func (p *peer) got(payload string) (n int) {
	p.record(func() {
		for _, notice := range p.notices {
			if string(notice.Payload) == payload {
				n++
			}
		}
	})
	return n
}

func (p *peer) told(key string) (value string) {
	p.record(func() { value = p.list[key] })
	return value
}

// holds counts the parcels of a kind in a person's mailbox on this host.
func (p *peer) holds(person identity.PersonID, kind parcelKind) int {
	p.office.mu.Lock()
	defer p.office.mu.Unlock()
	b := p.office.boxes[person]
	if b == nil {
		return 0
	}
	return len(slices.DeleteFunc(b.parcels(), func(s *stored) bool { return s.kind != kind }))
}

// ranked returns the hosts in the order that they have for a person's mail.
func (w *world) ranked(person identity.PersonID) (hosts []*peer) {
	for _, seed := range w.hosts[0].directory.view().window(person) {
		hosts = append(hosts, w.hosts[slices.IndexFunc(w.hosts, func(h *peer) bool { return h.id() == seed.Key })])
	}
	return hosts
}

func (w *world) awaitHomes(person identity.PersonID, kind parcelKind, n int) {
	w.t.Helper()
	eventually(w.t, "every home peer has the parcels", func() bool {
		homes, count := w.ranked(person), min(homeCount, len(w.hosts))
		return len(homes) >= count && all(homes[:count], func(h *peer) bool { return h.holds(person, kind) == n })
	})
}

func (w *world) converge() {
	w.t.Helper()
	eventually(w.t, "directories agree", func() bool {
		return all(w.hosts, func(h *peer) bool {
			return h.Status().Live == len(w.hosts) && h.directory.view().digests == w.hosts[0].directory.view().digests
		})
	})
}

// block holds back the bytes that go from one peer to another, with connections left open.
func (w *world) block(rule func(from, to *peer) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.blocked = rule
}

func (w *world) partition(side ...*peer) {
	w.block(func(from, to *peer) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

// pass waits until bytes may flow, and reports false if done closes first.
func (w *world) pass(done <-chan struct{}, from, to *peer) bool {
	for {
		w.mu.Lock()
		blocked := w.blocked != nil && w.blocked(from, to)
		w.mu.Unlock()
		if !blocked {
			return true
		}
		select {
		case <-done:
			return false
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// network applies the world's rules on the dialling side of each connection.
type network struct {
	wire.TCP
	from *peer
}

func (n network) Dial(ctx context.Context, addr string) (net.Conn, error) {
	w := n.from.world
	n.from.record(func() { n.from.dials++ })
	w.mu.Lock()
	to, rtt := w.at[addr], w.rtt
	w.mu.Unlock()
	if to == nil { // tests reach only the peers that they started
		return nil, net.ErrClosed
	}
	if !w.pass(ctx.Done(), n.from, to) || !w.pass(ctx.Done(), to, n.from) {
		return nil, ctx.Err()
	}
	time.Sleep(rtt)
	c, err := n.TCP.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	closed, cancel := context.WithCancel(context.Background())
	return &cable{Conn: c, from: n.from, to: to, delay: rtt / 2, closed: closed.Done(), cancel: cancel}, nil
}

type cable struct {
	net.Conn
	from, to *peer
	delay    time.Duration
	closed   <-chan struct{}
	cancel   func()
}

func (c *cable) Write(p []byte) (int, error) {
	if !c.from.world.pass(c.closed, c.from, c.to) {
		return 0, net.ErrClosed
	}
	time.Sleep(c.delay)
	return c.Conn.Write(p)
}

func (c *cable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if !c.from.world.pass(c.closed, c.to, c.from) {
		return 0, net.ErrClosed
	}
	time.Sleep(c.delay)
	return n, err
}

func (c *cable) Close() error {
	c.cancel()
	return c.Conn.Close()
}

const patience = 30 * time.Second

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting until", what)
		}
	}
}

func all[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		ok(t, err)
		return value
	}
}
