package sim

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed of TestFaultSchedules")
	seeds     = flag.Uint64("seeds", 6, "how many seeds it runs")
)

// TestFaultSchedules mixes writes, grants and removals with crashes, freezes,
// partitions and one lost disk. Every frame is checked as it is sent. After
// healing, all peers must hold exactly what they may, and no saved write be gone.
func TestFaultSchedules(t *testing.T) {
	slow.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		playSeed(t, seed)
	}
}

// playSeed plays each kind of schedule.
func playSeed(t *testing.T, seed uint64) {
	runSchedule(t, seed, "", func(t *testing.T) { playSchedule(t, seed, 0, brief) })
	runSchedule(t, seed, "with long faults", func(t *testing.T) { playSchedule(t, seed, int(seed%2), long) })
	runSchedule(t, seed, "with a removed signer", func(t *testing.T) { playLate(t, seed) })
	runSchedule(t, seed, "with a host that is rolled back", func(t *testing.T) { playRollback(t, seed) })
	runSchedule(t, seed, "with machines that stay up", func(t *testing.T) { playKills(t, seed) })
	runSchedule(t, seed, "with planned stops", func(t *testing.T) { playParting(t, seed) })
	runSchedule(t, seed, "with a wrong date", func(t *testing.T) { playWrongClocks(t, seed) })
	runSchedule(t, seed, "with removals and a wrong clock", func(t *testing.T) { playRemovals(t, seed) })
	runSchedule(t, seed, "with relays", func(t *testing.T) { playRelayed(t, seed) })
	runSchedule(t, seed, "with light devices", func(t *testing.T) { playLight(t, seed) })
	runSchedule(t, seed, "with erasures", func(t *testing.T) { playErasing(t, seed) })
	runSchedule(t, seed, "with previews", func(t *testing.T) { playPreviewed(t, seed, deviceDownlinks) })
	runSchedule(t, seed, "with previews from slow hosts", func(t *testing.T) { playPreviewed(t, seed, hostUplinks) })
	runSchedule(t, seed, "with a move to other hosts", func(t *testing.T) { playMove(t, seed) })
	runSchedule(t, seed, "with hosts that retire", func(t *testing.T) { playRetiring(t, seed) })
	runSchedule(t, seed, "with hosts that replace each other", func(t *testing.T) { playRepairing(t, seed) })
	if seed%2 == 0 {
		runSchedule(t, seed, "with hosts that share the audience", func(t *testing.T) { playSchedule(t, seed, 3, brief) })
	} else {
		runSchedule(t, seed, "with thinning", func(t *testing.T) { playThinning(t, seed) })
	}
}

func runSchedule(t *testing.T, seed uint64, kind string, play func(*testing.T)) {
	t.Helper()
	t.Run(strings.TrimSpace(fmt.Sprint(seed, " ", kind)), play)
}

func TestSeedReplaysExactly(t *testing.T) {
	var runs [3][]byte
	for i, seed := range []uint64{7, 7, 8} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newSchedule(t, seed, 0, brief)
			r.w.history = sha256.New()
			r.play()
			runs[i] = r.w.history.Sum(nil)
		})
	}
	if !bytes.Equal(runs[0], runs[1]) || bytes.Equal(runs[0], runs[2]) {
		t.Fatalf("histories of seeds 7, 7 and 8: %x", runs)
	}
}

// pace is how long a schedule's faults last.
type pace uint8

const (
	// brief faults last seconds.
	brief pace = iota
	// long ones outlast the lease. Clocks also drift and stop, and backups are restored in place.
	long
)

// schedule is the state of one random run.
type schedule struct {
	*space
	hosts, people []*peer
	scopes        []authority.ScopeID
	backups       map[*peer]*crashfs.Mem
	// lostDisk is set once a disk has been lost. The promise covers a single loss.
	lostDisk bool
	pace     pace
	// beforeHealing, if set, is called when the faults end.
	beforeHealing func()
	erasing       bool
	// alsoAct, if set, is called after each random action.
	alsoAct func()
}

func playSchedule(t *testing.T, seed uint64, moreHosts int, pace pace) {
	t.Helper()
	newSchedule(t, seed, moreHosts, pace).play()
}

