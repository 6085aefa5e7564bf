package vault

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/bubble"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

// pipe is one end of an in-memory connection.
type pipe struct {
	peer     identity.DeviceID
	in, out  chan []byte
	closed   chan struct{}
	once     *sync.Once
	received atomic.Uint64
	// from is the member that dialled, at its own end.
	from *member
}

func (p *pipe) Peer() identity.DeviceID { return p.peer }
func (p *pipe) Received() uint64        { return p.received.Load() }
func (p *pipe) Close() error            { p.once.Do(func() { close(p.closed) }); return nil }

func (p *pipe) ReadFrame() ([]byte, error) {
	select {
	case frame := <-p.in:
		p.received.Add(uint64(len(frame)))
		return frame, nil
	case <-p.closed:
		return nil, io.EOF
	}
}

func (p *pipe) WriteFrames(frames [][][]byte) error {
	if p.from != nil && p.from.lag.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	for _, pieces := range frames {
		frame := bytes.Join(pieces, nil)
		if p.from != nil && p.from.dropsAt.Load() != nil && bytes.Contains(frame, *p.from.dropsAt.Load()) {
			time.Sleep(time.Second)
			p.from.setOffline(true)
			return io.ErrClosedPipe
		}
		select {
		case p.out <- frame:
		case <-p.closed:
			return io.ErrClosedPipe
		}
	}
	return nil
}

// newsroom is one space with a host and an owner, on real Nodes.
type newsroom struct {
	t            testing.TB
	host, owner  *member
	root, public Scope
	// disk, if set, gives each member a real folder.
	disk bool

	mu      sync.Mutex
	members map[identity.DeviceID]*member
}

// member is one running device.
type member struct {
	*Vault
	room     *newsroom
	recovery *identity.Recovery
	device   *identity.Device
	fs       store.FS
	dir      string
	exports  string
	stop     func()
	// mute starts it without the background work, so that it supplies no keys.
	mute bool
	// dropsAt, if set, takes it offline just before it would send those bytes.
	dropsAt atomic.Pointer[[]byte]
	// lag makes each of its writes to a connection take a moment.
	lag atomic.Bool

	// The room's lock guards these.
	live    *replicate.Node
	offline bool
	pipes   []*pipe
	events  []Event
	onEvent func(Event)
}

// story runs a test in virtual time.
func story(t *testing.T, test func(*testing.T, *newsroom)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { test(t, newNewsroom(t, false)) })
}

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (r *newsroom) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func newNewsroom(t testing.TB, disk bool) *newsroom {
	r := &newsroom{t: t, disk: disk, members: map[identity.DeviceID]*member{}}
	r.host = r.newMember(identity.NewRecovery())
	r.host.start()
	r.owner = r.person()
	genesis := ok(authority.Genesis(r.owner.device, nil, identity.NewSeed()))
	space := genesis.Space()
	r.root, r.public = Scope{space, space.Root()}, Scope{space, space.Public()}
	r.check(r.owner.node.AddRecords([]*authority.Record{genesis}))
	r.owner.grantCard(r.host.device.Card(), r.root, authority.Hold)
	return r
}

func (r *newsroom) newMember(recovery *identity.Recovery) *member {
	m := &member{room: r, recovery: recovery, device: identity.NewDevice(recovery), fs: crashfs.New(1), dir: "store", exports: r.t.TempDir()}
	if r.disk {
		m.fs, m.dir = store.OS, r.t.TempDir()
	}
	r.t.Cleanup(func() { m.stop() })
	return m
}

func (r *newsroom) person() *member {
	m := r.newMember(identity.NewRecovery())
	m.start()
	return m
}

// hire grants a new person a level on the space, and waits for them to catch up.
func (r *newsroom) hire(level authority.Level) *member {
	m := r.person()
	r.owner.grant(m, r.root, level)
	r.settle()
	return m
}

// settle lets everything happen that is going to.
func (*newsroom) settle() { time.Sleep(30 * time.Second) }

func (m *member) start() {
	r := m.room
	disk := ok(store.Open(m.fs, m.dir))
	var v *Vault
	node := ok(replicate.Open(replicate.Config{
		Device: m.device, Store: disk, Community: m == r.host, HostsOnly: true,
		Dial: m.dial, Observe: func(e replicate.Event) { v.Handle(e) },
	}))
	v = New(Config{Device: m.device, Node: node, ExportDir: m.exports, Observe: func(e Event) {
		r.mu.Lock()
		hook := m.onEvent
		if hook == nil {
			m.events = append(m.events, e)
		}
		r.mu.Unlock()
		if hook != nil {
			hook(e)
		}
	}})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { node.Run(ctx) })
	if !m.mute {
		running.Go(func() { v.Run(ctx) })
	}
	m.Vault, m.stop = v, sync.OnceFunc(func() { cancel(); running.Wait(); r.check(disk.Close()) })
	r.mu.Lock()
	defer r.mu.Unlock()
	m.live, r.members[m.device.ID()] = node, m
}

func (m *member) restart() { m.stop(); m.start() }

