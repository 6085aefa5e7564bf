package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// countRecords counts the records that are sent from now on, by receiver and then by sender.
func (w *world) countRecords() map[*peer]map[*peer]int {
	counts := map[*peer]map[*peer]int{}
	for _, p := range w.peers {
		counts[p] = map[*peer]int{}
	}
	w.onFrame = func(from, to *peer, m protocol.Message, _ int) {
		if m, ok := m.(*protocol.RawRecords); ok {
			counts[to][from] += len(m.List)
		}
	}
	return counts
}

// giveGrants gives some hosts the same grants at once.
func (n newsroom) giveGrants(count int, hosts ...*peer) []*authority.Record {
	grants := n.grantsUnder(identity.NewDevice(identity.NewRecovery()), count)
	for _, host := range hosts {
		n.w.must(host.node.AddRecords(grants))
		host.settle()
	}
	return grants
}

func allHave(records []*authority.Record, peers ...*peer) func() bool {
	return func() bool {
		for _, p := range peers {
			if !p.everHeld[records[len(records)-1].ID()] {
				return false
			}
		}
		return true
	}
}

func TestALongRunOfRecordsReachesEachDeviceOnceAndAllHostsSendIt(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	var readers []*peer
	for i := range 12 {
		readers = append(readers, w.person(fmt.Sprint("reader", i)))
	}
	n.staff(readers...)
	w.run(15 * time.Second)
	older := n.owner.graphs[n.id].Len()
	counts, grants := w.countRecords(), n.giveGrants(1100, n.hosts...)
	w.within(time.Second, "everyone has them", allHave(grants, w.peers...))
	w.run(5 * time.Second)
	senders := map[*peer]bool{}
	for _, p := range readers {
		for from, count := range counts[p] {
			if senders[from] = true; count != len(grants) || len(counts[p]) > 1 {
				t.Errorf("%s was sent %d of %d records by %s, one of %d senders", p, count, len(grants), from, len(counts[p]))
			}
		}
	}
	if len(senders) < 2 {
		t.Error("one host sent every copy")
	}
	for _, host := range n.hosts {
		for from, count := range counts[host] {
			if count > older { // A new channel's landmarks do not reach back to those.
				t.Errorf("%s was sent %d records by %s", host, count, from)
			}
		}
	}
}

func TestACutBehindALongRunArrivesThoughAHostFreezes(t *testing.T) {
	slow.Test(t)
	for _, after := range []time.Duration{0, 30 * time.Millisecond} { // Before its offer, and before the answer.
		for frozen := range 3 {
			t.Run(fmt.Sprintf("host %d after %v", frozen, after), func(t *testing.T) {
				w, n := newNewsroom(t, 3)
				w.run(15 * time.Second)
				n.giveGrants(1100, n.hosts...)
				w.run(after)
				n.hosts[frozen].pause(time.Minute)
				w.must(n.remove(n.owner, n.cam, n.root))
				g := n.owner.graphs[n.id]
				w.within(3*time.Second, "everyone has the cut", allHave([]*authority.Record{g.At(g.Len() - 1)}, n.ada, n.ben))
				w.within(3*time.Second, "a write is delivered", n.write(n.ada, n.root, "story").savedAndReaches(n.ben, n.owner))
			})
		}
	}
}

func TestALiveWritePassesARunOfGrants(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(15 * time.Second)
	n.ada.downlink.rate, n.ben.downlink.rate = mbit(0.5), mbit(0.8)
	grants := n.giveGrants(3000, n.hosts...)
	w.run(500 * time.Millisecond)
	w.within(time.Second, "it is saved and delivered", n.write(n.ada, n.root, "story").savedAndReaches(n.ben))
	if allHave(grants, n.ada)() || allHave(grants, n.ben)() {
		t.Fatal("the run was over too soon to show anything")
	}
	late := n.write(n.cam, n.root, "sequel")
	w.within(10*time.Second, "the run ends", allHave(grants, n.ada))
	w.within(100*time.Millisecond, "the later write is delivered", late.savedAndReaches(n.ada, n.ben))
}