func newSchedule(t *testing.T, seed uint64, moreHosts int, pace pace) *schedule {
	t.Helper()
	w := newWorld(t, seed)
	w.scheduled = true
	w.net.delay = pick(w, []time.Duration{time.Millisecond, 20 * time.Millisecond, 60 * time.Millisecond})
	r := &schedule{pace: pace, backups: map[*peer]*crashfs.Mem{}}
	for i := range 4 + moreHosts {
		r.hosts = append(r.hosts, w.host(fmt.Sprint("host", i)))
	}
	for i := range 3 + w.rand.IntN(4) {
		p := w.person(fmt.Sprint("dev", i))
		p.hidden, p.fsync = w.rand.IntN(4) == 0, w.between(time.Millisecond, 50*time.Millisecond)
		r.people = append(r.people, p)
	}
	r.space = w.space(r.people[0], r.hosts[:moreHosts+pick(w, []int{1, 2, 3, 3, 3})]...)
	r.scopes = []authority.ScopeID{r.root, r.root, r.group(r.owner), r.id.Public()}
	r.staff(r.people[1:3]...)
	return r
}

func (r *schedule) play() {
	w := r.w
	w.nextAction()
	w.net.loss = pick(w, []float64{0, 0, 0.02})
	gaps := []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second}
	if r.pace == long {
		gaps = append(gaps, gaps[2], 15*time.Second, 50*time.Second)
		for _, p := range w.peers {
			p.drift, p.steadyFor = (w.rand.Float64()-0.5)*0.04, w.now.Sub(epoch)
		}
	}
	r.watch()

	for range 60 {
		w.nextAction()
		r.act()
		if w.nextAction(); r.erasing {
			r.editOrErase()
		}
		if w.nextAction(); r.alsoAct != nil {
			r.alsoAct()
		}
		w.nextAction()
		w.until(w.between(0, pick(w, gaps)), func() bool {
			r.noteSaved()
			return false
		})
	}

	if r.beforeHealing != nil {
		r.beforeHealing()
	}
	w.net.heal()
	for _, p := range w.peers {
		if p.node == nil {
			p.start()
		}
		p.paused = false
		p.disk.SetCapacity(-1)
		p.settle()
	}
	w.run(time.Second) // A store that was full takes writes again within a second.
	for _, after := range []time.Duration{10 * time.Second, 20 * time.Second} {
		w.after(after, r.review) // Whom a removed person cut erases nothing until an admin agrees.
	}
	r.converge(59 * time.Second)
	// The space must still work.
	last := r.write(r.owner, r.root, "last")
	w.within(20*time.Second, "a last write is replicated", func() bool { return last.state().String() == "replicated" })
	r.converge(60 * time.Second)
	r.checkOrder()
	r.checkRestartChangesNothing()
	r.checkReviewKeepsColleaguesWork()
}

// noteSaved checks each write as its author first calls it saved.
func (r *schedule) noteSaved() {
	for _, wr := range r.writes {
		if wr.saved || !wr.isSaved() {
			continue
		}
		if wr.author.listed[wr.entry.Version] { // It has come back from a host like anyone's, or passed checkEviction.
			continue
		}
		if ref := wr.author.stored[wr.entry.Version]; ref == 0 || ref > wr.author.durable {
			r.w.t.Fatalf("%.6s was called saved before it was durable on its author", wr.entry.Version)
		}
	}
}

// act does one random thing. What a peer may not do, or cannot just now, fails and is ignored.
func (r *schedule) act() {
	w := r.w
	actor, victim := pick(w, r.people), pick(w, w.peers)
	switch n := w.rand.IntN(100); {
	case n < 70 && !actor.running():
	case n < 42:
		_, _ = r.tryWrite(actor, pick(w, r.scopes), fmt.Sprint("doc", w.rand.IntN(3)), pick(w, []int{10, 3000, 3000, 3000, 30_000}))
	case n < 43:
		_, _ = r.tryWrite(actor, r.root, "large", 700_000)
	case n < 57:
		if w.rand.IntN(2) == 0 && r.owner.running() {
			actor = r.owner
		}
		_ = r.grant(actor, pick(w, r.people[1:]), pick(w, r.scopes[:3]), pick(w, []authority.Level{authority.Read, authority.Write, authority.Write, authority.Admin}))
	case n < 66:
		if w.rand.IntN(2) == 0 && r.owner.running() {
			actor = r.owner
		}
		_ = r.remove(actor, pick(w, r.people[1:]), pick(w, r.scopes[:3]))
	case n < 70:
		r.changeHosts()
	default:
		r.fault(victim)
	}
}

