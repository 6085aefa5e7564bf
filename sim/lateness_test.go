package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

func TestAWriterWhoIsCatchingUpWaitsForTheKeyThatSheMissed(t *testing.T) {
	w, n, staff := wideNewsroom(t)
	ada := staff[0]
	ada.crash()
	count := w.keysSince()
	w.must(n.remove(n.owner, n.cam, n.root))
	w.run(20 * time.Second)
	w.net.withhold = func(from *end, frame []byte) bool { // Her hosts are too busy to compare.
		_, m, _ := protocol.Decode(frame)
		_, compares := m.(*protocol.Compare)
		return compares && (from.owner == ada || from.other.owner == ada)
	}
	w.after(2*time.Second, func() { w.net.withhold = nil })
	ada.start()
	w.within(time.Minute, "she has the removal", func() bool { return ada.vault.KeyIsComing(vault.Scope{Space: n.id, ID: n.root}) })
	var writes []*write
	n.writeOnceKeyed(ada, &writes)
	w.within(20*time.Second, "her write is saved", allSaved(&writes, 1))
	if epochs, _ := count(); epochs != 1 {
		t.Errorf("one removal made %d keys", epochs)
	}
}

func TestHostsStopReportingTheirLoadOnceTheCrowdHasGone(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 30, 0)
	booked := map[[2]*peer]bool{}
	w.onSend = func(from, to *peer, m protocol.Message) {
		if carry, is := m.(*protocol.Carry); is {
			booked[[2]*peer{from, to}] = carry.Copies != protocol.Released
		}
	}
	if s.flow(3*time.Second, 20_000, s.readers...); len(booked) == 0 {
		t.Fatal("no carrier is booked")
	}
	for _, reader := range s.readers[2:] {
		reader.crash()
	}
	w.run(2 * time.Minute)
	for pair, still := range booked {
		if still {
			t.Errorf("%s still has %s booked", pair[0], pair[1])
		}
	}
	reports := countSent[*protocol.Load](w)
	s.flow(10*time.Second, 20_000, s.readers[:2]...)
	if *reports > 0 {
		t.Errorf("%d reports of load were sent for two readers", *reports)
	}
}

// The backlog takes over half a minute, and some uplinks were full already.
func TestNewWritesPassABacklogThoughTheyWereLateAlready(t *testing.T) {
	slow.Test(t)
	tr := newTrial(newWorld(t, 103), scenario{hosts: 5, relays: 5, readers: 150, community: 25, deviceUp: 2.5, deviceDown: 12.5, rate: 1.4, blobs: 4, blobBytes: 6700})
	tr.warmUp(10 * time.Second)
	var side []*peer
	for i := 0; i < len(tr.w.peers); i += 2 {
		side = append(side, tr.w.peers[i])
	}
	tr.split(side)
	tr.phase("split", 5*time.Second)
	tr.rate = 3.4
	tr.phase("apart", 30*time.Second)
	tr.rate = 1.4
	tr.heal()
	from := len(tr.edits)
	tr.phase("healing", 15*time.Second)
	tr.w.run(3 * time.Second)
	writes := slices.Clone(tr.edits[from:])
	all := len(writes)
	if late := len(slices.DeleteFunc(writes, func(e *timedEdit) bool { return tr.deliveryOf(e).took <= 3*time.Second })); 2*late > all {
		t.Errorf("%d of %d writes took over 3 s to reach their last reader", late, all)
	}
}