func TestAnEditCitesALongRunOnlyIfItsAuthorsLevelNeedsIt(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	w.run(15 * time.Second)
	n.ada.downlink.rate, n.ben.downlink.rate = mbit(2), mbit(2.5)
	grants := n.giveGrants(7000, n.hosts...)
	w.run(500 * time.Millisecond)
	w.within(time.Second, "it is saved and delivered", n.write(n.ada, n.root, "story").savedAndReaches(n.ben))
	if allHave(grants, n.ada)() || allHave(grants, n.ben)() {
		t.Fatal("the run was over too soon to show anything")
	}
	w.within(time.Second, "one whose author has all the grants is too", n.write(n.cam, n.root, "sequel").savedAndReaches(n.ada, n.ben))
	if !allHave(grants, n.cam)() || allHave(grants, n.ada)() {
		t.Fatal("its author had no more of the run than its readers")
	}
	// An author whose right came with the run has to cite it. Her write may still arrive first.
	w.must(n.grant(n.owner, n.cam, n.root, authority.Admin))
	w.run(200 * time.Millisecond)
	late := n.write(n.cam, n.root, "third")
	if it := w.items[late.entry.Version]; !n.cam.graphs[n.id].Covers(it.Heads, grants[len(grants)-1].ID()) {
		t.Error("it does not cite the grant that made her an admin")
	}
	w.within(10*time.Second, "the run ends", allHave(grants, n.ada))
	w.within(200*time.Millisecond, "the write that cites it is delivered", late.savedAndReaches(n.ada, n.ben))
}

func TestAnEditThatWasStampedBeforeACutDoesNotComeToCiteIt(t *testing.T) {
	w, n := newNewsroom(t, 3)
	stamp, err := n.ada.node.Stamp(n.id, n.root, authority.Write)
	w.must(err)
	w.must(n.remove(n.owner, n.cam, n.root))
	g := n.owner.graphs[n.id]
	cut := g.At(g.Len() - 1).ID()
	w.run(time.Second)
	w.within(time.Second, "a run follows the cut", allHave(n.giveGrants(100, n.hosts...), n.ada, n.owner))
	if g.Covers(n.ada.node.HeadsForEdit(stamp), cut) {
		t.Error("an edit under the old key would seem to have seen the cut")
	}
	if it := w.items[n.write(n.ada, n.root, "story").entry.Version]; !g.Covers(it.Heads, cut) {
		t.Error("a new edit does not cite the cut")
	}
}

func TestNoWritePassesARunThatHasACutInIt(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(15 * time.Second)
	n.ada.node.Commit()
	n.ada.crash()
	w.within(time.Second, "the owner has the first grants", allHave(n.giveGrants(1500, n.hosts...), n.owner))
	w.must(n.remove(n.owner, n.cam, n.root))
	g := n.owner.graphs[n.id]
	hasCut := allHave([]*authority.Record{g.At(g.Len() - 1)}, n.ada)
	w.run(time.Second)
	n.giveGrants(100, n.hosts...)
	n.ada.downlink.rate = mbit(0.5)
	n.ada.start()
	w.onFrame = func(from, _ *peer, m protocol.Message, _ int) {
		if _, isItem := m.(*protocol.Item); isItem && from == n.ada && !hasCut() {
			t.Error("an item was sent without a cut that its receiver had announced")
		}
	}
	w.run(500 * time.Millisecond)
	wr := n.write(n.ada, n.root, "story")
	if w.run(time.Second); hasCut() {
		t.Fatal("the run was over too soon to show anything")
	}
	w.within(10*time.Second, "it is saved", wr.isSaved)
}

func TestADeviceSendsAHostAGrantOnlyIfThatLacksIt(t *testing.T) {
	w, n := newNewsroom(t, 2)
	w.run(15 * time.Second)
	counts, grants := w.countRecords(), n.giveGrants(1, n.hosts[0])
	w.within(time.Second, "everyone has it", allHave(grants, w.peers...))
	w.run(time.Second)
	if got := counts[n.hosts[1]]; len(got) != 1 || got[n.hosts[0]] != len(grants) {
		t.Errorf("the second host was sent %v", got)
	}
	w.net.link(n.hosts[0], n.hosts[1], false)
	w.within(300*time.Millisecond, "a device has carried one across", allHave(n.giveGrants(1, n.hosts[0]), n.hosts[1]))
}
