package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// lend has a device serve its neighbours at some rate, and call on some others.
func (p *peer) lend(rate int64, book ...identity.DeviceID) {
	if p.lendRate, p.addressBook = rate, book; p.node != nil {
		p.node.SetLending(rate)
	}
}

// street is a newsroom in which ada has missed 6 MB, and her host would take 24 s over them. She knows where ben and cam are.
type street struct {
	newsroom
	photos []item.ID
}

const hostAlone = 28 * time.Second

func newStreet(t *testing.T) (*world, street) {
	t.Helper()
	w, n := newNewsroom(t, 1)
	n.ada.node.Commit()
	n.ada.crash()
	s := street{n, n.importPhotos(n.owner, 6)}
	w.within(10*time.Second, "the others have the photos", wholeOn(s.photos, n.ben, n.cam))
	n.hosts[0].uplink.rate = mbit(2)
	for _, p := range []*peer{n.ada, n.ben, n.cam} {
		p.uplink.rate = mbit(10)
		p.lend(2e6, n.ben.id, n.cam.id)
	}
	return w, s
}

func (s street) borrowed() uint64 { return s.ada.node.Stats().BytesBorrowed }

func (s street) beginBorrowing() {
	s.w.t.Helper()
	s.ada.start()
	s.w.within(5*time.Second, "blobs come from a neighbour", func() bool { return s.borrowed() > 0 })
}

func TestABacklogComesFromNeighboursToo(t *testing.T) {
	w, s := newStreet(t)
	s.ada.start()
	w.timed(6*time.Second, "she has the photos", wholeOn(s.photos, s.ada))
	lent := s.ben.node.Stats().BytesLent + s.cam.node.Stats().BytesLent
	if got := s.borrowed(); got < 4e6 || lent < got || lent > got*11/10 {
		t.Errorf("she counts %d bytes from neighbours, who count %d", got, lent)
	}
	w.within(time.Minute, "she hangs up on them", func() bool { return s.ada.node.Stats().Links == 1 })
	s.converge(time.Minute)
}

func TestALenderKeepsToItsRate(t *testing.T) {
	w, s := newStreet(t)
	const rate = 100_000
	s.ben.lend(rate)
	s.cam.lend(0)
	s.beginBorrowing()
	w.run(10 * time.Second)
	if ben, cam := s.ben.node.Stats().BytesLent, s.cam.node.Stats().BytesLent; ben < 8*rate || ben > 10*rate+2*item.TargetPayload || cam > 0 {
		t.Errorf("in 10 s one lent %d bytes, and one that lends nothing %d", ben, cam)
	}
	s.ben.lend(0)
	w.run(time.Second)
	before := s.borrowed()
	if w.within(hostAlone, "the host sends the rest", wholeOn(s.photos, s.ada)); s.borrowed() != before {
		t.Error("it went on lending")
	}
}

func TestANeighbourThatFailsCostsOnlyTime(t *testing.T) {
	for name, fail := range map[string]func(*world, *peer){
		"it is slow": func(_ *world, p *peer) { p.uplink.rate = mbit(0.02) },
		"it leaves":  func(w *world, p *peer) { w.net.split(p) },
		"it is mute": func(w *world, _ *peer) {
			w.net.withhold = func(from *end, frame []byte) bool {
				_, brings := decoded[*protocol.Item](frame)
				return brings && !from.owner.community
			}
		},
		"it sends wrong bytes": func(w *world, p *peer) {
			p.hostile = true
			w.net.withhold = func(from *end, frame []byte) bool {
				_, brings := decoded[*protocol.Item](frame)
				if brings = brings && from.owner.hostile; brings {
					wrong := slices.Clone(frame)
					wrong[len(wrong)-1]++
					from.transmit(wrong)
				}
				return brings
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, s := newStreet(t)
			s.beginBorrowing()
			fail(w, s.ben)
			fail(w, s.cam)
			w.timed(hostAlone, "she has the photos", wholeOn(s.photos, s.ada))
			for _, wr := range s.writes {
				w.must(wr.readBy(s.ada))
			}
		})
	}
}

