package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
)

// stallElections keeps the hosts from agreeing on their next roster, until the network's withhold is cleared.
func (w *world) stallElections() {
	w.net.withhold = func(_ *end, frame []byte) bool {
		_, ok := decoded[*protocol.Election](frame)
		return ok
	}
}

// The host hears of its dismissal first, then of the author's removal, and last of the roster that does without it.
func TestALeavingHostSaysWhatItHadSaved(t *testing.T) {
	for _, when := range []string{"as it leaves", "while it cannot leave"} {
		t.Run(when, func(t *testing.T) {
			w, n := newBureau(t, 3)
			w.stallElections()
			w.must(n.remove(n.owner, n.hosts[0], n.root))
			w.run(5 * time.Second)
			w.net.split(n.hosts[0], n.ada)
			work := n.edit()
			n.ada.crash()
			w.run(30 * time.Second)
			w.must(n.remove(n.owner, n.ada, n.root))
			w.run(5 * time.Second)
			w.net.heal()
			w.within(time.Minute, "the owner has the write", func() bool { return n.owner.has(n.id, work.entry.Version) })
			if when == "as it leaves" {
				w.net.withhold = nil
			}
			if w.run(2 * time.Minute); work.lateOn(n.owner) {
				t.Error("it is neither current nor disputed")
			}
		})
	}
}

func TestAWriteMadeOfflineIsNotLateOnceItWasCalledSaved(t *testing.T) {
	for _, hosts := range []int{3, 0} {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			w, n := newBureau(t, hosts)
			saver := append(n.hosts, n.ben)[0]
			w.net.split(n.ada)
			w.run(time.Minute)
			work := n.write(n.ada, n.root, "first")
			w.run(time.Minute)
			w.net.heal()
			w.net.split(n.ada, saver)
			w.within(2*time.Minute, "it is saved", work.isSaved)
			w.net.split(n.ada)
			n.ada.restart()
			saver.wipe()
			n.cut(n.ada)
			w.run(10 * time.Second)
			saver.crash()
			w.net.heal()
			if w.run(2 * time.Minute); !n.owner.has(n.id, work.entry.Version) || work.lateOn(n.owner) {
				t.Error("it is neither current nor disputed")
			}
		})
	}
}

// Neither the removal nor another roster can have been confirmed without the saver, so the lost vote does not matter.
func TestAWriteSavedOnOneOfTwoHostsCountsThoughTheOthersVoteIsLostAndAHostIsAdded(t *testing.T) {
	for i := range 2 {
		t.Run(fmt.Sprint("on host ", i), func(t *testing.T) {
			w, n := newBureau(t, 2)
			saver, other := n.hosts[i], n.hosts[1-i]
			w.net.split(saver, n.ada)
			work := n.edit()
			w.run(30 * time.Second)
			w.net.withhold = func(from *end, frame []byte) bool {
				_, ok := decoded[*protocol.Votes](frame)
				return ok
			}
			w.must(n.remove(n.owner, n.ada, n.root))
			w.run(5 * time.Second)
			n.ada.resetClock(0)
			n.ada.crash()
			other.wipe()
			w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
			w.run(30 * time.Second)
			w.net.heal()
			n.ada.start()
			w.within(2*time.Minute, "the host is added", func() bool { return n.owner.graphs[n.id].IsHost(n.spare[0].id) })
			w.within(time.Minute, "it is the document", func() bool { return work.currentOn(n.owner) })
		})
	}
}

// Ben gets the write before he has asked any host the time, and can date it only afterwards.
func TestADateThatWasWorkedOutLaterOutlastsARestart(t *testing.T) {
	w, n := newBureauWithNoLease(t)
	w.net.split(n.ada, n.ben)
	n.ben.resetClock(0)
	w.run(time.Minute)
	work := n.edit()
	n.ada.crash()
	w.run(30 * time.Second)
	n.cut(n.ada)
	shown := false
	w.net.withhold = func(_ *end, frame []byte) bool {
		m, ok := decoded[*protocol.Evidence](frame)
		shown = shown || ok && !m.Dated.Date.IsZero()
		return ok
	}
	w.net.heal()
	w.within(time.Minute, "he has a date for it", func() bool { return shown })
	w.net.withhold = nil
	n.ben.resetClock(0)
	w.within(time.Minute, "it is the document", func() bool { return work.currentOn(n.owner) })
}

func TestADisputeForWantOfVotesEndsWhenTheyComeThoughItsJudgesHaveRestarted(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada, n.ben)
	work := n.edit()
	w.run(10 * time.Second)
	w.net.withhold = func(from *end, frame []byte) bool {
		_, ok := decoded[*protocol.Votes](frame)
		return ok && from.other.owner.community
	}
	n.cut(n.ada)
	w.net.heal()
	w.within(time.Minute, "it is disputed", func() bool { return work.disputedOn(n.owner) })
	w.run(10 * time.Second)
	for _, host := range n.hosts {
		host.resetClock(0)
	}
	w.net.withhold = nil
	w.within(time.Minute, "it is the document", func() bool { return work.currentOn(n.owner) })
}

func TestALateEditIsNotDisputedForVotesThatAreOnTheirWay(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada, n.hosts[0])
	w.run(10 * time.Second)
	n.cut(n.ada)
	w.run(10 * time.Second)
	work := n.edit()
	w.run(5 * time.Second)
	var stuck []func()
	w.net.withhold = func(from *end, frame []byte) bool {
		_, ok := decoded[*protocol.Votes](frame)
		if ok = ok && from.owner.community && from.other.owner == n.hosts[0]; ok {
			kept := slices.Clone(frame)
			stuck = append(stuck, func() { from.transmit(kept) })
		}
		return ok
	}
	w.net.heal()
	w.within(time.Minute, "the votes are sent", func() bool { return len(stuck) > 0 })
	w.run(2 * time.Second)
	w.net.withhold = nil
	for _, send := range stuck {
		send()
	}
	w.run(time.Minute)
	if !work.lateOn(n.owner) {
		t.Error("it is not set aside as late")
	}
}
