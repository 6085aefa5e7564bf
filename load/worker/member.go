package worker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/peer"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/internal/ui/api"
	"harborline/load/check"
	"harborline/load/link"
	"harborline/load/measure"
	"harborline/load/plan"
)

// member is one of the worker's peers, through all its starts and stops.
type member struct {
	*worker
	id       plan.PeerID
	person   plan.PersonID
	sessions []plan.Span
	client   *client.Client

	lifeMu sync.Mutex
	life   *life         // nil while stopped
	up     chan struct{} // closed while running

	// lacks are the preloaded writes that have not arrived, until set-up ends.
	lacksMu sync.Mutex
	lacks   map[plan.WriteID]bool
}

// life is one stretch of a peer's running.
type life struct {
	peer     *peer.Peer
	server   *api.Server
	recorder *check.Recorder
	port     *link.Port
	// allowed is the bytes that the catch-up target allows for what has arrived.
	allowed atomic.Int64
	// ctx ends as the peer begins to stop.
	ctx      context.Context
	end      context.CancelFunc
	watching sync.WaitGroup
}

func (w *worker) newMember(id plan.PeerID) *member {
	m := &member{worker: w, id: id, person: plan.None, client: client.New(w.Home(id)), up: make(chan struct{})}
	if w.plan == nil {
		m.sessions = []plan.Span{{From: plan.SetUp, To: plan.Forever}}
		return m
	}
	m.person, m.sessions = w.plan.Peers[id].Person, w.plan.Peers[id].Sessions
	if w.began != plan.SetUp || w.Preloaded || w.plan.Absent(id) {
		return m
	}
	m.lacks = map[plan.WriteID]bool{}
	for scope, spans := range w.plan.Access(m.person) {
		for _, write := range w.plan.Scopes[scope].Writes {
			if spans[0].From != plan.SetUp || w.plan.Writes[write].Kind != plan.Preloaded {
				break
			}
			m.lacks[write] = true
		}
	}
	w.unloaded.Add(int64(len(m.lacks)))
	return m
}

func (m *member) device() *identity.Device { return m.keys.Device(m.id, m.person) }

// dueAt reports whether the plan has the peer on at time t.
func (m *member) dueAt(t time.Duration) bool {
	_, due := plan.Find(m.sessions, t)
	return due
}

// boot starts every peer in set-up, and after that those that are due.
func (m *member) boot(ctx context.Context) error {
	if m.began == plan.SetUp {
		return m.run(ctx)
	}
	if m.dueAt(m.began) {
		if err := m.run(ctx); err != nil {
			m.problem(m.id, "restart", err) // followSessions tries again
		}
	}
	return nil
}

func (m *member) leaveIfAbsent() error {
	if m.plan == nil || !m.plan.Absent(m.id) {
		return nil
	}
	return m.stop()
}

func (m *member) rest() error {
	if m.dueAt(plan.SetUp) {
		return nil
	}
	return m.stop()
}

// followSessions starts and stops the peer as planned. A failure, as on a full
// disk, is a finding and does not end the run.
func (m *member) followSessions(ctx context.Context) {
	for _, session := range m.sessions {
		if session.To <= m.began {
			continue
		}
		for at := session.From; m.sleepUntil(ctx, at) && at < session.To; at = m.now() + time.Second {
			err := m.run(ctx)
			if err == nil {
				break
			}
			m.problem(m.id, "return", err)
		}
		if !m.sleepUntil(ctx, session.To) {
			return
		}
		if err := m.stop(); err != nil {
			m.problem(m.id, "leave", err)
		}
		m.observed.Add(measure.Observation{Kind: measure.Stopped, Peer: m.id, ID: int32(session.To.Milliseconds()), At: m.now()})
	}
}

// current returns the peer's present life, or nil, and a channel that is closed while there is one.
func (m *member) current() (*life, <-chan struct{}) {
	m.lifeMu.Lock()
	defer m.lifeMu.Unlock()
	return m.life, m.up
}

