package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// These tests try the ways in which a listing can fail to reach a light device, or to stay there.

// newLightNewsroom gives Cam a budget that holds no blobs.
func newLightNewsroom(t *testing.T, hosts int) (*world, newsroom) {
	t.Helper()
	w, n := newNewsroom(t, hosts)
	n.cam.setBudget(1)
	w.run(2 * time.Second)
	return w, n
}

// admitsLacking requires for a while that a device which lacks a write does not call itself current.
func (s *space) admitsLacking(p *peer, wr *write, length time.Duration) {
	s.w.t.Helper()
	if s.w.until(length, func() bool { return p.node.Freshness(s.id, s.root).State.Current() && !wr.currentOn(p) }) {
		s.w.t.Fatalf("%s is current without %s", p, wr.entry.Path)
	}
}

func (s *space) awaitListing(p *peer, wr *write) {
	s.w.t.Helper()
	s.w.within(time.Minute, "it is listed", func() bool { return wr.currentOn(p) })
}

func TestAListingIsNotForgottenJustAsTheHostGetsIt(t *testing.T) {
	w, n := newLightNewsroom(t, 3)
	first := n.primaryOf(n.cam)
	w.net.split(first, n.ben, n.cam)
	work := n.save(n.ben, n.root, "story")
	n.awaitListing(n.cam, work)
	w.net.heal()
	w.net.split(first, n.ben)
	w.run(15 * time.Second)

	// The answer that the new host still lacks it arrives together with the news that it has it.
	host, forgot := n.primaryOf(n.cam), false
	w.onAudit = func(_ *peer, a replicate.Audit) { forgot = forgot || a.Kind == replicate.AuditForgotten }
	w.onSend = func(from, to *peer, m protocol.Message) {
		if _, ok := m.(*protocol.Compare); ok && from == host && to == n.cam {
			w.onSend = nil
			w.net.heal()
			w.net.cut[[2]*peer{host, n.cam}] = true
			w.after(900*time.Millisecond, w.net.heal)
		}
	}
	if w.until(time.Minute, func() bool { return forgot || !work.currentOn(n.cam) }) {
		t.Fatal("she has forgotten it")
	}
	if !host.has(n.id, work.entry.Version) {
		t.Fatal("the host did not get it in time")
	}
	n.admitsLacking(n.cam, work, 5*time.Second)
	n.awaitListing(n.cam, work)
}

// An edit overtakes its base while the parking is full, and the host has no word that either has arrived.
func TestAnItemThatWasDroppedWhileItSeemedOnItsWayIsSentAgain(t *testing.T) {
	w, n := newLightNewsroom(t, 1)
	var release []func()
	holdNext, mute, parked := true, false, 0
	held := map[[32]byte]bool{}
	w.net.withhold = func(from *end, frame []byte) bool {
		if m, ok := decoded[*protocol.Item](frame); ok && from.other.owner == n.cam {
			if holdNext {
				holdNext, held[m.Item.ID] = false, true
				release = append(release, func() { from.transmit(frame) })
			}
			if !held[m.Item.ID] {
				parked += len(frame)
			}
			return held[m.Item.ID]
		}
		_, pong := decoded[*protocol.Pong](frame)
		return pong && mute && from.owner == n.cam
	}
	put := func(path string, size int) *write {
		wr, err := n.tryWrite(n.ben, n.root, path, size)
		w.must(err)
		w.within(time.Second, "it is saved", wr.isSaved)
		return wr
	}
	put("filler", 100)
	for room := 8 << 20; room-parked > 150_000; {
		put("filler", 70_000)
	}
	holdNext, mute = true, true
	put("story", 200_000)
	edit := put("story", 200_000)
	for _, send := range release {
		send()
	}
	clear(held)
	n.admitsLacking(n.cam, edit, 2*time.Second)
	mute = false
	n.awaitListing(n.cam, edit)
}

func TestALightDeviceIsNotCurrentWhileTheComparisonForAnImportStalls(t *testing.T) {
	slow.Test(t)
	for name, then := range map[string]func(n newsroom, host *peer){
		"and nothing else happens":    func(newsroom, *peer) {},
		"and it is previewed":         func(_ newsroom, host *peer) { host.previews = true; host.restart() },
		"and its budget is lifted":    func(n newsroom, _ *peer) { n.cam.setBudget(0) },
		"and it runs out of room":     func(n newsroom, _ *peer) { n.cam.node.SetQuota(1, 0) },
		"and its host starts again":   func(_ newsroom, host *peer) { host.restart() },
		"and its host is dismissed":   func(n newsroom, host *peer) { n.w.must(n.remove(n.owner, host, n.root)) },
		"and a new host is appointed": func(n newsroom, _ *peer) { n.w.must(n.grant(n.owner, n.w.host("new"), n.root, authority.Hold)) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newLightNewsroom(t, 3)
			host := n.primaryOf(n.cam)
			w.net.withhold = func(from *end, frame []byte) bool {
				_, ok := decoded[*protocol.Compare](frame)
				return ok && (from.owner == n.cam || from.other.owner == n.cam)
			}
			video, err := n.tryWrite(n.ben, n.root, "video", 8_000_000)
			w.must(err)
			w.within(5*time.Second, "every host has it", func() bool {
				return n.hosts[0].has(n.id, video.entry.Version) && n.hosts[1].has(n.id, video.entry.Version) && n.hosts[2].has(n.id, video.entry.Version)
			})
			then(n, host)
			w.run(stalenessBound)
			n.admitsLacking(n.cam, video, time.Minute)
			w.net.withhold = nil
			n.admitsLacking(n.cam, video, 20*time.Second)
			n.cam.node.SetQuota(0, 0)
			n.admitsLacking(n.cam, video, 20*time.Second)
			n.awaitListing(n.cam, video)
		})
	}
}

func TestAWriteIsNotTurnedAwayForACutThatTheHostsKnowToBeVoid(t *testing.T) {
	w, n := newBureau(t, 3)
	n.cam.setBudget(1)
	n.linkLaptop()
	thief := n.turnRogue(n.laptop)
	w.net.split(n.laptop, n.cam)
	n.retireLaptop()
	thief.remove(n.ben)
	w.within(time.Minute, "she takes Ben for removed", func() bool { return n.cam.graphs[n.id].Membership(n.ben.id) != authority.Member })
	w.net.heal()
	for i := range 10 {
		w.run(500 * time.Millisecond)
		work := n.write(n.ben, n.root, fmt.Sprint("story", i))
		w.after(stalenessBound, func() {
			if work.isSaved() && n.cam.node.Freshness(n.id, n.root).State.Current() && !work.currentOn(n.cam) {
				t.Errorf("she is current without %s", work.entry.Path)
			}
		})
		defer n.awaitListing(n.cam, work)
	}
	w.run(2 * stalenessBound)
}
