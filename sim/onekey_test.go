package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

// wideNewsroom has twenty writers who are online, among 620 readers.
func wideNewsroom(t *testing.T) (*world, newsroom, []*peer) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	var staff []*peer
	for i := range 20 {
		staff = append(staff, w.person(fmt.Sprint("reporter", i)))
	}
	n.staff(staff...)
	n.addAbsent(600)
	w.run(2 * time.Second)
	n.owner.restart() // Or it would seal first for those that it has just let in.
	w.run(8 * time.Second)
	return w, n, staff
}

// writeOnceKeyed writes as a real peer does, which waits for a key that is coming.
func (n newsroom) writeOnceKeyed(by *peer, done *[]*write) {
	if by.vault.KeyIsComing(vault.Scope{Space: n.id, ID: n.root}) {
		by.settle()
		n.w.after(5*time.Millisecond, func() { n.writeOnceKeyed(by, done) })
	} else {
		*done = append(*done, n.write(by, n.root, by.name))
	}
}

// keysSince returns a count of the epochs that are made from now on, and of the envelopes that repeat another.
func (w *world) keysSince() func() (epochs, repeats int) {
	old := map[item.ID]bool{}
	for id := range w.items {
		old[id] = true
	}
	return func() (epochs, repeats int) {
		sealed := map[string]bool{}
		for id, it := range w.items {
			switch address := fmt.Sprint(it.Epoch, it.To); {
			case old[id]:
			case it.Kind == item.Epoch:
				epochs++
			case it.Kind == item.Envelope && sealed[address]:
				repeats++
			case it.Kind == item.Envelope:
				sealed[address] = true
			}
		}
		return epochs, repeats
	}
}

func allSaved(writes *[]*write, count int) func() bool {
	return func() bool {
		for _, wr := range *writes {
			if !wr.isSaved() {
				return false
			}
		}
		return len(*writes) == count
	}
}

func TestAKeyThatIsSlowInComingIsSealedOnceForEachReader(t *testing.T) {
	w, n, staff := wideNewsroom(t)
	n.owner.uplink.rate = mbit(0.5)
	count := w.keysSince()
	w.must(n.remove(n.owner, n.cam, n.root))
	w.run(15 * time.Second)
	w.within(time.Second, "everyone can read under it", n.write(staff[0], n.root, "story").reaches(staff...))
	if epochs, repeats := count(); epochs != 1 || repeats > 0 {
		t.Errorf("one removal made %d keys, and %d envelopes were sealed again", epochs, repeats)
	}
}

func TestWritersMakeNoKeyWhileTheRemoversIsLate(t *testing.T) {
	w, n, staff := wideNewsroom(t)
	n.owner.uplink.rate = mbit(0.5)
	count := w.keysSince()
	w.must(n.remove(n.owner, n.cam, n.root))
	var writes []*write
	for i, p := range staff {
		w.after(time.Duration(2+i)*70*time.Millisecond, func() { n.writeOnceKeyed(p, &writes) })
	}
	w.within(1800*time.Millisecond, "all are saved", allSaved(&writes, len(staff)))
	if epochs, repeats := count(); epochs > 1 || repeats > 2*len(staff) {
		t.Errorf("one removal made %d keys, and %d envelopes were sealed again", epochs, repeats)
	}
}

func TestARemoverWhoGoesOfflineHoldsUpNoSave(t *testing.T) {
	for _, after := range []time.Duration{25 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(after.String(), func(t *testing.T) {
			w, n, staff := wideNewsroom(t)
			n.owner.uplink.rate = mbit(1)
			count := w.keysSince()
			w.must(n.remove(n.owner, n.cam, n.root))
			w.run(after)
			n.owner.crash()
			var writes []*write
			for i, p := range staff {
				w.after(time.Duration(1+i)*30*time.Millisecond, func() { n.writeOnceKeyed(p, &writes) })
			}
			w.within(1500*time.Millisecond, "all are saved", allSaved(&writes, len(staff)))
			for _, wr := range writes {
				w.within(time.Second, "everyone can read it", wr.reaches(staff...))
			}
			if epochs, _ := count(); epochs > 3 {
				t.Errorf("one removal made %d keys", epochs)
			}
		})
	}
}

func TestANewKeyPassesItsMakersBacklog(t *testing.T) {
	w, n, staff := wideNewsroom(t)
	n.owner.uplink.rate = mbit(10)
	n.importPhotos(n.owner, 40)
	envelopes := func(p *peer) int { return len(p.node.Reader.Items(n.id, n.root, item.Envelope)) }
	older := envelopes(n.hosts[0]) - envelopes(n.owner) // The owner no longer keeps those.
	w.must(n.remove(n.owner, n.cam, n.root))
	epochs := n.owner.node.Reader.Items(n.id, n.root, item.Epoch)
	w.within(300*time.Millisecond, "a host has every envelope", func() bool { return envelopes(n.hosts[0]) >= older+envelopes(n.owner) })
	w.run(100 * time.Millisecond)
	for _, p := range staff {
		if len(p.node.Reader.Envelopes(n.id, epochs[len(epochs)-1], p.id)) != 1 {
			t.Fatalf("%s has not got the key once", p)
		}
	}
}
