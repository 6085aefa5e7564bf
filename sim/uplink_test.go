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
	"harborline/tools/slow"
)

// audience is a space whose many readers all depend on one host.
type audience struct {
	*space
	readers []*peer
}

func (w *world) audience(name string, host *peer, readers int) audience {
	a := audience{space: w.space(w.person(name), host)}
	for i := range readers {
		a.readers = append(a.readers, w.person(fmt.Sprint(name, i)))
	}
	a.staff(a.readers...)
	a.save(a.owner, a.root, "first")
	a.converge(5 * time.Second)
	return a
}

func (s *space) writeSized(by *peer, path string, size int) *write {
	s.w.t.Helper()
	wr, err := s.tryWrite(by, s.root, path, size)
	s.w.must(err)
	if size > item.TargetPayload { // Nobody waits here for the disk, as a put would.
		by.node.Commit()
	}
	return wr
}

// newCappedHost has a host on 20 Mbit/s, which has had a few stories to find that out from.
func newCappedHost(t *testing.T) (w *world, host *peer, big, small audience) {
	t.Helper()
	w = newWorld(t, 1)
	host = w.host("host")
	big, small = w.audience("big", host, 16), w.audience("small", host, 2)
	host.uplink.rate = mbit(20)
	for range 8 {
		big.writeSized(big.owner, "story", 30_000)
		w.run(500 * time.Millisecond)
	}
	return w, host, big, small
}

func TestHostLearnsItsCapacityFromFanOut(t *testing.T) {
	w, host, big, _ := newCappedHost(t)
	for _, rate := range []float64{mbit(20), mbit(8), mbit(40)} {
		host.uplink.rate = rate
		for range 30 {
			big.writeSized(big.owner, "story", 30_000)
			w.run(time.Second)
		}
		if got := host.node.Uplink().Capacity; got < 0.85*rate || got > 1.25*rate {
			t.Errorf("it takes %.0f bytes a second for %.0f", rate, got)
		}
	}
}

func TestReceiptDoesNotWaitForItsWritesFanOut(t *testing.T) {
	w, _, big, _ := newCappedHost(t)
	wr := big.writeSized(big.owner, "story", 60_000) // The readers' copies take 400 ms.
	w.within(65*time.Millisecond, "saved", wr.isSaved)
	w.within(420*time.Millisecond, "delivered", wr.savedAndReaches(big.readers...))
}

func TestLiveWritesPassAReconnectWave(t *testing.T) {
	w, host, big, small := newCappedHost(t)
	for _, p := range big.readers {
		p.node.Commit()
		p.crash()
	}
	backlog := big.writeSized(big.owner, "photo", 1_500_000)
	w.within(5*time.Second, "saved", backlog.isSaved)
	for _, p := range big.readers {
		p.start()
	}
	began, before := w.now, host.uplink.carried
	for i := range 16 {
		w.run(400 * time.Millisecond)
		w.within(110*time.Millisecond, fmt.Sprint("write ", i), small.write(small.owner, small.root, "story").savedAndReaches(small.readers...))
	}
	need := 16 * 1_500_000 / host.uplink.rate
	w.within(time.Duration(1.2*need*float64(time.Second))-w.now.Sub(began), "the backlog", backlog.savedAndReaches(big.readers...))
	if sent := host.uplink.carried - before; sent > 16*1_500_000*11/10 {
		t.Errorf("the host sent %d bytes", sent)
	}
}

func TestOverloadedSpaceLeavesOthersTheirSpeed(t *testing.T) {
	slow.Test(t)
	w, host, big, small := newCappedHost(t)
	began, before := w.now, host.uplink.carried
	const writes, size = 100, 30_000 // Ten times what the host can carry.
	for i := range writes {
		w.after(time.Duration(i)*20*time.Millisecond, func() { big.writeSized(big.owner, fmt.Sprint("story", i%10), size) })
	}
	w.run(500 * time.Millisecond)
	for i := range 20 {
		w.within(120*time.Millisecond, fmt.Sprint("write ", i), small.write(small.owner, small.root, "story").savedAndReaches(small.readers...))
		w.run(700 * time.Millisecond)
	}
	useful := writes * size * len(big.readers)
	need := time.Duration(float64(useful) / host.uplink.rate * float64(time.Second))
	last := big.writes[len(big.writes)-1]
	w.within(need*5/4-w.now.Sub(began), "the backlog clears", last.savedAndReaches(big.readers...))
	big.converge(time.Second)
	sent := 0
	for _, wr := range big.writes[len(big.writes)-writes:] {
		for _, p := range big.readers {
			sent += p.received[wr.entry.Version]
		}
	}
	if sent > writes*len(big.readers)*102/100 {
		t.Errorf("%d copies were sent, in %d bytes", sent, host.uplink.carried-before)
	}
}

