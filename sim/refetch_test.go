package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

func TestBlobsThatWereAskedForBeforeAScopeWasLostHoldUpNoOthersOnceTheyHaveCome(t *testing.T) {
	slow.Test(t)
	w, a := newArchive(t, 3, 30, 200_000)
	w.run(10 * time.Second)
	var asked []item.ID
	w.net.withhold = func(from *end, frame []byte) bool {
		m, asks := decoded[*protocol.WantBlobs](frame)
		if asks = asks && from.owner == a.phone; asks {
			asked = append(asked, m.IDs...)
		}
		return asks
	}
	a.slowDown()
	a.admit(authority.Read)
	w.within(time.Second, "it asks for blobs", func() bool { return len(asked) > 0 })
	w.must(a.remove(a.owner, a.phone, a.root))
	w.within(time.Second, "it drops the scope", func() bool { return a.phone.node.Stats().Items == 0 })
	w.must(a.grant(a.owner, a.phone, a.root, authority.Read))
	w.net.withhold = func(_ *end, frame []byte) bool { // Those come whole before they are listed again.
		m, brings := decoded[*protocol.Item](frame)
		return brings && m.Flags&protocol.Bare != 0 && slices.Contains(asked, m.Item.ID)
	}
	w.within(5*time.Second, "they come", func() bool {
		return !slices.ContainsFunc(asked, func(id item.ID) bool { return !a.phone.has(a.id, id) })
	})
	held := countHeld(a.phone, a.current)
	w.within(time.Second, "the next ones follow", func() bool { return countHeld(a.phone, a.current) > held })
	a.converge(time.Minute)
}

func TestAPeerThatWasAskedInVainHearsWhenTheItemHasComeAnotherWay(t *testing.T) {
	w, n := newNewsroom(t, 2)
	primary := n.primaryOf(n.ada)
	var slow *peer
	skipped := false
	w.net.withhold = func(from *end, frame []byte) bool {
		if _, asks := decoded[*protocol.Want](frame); asks && from.owner == n.ada {
			slow = from.other.owner
		}
		_, skips := decoded[*protocol.Skip](frame)
		skipped = skipped || skips && from.other.owner == slow
		_, brings := decoded[*protocol.Item](frame)
		return brings && from.other.owner == n.ada
	}
	wr := n.write(n.ben, n.root, "story")
	w.run(15 * time.Second)
	if slow == nil || slow == primary || skipped {
		t.Fatalf("it asked %v, so the test shows nothing", slow)
	}
	withhold := w.net.withhold
	w.net.withhold = func(from *end, frame []byte) bool { return withhold(from, frame) && from.owner == slow }
	w.within(time.Minute, "a comparison brings it", wr.reaches(n.ada))
	w.within(time.Second, "the standby hears that it need not send it", func() bool { return skipped })
}

func TestThePrimaryHearsOfEachLargeItemThatWasFetchedFromAnotherHost(t *testing.T) {
	w, n := newNewsroom(t, 2)
	primary := n.primaryOf(n.ada)
	var first *write
	var skipped []item.ID
	w.net.withhold = func(from *end, frame []byte) bool {
		if m, skips := decoded[*protocol.Skip](frame); skips && from.owner == n.ada && from.other.owner == primary {
			skipped = append(skipped, m.IDs...)
		}
		hint, hints := decoded[*protocol.Hint](frame)
		_, whole := decoded[*protocol.Item](frame)
		_, piece := decoded[*protocol.Piece](frame)
		return from.other.owner == n.ada && ((whole || piece) && from.owner == primary || hints && first != nil && slices.Contains(hint.IDs, first.entry.Version))
	}
	first, err := n.tryWrite(n.ben, n.root, "photo", 200_000)
	w.must(err)
	if w.run(time.Second); first.reaches(n.ada)() {
		t.Fatal("it has come already, so the test shows nothing")
	}
	n.write(n.ben, n.root, "photo")
	w.within(10*time.Second, "the standby sends it as a parent", first.reaches(n.ada))
	w.within(time.Second, "the primary hears that it need not send it", func() bool { return slices.Contains(skipped, first.entry.Version) })
}