// changeHosts adds a host or removes one, but never the first: devices know no other way to find the rest.
func (r *schedule) changeHosts() {
	g := r.owner.graphs[r.id]
	if !r.owner.running() || g == nil {
		return
	}
	if host := pick(r.w, r.hosts[1:]); slices.Contains(g.Hosts(), host.id) {
		_ = r.remove(r.owner, host, r.root)
	} else {
		_ = r.grant(r.owner, host, r.root, authority.Hold)
	}
}

func (r *schedule) fault(p *peer) {
	w := r.w
	switch n := w.rand.IntN(30); {
	case p.node == nil:
		p.start()
	case r.pace == long && w.rand.IntN(3) == 0:
		r.longFault(p)
	case n < 6:
		p.crash()
		w.after(w.between(0, 8*time.Second), func() {
			if p.node == nil {
				p.start()
			}
		})
	case n < 10 && !p.paused:
		p.pause(w.between(100*time.Millisecond, 10*time.Second))
	case n < 14:
		w.net.heal()
		w.net.split(slices.DeleteFunc(slices.Clone(w.peers), func(*peer) bool { return w.rand.IntN(2) == 0 })...)
	case n < 16:
		w.net.cut[[2]*peer{p, pick(w, w.peers)}] = true
	case n < 20:
		w.net.heal()
	case n < 22 && len(p.ends) > 0:
		_ = pick(w, p.ends).Close()
	case n < 23:
		w.logf("%s's disk fills", p)
		disk := p.disk
		disk.SetCapacity(disk.Used())
		p.filled, p.everFilled = true, true
		w.after(w.between(0, 5*time.Second), func() { disk.SetCapacity(-1) })
	case n < 26:
		r.backups[p] = p.disk.Copy()
	case !r.lostDisk && r.mayLoseDisk(p):
		r.lostDisk = true
		if backup := r.backups[p]; backup != nil {
			backup.SetCapacity(-1)
			p.replaceDisk(backup)
		} else {
			p.replaceDisk(crashfs.New(w.rand.Uint64()))
		}
	}
}

func (r *schedule) longFault(p *peer) {
	w := r.w
	lasts := w.between(10*time.Second, 150*time.Second)
	switch n := w.rand.IntN(6); {
	case p.paused:
	case n == 0:
		p.pause(lasts)
	case n == 1:
		p.sleep(lasts)
	case n == 2:
		w.logf("%s's disk fills for %v", p, lasts)
		disk := p.disk
		disk.SetCapacity(disk.Used())
		p.filled, p.everFilled = true, true
		w.after(lasts, func() { disk.SetCapacity(-1) })
	case n == 3 && r.backups[p] != nil && !r.lostDisk && r.mayLoseDisk(p):
		r.lostDisk = true
		p.restoreInPlace(r.backups[p])
	default: // A host or two, with some of the people.
		w.net.heal()
		w.net.split(pick(w, r.hosts), pick(w, r.hosts), pick(w, r.people), pick(w, r.people), pick(w, r.people))
	}
}

// mayLoseDisk reports whether another member has each of the peer's records on
// disk. Nothing promises to keep a record that was never passed on.
func (r *schedule) mayLoseDisk(p *peer) bool {
	g, first := p.graphs[r.id], r.hosts[0]
	if p == first {
		first = r.owner
	}
	if g == nil || !first.running() || first.graphs[r.id] == nil {
		return false
	}
	first.node.Commit()
	return first.durable > 0 && !slices.ContainsFunc(g.Heads(), func(id authority.RecordID) bool { return !first.graphs[r.id].Has(id) })
}
