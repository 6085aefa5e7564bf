package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

func TestReconnectCostFollowsWhatIsMissing(t *testing.T) {
	w, n := newNewsroom(t, 3)
	for i := range 300 {
		n.write(n.ben, n.root, fmt.Sprint("doc", i))
	}
	n.converge(10 * time.Second)
	w.run(30 * time.Second)
	for _, missing := range []int{0, 1, 10} {
		n.ada.node.Commit()
		n.ada.crash()
		for range missing {
			n.save(n.ben, n.root, "doc0")
		}
		w.run(time.Second)
		before := n.ada.bytesIn
		n.ada.start()
		n.converge(2 * time.Second)
		w.run(time.Second)
		most := 100
		if missing > 0 {
			most = 2000 + 3000*missing
		}
		if got := n.ada.bytesIn - before; got > most {
			t.Errorf("with %d versions missing, it received %d bytes; at most %d should do", missing, got, most)
		}
	}
}

func TestWritingWhileReconnectingDoesNotDelayBeingInSync(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.ada.node.Commit()
	n.ada.restart()
	w.run(100 * time.Millisecond) // The channels are open, and the answers on their way.
	n.write(n.ada, n.root, "story")
	w.within(200*time.Millisecond, "in sync", func() bool { return n.status(n.ada).State == replicate.Synced })
}

func TestGrantDuringCatchUpBringsOlderDocuments(t *testing.T) {
	w, n := newNewsroom(t, 3)
	group := n.group(n.owner)
	older := n.save(n.owner, group, "older")
	n.ada.crash()
	for i := range 50 {
		n.write(n.ben, n.root, fmt.Sprint("doc", i))
	}
	w.run(time.Second)
	n.ada.start()
	w.run(150 * time.Millisecond)
	w.must(n.grant(n.owner, n.ada, group, authority.Read))
	w.within(time.Second, "the group's older document arrives", older.reaches(n.ada))
	n.converge(5 * time.Second)
	if got := n.ada.received[older.entry.Version]; got != 1 {
		t.Errorf("it was sent %d times", got)
	}
}

// rot damages the stored copy of a write's first blob.
func rot(p *peer, wr *write) {
	_, payload, err := p.node.Reader.Load(wr.entry.Scope.Space, wr.entry.Version)
	p.w.must(err)
	p.node.Commit()
	for name, content := range p.disk.Files() {
		if i := bytes.Index(content, payload); i >= 0 {
			p.disk.Rot(name, i+10)
			return
		}
	}
	p.w.t.Fatal("the blob is not on the disk")
}

func TestCorruptCopyIsNeverServedAndIsFetchedAgain(t *testing.T) {
	w, n := newNewsroom(t, 3)
	host := n.primaryOf(n.ada)
	n.ada.crash()
	wr := n.save(n.ben, n.root, "story")
	w.run(time.Second)
	rot(host, wr)
	n.ada.start() // It would refuse a bad blob, and the test would fail.
	w.within(5*time.Second, "the write arrives", wr.reaches(n.ada))
	host.restart()
	n.converge(10 * time.Second)
	_, _, err := host.node.Reader.Load(n.id, wr.entry.Version)
	w.must(err)
}

func TestBlobMissingEverywhereBlocksOnlyItsDocument(t *testing.T) {
	w, n := newNewsroom(t, 1)
	lost := n.save(n.ben, n.root, "story")
	next := n.save(n.ben, n.root, "story")
	other := n.save(n.ben, n.root, "other")
	n.converge(5 * time.Second)
	for _, p := range w.peers {
		rot(p, lost)
	}
	newcomer := w.person("newcomer")
	w.must(n.grant(n.owner, newcomer, n.root, authority.Read))
	w.within(2*time.Second, "the rest syncs", other.reaches(newcomer))
	w.run(15 * time.Second)
	for _, p := range []*peer{n.hosts[0], newcomer} {
		if got := n.status(p).Incomplete; !slices.Equal(got, []item.ResourceID{next.entry.Resource}) {
			t.Errorf("%s names %v as incomplete", p, got)
		}
	}
}

func TestRunningOutOfDescriptorsDamagesNothing(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.ada.crash()
	wr := n.save(n.ben, n.root, "story")
	w.run(time.Second)
	for _, p := range []*peer{n.owner, n.ben, n.cam} {
		p.crash()
	}
	n.hosts[0].noDescriptors = true
	n.ada.start()
	if w.until(2*time.Second, wr.reaches(n.ada)) {
		t.Fatal("the host read its disk all the same, so the test shows nothing")
	}
	n.hosts[0].noDescriptors = false
	w.within(10*time.Second, "the only copy in reach is served", wr.reaches(n.ada))
}

