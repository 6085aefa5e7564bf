package sim

import (
	"container/heap"
	"crypto/sha256"
	"flag"
	"fmt"
	"hash"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/cryptotest"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

var (
	trace       = flag.Bool("frames", false, "print every frame and fault")
	transcripts = flag.Bool("transcripts", false, "print a digest of each test's frames and their times, to show that a change leaves them alone")
)

// TestMain spends memory to save time: a simulation makes much garbage, and all its peers check the same signatures.
func TestMain(m *testing.M) {
	debug.SetGCPercent(400)
	identity.RememberSignatures()
	m.Run()
}

// world is virtual time, and the peers that live in it.
type world struct {
	// scheduled is set if a schedule is played, whose checks need each peer's history.
	scheduled bool

	chance
	t     testing.TB
	seed  uint64
	now   time.Time
	queue eventQueue
	count int
	// steps counts the events and pumps of the instant steppedAt.
	steps     int
	steppedAt time.Time
	peers     []*peer
	byID      map[identity.DeviceID]*peer
	net       network
	// items are all that any peer has stored, and hosted says which community peers ever have.
	items map[item.ID]*item.Item
	// firstPieces are those that have been sent.
	firstPieces map[pieceWay]bool
	hosted      map[item.ID][]*peer
	// savers are the peers that gave each write its first receipt.
	savers map[item.ID]saver
	// erasable are the items that an erasure has listed.
	erasable map[item.ID]bool
	// history, if set, digests every frame with its time, to show that a seed replays exactly.
	history hash.Hash
	// exports is where all the vaults put unsaved work, each process in a folder of its own.
	exports string
	// noArchives saves the time that their real files take.
	noArchives bool
	// onSend, if set, sees every message as it is written.
	onSend func(from, to *peer, m protocol.Message)
	// onFrame, if set, sees every frame once, with its size, however many parts it goes in.
	onFrame func(from, to *peer, m protocol.Message, size int)
	// onReadable, if set, is told of each version that a vault announces.
	onReadable func(p *peer, version item.ID)
	// onAudit, if set, sees every change of a node's state.
	onAudit func(p *peer, a replicate.Audit)
}

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func newWorld(t *testing.T, seed uint64) *world {
	t.Helper()
	cryptotest.SetGlobalRandom(t, seed)
	w := worldOf(t, seed)
	if *transcripts {
		w.history = sha256.New()
		t.Cleanup(func() { fmt.Printf("transcript of %s: %x\n", t.Name(), w.history.Sum(nil)) })
	}
	return w
}

// worldOf returns a world whose keys are random, so that it does not replay.
func worldOf(t testing.TB, seed uint64) *world {
	procs := runtime.GOMAXPROCS(1) // Parallel sealing would draw its random bytes in any order.
	t.Cleanup(func() { runtime.GOMAXPROCS(procs) })
	w := &world{t: t, seed: seed, chance: newChance(seed), now: epoch, byID: map[identity.DeviceID]*peer{},
		items: map[item.ID]*item.Item{}, hosted: map[item.ID][]*peer{}, firstPieces: map[pieceWay]bool{}}
	w.exports = t.TempDir()
	w.erasable, w.savers = map[item.ID]bool{}, map[item.ID]saver{}
	w.net = network{w: w, delay: 20 * time.Millisecond, cut: map[[2]*peer]bool{}}
	return w
}

type event struct {
	at  time.Time
	seq int
	do  func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at.Before(q[j].at) || (q[i].at.Equal(q[j].at) && q[i].seq < q[j].seq)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	w.count++
	heap.Push(&w.queue, event{w.now.Add(d), w.count, do})
}

// run lets time pass.
func (w *world) run(d time.Duration) { w.until(d, func() bool { return false }) }

// until runs until done, for at most limit, and reports whether done came true.
func (w *world) until(limit time.Duration, done func() bool) bool {
	end := w.now.Add(limit)
	for !done() {
		if len(w.queue) == 0 || w.queue[0].at.After(end) {
			w.now = end
			return false
		}
		e := heap.Pop(&w.queue).(event)
		w.now = e.at
		w.step()
		e.do()
	}
	return true
}

// mostSteps is far more than any test does at one instant.
const mostSteps = 100_000

// step counts one piece of work, and fails the test if the work goes on and on while no time passes.
func (w *world) step() {
	if !w.now.Equal(w.steppedAt) {
		w.steppedAt, w.steps = w.now, 0
	}
	if w.steps++; w.steps > mostSteps {
		w.t.Fatalf("at %v: livelock: %d steps and no time has passed\n%s", w.now.Sub(epoch), mostSteps, debug.Stack())
	}
}

// within fails the test unless done comes true in the given virtual time.
func (w *world) within(limit time.Duration, what string, done func() bool) {
	w.t.Helper()
	if !w.until(limit, done) {
		w.t.Fatalf("at %v, not within %v: %s", w.now.Sub(epoch), limit, what)
	}
}

func (w *world) logf(format string, args ...any) {
	if *trace {
		w.t.Logf("%9.3f %s", w.now.Sub(epoch).Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) must(err error) {
	if err != nil {
		w.t.Helper()
		w.t.Fatalf("at %v: %v", w.now.Sub(epoch), err)
	}
}