// run starts the peer as `harborline serve` would, after making its home if there is none.
func (m *member) run(ctx context.Context) (err error) {
	if l, _ := m.current(); l != nil {
		return nil
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("start peer %d: %w", m.id, err)
		}
	}()
	budget := m.Workload.Budget(int(m.id))
	fresh, err := MakeHome(m.Home(m.id), m.keys, m.id, m.person, m.Workload.Settings(int(m.id)), m.Crashes)
	if err != nil {
		return err
	}
	l := &life{port: m.fabric.Port(int(m.id))}
	l.ctx, l.end = context.WithCancel(ctx)
	defer l.port.Open()
	l.recorder = m.journal.Start(m.device().ID(), check.Life{Community: m.plan == nil, Wiped: fresh && m.began != plan.SetUp, Light: budget > 0})
	m.observed.Add(measure.Observation{Kind: measure.Named, Peer: m.id, Other: measure.TagOf(m.device().ID())})
	l.peer, err = peer.Start(ctx, peer.Config{
		Home: m.Home(m.id), Listen: m.layout.Listen(m.id), Advertise: m.layout.Address(m.id), Peers: m.seeds(),
		Network: l.port, FS: l.recorder.FS(store.OS), Log: m.log.With("peer", m.id), ReplaceAfter: m.Workload.ReplaceAfter.Duration(),
		Tap:   func(to identity.DeviceID, frame [][]byte) { l.recorder.Tap(to, frame); m.traceSent(to, frame) },
		Audit: func(a replicate.Audit) { m.audit(l, a) },
	})
	if err != nil {
		return err
	}
	if err := m.takeUpList(l.peer); err != nil {
		l.port.Open()
		return errors.Join(err, l.peer.Close())
	}
	l.allowed.Store(0) // what was read from disk is no gain
	if l.server, err = api.Serve(l.peer); err != nil {
		l.port.Open()
		return errors.Join(err, l.peer.Close())
	}
	if m.plan != nil {
		events, err := m.client.Watch(ctx, client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}, Chunks: true})
		if err != nil {
			l.port.Open()
			return errors.Join(err, l.server.Close(), l.peer.Close())
		}
		l.watching.Go(func() { m.watch(ctx, l, events) })
	}
	m.online.Add(1)
	m.lifeMu.Lock()
	defer m.lifeMu.Unlock()
	m.life = l
	close(m.up)
	select {
	case m.started <- m:
	default:
	}
	return nil
}

// MakeHome makes a peer's home unless it has one. Its person is None for a community peer.
func MakeHome(home string, keys *plan.Keys, id plan.PeerID, person plan.PersonID, settings client.Settings, durable bool) (made bool, err error) {
	if _, err := os.Stat(home); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	name := fmt.Sprintf("%s-%d", check.Marker, person)
	if person == plan.None {
		name = fmt.Sprintf("community-%d", id)
	}
	_, err = peer.Init(home, peer.InitOptions{
		Name: name, Community: person == plan.None, OpenNetwork: true, Device: keys.Device(id, person),
		NoSync: !durable, Settings: settings,
	})
	if err != nil {
		return false, errors.Join(err, os.RemoveAll(home))
	}
	return true, nil
}

// seeds returns the cards of the community peers that this peer starts from.
// All community peers know the first, so their directories are sure to join up.
func (m *member) seeds() []string {
	r := rand.New(rand.NewPCG(uint64(m.Workload.Seed), uint64(m.id)))
	ids := r.Perm(m.Workload.CommunityPeers)
	if m.plan == nil {
		ids = slices.DeleteFunc(ids, func(id int) bool { return id == 0 || id == int(m.id) })
		if m.id != 0 {
			ids = append([]int{0}, ids...)
		}
	}
	var cards []string
	for _, id := range ids[:min(len(ids), seeds)] {
		cards = append(cards, m.keys.HostCard(plan.PeerID(id), m.layout).String())
	}
	return cards
}

func (m *member) audit(l *life, a replicate.Audit) {
	l.recorder.Audit(a)
	m.traceHeld(a)
	if a.Kind != replicate.AuditRecord {
		return
	}
	l.allowed.Add(int64(len(a.Record.Bytes())))
	if a.Record.Kind() != authority.KindRemove {
		return
	}
	if a.Record.Suspension() != nil {
		m.noteSuspension(a.Record)
	} else if cascade := slices.Index(m.Editors, a.Record.Person()); cascade >= 0 {
		m.observed.Add(measure.Observation{Kind: measure.CutSeen, Peer: m.id, ID: int32(cascade), At: m.now()})
	}
}

// stop closes the peer, as when its user shuts the lid.
func (m *member) stop() error {
	m.lifeMu.Lock()
	l := m.life
	if l != nil {
		m.life, m.up = nil, make(chan struct{})
	}
	m.lifeMu.Unlock()
	if l == nil {
		return nil
	}
	l.end()
	m.online.Add(-1)
	m.client.Close()
	if err := errors.Join(l.server.Close(), l.peer.Close()); err != nil {
		return fmt.Errorf("stop peer %d: %w", m.id, err)
	}
	l.recorder.Stop()
	l.watching.Wait()
	m.client.Close()
	return nil
}
