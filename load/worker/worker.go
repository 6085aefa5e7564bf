package worker

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"regexp"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/internal/base/await"
	"harborline/internal/sync/uplink"
	"harborline/load/check"
	"harborline/load/link"
	"harborline/load/measure"
	"harborline/load/plan"
)

// worker is the state of the process.
type worker struct {
	Config
	keys     *plan.Keys
	layout   *plan.Layout
	fabric   *link.Fabric
	journal  *check.Journal
	observed *measure.Log
	log      *slog.Logger
	members  map[plan.PeerID]*member
	// started offers a peer that has just started for questioning.
	started chan *member

	// A community peer's worker has no plan.
	plan   *plan.Plan
	writer *Writer
	reads  chan struct{}

	// began is when the peers first started. Operations before it were an earlier process's.
	began, down         time.Duration
	start               atomic.Pointer[time.Time]
	ready, rested, left atomic.Bool

	online, unloaded, saved, savedBlobs, failed, changes, deliveries atomic.Int64

	traffic traffic

	mu       sync.Mutex
	problems map[string]int
}

// Run is the whole life of a worker process.
func Run(ctx context.Context, in io.Reader, out, logs io.Writer) error {
	commands := json.NewDecoder(in)
	var config Config
	if err := commands.Decode(&config); err != nil {
		return fmt.Errorf("read the configuration (a worker is started by `harborline-load run`): %w", err)
	}
	w, err := newWorker(config, logs)
	if err != nil {
		return err
	}
	var first Command
	if err = commands.Decode(&first); err == nil {
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return w.report(ctx, out) })
		group.Go(func() error { return w.obey(ctx, group, first, commands) })
		err = group.Wait()
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, w.observed.Close()) // The journal stays open, since the peers run until the process ends.
}

func newWorker(config Config, logs io.Writer) (*worker, error) {
	level := slog.LevelWarn
	if config.Verbose {
		level = slog.LevelDebug
	}
	w := &worker{
		Config: config, keys: plan.NewKeys(config.Workload.Seed), layout: plan.NewLayout(config.Hosts, config.Port, config.Apart),
		log:     slog.New(slog.NewTextHandler(logs, &slog.HandlerOptions{Level: level})),
		members: map[plan.PeerID]*member{}, problems: map[string]int{}, reads: make(chan struct{}, maxReads), started: make(chan *member, 1),
	}
	w.fabric = link.New(config.RoundTrip, w.layout.PeerAt, config.links())
	var err error
	if w.journal, err = check.OpenJournal(config.History()); err != nil {
		return nil, err
	}
	if w.observed, err = measure.NewLog(config.Records, !config.Crashes); err != nil {
		return nil, errors.Join(err, w.journal.Close())
	}
	if int(config.Peers[0]) >= config.Workload.CommunityPeers {
		w.plan = plan.New(config.Workload)
		w.keys, w.writer = w.plan.Keys, NewWriter(w.plan, w.journal)
	}
	return w, nil
}

// setStart ties the start to the monotonic clock, so that the run survives a step of the wall clock.
func (w *worker) setStart(wall time.Time) {
	if !wall.IsZero() && w.start.Load() == nil {
		start := time.Now().Add(time.Until(wall))
		w.start.Store(&start)
		w.fabric.Shape(true)
	}
}

// now is the time in the plan.
func (w *worker) now() time.Duration {
	if start := w.start.Load(); start != nil {
		return time.Since(*start)
	}
	return plan.SetUp
}

// sleepUntil waits for a time in the plan, and reports whether it came before ctx ended.
func (w *worker) sleepUntil(ctx context.Context, t time.Duration) bool {
	return await.Sleep(ctx, t-w.now()) == nil
}

// obey starts the peers, and follows commands until they end.
func (w *worker) obey(ctx context.Context, group *errgroup.Group, c Command, decoder *json.Decoder) error {
	w.setStart(c.Start)
	if w.began, w.down = w.now(), c.Down; c.Partition != nil {
		w.fabric.Partition(c.Partition.Sides)
	}
	if w.Profile != "" {
		group.Go(func() error { return w.profile(ctx) })
	}
	commands, ended := make(chan Command), make(chan error, 1)
	go func() {
		for {
			var c Command
			if err := decoder.Decode(&c); err != nil {
				ended <- err
				return
			}
			w.setStart(c.Start)
			commands <- c
		}
	}()
	group.Go(func() error {
		select {
		case err := <-ended:
			return err
		case <-ctx.Done():
			return nil
		}
	})

	var peers cast = w
	if w.Control {
		peers = w.newStandIns()
	}
	if err := peers.prepare(ctx); err != nil {
		return err
	}
	w.ready.Store(true)
	for {
		if c.FreeLinks {
			w.fabric.Shape(false)
		}
		if c.Leave {
			if err := w.eachMember((*member).leaveIfAbsent); err != nil {
				return err
			}
			w.left.Store(true)
		}
		if c.Rest {
			if err := peers.restOffline(); err != nil {
				return err
			}
			w.rested.Store(true)
		}
		if !c.Start.IsZero() {
			group.Go(func() error { w.meter(ctx); return nil })
			peers.play(ctx, group)
		}
		select {
		case c = <-commands:
		case <-ctx.Done():
			return nil
		}
		if c.Partition != nil {
			w.fabric.Partition(c.Partition.Sides)
		}
	}
}

