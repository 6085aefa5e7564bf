package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
)

// A host that is the only one is "most hosts" by itself, which says nothing to a device that counts two.
func TestALoneHostsWordLetsNoDeviceDropItsOwnWork(t *testing.T) {
	w, a := newArchive(t, 2, 1, 1000)
	a.phone.setBudget(100_000)
	a.admit(authority.Write)
	w.run(5 * time.Second)
	w.net.withhold = func(from *end, frame []byte) bool {
		_, isItem := decoded[*protocol.Item](frame)
		_, isPiece := decoded[*protocol.Piece](frame)
		_, isRecords := decoded[*protocol.RawRecords](frame)
		return (isItem || isPiece) && from.other.owner == a.hosts[1] || isRecords && from.other.owner == a.phone
	}
	own, err := a.tryWrite(a.phone, a.root, "interview", 700_000)
	w.must(err)
	w.within(time.Minute, "it is saved", own.isSaved)
	w.run(15 * time.Second)
	w.must(a.remove(a.owner, a.hosts[1], a.root))
	if w.run(time.Minute); !own.offlineOn(a.phone) {
		t.Error("it dropped what only one host has had")
	}
}

func TestALoneHostThatReachesNobodyDoesNotSayThatItIsInSync(t *testing.T) {
	w, n := newNewsroom(t, 1)
	says := func(state replicate.SyncState) func() bool {
		return func() bool { return n.status(n.hosts[0]).State == state }
	}
	w.within(time.Second, "it is in sync", says(replicate.Synced))
	for _, p := range []*peer{n.owner, n.ada, n.ben, n.cam} {
		p.crash()
	}
	w.within(time.Minute, "it is offline", says(replicate.Offline))
	n.ada.start()
	w.within(10*time.Second, "it is in sync again", says(replicate.Synced))
}

// An owner's lease shows that a space is new to its only host. The owner must not be able to show one that it got from that host.
func TestAWipedLoneHostDoesNotTakeItsOwnLeaseForTheOwners(t *testing.T) {
	for late := time.Duration(0); late < 400*time.Millisecond; late += 10 * time.Millisecond {
		w, n := newNewsroom(t, 1)
		w.run(15*time.Second + 20*late)
		n.writeMissedBy(n.ada, n.cam, n.owner)
		n.ben.crash()
		n.hosts[0].replaceDisk(crashfs.New(1))
		n.owner.start()
		w.after(late/100, n.ada.start)
		if w.until(2*time.Second, func() bool { return n.hosts[0].node.Freshness(n.id, n.root).State.Current() }) {
			t.Errorf("case %v: the host is current without a saved write, and has not waited for its holder", late)
		}
	}
}
