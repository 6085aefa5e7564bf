package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// lopsided is a story whose readers and relays are cut off with one host, and miss what is written beside the other two.
type lopsided struct {
	*story
	lone    *peer
	others  []*peer
	backlog []*write
	// sent counts the copies of the backlog that each host has sent to a relay or a reader.
	sent map[*peer]int
}

func newLopsided(t *testing.T, readers, writes int) (*world, *lopsided) {
	t.Helper()
	w, s := newStory(t, readers, 12)
	s.breaks()
	l := &lopsided{story: s, lone: s.primary(), sent: map[*peer]int{}}
	l.others = slices.DeleteFunc(slices.Clone(s.hosts), func(p *peer) bool { return p == l.lone })
	writer := s.readers[len(s.readers)-1]
	s.readers = s.readers[:len(s.readers)-1]
	w.net.split(append([]*peer{writer}, l.others...)...)
	w.run(6 * time.Second)
	for i := range writes {
		l.backlog = append(l.backlog, s.writeSized(writer, fmt.Sprint("photo", i), 50_000))
	}
	s.breaks()
	w.onFrame = func(from, to *peer, m protocol.Message, _ int) {
		if it, isItem := m.(*protocol.Item); isItem && it.Flags&protocol.Bare == 0 && slices.Contains(s.hosts, from) && !slices.Contains(s.hosts, to) &&
			slices.ContainsFunc(l.backlog, func(wr *write) bool { return wr.entry.Version == it.Item.ID }) {
			l.sent[from]++
		}
	}
	return w, l
}

func (l *lopsided) heal(uplink float64) {
	for _, host := range l.hosts {
		host.uplink.rate = uplink
	}
	l.w.net.heal()
	l.w.within(20*time.Second, "the backlog begins to leave", func() bool { return len(l.sent) > 0 })
}

func TestAfterAHealABacklogLeavesByAllTheHosts(t *testing.T) {
	slow.Test(t)
	w, l := newLopsided(t, 60, 100)
	l.heal(mbit(20))
	began := w.now
	w.within(time.Minute, "all have caught up", storedBy(l.backlog, l.readers...))
	helped := l.sent[l.others[0]] + l.sent[l.others[1]]
	all := helped + l.sent[l.lone]
	alone := time.Duration(float64(all*50_000) / mbit(20) * float64(time.Second))
	if took := w.now.Sub(began); helped < all/2 || took > alone*2/3 || all > len(l.relays)*len(l.backlog) {
		t.Errorf("it took %v, where one host would take %v. The other hosts sent %d of %d copies", took, alone, helped, all)
	}
	w.run(30 * time.Second)
	w.onSend = func(from, to *peer, _ protocol.Message) {
		if slices.Contains(l.relays, from) && slices.Contains(l.others, to) {
			t.Fatalf("%s is still in touch with %s", from, to)
		}
	}
	w.run(time.Minute)
}

func TestABacklogDoesNotWaitForHostsThatAreCutOffAgain(t *testing.T) {
	slow.Test(t)
	for _, flaps := range []bool{false, true} {
		t.Run(fmt.Sprint("flapping ", flaps), func(t *testing.T) {
			w, l := newLopsided(t, 60, 100)
			l.heal(mbit(50))
			w.within(20*time.Second, "the other hosts are helping", func() bool { return storedBy(l.backlog, l.lone)() && l.sent[l.others[0]] > 0 })
			if storedBy(l.backlog, l.readers...)() {
				t.Fatal("all has come already, so the test shows nothing")
			}
			w.net.split(l.others...)
			for i := 0; flaps && i < 10; i++ {
				w.after(time.Duration(2*i+1)*time.Second+500*time.Millisecond, w.net.heal)
				w.after(time.Duration(2*i+2)*time.Second, func() { w.net.split(l.others...) })
			}
			alone := time.Duration(float64(len(l.relays)*len(l.backlog)*50_000) / mbit(50) * float64(time.Second))
			w.within(alone, "all have caught up", storedBy(l.backlog, l.readers...))
		})
	}
}

// The host that a reader has left no longer has a relay for it.
func TestReadersWithABacklogSoonGoBackToTheirHostsAndTakeTheirRequestsAlong(t *testing.T) {
	slow.Test(t)
	w, l := newLopsided(t, 130, 80) // So many that they spread over the hosts.
	for _, reader := range l.readers {
		reader.downlink.rate = mbit(1.2)
	}
	l.heal(mbit(100))
	left, moved, asked := map[*peer]bool{}, map[*peer]bool{}, 0
	w.onSend = func(from, to *peer, m protocol.Message) {
		switch m := m.(type) {
		case *protocol.SetMode:
			if to == l.lone {
				left[from] = m.Mode != protocol.Full
			} else if m.Mode == protocol.Full && slices.Contains(l.readers, from) {
				moved[from] = true
			}
		case *protocol.WantBlobs:
			if to == l.lone && left[from] {
				asked++
			}
		}
	}
	for range 20 {
		l.writeSized(l.readers[0], "live", 20_000)
		w.run(time.Second)
	}
	if len(left) < len(l.readers)/10 || storedBy(l.backlog, l.readers[1])() {
		t.Fatalf("only %d readers went back with a backlog, so the test shows nothing", len(left))
	}
	if len(moved) < len(l.readers)/2 {
		t.Errorf("only %d of %d readers have gone to the other two hosts", len(moved), len(l.readers))
	}
	if asked > len(left)/5 { // One may fall back on it while its new host is catching up.
		t.Errorf("the %d readers that have left it asked it for blobs %d times", len(left), asked)
	}
	w.within(time.Minute, "all have caught up", storedBy(l.backlog, l.readers...))
}