func TestHostsVouchCountsAlikeWhenItAlsoWrites(t *testing.T) {
	w, n := newNewsroom(t, 1)
	admin := w.person("admin")
	w.must(n.grant(n.owner, admin, n.root, authority.Admin))
	work := n.save(n.ada, n.root, "story")
	n.converge(5 * time.Second)
	w.must(n.remove(admin, n.ada, n.root))
	n.converge(5 * time.Second)
	w.must(n.remove(n.owner, admin, n.root)) // Only the host's vouch is left.
	w.run(5 * time.Second)
	w.must(n.grant(n.owner, n.hosts[0], n.root, authority.Write))
	w.run(time.Second)
	n.ben.node.Commit()
	n.ben.restart()
	w.run(5 * time.Second)
	if !work.currentOn(n.ben) || !work.currentOn(n.cam) {
		t.Error("a restart changed whether the departed writer's work is current")
	}
}

// writeMissedBy stops some peers with all that they hold on disk, and has Ben save a write that reaches the rest.
func (n newsroom) writeMissedBy(away ...*peer) *write {
	for _, p := range away {
		p.node.Commit()
		p.crash()
	}
	missed := n.save(n.ben, n.root, "missed")
	n.ben.w.run(time.Second)
	return missed
}

// A device and its primary host miss the same write, and return together.
func TestAHostThatIsItselfCatchingUpDoesNotEndADevicesWait(t *testing.T) {
	for slow := time.Duration(0); slow < 2*time.Second; slow += 130 * time.Millisecond {
		w, n := newNewsroom(t, 3)
		w.run(15 * time.Second) // It settles on the host that it prefers.
		host := n.primaryOf(n.ada)
		missed := n.writeMissedBy(host, n.ada)

		var narrowed []*end
		w.net.withhold = func(from *end, frame []byte) bool {
			if _, ok := decoded[*protocol.Compare](frame); ok && from.owner == host && from.other.owner != n.ada && !from.other.narrow {
				from.other.narrow, narrowed = true, append(narrowed, from.other)
			}
			return false
		}
		host.start()
		w.within(time.Second, "the host has the records", func() bool { return n.status(host).State == replicate.Comparing })
		n.ada.start()
		answers := func() bool { return !n.makesWait(n.ada) }
		for waited := time.Duration(0); !answers(); waited += 10 * time.Millisecond {
			if waited > slow+time.Second {
				t.Fatalf("with a host that is %v late, it still waits", slow)
			}
			if w.run(10 * time.Millisecond); waited >= slow {
				w.net.withhold = nil
				for _, e := range narrowed {
					e.narrow = false
					e.owner.settle()
				}
			}
		}
		if !missed.reaches(n.ada)() {
			t.Errorf("with a host that is %v late, it answers without the write", slow)
		}
	}
}

// No other member is in reach, so only the hosts can keep it waiting.
func TestADeviceThatSleptCatchesUpBeforeItAnswers(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.owner.crash()
	n.cam.crash()
	for i := range 3 {
		n.ada.pause(7 * time.Second)
		missed := n.save(n.ben, n.root, fmt.Sprint("missed", i))
		n.ben.crash()
		w.within(8*time.Second, "it wakes", n.ada.running)
		w.within(time.Second, "it answers", func() bool { return !n.makesWait(n.ada) })
		if !missed.reaches(n.ada)() {
			t.Errorf("after sleep %d it answers without the write", i)
		}
		w.run(10 * time.Second)
		n.ben.start()
	}
}

// The host falls silent for long enough to be doubted, and its answer arrives just ahead of the Pong that clears it.
func TestAComparisonThatEndsOnAStalledLinkEndsTheBacklog(t *testing.T) {
	w, n := newNewsroom(t, 1)
	group := n.group(n.owner)
	story := n.save(n.owner, group, "story")
	var late []func()
	w.net.withhold = func(from *end, frame []byte) bool {
		_, ends := decoded[*protocol.Compared](frame)
		held := from.other.owner == n.ada && from.owner == n.hosts[0] && (ends || late != nil)
		if held {
			late = append(late, func() { from.transmit(frame) })
		}
		return held
	}
	w.must(n.grant(n.owner, n.ada, group, authority.Read))
	w.within(time.Second, "the host answers", func() bool { return late != nil })
	for _, p := range []*peer{n.owner, n.ben, n.cam} { // Or it would compare with them instead.
		p.crash()
	}
	w.run(3 * time.Second)
	w.net.withhold = nil
	for _, send := range late {
		send()
	}
	w.run(time.Second)
	if !story.reaches(n.ada)() || n.status(n.ada).State != replicate.Synced {
		t.Fatal("it has not caught up")
	}
	if !n.ada.node.Freshness(n.id, story.entry.Scope.ID).State.Current() {
		t.Error("it is in sync, and still holds up questions for a backlog")
	}
}

