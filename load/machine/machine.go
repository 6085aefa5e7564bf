package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline/internal/base/await"
	"harborline/load/check"
	"harborline/load/measure"
	"harborline/load/plan"
	"harborline/load/report"
	"harborline/load/worker"
	"harborline/load/workload"
)

// machine is the supervisor of one machine's workers.
type machine struct {
	Options
	plan    *plan.Plan
	layout  *plan.Layout
	peers   []plan.PeerID
	packs   []*pack
	dirs    worker.Dirs
	clock   *clock
	journal *check.Journal
	began   time.Time
	abort   context.CancelCauseFunc
	fsyncs  measure.Series

	sayMu sync.Mutex

	mu      sync.Mutex
	spawned []*process
	// stopping is set once no more workers may start.
	stopping bool
	// short and paused are the times for which a community peer had a space without all its copies, or without a majority.
	short, paused spells
	// start is on this machine's monotonic clock, and zero during set-up.
	start time.Time
	sides []byte
	// linksFree is set once the links' limits are lifted.
	linksFree bool
	// worked is all that the workers have reported, in set-up and after the load too.
	worked  worker.Counts
	summary report.Summary
}

// Run does a machine's share of a run. Whatever happens, it leaves no process
// behind, and no file unless the options ask for that. A run that ends early
// returns its summary along with the error, unless the options were at fault.
func Run(ctx context.Context, options Options) (report.Summary, error) {
	if err := options.Validate(); err != nil {
		return report.Summary{}, err
	}
	if len(options.Hosts) == 0 {
		options.Hosts = []string{privateLoopback()}
	}
	if options.Progress == nil {
		options.Progress = io.Discard
	}
	m := &machine{Options: options, began: time.Now(), layout: plan.NewLayout(options.Hosts, options.Port, options.apart()), plan: plan.New(options.Workload)}
	ctx, m.abort = context.WithCancelCause(ctx)
	defer m.abort(nil)
	if last := m.layout.Port(plan.PeerID(len(m.plan.Peers) - 1)); m.Port < 1 || last > maxPort {
		return report.Summary{}, fmt.Errorf("the peers need ports %d to %d; change --port or use more machines", m.Port, last)
	}
	m.peers = m.layout.Share(m.Index, len(m.plan.Peers))
	m.summary = report.Summary{
		Format: report.Format, Workload: m.Workload, Plan: m.plan.Fingerprint(), RoundTrip: m.RoundTrip, RateFactor: m.RateFactor,
		Control: m.Control, Machine: m.Index, Machines: len(m.Hosts), Cores: runtime.GOMAXPROCS(0),
		Roles: map[workload.Role]*report.Usage{workload.Community: {}, workload.Device: {}}, Problems: map[string]int{},
		Signature: timeSignature(), Vitals: measure.Vitals{},
	}
	m.makePacks()

	resumed, err := m.makeDirs()
	if err == nil {
		err = m.run(ctx, resumed)
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		m.giveUp(err)
	}
	return m.summary, errors.Join(err, m.removeDirs(err == nil))
}

// giveUp says in the summary why the run ended early.
func (m *machine) giveUp(why error) {
	cause, _, _ := strings.Cut(why.Error(), "\n")
	if m.summary.Unfinished = cause; m.summary.Check.Checks == nil {
		m.summary.Check = check.Summary{Machine: m.Index, Machines: len(m.Hosts), Unchecked: true}
	}
}

func (m *machine) run(ctx context.Context, resumed *state) (err error) {
	if m.ProfileDir != "" {
		if err := os.MkdirAll(m.ProfileDir, 0o755); err != nil {
			return err
		}
	}
	if m.journal, err = check.OpenJournal(m.dirs.History()); err != nil {
		return err
	}
	defer m.journal.Close()
	_, listen := m.layout.Clock(m.Index)
	if m.clock, err = newClock(listen); err != nil {
		return err
	}
	defer m.clock.socket.Close()

	err = m.supervise(ctx, resumed)
	ended := m.now()
	m.stopWorkers()
	if ended < 0 {
		return err
	}
	if err != nil && ended < m.plan.End+plan.Settle {
		m.summary.Outages = append(m.summary.Outages, plan.Span{From: ended, To: plan.Forever})
		m.note("the figures cover %v of the load's %v; what was under way then counts as late, and rates are averages over the whole", min(ended, m.plan.End).Round(time.Second), m.plan.End)
	}
	return errors.Join(err, m.computeFigures())
}

func (m *machine) computeFigures() (err error) {
	m.say("computing the figures")
	if m.summary.Series, m.summary.Trace, err = measure.Analyse(m.plan, m.peers, m.summary.Outages, m.dirs.Records, m.summary.Vitals); err != nil {
		return err
	}
	m.summary.Series[measure.Fsync] = &m.fsyncs
	gone := func(p *pack) bool { return m.plan.Gone(p.peers[0]) }
	m.summary.Series[measure.Short], m.summary.Series[measure.Paused] = m.short.finish(gone), m.paused.finish(gone)
	return nil
}