func (m *member) dial(_ context.Context, _ authority.SpaceID, to identity.DeviceID) (*gate.Port, error) {
	m.room.mu.Lock()
	defer m.room.mu.Unlock()
	other := m.room.members[to]
	if other == nil || m.offline || other.offline {
		return nil, errors.New("unreachable")
	}
	near := &pipe{from: m, peer: to, in: make(chan []byte, 64), out: make(chan []byte, 64), closed: make(chan struct{}), once: new(sync.Once)}
	far := &pipe{peer: m.device.ID(), in: near.out, out: near.in, closed: near.closed, once: near.once}
	m.pipes, other.pipes = append(m.pipes, near), append(other.pipes, far)
	go other.live.Serve(gate.NewPort(far))
	return gate.NewPort(near), nil
}

func (m *member) setOffline(offline bool) {
	m.room.mu.Lock()
	defer m.room.mu.Unlock()
	if m.offline = offline; offline {
		for _, p := range m.pipes {
			_ = p.Close()
		}
	}
}

// record adds the records that build makes from this device's graph.
func (m *member) record(build func(*authority.Graph) ([]*authority.Record, error)) []*authority.Record {
	var records []*authority.Record
	var err error
	m.room.check(m.node.Graph(m.room.root.Space, func(g *authority.Graph) { records, err = build(g) }))
	m.room.check(err)
	m.room.check(m.node.AddRecords(records))
	return records
}

func (m *member) grantCard(card identity.Card, on Scope, level authority.Level) {
	m.record(func(g *authority.Graph) ([]*authority.Record, error) {
		_, all, err := g.GrantCard(m.device, card, authority.Terms{Scope: on.ID, Level: level})
		return all, err
	})
}

func (m *member) join() {
	m.room.check(m.node.Join(m.room.root.Space, []identity.DeviceID{m.room.host.me}))
}

func (m *member) grant(to *member, on Scope, level authority.Level) {
	m.grantCard(to.device.Card(), on, level)
	m.room.check(m.Supply(on.Space, []identity.DeviceID{to.me}))
	to.join()
}

// cut removes a person without making new keys.
func (m *member) cut(who identity.PersonID, from Scope) {
	m.record(func(g *authority.Graph) ([]*authority.Record, error) {
		return g.Remove(m.device, authority.Audience{Person: who}, from.ID, false)
	})
}

func (m *member) revoke(who *member, from Scope) {
	m.cut(who.device.Person(), from)
	m.room.check(m.Rekey(from.Space))
}

func (m *member) group() Scope {
	records := m.record(func(g *authority.Graph) ([]*authority.Record, error) {
		record, err := g.Group(m.device, m.room.root.ID, identity.NewSeed())
		return []*authority.Record{record}, err
	})
	return Scope{m.room.root.Space, authority.ScopeID(records[0].ID())}
}

func (m *member) put(in Scope, path, text string) Entry {
	m.room.t.Helper()
	entry, err := m.Put(context.Background(), in, Write{Path: path}, strings.NewReader(text))
	m.room.check(err)
	return entry
}

func (m *member) read(in Scope, path string) (string, error) {
	entry, err := m.Lookup(in, path)
	if err != nil {
		return "", err
	}
	r, err := m.Open(in, entry.Resource, entry.Version)
	if err != nil {
		return "", err
	}
	text, err := io.ReadAll(r)
	return string(text), err
}

func (m *member) expect(in Scope, path, want string) {
	m.room.t.Helper()
	if got, err := m.read(in, path); err != nil || got != want {
		m.room.t.Fatalf("%s reads %.40q, %v; want %.40q", path, got, err, want)
	}
}

func (m *member) paths(in Scope) (paths []string) {
	all := ok(m.List(in)).Entries
	for i := range all {
		paths, all[i].Parents = append(paths, all[i].Path), nil
	}
	// Whatever a test has done to a scope, listing by prefix must agree with the whole list.
	for _, path := range paths[:min(len(paths), 8)] {
		for _, prefix := range []string{"", path[:1], path} {
			got := ok(m.ListUnder(in, prefix)).Entries
			for i := range got {
				got[i].Parents = nil
			}
			want := slices.DeleteFunc(slices.Clone(all), func(e Entry) bool { return !strings.HasPrefix(e.Path, prefix) })
			if !reflect.DeepEqual(got, want) {
				m.room.t.Errorf("under %q: got %+v, want %+v", prefix, got, want)
			}
		}
	}
	return paths
}

func (m *member) saw(match func(Event) bool) []Event {
	m.room.mu.Lock()
	defer m.room.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(m.events), func(e Event) bool { return !match(e) })
}

func (m *member) sawReadable(version item.ID) int {
	return len(m.saw(func(e Event) bool { return e.Kind == Readable && e.Version == version }))
}

func (m *member) count(in Scope, kind item.Kind) int {
	return len(m.node.Reader.Items(in.Space, in.ID, kind))
}

func (m *member) epochOf(e Entry) item.ID {
	return ok(m.node.Reader.Item(e.Scope.Space, e.Version)).Epoch
}

// forge publishes an item that the vault would not.
func (m *member) forge(in Scope, kind item.Kind, fill func(*item.Body)) *item.Item {
	return ok(ok(m.scope(in)).publish(kind, nil, false, func(body *item.Body) error { fill(body); return nil }))
}

func noise(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}