func TestSomeDevicesAreNobodysNeighbours(t *testing.T) {
	for name, bring := range map[string]func(street) *peer{
		"a guest": func(s street) *peer {
			guest, group := s.w.person("guest"), s.group(s.owner)
			s.hosts[0].uplink.rate = 0
			s.w.must(s.grant(s.owner, s.ben, group, authority.Write))
			for i := range 30 {
				_, err := s.tryWrite(s.owner, group, fmt.Sprint("scan", i), 100_000)
				s.w.must(err)
			}
			s.w.run(5 * time.Second)
			s.hosts[0].uplink.rate = mbit(2)
			s.w.must(s.grant(s.owner, guest, group, authority.Read))
			return guest
		},
		"a light device": func(s street) *peer {
			s.ada.budget = 4e6
			s.ada.start()
			return s.ada
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, s := newStreet(t)
			p := bring(s)
			p.lend(2e6, s.ben.id, s.cam.id)
			w.onSend = func(from, to *peer, _ protocol.Message) {
				if !from.community && !to.community {
					t.Fatalf("%s talks to %s", from, to)
				}
			}
			if w.run(8 * time.Second); s.status(p).ToCome == 0 {
				t.Error("it had no backlog left, so the test shows nothing")
			}
		})
	}
}

// Every frame is checked against its sender's records as it is sent.
func TestARemovalDuringATransferEndsIt(t *testing.T) {
	slow.Test(t)
	for after := time.Duration(0); after < time.Second; after += 170 * time.Millisecond {
		for _, lender := range []bool{false, true} {
			w, s := newStreet(t)
			s.beginBorrowing()
			w.run(after)
			removed := s.ada
			if lender {
				removed = s.ben
			}
			w.net.cut[[2]*peer{s.hosts[0], removed}] = true // It goes on as if nothing had happened.
			w.must(s.remove(s.owner, removed, s.root))
			w.run(time.Second)
			w.onSend = func(from, to *peer, m protocol.Message) {
				switch m.(type) {
				case *protocol.Item, *protocol.WantBlobs, *protocol.NoBlobs, *protocol.Skip:
					if to == removed {
						t.Fatalf("%s sent the removed %s a %s", from, to, describe(m))
					}
				}
			}
			s.write(s.owner, s.root, "later")
			w.run(hostAlone)
			w.onSend = nil
			w.net.heal()
			s.converge(time.Minute)
		}
	}
}

func TestANeighbourWithoutALeaseLendsNothing(t *testing.T) {
	w, s := newStreet(t)
	w.net.apart = func(a, b *peer) bool { return a == s.ben && b != s.ada }
	for _, other := range []*peer{s.hosts[0], s.owner, s.cam} {
		w.net.cut[[2]*peer{other, s.ben}] = true
	}
	w.run(70 * time.Second)
	s.beginBorrowing()
	if w.within(hostAlone, "she has the photos", wholeOn(s.photos, s.ada)); s.ben.node.Stats().BytesLent > 0 {
		t.Error("it lent some")
	}
}

func TestALendersOwnWritesGoFirst(t *testing.T) {
	w, s := newStreet(t)
	s.ben.uplink.rate = mbit(2)
	s.cam.lend(0)
	s.beginBorrowing()
	for range 3 {
		wr := s.writeSized(s.ben, "story", 20_000)
		w.timed(300*time.Millisecond, "the host has it", storedBy([]*write{wr}, s.hosts[0])) // The link alone takes 100 ms.
		w.run(4 * time.Second)
	}
	if wholeOn(s.photos, s.ada)() {
		t.Error("the lending was over, so the test shows nothing")
	}
}

func TestDevicesOfALargeSpaceTurnToEachOtherWithinSecondsOfLosingEveryHost(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, 1)
	hosts := w.hostsNamed("host", 5)
	s := w.space(w.person("owner"), hosts...)
	var staff []*peer
	for i := range 100 {
		staff = append(staff, w.person(fmt.Sprint("reporter", i)))
	}
	s.staff(staff...)
	s.converge(30 * time.Second)
	hub := staff[10]
	w.net.apart = func(a, b *peer) bool { return !a.community && !b.community && a != hub && b != hub } // A call to any other hangs.
	for _, p := range staff {
		p.lend(0, hub.id)
	}
	for i := range 30 {
		s.write(staff[i%3], s.root, "story")
		w.run(100 * time.Millisecond)
	}
	w.net.split(hosts...)
	w.timed(3*time.Second, "everyone has a write", s.write(staff[5], s.root, "story").reaches(staff...))
}

func (p *peer) addresses() []identity.DeviceID {
	if p.unannounced || len(p.addressBook) == 0 || slices.Contains(p.addressBook, p.id) {
		return p.addressBook
	}
	return append(slices.Clip(p.addressBook), p.id)
}

func TestADeviceThatAnnouncedNoAddressShowsNoneToNeighbours(t *testing.T) {
	w, s := newStreet(t)
	s.ada.unannounced = true
	called := false
	w.onSend = func(from, to *peer, _ protocol.Message) { called = called || from == s.ada && !to.community }
	s.ada.start()
	if w.within(hostAlone, "she has the photos", wholeOn(s.photos, s.ada)); called {
		t.Error("she called a colleague")
	}
}
