package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
)

// newCrowd returns a space whose audience is spread over its hosts, and the readers.
func newCrowd(t *testing.T, hosts int) (*world, newsroom, []*peer) {
	t.Helper()
	w, n := newNewsroom(t, 3)
	for i := 3; i < hosts; i++ {
		host := w.host(fmt.Sprint("host", i))
		n.hosts = append(n.hosts, host)
		w.must(n.grant(n.owner, host, n.root, authority.Hold))
	}
	readers := []*peer{n.owner, n.ben, n.cam}
	for i := range 9 {
		readers = append(readers, w.person(fmt.Sprint("reader", i)))
	}
	n.staff(readers[3:]...)
	n.save(n.ada, n.root, "story")
	w.run(15 * time.Second)
	primaries := map[*peer]bool{}
	for _, p := range readers {
		primaries[n.primaryOf(p)] = true
	}
	if len(primaries) < 3 {
		t.Fatalf("the readers use %d of %d hosts", len(primaries), hosts)
	}
	return w, n, readers
}

func TestWriteTakesOneRoundTripWhenHostsShareTheAudience(t *testing.T) {
	w, n, readers := newCrowd(t, 6)
	wr := n.write(n.ada, n.root, "story")
	w.within(48*time.Millisecond, "saved and delivered", wr.savedAndReaches(readers...))
	w.within(2*time.Second, "replicated", func() bool { return wr.state() == replicate.Replicated })
	for _, p := range readers {
		if got := p.received[wr.entry.Version]; got != 1 {
			t.Errorf("%s was sent the write %d times", p, got)
		}
	}
	for _, host := range n.hosts {
		if got := host.received[wr.entry.Version]; got > 2 {
			t.Errorf("%s was sent the write %d times; only the author and its primary should", host, got)
		}
	}
}

func TestAuthorUploadsALargeWriteOnce(t *testing.T) {
	w, n, readers := newCrowd(t, 6)
	wr, err := n.tryWrite(n.ada, n.root, "photo", 50_000)
	w.must(err)
	w.within(72*time.Millisecond, "saved and delivered", wr.savedAndReaches(readers...))
	w.run(2 * time.Second)
	for _, host := range n.hosts {
		if got := host.received[wr.entry.Version]; got != 1 {
			t.Errorf("%s was sent the write %d times", host, got)
		}
	}
}

func TestCopyThatOnlyOneHostGetsReachesEveryone(t *testing.T) {
	w, n, readers := newCrowd(t, 6)
	spared := n.hosts[0]
	if spared == n.primaryOf(n.ada) {
		spared = n.hosts[1]
	}
	for _, host := range n.hosts {
		w.net.cut[[2]*peer{n.ada, host}] = host != spared
	}
	wr := n.write(n.ada, n.root, "story")
	w.run(30 * time.Millisecond)
	n.ada.crash()
	w.within(1500*time.Millisecond, "delivered", wr.reaches(readers...))
}

func TestFrozenHostDelaysANewMemberBriefly(t *testing.T) {
	// For its first 10 s a device may use another host than the one that a new member prefers.
	for _, age := range []time.Duration{0, 15 * time.Second} {
		for _, frozen := range []time.Duration{0, time.Second, 5 * time.Second} {
			t.Run(fmt.Sprintf("after %v, for %v", age, frozen), func(t *testing.T) {
				w, n := newNewsroom(t, 3)
				wr := n.save(n.ada, n.root, "story")
				w.run(age)
				n.primaryOf(n.owner).pause(time.Minute)
				w.run(frozen)
				dan := w.person("dan")
				w.must(n.grant(n.owner, dan, n.root, authority.Read))
				w.within(600*time.Millisecond, "a first document", wr.reaches(dan))
			})
		}
	}
}