// cast is who plays the worker's part: real peers, or the control's stand-ins.
type cast interface {
	prepare(context.Context) error
	// restOffline stops the devices that start offline.
	restOffline() error
	play(context.Context, *errgroup.Group)
}

func (w *worker) prepare(ctx context.Context) error {
	for _, id := range w.Peers {
		w.members[id] = w.newMember(id)
	}
	if err := w.eachMember(func(m *member) error { return m.boot(ctx) }); err != nil || w.plan == nil || w.began != plan.SetUp {
		return err
	}
	return cmp.Or(w.listMembers(ctx), w.rehearse())
}

func (w *worker) restOffline() error { return w.eachMember((*member).rest) }

func (w *worker) eachMember(do func(*member) error) error {
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, id := range w.Peers {
		group.Go(func() error { return do(w.members[id]) })
	}
	return group.Wait()
}

// play follows the plan from the present moment.
func (w *worker) play(ctx context.Context, group *errgroup.Group) {
	for _, m := range w.members {
		group.Go(func() error { m.followSessions(ctx); return nil })
	}
	group.Go(func() error { w.ask(ctx); return nil })
	if w.plan != nil {
		group.Go(func() error { w.drive(ctx); return nil })
		for _, t := range w.typists() {
			group.Go(func() error { t.play(ctx); return nil })
		}
	}
}

func (w *worker) report(ctx context.Context, out io.Writer) error {
	for encoder := json.NewEncoder(out); await.Sleep(ctx, StatusEvery) == nil; {
		s := Status{
			Ready: w.ready.Load(), Rested: w.rested.Load(), Left: w.left.Load(), Online: int(w.online.Load()), Unloaded: w.unloaded.Load(),
			Counts: Counts{Saved: w.saved.Load(), SavedBlobs: w.savedBlobs.Load(), Failed: w.failed.Load(), Changes: w.changes.Load(), Deliveries: w.deliveries.Load()},
		}
		if s.Ready && s.Unloaded > 0 {
			s.Waiting = w.waiting()
		}
		if s.Ready && w.Workload.Repairs() {
			s.Short, s.Paused = w.hostTroubles()
		}
		if s.Ready {
			s.Uplink = w.hostUplink()
		}
		s.Bytes, s.Messages, s.LockWait = w.traffic.totals(), w.traffic.messages(), lockWait()
		s.Delayed, s.Delays = w.fabric.Held()
		s.CPU, s.Memory = Usage()
		w.mu.Lock()
		s.Problems = maps.Clone(w.problems)
		w.mu.Unlock()
		if err := encoder.Encode(s); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) hostTroubles() (short, paused bool) {
	for _, m := range w.members {
		if l, _ := m.current(); l != nil && int(m.id) < w.Workload.CommunityPeers {
			health := l.peer.Monitor.Own()
			return health.ShortOfCopies > 0, health.WithoutMajority > 0
		}
	}
	return false, false
}

func (w *worker) hostUplink() uplink.Load {
	if id := w.Peers[0]; int(id) < w.Workload.CommunityPeers && w.members[id] != nil {
		if l, _ := w.members[id].current(); l != nil {
			return l.peer.Monitor.Node.Uplink()
		}
	}
	return uplink.Load{}
}

func lockWait() time.Duration {
	sample := []metrics.Sample{{Name: "/sync/mutex/wait/total:seconds"}}
	metrics.Read(sample)
	return time.Duration(sample[0].Value.Float64() * float64(time.Second))
}

func (w *worker) waiting() (example *Waiting) {
	for _, m := range w.members {
		m.lacksMu.Lock()
		for write := range m.lacks {
			example = &Waiting{m.id, write}
			break
		}
		m.lacksMu.Unlock()
		if example != nil {
			break
		}
	}
	return example
}

// particulars matches what makes two messages about one cause differ.
var particulars = regexp.MustCompile(`[0-9a-f]{8,}|\d+`)

// problem logs a failure, and counts it by its cause.
func (w *worker) problem(id plan.PeerID, doing string, err error) {
	w.log.Warn(doing, "peer", id, "t", w.now(), "error", err)
	cause := fmt.Sprintf("%s: %.160s", doing, particulars.ReplaceAllString(err.Error(), "#"))
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.problems[cause] == 0 && len(w.problems) >= maxProblems {
		cause = "other failures"
	}
	w.problems[cause]++
}
