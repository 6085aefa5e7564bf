package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

func TestAHostAddedInAPartitionDoesNotMakeTheMinorityCurrent(t *testing.T) {
	t.Run("running", func(t *testing.T) { addAHostInAPartition(t, false) })
	t.Run("restarted before they have caught up", func(t *testing.T) { addAHostInAPartition(t, true) })
}

func addAHostInAPartition(t *testing.T, restart bool) {
	w, n := newNewsroom(t, 3)
	senior, added := n.hosts[0], w.host("added")
	w.net.split(senior, added, n.owner)
	w.must(n.grant(n.owner, added, n.root, authority.Hold))
	w.run(6 * time.Second)
	for i := range 20 {
		n.writeSized(n.ada, fmt.Sprint("story", i), 60_000)
	}
	w.run(15 * time.Second)
	for _, p := range []*peer{n.hosts[1], n.hosts[2]} {
		p.uplink.rate = mbit(1) // The records that confirm the new host come long before the content.
	}
	for _, p := range []*peer{n.ada, n.ben, n.cam} {
		p.crash()
	}
	w.net.heal()
	if restart {
		w.within(30*time.Second, "the first writes have crossed", func() bool {
			return slices.ContainsFunc(n.writes[1:], func(wr *write) bool { return senior.stored[wr.entry.Version] != 0 })
		})
		w.run(time.Second)
		w.net.split(senior, added)
		senior.restart()
		added.restart()
		w.after(20*time.Second, w.net.heal)
	}
	w.within(time.Minute, "both are current", func() bool {
		current := 0
		for _, p := range []*peer{senior, added} {
			if !p.node.Freshness(n.id, n.root).State.Current() {
				continue
			}
			for _, wr := range n.writes {
				if p.stored[wr.entry.Version] == 0 {
					t.Fatalf("%s calls itself current without %s, which two of the three hosts had", p, wr.entry.Path)
				}
			}
			current++
		}
		return current == 2
	})
}

func TestAHostIsNotCurrentOnTheWordOfOneThatOnlyHintedAtAnImport(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(45 * time.Second) // The routine comparisons are over.
	n.watch()
	primary := n.primaryOf(n.ada)
	late := n.hosts[(slices.Index(n.hosts, primary)+1)%3]
	said := false
	w.net.withhold = func(from *end, frame []byte) bool { // To the late host, the primary's queue looks endless.
		number, m, err := protocol.Decode(frame)
		if _, isItem := m.(*protocol.Item); err == nil && !isItem || from.owner != primary || from.other.owner != late {
			return false
		}
		if !said {
			said = true
			lagging := protocol.Ready | protocol.Witness | protocol.Saving | protocol.Current | protocol.Lagging
			from.transmit(bytes.Join(protocol.Encode(number, &protocol.Update{Standing: lagging}), nil))
		}
		return true
	}
	photo := n.writeSized(n.ada, "photo", 1_200_000)
	w.run(15 * time.Second) // The watch checks every answer meanwhile.
	if !photo.isSaved() || late.stored[photo.entry.Version] != 0 {
		t.Fatal("the late host was not left behind, so the test shows nothing")
	}
	w.net.withhold = nil
	n.converge(time.Minute)
}

// newCappedBureau has sixteen readers, and three hosts on 20 Mbit/s. The primary has found that out.
func newCappedBureau(t *testing.T) (*world, newsroom, []*peer) {
	t.Helper()
	w, n := newNewsroom(t, 3)
	var readers []*peer
	for i := range 16 {
		readers = append(readers, w.person(fmt.Sprint("reader", i)))
	}
	n.staff(readers...)
	for _, host := range n.hosts {
		host.uplink.rate = mbit(20)
	}
	for range 8 {
		n.writeSized(n.ada, "story", 20_000)
		w.run(500 * time.Millisecond)
	}
	return w, n, readers
}

// copiesOf counts the times that some writes were sent whole to some peers.
func copiesOf(writes []*write, to ...*peer) (count int) {
	for _, wr := range writes {
		for _, p := range to {
			count += p.received[wr.entry.Version]
		}
	}
	return count
}

func storedBy(writes []*write, peers ...*peer) func() bool {
	return func() bool {
		return !slices.ContainsFunc(writes, func(wr *write) bool {
			return slices.ContainsFunc(peers, func(p *peer) bool { return p.stored[wr.entry.Version] == 0 })
		})
	}
}

func TestABacklogComesOnceFromAllTheHostsAndAnEditOnTopOfItDoesNotWait(t *testing.T) {
	slow.Test(t)
	w, n, readers := newCappedBureau(t)
	for _, p := range readers {
		p.node.Commit()
		p.crash()
	}
	const size = 50_000
	var backlog []*write
	for range 60 {
		backlog = append(backlog, n.writeSized(n.ada, "story", size))
	}
	w.run(10 * time.Second)
	for _, p := range readers {
		p.start()
	}
	began, lost := w.now, copiesOf(backlog, readers...) // Those went out before the hosts knew that the readers had gone.
	w.run(time.Second)
	w.within(500*time.Millisecond, "the edit arrives", storedBy([]*write{n.writeSized(n.ada, "story", 10_000)}, readers...))

	need := time.Duration(float64(len(backlog)*len(readers)*size) / (3 * mbit(20)) * float64(time.Second))
	w.within(need*14/10-w.now.Sub(began), "the backlog arrives", storedBy(backlog, readers...))
	if sent, needed := copiesOf(backlog, readers...)-lost, len(backlog)*len(readers); sent > needed*101/100 {
		t.Errorf("%d copies were sent where %d would do", sent, needed)
	}
}

