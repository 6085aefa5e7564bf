package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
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
	w, n, primary := newBusyNewsroom(t, 20*time.Second)
	w.net.cut[[2]*peer{n.ben, primary}] = true
	for i := range 15 {
		w.within(time.Second, fmt.Sprint("write ", i), n.write(n.ben, n.root, "story").savedAndReaches(n.ada))
		if w.run(time.Second); i >= 3 && n.primaryOf(n.ben) == primary { // With no echoes, its stream has stopped.
			t.Fatalf("after write %d it still relies on a host that does not answer", i)
		}
	}
}

func TestParentIsAskedForOnlyLateInAComparison(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.cam.node.Commit()
	n.cam.crash()
	n.save(n.ada, n.root, "story")
	asked := false
	w.net.withhold = func(from *end, frame []byte) bool {
		_, want := decoded[*protocol.Want](frame)
		asked = asked || want && from.owner == n.cam
		_, compared := decoded[*protocol.Compared](frame)
		m, ok := decoded[*protocol.Item](frame)
		return from.other.owner == n.cam && (compared || ok && m.Flags&protocol.Bulk != 0)
	}
	n.cam.start()
	w.run(time.Second)
	child := n.save(n.ada, n.root, "story")
	for i := range 6 {
		if asked && i < 5 {
			t.Fatalf("after %d s it had asked for what the comparison is bringing", i)
		}
		n.write(n.ada, n.root, "other") // Any item keeps the comparison alive.
		w.run(time.Second)
	}
	if !child.reaches(n.cam)() {
		t.Error("a new version still waits for the comparison")
	}
}
