package machine

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/identity/memberlist"
	"harborline/internal/peer"
	"harborline/load/plan"
	"harborline/load/worker"
	"harborline/load/workload"
	"harborline/tools/crashfs"
)

// pack is the peers that share a process, and so their faults.
type pack struct {
	name  string
	role  workload.Role
	peers []plan.PeerID
	// process is nil while the pack is killed. The machine's lock guards it.
	process *process
	// cpu is what its processes used during the load.
	cpu time.Duration
	// upgraded is set once its next process is to be of the later release.
	upgraded atomic.Bool
}

// process is one worker.
type process struct {
	cmd      *exec.Cmd
	input    io.WriteCloser
	commands chan worker.Command
	// doomed is set before the supervisor ends it.
	doomed atomic.Bool
	exited chan struct{}
	// status is its latest report. The machine's lock guards it.
	status worker.Status
}

// makePacks gives each community peer a process, and packs together devices that have the same faults.
func (m *machine) makePacks() {
	var faults []string
	devices := map[string][]plan.PeerID{}
	for _, id := range m.peers {
		if m.plan.Community(id) {
			m.packs = append(m.packs, &pack{name: fmt.Sprintf("community-%d", id), role: workload.Community, peers: []plan.PeerID{id}})
			continue
		}
		key := fmt.Sprint(m.plan.Peers[id].Faults)
		if devices[key] == nil {
			faults = append(faults, key)
		}
		devices[key] = append(devices[key], id)
	}
	for _, key := range faults {
		ids := devices[key]
		packs := make([]*pack, max((len(ids)+maxPack-1)/maxPack, min(runtime.GOMAXPROCS(0)/2, len(ids)/minPack)))
		for i, id := range ids { // dealt in turn, because the first people are in the most spaces
			if i < len(packs) {
				packs[i] = &pack{name: fmt.Sprintf("devices-%d", id), role: workload.Device}
			}
			packs[i%len(packs)].peers = append(packs[i%len(packs)].peers, id)
		}
		m.packs = append(m.packs, packs...)
	}
}

func (m *machine) logPath(p *pack) string { return filepath.Join(m.dirs.Records, p.name+".log") }

// spawn starts a worker for a pack. It runs no peer until it is activated.
func (m *machine) spawn(p *pack) (_ *process, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("start the worker %s: %w", p.name, err)
		}
	}()
	config := worker.Config{
		Dirs: m.dirs, Workload: m.Workload, Hosts: m.Hosts, Port: m.Port, RoundTrip: m.RoundTrip, Peers: p.peers, Verbose: m.Verbose,
		Apart: m.apart(), OutsideLinks: m.OutsideLinks, Control: m.Control, Preloaded: m.loadsInBulk(),
		Crashes: m.OutsideFaults || p.role == workload.Community || len(m.plan.Peers[p.peers[0]].Faults) > 0,
	}
	for _, c := range m.plan.Cascades {
		config.Editors = append(config.Editors, m.plan.Keys.Person(m.plan.Grants[c.Editor].Person).Person())
	}
	if m.plan.HasList() {
		first, err := memberlist.Sign(m.plan.Charter(), m.plan.Device(m.plan.Keeper()))
		if err != nil {
			return nil, err
		}
		config.Charter = first.Bytes()
	}
	for _, s := range m.plan.Suspensions {
		config.Suspended = append(config.Suspended, m.plan.Keys.Person(s.Person).Person())
	}
	if m.ProfileDir != "" {
		config.Profile = filepath.Join(m.ProfileDir, p.name+".pprof")
	}
	log, err := os.OpenFile(m.logPath(p), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	program := m.program(p)
	// The buffer holds the commands that a paused worker has yet to read.
	proc := &process{cmd: exec.Command(program[0], program[1:]...), commands: make(chan worker.Command, 2*len(m.plan.Partitions)+16), exited: make(chan struct{})}
	proc.cmd.Stderr, proc.cmd.Env = log, append([]string{fmt.Sprintf("GOMAXPROCS=%d", min(runtime.GOMAXPROCS(0), workerCores))}, os.Environ()...)
	detach(proc.cmd)
	if proc.input, err = proc.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := proc.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopping {
		return nil, errors.New("the run is ending")
	}
	if err := proc.cmd.Start(); err != nil {
		return nil, err
	}
	m.spawned = append(m.spawned, proc)
	go proc.feed(config)
	go m.attend(p, proc, output)
	return proc, nil
}