func TestEditIsSavedDuringAnImportOnASlowUplink(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.ada.uplink.rate = mbit(1)
	primary, before := n.primaryOf(n.ada), n.ada.uplink.carried
	photo := n.writeSized(n.ada, "photo", 3_000_000)
	for i := 0; !photo.isSaved(); i++ {
		if i > 50 {
			t.Fatal("the import takes too long")
		}
		w.within(600*time.Millisecond, fmt.Sprint("edit ", i), n.writeSized(n.ada, "story", 500).isSaved)
		w.run(500 * time.Millisecond)
	}
	if sent := n.ada.uplink.carried - before; sent > 3_300_000 || n.primaryOf(n.ada) != primary {
		t.Errorf("it sent %d bytes, or left its host", sent)
	}
}

func TestSlowUploadIsNotSentToTheStandbyToo(t *testing.T) {
	for _, size := range []int{10_000, 60_000, 200_000} {
		for _, rate := range []float64{1, 10} {
			w, n := newNewsroom(t, 3)
			n.ada.uplink.rate = mbit(rate)
			before := n.ada.uplink.carried
			w.within(3*time.Second, "saved", n.writeSized(n.ada, "story", size).isSaved)
			if w.run(5 * time.Second); n.ada.uplink.carried-before > size*3/2 {
				t.Errorf("at %v Mbit/s it sent %d bytes for %d", rate, n.ada.uplink.carried-before, size)
			}
		}
	}
}

func TestFileCrossesAThreeSecondRoundTripOnce(t *testing.T) {
	const size = 5_000_000 // The link needs 40 s.
	for _, c := range []struct{ connecting, limit time.Duration }{{0, 70 * time.Second}, {20 * time.Second, 60 * time.Second}} {
		w, n := newNewsroom(t, 3)
		n.ada.uplink = line{rate: mbit(1), delay: 1480 * time.Millisecond}
		n.ada.node.Commit()
		n.ada.restart()
		w.run(c.connecting)
		w.within(c.limit, "saved", n.writeSized(n.ada, "video", size).isSaved)
		if w.run(10 * time.Second); n.ada.uplink.carried > size*11/10 {
			t.Errorf("it sent %d bytes", n.ada.uplink.carried)
		}
	}
}

func TestCutStopsAnItemBetweenItsParts(t *testing.T) {
	w, n := newNewsroom(t, 1)
	host := n.hosts[0]
	host.uplink.rate = mbit(1)
	parts := 0
	w.onSend = func(from, to *peer, m protocol.Message) {
		_, isPiece := m.(*protocol.Piece)
		if m, ok := m.(*protocol.Item); to == n.cam && (isPiece || ok && m.Item.PayloadSize() > 100_000) {
			parts++
		}
	}
	wr := n.writeSized(n.owner, "photo", 200_000)
	w.within(time.Second, "it is under way", func() bool { return parts >= 2 })
	w.must(n.remove(n.owner, n.cam, n.root))
	w.within(time.Second, "the host has the cut", func() bool { return host.graphs[n.id].Membership(n.cam.id) == authority.Former })
	before := parts
	w.within(10*time.Second, "the others get it", wr.savedAndReaches(n.ada, n.ben))
	if parts != before || n.cam.stored[wr.entry.Version] != 0 {
		t.Errorf("%d more parts were sent", parts-before)
	}
}