// The first to offer the space may be anyone, with old records.
func TestAWipedHostIsCatchingUpUntilItHasAWitness(t *testing.T) {
	w, n := newNewsroom(t, 1)
	host := n.hosts[0]
	n.owner.crash()
	host.replaceDisk(crashfs.New(1))
	w.within(5*time.Second, "a member offers the space", func() bool { return n.status(host).Membership == authority.Member })
	for range 20 {
		if !n.makesWait(host) {
			t.Fatal("it would answer from a member's word alone")
		}
		w.run(50 * time.Millisecond)
	}
}

// Two devices that missed a write return, and what the hosts that have it send them is slow to come.
func TestAPeerThatIsBehindDoesNotEndADevicesWait(t *testing.T) {
	slow.Test(t)
	for _, wiped := range []bool{false, true} {
		for gap := time.Duration(0); gap < 300*time.Millisecond; gap += 5 * time.Millisecond {
			w, n := newNewsroom(t, 3)
			w.run(15 * time.Second)
			primary := n.primaryOf(n.ada)
			missed := n.writeMissedBy(n.ada, n.cam)
			n.ben.crash()
			n.owner.crash()

			var late []func()
			held := map[*end]bool{}
			w.net.withhold = func(from *end, frame []byte) bool {
				_, isItem := decoded[*protocol.Item](frame)
				if slices.Contains(n.hosts, from.owner) && (!wiped || isItem) {
					held[from] = true
				}
				if held[from] {
					late = append(late, func() { from.transmit(frame) })
				}
				return held[from]
			}
			if wiped {
				primary.replaceDisk(crashfs.New(1))
				w.run(gap)
			}
			n.ada.start()
			n.cam.start()
			for waited := time.Duration(0); n.makesWait(n.ada); waited += time.Millisecond {
				if waited > 7*time.Second {
					t.Fatalf("wiped %v, gap %v: it still waits", wiped, gap)
				}
				if w.run(time.Millisecond); waited == 3400*time.Millisecond {
					w.net.withhold = nil
					for _, send := range late {
						send()
					}
				}
			}
			if !missed.reaches(n.ada)() {
				t.Errorf("wiped %v, gap %v: it answers without the write", wiped, gap)
			}
		}
	}
}

// It has the records from the owner, and no content, before it has found the other hosts.
func TestAWipedHostThatHasMetNoOtherHostDoesNotEndADevicesWait(t *testing.T) {
	w, n := newNewsroom(t, 2)
	w.run(15 * time.Second)
	host := n.primaryOf(n.ada)
	other := n.hosts[1-slices.Index(n.hosts, host)]
	missed := n.writeMissedBy(n.ada, n.owner)
	other.node.Commit()
	for _, p := range []*peer{n.ben, n.cam, other} {
		p.crash()
	}
	host.replaceDisk(crashfs.New(1))
	n.owner.start()
	w.run(time.Second)
	n.ada.start()
	for waited := time.Duration(0); n.makesWait(n.ada); waited += 10 * time.Millisecond {
		if w.run(10 * time.Millisecond); waited == time.Second {
			other.start()
		}
	}
	if !missed.reaches(n.ada)() {
		t.Error("it answers without the write")
	}
}

// The peer that has the write is a moment later than those that lack it.
func TestHostsThatAreAllBehindDoNotEndADevicesWait(t *testing.T) {
	for _, hosts := range []int{1, 3} {
		w, n := newNewsroom(t, hosts)
		w.run(15 * time.Second)
		missed := n.writeMissedBy(n.ada, n.cam, n.owner)
		n.ben.crash()
		wiped, holder := n.hosts, n.ben
		if hosts > 1 {
			wiped, holder = n.hosts[1:], n.hosts[0]
			holder.node.Commit()
			holder.crash()
		}
		for _, host := range wiped {
			host.replaceDisk(crashfs.New(1))
		}
		w.after(1500*time.Millisecond, holder.start)
		n.owner.start()
		n.ada.start()
		w.within(5*time.Second, "it answers", func() bool { return !n.makesWait(n.ada) })
		if !missed.reaches(n.ada)() {
			t.Errorf("with %d hosts it answers without the write", hosts)
		}
	}
}