// feed writes to the worker. A failure means that it has exited, which attend reports.
func (p *process) feed(config worker.Config) {
	encoder := json.NewEncoder(p.input)
	for err := encoder.Encode(config); err == nil; {
		select {
		case c := <-p.commands:
			err = encoder.Encode(c)
		case <-p.exited:
			return
		}
	}
}

func (p *process) send(c worker.Command) {
	select {
	case p.commands <- c:
	case <-p.exited:
	}
}

// attend reads a worker's reports until it exits, and ends the run if it was not meant to.
func (m *machine) attend(p *pack, proc *process, output io.Reader) {
	defer close(proc.exited)
	for decoder := json.NewDecoder(output); ; {
		var status worker.Status
		if decoder.Decode(&status) != nil {
			break
		}
		m.account(p, proc, status)
	}
	if err := proc.cmd.Wait(); !proc.doomed.Load() {
		text, _ := os.ReadFile(m.logPath(p)) // the exit is worth reporting without it
		m.abort(fmt.Errorf("the worker %s ended by itself (%v); its log says:\n%s", p.name, fmt.Sprint(err), excerpt(text)))
	}
}

var crashLine = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// excerpt returns the start of a panic, or else the end of a log.
func excerpt(log []byte) []byte {
	if at := crashLine.FindIndex(log); at != nil {
		return log[at[0]:min(at[0]+logTail, len(log))]
	}
	return log[max(len(log)-logTail, 0):]
}

// activate makes a spawned worker the pack's, and tells it how the run stands.
func (m *machine) activate(p *pack, proc *process, down time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p.process = proc
	proc.send(worker.Command{Start: m.wallStart(), Down: down, FreeLinks: m.linksFree, Partition: &worker.Partition{Sides: m.sides}})
}

// launch starts a pack's peers.
func (m *machine) launch(p *pack) error {
	proc, err := m.spawn(p)
	if err == nil {
		m.activate(p, proc, 0)
	}
	return err
}

// broadcast sends a command to every running worker. The caller holds the lock.
func (m *machine) broadcast(c worker.Command) {
	for _, p := range m.packs {
		if p.process != nil {
			p.process.send(c)
		}
	}
}

// awaitPacks waits until the reports of some packs satisfy a condition.
func (m *machine) awaitPacks(ctx context.Context, packs []*pack, done func(worker.Status) bool) error {
	return poll(ctx, func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return !slices.ContainsFunc(packs, func(p *pack) bool { return p.process == nil || !done(p.process.status) })
	})
}

func ready(s worker.Status) bool { return s.Ready }

// kill crashes a pack's process, and takes from its disks what a power cut would.
func (m *machine) kill(p *pack) error {
	m.mu.Lock()
	proc := p.process
	p.process = nil
	m.mu.Unlock()
	if proc == nil {
		return nil
	}
	proc.doomed.Store(true)
	if err := proc.cmd.Process.Kill(); err != nil {
		return fmt.Errorf("kill %s: %w", p.name, err)
	}
	<-proc.exited
	for _, id := range p.peers {
		if _, err := crashfs.DropUnsynced(peer.StoreDir(m.dirs.Home(id))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("drop the unsynced writes of peer %d: %w", id, err)
		}
	}
	return nil
}

// stopWorkers ends every process that the machine started.
func (m *machine) stopWorkers() {
	m.mu.Lock()
	spawned := slices.Clone(m.spawned)
	m.stopping = true
	m.mu.Unlock()
	var all sync.WaitGroup
	for _, proc := range spawned {
		all.Go(func() { m.stopWorker(proc) })
	}
	all.Wait()
}

// stopWorker lets a process end in good order.
func (m *machine) stopWorker(proc *process) {
	// Each of these fails only if the process has already gone.
	proc.doomed.Store(true)
	_ = resume(proc.cmd.Process)
	_ = proc.input.Close()
	select {
	case <-proc.exited:
	case <-time.After(stopLimit):
		_ = proc.cmd.Process.Kill()
		<-proc.exited
		m.note("a worker did not stop in %v and was killed; its last observations count as lost", stopLimit)
	}
}
