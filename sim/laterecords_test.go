package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// link opens or cuts the way between two peers, in both directions.
func (n *network) link(a, b *peer, open bool) {
	n.cut[[2]*peer{a, b}], n.cut[[2]*peer{b, a}] = !open, !open
}

// cutBehindGrants has the owner let many strangers in and then remove Cam. It returns once most hosts have that cut.
func (n newsroom) cutBehindGrants(grants int) authority.RecordID {
	for range grants {
		_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
			card := identity.Card{Person: identity.NewRecovery().Person()}
			_, all, err := g.GrantCard(n.owner.device, card, authority.Terms{Scope: n.root, Level: authority.Read})
			return all, err
		})
		n.w.must(err)
	}
	n.w.must(n.remove(n.owner, n.cam, n.root))
	cut := n.owner.graphs[n.id].Heads()[0]
	n.w.within(10*time.Second, "most hosts have the cut", func() bool {
		return len(slices.DeleteFunc(slices.Clone(n.hosts), func(host *peer) bool { return !host.graphs[n.id].Has(cut) })) >= 2
	})
	return cut
}

func TestAccessIsNotCalledCurrentWhileACutWaitsBehindOtherRecords(t *testing.T) {
	slow.Test(t)
	const slowLink = 0.1
	slowOthers := func(n newsroom, host *peer) {
		for _, other := range n.hosts {
			if other != host {
				other.uplink.rate = mbit(slowLink)
				n.w.net.link(host, other, true)
			}
		}
	}
	for name, hinder := range map[string]func(w *world, n newsroom, host *peer){
		"on the way to the device": func(_ *world, n newsroom, _ *peer) { n.ada.downlink.rate = mbit(slowLink) },
		"on the way to its host": func(w *world, n newsroom, host *peer) {
			w.net.split(host, n.ada)
			slowOthers(n, host)
		},
		"after a partition": func(w *world, n newsroom, host *peer) {
			w.net.split(host, n.ada)
			w.after(12*time.Second, func() { slowOthers(n, host) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 3)
			host := n.primaryOf(n.ada)
			n.ben.crash()
			n.cam.crash()
			for _, other := range w.peers {
				w.net.link(n.ada, other, other == host)
			}
			hinder(w, n, host)
			cut := n.cutBehindGrants(1500)
			w.run(stalenessBound)
			if n.ada.graphs[n.id].Has(cut) {
				t.Fatal("the cut was not held up")
			}
			for end := w.now.Add(5 * time.Minute); !n.ada.graphs[n.id].Has(cut) && w.now.Before(end); w.run(100 * time.Millisecond) {
				if n.ada.node.RecordFreshness(n.id).State.UpToDate() || n.ada.node.SpaceFreshness(n.id).State.UpToDate() {
					t.Fatalf("at %v, Ada calls her copy current without the cut", w.now.Sub(epoch))
				}
			}
			w.within(30*time.Second, "Ada is current again", func() bool { return n.ada.node.RecordFreshness(n.id).State.UpToDate() })
		})
	}
}

// A host that has started greets Ada with its old heads, and catches up with the other hosts before her answer comes.
func TestAHostDoesNotCallItselfCurrentAheadOfTheRecordsThatMadeItSo(t *testing.T) {
	w, n := newNewsroom(t, 3)
	host := n.primaryOf(n.ada)
	w.net.split(host, n.ada)
	cut := n.cutBehindGrants(0)
	w.run(2 * stalenessBound)
	w.net.heal()
	for _, other := range w.peers {
		w.net.link(n.ada, other, other == host)
	}
	w.onSend = func(from, to *peer, m protocol.Message) {
		if heads, ok := m.(*protocol.Heads); ok && from == host && to == n.ada && !slices.Contains(heads.Heads, cut) {
			n.ada.uplink.delay = 200 * time.Millisecond
		}
	}
	host.restart()
	n.ada.restart()
	w.within(30*time.Second, "Ada is current", func() bool { return n.ada.node.RecordFreshness(n.id).State.UpToDate() })
	if n.ada.uplink.delay == 0 {
		t.Fatal("the host had the cut when it greeted Ada")
	}
	if !n.ada.graphs[n.id].Has(cut) {
		t.Error("Ada calls her records current without the cut")
	}
}

// Nobody takes records from a relay, so one that it made would never spread.
func TestARelayEnrolsNoDevice(t *testing.T) {
	w, s := newStory(t, 60, 1)
	relay, ada := s.relays[0], identity.NewRecovery()
	s.owner.start()
	s.staff(w.addPeer("laptop", ada, false))
	for i := 0; relay.graphs[s.id] == nil; i++ {
		if s.edit(time.Second); i == 20 {
			t.Fatal("the relay was never called")
		}
	}
	w.run(time.Second)

	phone := w.addPeer("phone", ada, false)
	w.must(phone.node.Join(s.id, []identity.DeviceID{relay.id}))
	phone.settle()
	w.run(5 * time.Second)
	if slices.ContainsFunc(relay.graphs[s.id].Heads(), func(id authority.RecordID) bool { return !s.owner.graphs[s.id].Has(id) }) {
		t.Error("the relay has a record that the members lack")
	}
}
