package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

// The times in these tests are virtual, so they are exact. A round trip is 40 to 44 ms.

func TestWriteTakesOneRoundTrip(t *testing.T) {
	w, n := newNewsroom(t, 3)
	wr := n.write(n.ada, n.root, "story")
	w.within(48*time.Millisecond, "saved and delivered", wr.savedAndReaches(n.owner, n.ben, n.cam))
	w.within(2*time.Second, "replicated", func() bool { return wr.state() == replicate.Replicated })
	for _, p := range w.peers {
		if got := p.received[wr.entry.Version]; p != n.ada && got != 1 {
			t.Errorf("%s was sent the write %d times", p, got)
		}
	}
}

func TestLosingThePrimaryCostsUnderASecond(t *testing.T) {
	faults := map[string]func(n newsroom, host *peer){
		"killed": func(_ newsroom, host *peer) { host.crash() },
		"frozen": func(_ newsroom, host *peer) { host.pause(time.Minute) },
		"deaf":   func(n newsroom, host *peer) { n.w.net.cut[[2]*peer{n.ada, host}] = true },
		"mute":   func(n newsroom, host *peer) { n.w.net.cut[[2]*peer{host, n.ben}] = true },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 3)
			fault(n, n.primaryOf(n.ada))
			for i := range 20 {
				wr := n.write(n.ada, n.root, "story")
				w.within(time.Second, fmt.Sprint("write ", i), wr.savedAndReaches(n.owner, n.ben, n.cam))
				w.run(300 * time.Millisecond)
			}
		})
	}
}

func TestDeviceDoesNotReturnToAHostThatHasFrozenSince(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(15 * time.Second)
	preferred := n.primaryOf(n.ben)
	preferred.pause(2 * time.Second)
	n.save(n.ada, n.root, "story")
	w.run(9 * time.Second)
	if n.primaryOf(n.ben) == preferred {
		t.Fatal("the reader never left its host, or is back too soon")
	}
	preferred.pause(time.Minute)
	for i := range 30 {
		w.within(48*time.Millisecond, fmt.Sprint("write ", i), n.write(n.ada, n.root, "story").savedAndReaches(n.ben))
		w.run(200 * time.Millisecond)
	}
}

func TestDevicesSyncDirectlyWithNoHost(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.net.split(n.ada, n.ben, n.cam)
	wr := n.write(n.ada, n.root, "story")
	w.within(15*time.Second, "saved and delivered among the devices", wr.savedAndReaches(n.ben, n.cam))
	if wr.state() != replicate.Saved {
		t.Errorf("with no host in reach, the write is %v", wr.state())
	}
	w.net.heal()
	n.converge(10 * time.Second)
}

// A reader with many connections writes nothing itself, so only its own tests can tell it of a partition.
func TestIdleReaderNoticesAPartition(t *testing.T) {
	w, n := newNewsroom(t, 3)
	side := []*peer{n.ada, n.ben, n.cam}
	for i := range 9 {
		host := w.host(fmt.Sprint("other", i))
		w.space(n.cam, host)
		side = append(side, host)
	}
	w.run(5 * time.Second)
	w.net.split(side...)
	wr := n.write(n.ada, n.root, "story")
	w.within(6*time.Second, "delivered among the devices", wr.savedAndReaches(n.ben, n.cam))
}

func TestOfflineWriteStaysLocal(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.net.split(n.ada)
	wr := n.write(n.ada, n.root, "story")
	w.run(30 * time.Second)
	n.ada.restart()
	w.run(30 * time.Second)
	if wr.state() != replicate.Local || n.status(n.ada).Unsaved != 1 || n.status(n.ada).State != replicate.Offline {
		t.Fatalf("an offline write is %v, with status %+v", wr.state(), n.status(n.ada))
	}
	w.net.heal()
	w.within(10*time.Second, "saved and delivered", wr.savedAndReaches(n.ben))
}

func TestWipedPeersBecomeWhole(t *testing.T) {
	w, n := newNewsroom(t, 3)
	wr := n.save(n.ada, n.root, "story")
	n.converge(5 * time.Second)
	n.hosts[0].replaceDisk(crashfs.New(1))
	n.ada.replaceDisk(crashfs.New(2))
	n.converge(10 * time.Second)
	w.must(wr.readBy(n.ada))
}

func TestAllHostsRestartAtOnce(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.owner.crash()
	for _, p := range w.peers {
		p.hidden = true
	}
	for _, host := range n.hosts {
		host.restart()
	}
	wr := n.write(n.ada, n.root, "story")
	w.within(5*time.Second, "saved and delivered", wr.savedAndReaches(n.ben, n.cam))
}

func TestFullHostGivesNoReceipt(t *testing.T) {
	fills := map[string]func(host *peer){
		"disk":  func(host *peer) { host.disk.SetCapacity(0) },
		"quota": func(host *peer) { host.node.SetQuota(1, 0) },
	}
	for name, fill := range fills {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 1)
			for _, p := range w.peers {
				p.hidden = true
			}
			fill(n.hosts[0])
			wr, err := n.tryWrite(n.ada, n.root, "story", 200_000)
			w.must(err)
			w.run(5 * time.Second)
			if problem := n.status(n.ada).Problem; wr.isSaved() || !errors.Is(problem, replicate.ErrNoRoom) {
				t.Fatalf("saved: %v; problem: %v", wr.isSaved(), problem)
			}
			n.hosts[0].disk.SetCapacity(-1)
			n.hosts[0].node.SetQuota(0, 0)
			w.within(20*time.Second, "saved once there is room", wr.savedAndReaches(n.ben))
		})
	}
}

func TestReaderThatNeverReadsDelaysNobody(t *testing.T) {
	w, n := newNewsroom(t, 3)
	for _, e := range n.cam.ends {
		e.deaf = true
	}
	var last *write
	for range 100 {
		last = n.write(n.ada, n.root, "story")
		w.within(48*time.Millisecond, "saved and delivered", last.savedAndReaches(n.owner, n.ben))
	}
	w.within(15*time.Second, "the reader catches up", last.reaches(n.cam))
}

func TestEditorInManySpacesGetsAStandbyWithTheFirstWrite(t *testing.T) {
	slow.Test(t)
	const spaces = 260
	w, n := newNewsroom(t, 3)
	for range spaces - 1 {
		other := w.space(n.owner, n.hosts...)
		w.must(other.grant(n.owner, n.ada, other.root, authority.Write))
	}
	w.run(30 * time.Second)
	n.ada.node.Commit()
	n.ada.crash()
	n.ada.start()
	w.run(5 * time.Second)
	connected := func() int {
		return len(slices.DeleteFunc(n.status(n.ada).Peers, func(p replicate.PeerStatus) bool { return !p.Connected }))
	}
	if held := len(n.ada.node.Spaces()); held != spaces || connected() != 1 {
		t.Fatalf("in %d spaces, it talks to %d hosts about a quiet one", held, connected())
	}
	n.primaryOf(n.ada).pause(time.Minute)
	w.within(time.Second, "its own write", n.write(n.ada, n.root, "story").savedAndReaches(n.ben))
	w.within(time.Second, "another's write", n.write(n.ben, n.root, "story").savedAndReaches(n.ada))
}
