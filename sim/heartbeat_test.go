package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// settledNewsroom has been quiet for long enough that nothing is left of its set-up.
func settledNewsroom(t *testing.T, hosts int) (*world, newsroom) {
	t.Helper()
	w, n := newNewsroom(t, min(hosts, 3))
	for i := len(n.hosts); i < hosts; i++ {
		n.hosts = append(n.hosts, w.host(fmt.Sprint("extra", i)))
		w.must(n.grant(n.owner, n.hosts[i], n.root, authority.Hold))
		w.run(5 * time.Second)
	}
	n.save(n.ada, n.root, "first")
	w.run(time.Minute)
	return w, n
}

func TestAWriteCostsNoQuestionHintOrComparison(t *testing.T) {
	w, n := settledNewsroom(t, 5)
	w.onSend = func(from, to *peer, m protocol.Message) {
		switch m.(type) {
		case *protocol.Confirm, *protocol.Compare:
			t.Errorf("%s sent %s a %s", from, to, describe(m))
		case *protocol.Hint:
			if !to.community {
				t.Errorf("%s hinted to %s", from, to)
			}
		}
	}
	wr := n.write(n.ada, n.root, "story")
	w.within(2*time.Second, "it is on every host", func() bool { return wr.state() == replicate.Replicated })
	w.run(time.Minute)
	for _, p := range n.status(n.ben).Peers {
		if p.Device == n.primaryOf(n.ben).id && p.LastSync.Before(wr.madeAt) {
			t.Error("the reader has not checked since that it has what its primary has")
		}
	}
}

func TestOnlyAReaderThatAPushHasMissedGetsAHint(t *testing.T) {
	w, n := settledNewsroom(t, 3)
	var hinted []*peer
	w.onSend = func(_, to *peer, m protocol.Message) {
		if _, is := m.(*protocol.Hint); is && !slices.Contains(hinted, to) {
			hinted = append(hinted, to)
		}
	}
	w.net.cut[[2]*peer{n.primaryOf(n.ben), n.ben}] = true
	w.within(time.Second, "it is delivered", n.write(n.ada, n.root, "story").reaches(n.ben, n.cam))
	if !slices.Equal(hinted, []*peer{n.ben}) {
		t.Errorf("hints went to %v", hinted)
	}
}

func TestAHostThatMissesAPushHearsOfItWithTheNextBeat(t *testing.T) {
	for phase := range 6 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			w, n := settledNewsroom(t, 5)
			w.run(time.Duration(phase) * 500 * time.Millisecond)
			primary := n.primaryOf(n.ada)
			deprived := n.hosts[(slices.Index(n.hosts, primary)+1)%len(n.hosts)]
			w.net.withhold = func(from *end, frame []byte) bool { // Its link seems well, so nothing else would tell it.
				_, isItem := decoded[*protocol.Item](frame)
				return isItem && from.owner == primary && from.other.owner == deprived
			}
			wr := n.write(n.ada, n.root, "story")
			n.ada.pause(time.Minute)
			w.within(3500*time.Millisecond, "the host has the write", func() bool { return wr.currentOn(deprived) })
		})
	}
}

func TestSumsThatDifferStartAComparison(t *testing.T) {
	w, n := settledNewsroom(t, 1)
	w.net.withhold = func(from *end, _ []byte) bool { return from.other.owner == n.ben }
	lost := n.save(n.ada, n.root, "lost")
	w.net.withhold = nil
	n.save(n.ada, n.root, "other")
	if w.run(10 * time.Second); lost.reaches(n.ben)() {
		t.Fatal("the write came another way, so the test shows nothing")
	}
	w.within(30*time.Second, "the reader has it", lost.reaches(n.ben))
}

func TestIdleLinksAreKeptUpByBeatsAlone(t *testing.T) {
	w, n := settledNewsroom(t, 3)
	primary := n.primaryOf(n.ben)
	w.onSend = func(from, to *peer, m protocol.Message) {
		if _, is := m.(*protocol.Ping); is && (from.community || to == primary) {
			t.Errorf("%s pinged %s", from, to)
		}
	}
	w.run(2 * time.Minute)
	if got := n.status(n.ben).State; got != replicate.Synced {
		t.Errorf("the reader is %v", got)
	}
}

// Every beat arrives, and every test of a link passes. Only the answers to renewals are lost.
func TestBeatsRenewNoLease(t *testing.T) {
	w, n := settledNewsroom(t, 3)
	primary := n.primaryOf(n.ben)
	w.net.withhold = func(from *end, frame []byte) bool {
		_, renewed := decoded[*protocol.Renewed](frame)
		return renewed && from.other.owner == primary
	}
	w.run(time.Minute)
	w.onSend = func(from, to *peer, m protocol.Message) {
		if from == primary && !to.community && w.disclosureOf(m).content {
			t.Errorf("with no lease, %s sent %s a %s", from, to, describe(m))
		}
	}
	w.within(5*time.Second, "another host delivers", n.write(n.ada, n.root, "story").reaches(n.ben))
	w.run(time.Minute)
}

func TestAnIdleDeviceLeavesAHostThatBeatsAndDoesNotHear(t *testing.T) {
	for phase := range 11 {
		w, n := settledNewsroom(t, 3)
		w.run(time.Duration(phase) * time.Second)
		primary := n.primaryOf(n.ben)
		w.net.cut[[2]*peer{n.ben, primary}] = true
		w.within(14*time.Second, "it has another primary", func() bool {
			return slices.ContainsFunc(n.status(n.ben).Peers, func(p replicate.PeerStatus) bool { return p.InSync && p.Device != primary.id })
		})
	}
}

func TestAHostThatCameInAnothersPlaceRefersItsReceipts(t *testing.T) {
	d, early, late := cutOffAndReplaced(t, func(office, *peer) {})
	replaced := d.peers[0]
	d.ada.crash()
	d.w.net.apart = func(a, b *peer) bool { return a == replaced && slices.Contains(d.peers[1:3], b) } // It meets only the newcomer.
	d.w.net.heal()
	d.w.run(time.Minute)
	if !early.currentOn(d.ben) || !late.lateOn(d.ben) {
		t.Errorf("the early edit is current: %t; the one from after the removal is late: %t", early.currentOn(d.ben), late.lateOn(d.ben))
	}
}
