package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// newBusyNewsroom has the host that everyone prefers send Ben 2 MB a second of another space, for a while.
func newBusyNewsroom(t *testing.T, busyFor time.Duration) (w *world, n newsroom, primary *peer) {
	t.Helper()
	w, n = newNewsroom(t, 3)
	w.run(15 * time.Second)
	primary = n.primaryOf(n.ben)
	photographer := w.person("photographer")
	photos := w.space(photographer, primary)
	w.must(photos.grant(photographer, n.ben, photos.root, authority.Read))
	w.run(2 * time.Second)
	for at := time.Duration(0); at < busyFor; at += 50 * time.Millisecond {
		w.after(at, func() {
			_, err := photos.tryWrite(photographer, photos.root, fmt.Sprint(at), 100_000)
			w.must(err)
		})
	}
	w.run(500 * time.Millisecond)
	return w, n, primary
}

func TestWhatABusyPrimaryHasQueuedIsNotFetchedFromTheStandby(t *testing.T) {
	w, n, primary := newBusyNewsroom(t, 5*time.Second)
	var queued func()
	w.net.withhold = func(from *end, frame []byte) bool {
		m, ok := decoded[*protocol.Item](frame)
		if ok = ok && from.owner == primary && from.other.owner == n.ben && m.Item.Space == n.id; ok {
			queued = func() { from.transmit(frame) }
		}
		return ok
	}
	wr := n.save(n.ada, n.root, "story")
	if w.run(3 * time.Second); n.ben.received[wr.entry.Version] > 0 {
		t.Fatal("the standby sent it too")
	}
	queued()
	w.within(100*time.Millisecond, "it comes from the primary", wr.reaches(n.ben))
}

func TestWhatABusyPrimaryLacksIsFetchedFromTheStandby(t *testing.T) {
	w, n, primary := newBusyNewsroom(t, 15*time.Second)
	for _, p := range append(n.hosts, n.owner, n.ada, n.cam) {
		w.net.cut[[2]*peer{p, primary}] = true
	}
	w.within(6*time.Second, "saved and delivered", n.write(n.ada, n.root, "story").savedAndReaches(n.ben))
}

func TestPrimaryThatStreamsAndDoesNotHearIsLeft(t *testing.T) {
	slow.Test(t)
	w, n, primary := newBusyNewsroom(t, 20*time.Second)
	w.net.cut[[2]*peer{n.ben, primary}] = true
	for i := range 15 {
		w.within(time.Second, fmt.Sprint("write ", i), n.write(n.ben, n.root, "story").savedAndReaches(n.ada))
		if w.run(time.Second); i >= 3 && n.primaryOf(n.ben) == primary { // With no echoes, its stream has stopped.
			t.Fatalf("after write %d it still relies on a host that does not answer", i)
		}
	}
}

func TestLiveWriteTakesItsParentsOutOfTheBacklog(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 1)
	n.cam.node.Commit()
	n.cam.crash()
	for range 3 {
		n.save(n.ada, n.root, "story")
	}
	for i := range 1000 {
		n.write(n.ada, n.root, fmt.Sprint("later", i))
	}
	w.run(10 * time.Second)
	n.hosts[0].uplink.rate = mbit(2)
	clear(n.cam.received)
	n.cam.start()
	w.run(600 * time.Millisecond)
	child := n.write(n.ben, n.root, "story")
	w.within(time.Second, "the new version is read", child.reaches(n.cam))
	if n.cam.stored[n.writes[4].entry.Version] != 0 {
		t.Fatal("the backlog was too short to test anything")
	}
	n.converge(time.Minute)
	for _, wr := range n.writes[1:4] {
		if got := n.cam.received[wr.entry.Version]; got != 1 {
			t.Errorf("an earlier version was sent %d times", got)
		}
	}
}