func TestAHealedBacklogComesToAHostFromOneOfTheOthers(t *testing.T) {
	w, n := newNewsroom(t, 3)
	apart := n.hosts[(slices.Index(n.hosts, n.primaryOf(n.ada))+1)%3]
	w.net.split(apart)
	w.run(6 * time.Second)
	var backlog []*write
	for i := range 200 {
		backlog = append(backlog, n.writeSized(n.ada, fmt.Sprint("story", i%20), 50_000))
	}
	w.run(5 * time.Second)
	for _, host := range n.hosts {
		host.uplink.rate = mbit(10)
	}
	n.watch()
	w.net.heal()
	w.within(20*time.Second, "the host has it all", storedBy(backlog, apart))
	if w.run(5 * time.Second); copiesOf(backlog, apart) > len(backlog)*11/10 {
		t.Errorf("it was sent %d copies of %d writes", copiesOf(backlog, apart), len(backlog))
	}
}

func TestHostsThatShareAnOverloadStillHoldTheWritersBack(t *testing.T) {
	slow.Test(t)
	w, n, readers := newCappedBureau(t)
	const writes, size = 400, 30_000 // Ten times what the three can carry.
	for i := range writes {
		w.after(time.Duration(i)*8*time.Millisecond, func() { n.writeSized(readers[i%4], fmt.Sprint("story", i%10), size) })
	}
	w.within(5*time.Second, "a writer is held back", func() bool {
		return slices.ContainsFunc(n.status(readers[0]).Peers, func(p replicate.PeerStatus) bool { return p.Overloaded })
	})
	w.run(5 * time.Second)
	burst := n.writes[len(n.writes)-writes:]
	w.within(time.Minute, "every write arrives", storedBy(burst, readers...))
	if sent, needed := copiesOf(burst, readers...), writes*(len(readers)-1); sent > needed*11/10 {
		t.Errorf("%d copies were sent where %d would do", sent, needed)
	}
}

func TestANewcomerThatLeavesASlowHostIsNotSentTheRecordsTwice(t *testing.T) {
	w, n := newNewsroom(t, 3)
	size := n.missGrants(n.ada, 1500)
	w.run(5 * time.Second)
	dee := w.person("dee")
	var first *peer
	w.onSend = func(from, to *peer, m protocol.Message) {
		if _, ok := m.(*protocol.RawRecords); ok && to == dee && first == nil {
			first, from.uplink.rate = from, mbit(0.1)
		}
	}
	w.must(n.grant(n.owner, dee, n.root, authority.Read))
	w.within(20*time.Second, "it leaves the first host", func() bool { return dee.graphs[n.id] != nil && dee.graphs[n.id].Len() > 1500 })
	first.uplink.rate = 0
	if w.run(20 * time.Second); dee.bytesIn > size*3/2 {
		t.Errorf("it received %d bytes, for %d of records", dee.bytesIn, size)
	}
}

func TestAHostDoesNotSayInSyncWhileAWriteWaitsForItsParent(t *testing.T) {
	w, n := newNewsroom(t, 3)
	late := n.hosts[(slices.Index(n.hosts, n.primaryOf(n.ada))+1)%3]
	parent := n.write(n.ada, n.root, "story")
	w.net.withhold = func(from *end, frame []byte) bool { // It is far back in every queue.
		_, m, _ := protocol.Decode(frame)
		sent, isItem := m.(*protocol.Item)
		return isItem && sent.Item.ID == parent.entry.Version && from.other.owner == late
	}
	n.save(n.ada, n.root, "story")
	w.run(5 * time.Second)
	if w.until(4*time.Second, func() bool { return n.status(late).Freshness.State.Current() }) {
		t.Error("it says that it is in sync")
	}
	w.net.withhold = nil
	w.within(3*time.Second, "it is in sync again", func() bool { return n.status(late).Freshness.State.Current() })
}

func TestAHostDoesNotSayInSyncWhileAHintedWriteIsLate(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(45 * time.Second) // The routine comparisons are over.
	primary := n.primaryOf(n.ada)
	late := n.hosts[(slices.Index(n.hosts, primary)+1)%3]
	w.net.withhold = func(from *end, frame []byte) bool { // The primary says that it lags, and the third host only hints.
		number, m, _ := protocol.Decode(frame)
		if _, isItem := m.(*protocol.Item); !isItem || from.other.owner != late {
			return false
		}
		if from.owner == primary {
			lagging := protocol.Ready | protocol.Witness | protocol.Saving | protocol.Current | protocol.Lagging
			from.transmit(bytes.Join(protocol.Encode(number, &protocol.Update{Standing: lagging}), nil))
		}
		return true
	}
	story := n.save(n.ada, n.root, "story")
	inSync := func() bool { return n.status(late).State == replicate.Synced }
	if w.run(3 * time.Second); w.until(2*time.Second, inSync) {
		t.Error("it says that it is in sync")
	}
	w.net.withhold = nil
	w.within(time.Minute, "it has the write", storedBy([]*write{story}, late))
	w.within(3*time.Second, "it is in sync again", inSync)
}

func TestAHostWithOnlyDevicesInReachIsNotOffline(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.hosts[1].crash()
	n.hosts[2].crash()
	says := func(state freshness.State) func() bool {
		return func() bool { return n.hosts[0].node.SpaceFreshness(n.id).State == state }
	}
	w.within(30*time.Second, "it says that it is cut off", says(freshness.CutOff))
	w.net.split(n.hosts[0])
	w.within(3*time.Minute, "it says that it is offline", says(freshness.Offline))
	w.net.heal()
	w.within(time.Minute, "it says that it is cut off again", says(freshness.CutOff))
}
