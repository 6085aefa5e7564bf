package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// burst has the story's readers write 100 small versions a second for a while.
func (s *story) burst(lasts time.Duration) {
	w := s.w
	for start := w.now; w.now.Sub(start) < lasts; w.run(10 * time.Millisecond) {
		_, _ = s.tryWrite(pick(w, s.readers), s.root, fmt.Sprint("doc", w.rand.IntN(1+w.rand.IntN(60))), 1500) // One with a preview may have to wait.
	}
}

// The links can carry the burst 16 s after it ends.
func TestReadersThatCannotKeepUpWithABurstCatchUpWithinAMinute(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 12, 0)
	w.run(15 * time.Second)
	for _, p := range s.readers {
		p.downlink.rate = mbit(1)
	}
	lost := newsroom{space: s.space}.primaryOf(s.readers[0])
	s.burst(10 * time.Second)
	lost.crash()
	s.burst(12 * time.Second)
	lost.start()
	s.burst(8 * time.Second)
	s.awaitAllWrites()
	w.run(10 * time.Second)
	w.within(time.Second, "writes are live again", s.write(s.readers[0], s.root, "after").savedAndReaches(s.readers...))
}

// Each writer waits until its last write is saved, as put does. Unchecked, they write four times what the readers' links carry.
func TestWritersAreHeldBackAndToldWhileMostReadersCannotKeepUp(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 14, 0)
	w.run(15 * time.Second)
	writers, readers := s.readers[:3], s.readers[3:]
	for _, p := range readers {
		p.downlink.rate = mbit(0.25)
	}
	last, told := map[*peer]*write{}, false
	for start := w.now; w.now.Sub(start) < 40*time.Second; w.run(50 * time.Millisecond) {
		for _, p := range writers {
			if last[p] == nil || last[p].isSaved() {
				last[p] = s.writeSized(p, p.name, 1500)
			}
		}
		st, _ := writers[0].node.SpaceStatus(s.id)
		told = told || slices.ContainsFunc(st.Peers, func(p replicate.PeerStatus) bool { return p.Overloaded })
	}
	if !told {
		t.Error("the writers were not told")
	}
	s.awaitAllWrites()
}

func TestReadersThatGoSilentDoNotHoldWritersBack(t *testing.T) {
	w, s := newStory(t, 14, 0)
	w.run(15 * time.Second)
	writer, gone := s.readers[0], s.readers[1:]
	w.net.withhold = func(from *end, _ []byte) bool { return slices.Contains(gone, from.owner) }
	for range 20 {
		s.write(writer, s.root, "story")
		w.run(500 * time.Millisecond)
		if st, _ := writer.node.SpaceStatus(s.id); slices.ContainsFunc(st.Peers, func(p replicate.PeerStatus) bool { return p.Overloaded }) {
			t.Fatal("the writer is held back")
		}
	}
}

func (s *story) awaitAllWrites() {
	w := s.w
	w.t.Helper()
	for end := w.now.Add(time.Minute); !storedBy(s.writes, s.readers...)(); w.run(time.Second) {
		if w.now.After(end) {
			w.t.Fatal("a minute after the last write, some readers lack some")
		}
	}
}

func TestAReaderThatIsFarBehindIsNotCurrentAndOutlastsItsPrimary(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	n.ada.downlink.rate = mbit(0.5)
	w.run(15 * time.Second)
	lost := n.primaryOf(n.ada)
	n.watch()
	for i := range 1200 {
		n.writeSized(n.ben, fmt.Sprint("doc", i%20), 1500)
		w.run(10 * time.Millisecond)
	}
	if n.ada.node.Freshness(n.id, n.root).State.UpToDate() {
		t.Fatalf("it calls itself %v", n.ada.node.Freshness(n.id, n.root).State)
	}
	lost.crash()
	w.run(20 * time.Second)
	lost.start()
	n.converge(40 * time.Second)
	w.run(15 * time.Second)
	w.within(time.Second, "writes are live again", n.write(n.ben, n.root, "after").reaches(n.ada))
	if state := n.ada.node.Freshness(n.id, n.root).State; !state.Current() {
		t.Errorf("it still calls itself %v", state)
	}
}

func TestWhatIsAskedForDoesNotWaitForLiveWritesToEnd(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.ada.downlink.rate = mbit(1)
	for i := range 100 { // Twice what her link can carry, for 20 s.
		w.after(time.Duration(i)*200*time.Millisecond, func() { n.writeSized(n.cam, fmt.Sprint("photo", i), 50_000) })
	}
	w.net.withhold = func(from *end, frame []byte) bool {
		m, brings := decoded[*protocol.Item](frame)
		return brings && from.other.owner == n.ada && m.Item.Author == n.ben.id && m.Flags&protocol.Live != 0 && len(m.Item.Parents) == 0
	}
	w.run(2 * time.Second)
	n.write(n.ben, n.root, "story")
	child := n.write(n.ben, n.root, "story")
	w.within(10*time.Second, "a write whose parent was missed is read", child.reaches(n.ada))
}

func TestANewKeyPassesTheVersionsThatAreQueuedForAReader(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.ada.downlink.rate = mbit(1)
	for i := range 40 {
		n.writeSized(n.ben, fmt.Sprint("photo", i), 50_000)
	}
	w.run(4 * time.Second)
	before := len(n.hosts[0].node.Reader.Items(n.id, n.root, item.Epoch))
	w.must(n.remove(n.owner, n.cam, n.root))
	w.run(2 * time.Second)
	if n.save(n.ada, n.root, "story"); len(n.hosts[0].node.Reader.Items(n.id, n.root, item.Epoch)) != before+1 {
		t.Error("she made a key of her own, for want of the owner's")
	}
}

// A link carries one half-sent item in each lane. One space has that of the live writes and owes a turn to what was asked for, and the other the reverse.
func TestTwoSpacesWithLateWritesAndMissedParentsDoNotWaitForEachOtherOnOneLink(t *testing.T) {
	w, n := newNewsroom(t, 1)
	other := n
	other.space = w.space(n.owner, n.hosts...)
	other.staff(n.ada, n.ben, n.cam)
	other.save(n.owner, other.root, "first")
	other.converge(5 * time.Second)
	n.ada.downlink.rate = mbit(1)
	w.net.withhold = func(from *end, frame []byte) bool {
		m, brings := decoded[*protocol.Item](frame)
		return brings && from.other.owner == n.ada && m.Item.Author == n.ben.id && m.Flags&protocol.Live != 0 && len(m.Item.Parents) == 0
	}
	for i := range 10 { // Over twice what her link can carry, for 5 s.
		for _, in := range []newsroom{n, other} {
			in.writeSized(n.cam, fmt.Sprint("photo", i), 50_000)
			in.writeSized(n.ben, fmt.Sprint("story", i), 20_000)
			in.write(n.ben, in.root, fmt.Sprint("story", i))
		}
		w.run(500 * time.Millisecond)
	}
	w.within(30*time.Second, "she has the writes of both", storedBy(slices.Concat(n.writes, other.writes), n.ada))
}