func TestOverloadedHostHoldsWritersBackAndLosesNothing(t *testing.T) {
	slow.Test(t)
	w, host, big, _ := newCappedHost(t)
	began := w.now
	const writes, size = 300, 30_000 // Ten times what the host can carry.
	for i := range writes {
		w.after(time.Duration(i)*20*time.Millisecond, func() { big.writeSized(big.readers[i%2], fmt.Sprint("story", i%10), size) })
	}
	w.run(writes * 20 * time.Millisecond)
	last := big.writes[len(big.writes)-1]
	st, _ := last.author.node.SpaceStatus(big.id)
	if last.isSaved() || !slices.ContainsFunc(st.Peers, func(p replicate.PeerStatus) bool { return p.Overloaded }) {
		t.Errorf("the writer was not held back, or does not say so: %+v", st.Peers)
	}
	w.within(100*time.Millisecond, "an occasional writer is saved", big.write(big.readers[2], big.root, "note").isSaved)

	need := time.Duration(float64(writes*size*len(big.readers)) / host.uplink.rate * float64(time.Second))
	w.run(need*5/4 - w.now.Sub(began))
	big.converge(time.Second)
	for _, wr := range big.writes {
		if !wr.isSaved() {
			t.Fatalf("%s is not saved", wr.entry.Path)
		}
	}
	if st, _ = last.author.node.SpaceStatus(big.id); st.Peers[0].Overloaded {
		t.Error("the host is still said to be overloaded")
	}
}

func TestNewcomerToALargeGraphGetsItOnceAndSendsNoneBack(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	size := n.missGrants(n.ada, 1500)
	w.run(5 * time.Second)
	for _, host := range n.hosts {
		host.uplink.rate = mbit(5)
	}
	for i := range 4 {
		dee := w.person(fmt.Sprint("dee", i))
		w.must(n.grant(n.owner, dee, n.root, authority.Read))
		w.within(5*time.Second, "it has joined", n.writes[0].reaches(dee))
		if w.run(5 * time.Second); dee.bytesIn > size*5/4 || dee.uplink.carried > size/8 {
			t.Errorf("it received %d bytes and sent %d, for %d of records", dee.bytesIn, dee.uplink.carried, size)
		}
	}
}

func TestDeviceKnowsItTrailsWhileARepairWaitsForASlowUplink(t *testing.T) {
	w, n := newNewsroom(t, 3)
	primary := n.primaryOf(n.ada)
	n.watch()
	w.net.split(primary, n.ada)
	w.run(6 * time.Second) // The connections end, so the writes come to the primary as repairs.
	var last *write
	for i := range 150 {
		last = n.write(n.ben, n.root, fmt.Sprint("story", i))
	}
	w.run(2 * time.Second)
	primary.uplink.rate = mbit(0.1)
	w.net.heal()
	w.within(30*time.Second, "the primary has them", func() bool { return primary.stored[last.entry.Version] != 0 })
	w.run(15 * time.Second) // The watch checks every answer meanwhile.
	primary.uplink.rate = 0
	n.converge(30 * time.Second)
}

func TestLinkThatOutlivesALongStallIsComparedAgain(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.ada.hidden = true
	w.run(45 * time.Second) // The routine comparisons are over.
	for _, p := range []*peer{n.owner, n.ben, n.cam} {
		w.net.cut[[2]*peer{n.ada, p}] = true
	}
	var toAda *end
	w.net.withhold = func(from *end, frame []byte) bool {
		if from.other.owner != n.ada {
			return false
		}
		toAda = from
		return true
	}
	wr := n.save(n.ben, n.root, "story")
	say := func(m protocol.Message) { toAda.transmit(bytes.Join(protocol.Encode(0, m), nil)) }
	w.run(3500 * time.Millisecond) // It is pinged, and does not answer.
	for range 15 {                 // Just enough gets through to keep the connection open.
		say(&protocol.Beat{})
		w.run(time.Second)
	}
	w.net.withhold = nil
	say(&protocol.Pong{})
	w.within(time.Second, "the write is fetched", func() bool {
		if n.ada.stored[wr.entry.Version] == 0 && n.ada.node.Freshness(n.id, n.root).State.Current() {
			t.Fatalf("at %v it calls itself current on the strength of a comparison from before the stall", w.now.Sub(epoch))
		}
		return wr.reaches(n.ada)()
	})
}
