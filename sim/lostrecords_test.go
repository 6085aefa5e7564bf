package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

// loseRecord restarts a peer with every copy of a record damaged.
func loseRecord(p *peer, r *authority.Record) {
	p.switchOff()
	injury{storedEntry{body: r.Bytes()}, len(r.Bytes()) / 2}.strike(p)
	p.start()
}

func (s *space) latestRecord(p *peer) *authority.Record {
	return p.graphs[s.id].At(p.graphs[s.id].Len() - 1)
}

func TestARemovalThatWasNotSentOutlivesTheLossOfAnEarlierRecord(t *testing.T) {
	for _, hosts := range []int{0, 1, 3} {
		w, n := newNewsroom(t, hosts)
		w.net.split(n.owner)
		w.run(time.Minute) // The connections end.
		earlier := n.latestRecord(n.owner)
		w.must(n.remove(n.owner, n.cam, n.root))
		secret := n.write(n.owner, n.root, "secret")
		loseRecord(n.owner, earlier)
		n.owner.restart()
		if _, err := n.tryWrite(n.owner, n.root, "more", 100); err == nil {
			t.Error("she wrote without the removal")
		}
		if damaged, _ := n.owner.verify(); damaged != 1 || !errors.Is(n.status(n.owner).Problem, replicate.ErrDamaged) {
			t.Errorf("%d are called damaged, and the problem is %v", damaged, n.status(n.owner).Problem)
		}
		w.net.heal()
		n.converge(time.Minute)
		if n.ada.graphs[n.id].Membership(n.cam.id) != authority.Former || n.cam.received[secret.entry.Version] > 0 {
			t.Errorf("with %d hosts, the removal did not hold", hosts)
		}
	}
}

func TestOneDamagedCopyOfARecordClosesNothing(t *testing.T) {
	w, n := newNewsroom(t, 1)
	w.net.split(n.ada)
	for range 3 { // Each start replaces the damaged copy.
		n.ada.switchOff()
		n.ada.start()
		rotRecord(n.ada, n.owner.graphs[n.id].At(0))
		n.ada.restart()
		w.must(n.writes[0].readBy(n.ada))
	}
}

func TestASpaceOpensWithoutARecordThatNobodyHasOnlyOnItsUsersWord(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.net.split(n.owner)
	w.run(time.Minute) // The connections end.
	n.group(n.owner)
	lost := n.latestRecord(n.owner)
	n.group(n.owner)
	loseRecord(n.owner, lost)
	w.net.heal()
	if w.run(2 * time.Minute); n.status(n.owner).State == replicate.Synced || n.writes[0].readBy(n.owner) == nil {
		t.Error("it went on by itself")
	}
	n.owner.node.GiveUpLostRecords()
	for range 2 {
		n.owner.settle()
		n.converge(time.Minute)
		n.save(n.owner, n.root, "story")
		n.owner.restart()
	}
}

func TestADeviceThatIsAloneInItsSpaceWaitsForNoRecord(t *testing.T) {
	w := newWorld(t, 1)
	s := w.space(w.person("owner"))
	story := s.write(s.owner, s.root, "story")
	s.group(s.owner)
	lost := s.latestRecord(s.owner)
	s.group(s.owner)
	loseRecord(s.owner, lost)
	w.must(story.readBy(s.owner))
}

func TestNewWritesAreSentAfterARecordThatAKeyCitesIsGivenUp(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.net.split(n.owner)
	w.run(time.Minute) // The connections end.
	w.must(n.remove(n.owner, n.cam, n.root))
	n.write(n.owner, n.root, "unsendable")
	loseRecord(n.owner, n.latestRecord(n.owner))
	n.owner.node.GiveUpLostRecords()
	w.net.heal()
	w.run(time.Minute)
	w.within(10*time.Second, "a new write arrives", n.write(n.owner, n.root, "story").savedAndReaches(n.ada))
	if w.run(time.Minute); n.status(n.owner).State != replicate.Synced || n.status(n.owner).Unsaved != 1 {
		t.Errorf("she is %v, with %d unsaved", n.status(n.owner).State, n.status(n.owner).Unsaved)
	}
}

func TestNoOneSectorTakesARemovalThatWasNotSent(t *testing.T) {
	for _, find := range []func(data, record []byte) int{bytes.Index, bytes.LastIndex} {
		for _, forward := range []bool{true, false} {
			w, n := newNewsroom(t, 3)
			w.net.split(n.owner)
			w.run(time.Minute) // The connections end.
			w.must(n.remove(n.owner, n.cam, n.root))
			removal := n.latestRecord(n.owner).Bytes()
			n.owner.switchOff()
			for name, data := range n.owner.disk.Files() {
				at := find(data, removal)
				if at < 0 {
					continue
				}
				// The sector has one byte of this copy, and reaches as far as it can toward the other.
				start := at + 1 - store.DiskSector
				if forward {
					start = at + len(removal) - 1
				}
				for i := range store.DiskSector {
					n.owner.disk.Rot(name, start+i)
				}
			}
			n.owner.start()
			w.net.heal()
			w.within(2*time.Minute, "the removal arrives", func() bool { return n.ada.graphs[n.id].Membership(n.cam.id) == authority.Former })
		}
	}
}