// supervise covers the time in which workers run.
func (m *machine) supervise(ctx context.Context, resumed *state) error {
	if resumed != nil {
		m.summary = resumed.Summary
		m.clock.offset.Store(int64(m.summary.Clock.Offset))
	} else {
		m.setClock(ctx)
	}
	var err error
	if resumed != nil || !m.Start.IsZero() && m.clock.now().After(m.Start) {
		err = m.rejoin(ctx, resumed)
	} else {
		err = m.setUp(ctx)
	}
	if err != nil {
		return err
	}

	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithDeadline(ctx, m.start.Add(m.plan.End+checkLimit))
	defer cancel()
	if m.OutsideFaults {
		background.Go(func() { m.keepState(ctx) })
	}
	background.Go(func() { m.takeVitals(ctx) })
	group, during := errgroup.WithContext(ctx)
	group.Go(func() error { return m.showProgress(during) })
	group.Go(func() error { return m.probeDisk(during) })
	if m.Control {
		return errors.Join(group.Wait(), m.sleepUntil(ctx, m.plan.End+plan.Settle))
	}
	group.Go(func() error { return m.followPartitions(during) })
	group.Go(func() error { return m.followSpares(during) })
	group.Go(func() error { return m.followWriteOffs(during) })
	for _, p := range m.packs {
		group.Go(func() error { return m.followFaults(during, p) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return m.check(ctx)
}

// rejoin starts the workers in the middle of a run: on the data that a crash
// left, or with none on a machine that replaces a lost one.
func (m *machine) rejoin(ctx context.Context, resumed *state) error {
	switch ago := m.clock.now().Sub(m.Start).Round(time.Second); {
	case !m.OutsideFaults:
		return fmt.Errorf("--start was %v ago; pick a later time, or pass --outside-faults to join a run as an empty machine", ago)
	case ago > m.plan.End+check.Linger:
		return fmt.Errorf("--start was %v ago, and that run is over; pick a later time", ago)
	}
	m.begin(m.clock.local(m.Start))
	outage := plan.Span{From: -runUp}
	if resumed != nil {
		outage.From = resumed.Alive
	} else {
		m.note("this machine joined with no data")
	}
	m.say("rejoining the run at %v", m.now().Round(time.Millisecond))
	m.partition(m.plan.Sides(m.now()))
	for _, p := range m.packs {
		proc, err := m.spawn(p)
		if err != nil {
			return err
		}
		var down time.Duration
		if resumed != nil {
			down = m.now() - resumed.Alive
		}
		m.activate(p, proc, down)
	}
	starting, cancel := context.WithTimeout(ctx, setUpLimit)
	defer cancel()
	err := m.awaitPacks(starting, m.packs, ready)
	m.mu.Lock()
	defer m.mu.Unlock()
	outage.To = m.now()
	m.summary.Outages = append(m.summary.Outages, outage)
	return err
}

// begin fixes the start of the load, and tells the workers.
func (m *machine) begin(start time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.start = start
	m.broadcast(worker.Command{Start: m.wallStart()})
}

// wallStart is the start by the wall clock as it is now, which may have been stepped.
func (m *machine) wallStart() time.Time {
	if m.start.IsZero() {
		return time.Time{}
	}
	return time.Now().Add(time.Until(m.start))
}

// now is the time in the plan.
func (m *machine) now() time.Duration {
	if m.start.IsZero() {
		return plan.SetUp
	}
	return time.Since(m.start)
}

func (m *machine) sleepUntil(ctx context.Context, t time.Duration) error {
	return await.Sleep(ctx, t-m.now())
}

func (m *machine) keepState(ctx context.Context) {
	for ctx.Err() == nil {
		if err := m.saveState(); err != nil {
			m.say("cannot save the state for a restart: %v", err)
			_ = await.Sleep(ctx, progressEvery) // the loop ends with ctx
		}
		_ = await.Sleep(ctx, 2*pollEvery)
	}
}

func poll(ctx context.Context, done func() bool) error {
	for !done() {
		if err := await.Sleep(ctx, pollEvery); err != nil {
			return err
		}
	}
	return nil
}

// say prints a line of progress.
func (m *machine) say(format string, args ...any) {
	m.sayMu.Lock()
	defer m.sayMu.Unlock()
	fmt.Fprintf(m.Progress, "%6.1fs  %s\n", time.Since(m.began).Seconds(), fmt.Sprintf(format, args...))
}

// note prints a line, and keeps it for the report.
func (m *machine) note(format string, args ...any) {
	m.say(format, args...)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.summary.Notes = append(m.summary.Notes, fmt.Sprintf(format, args...))
}
