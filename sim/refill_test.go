package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

// The spaces share the links, so each by itself comes at a trickle.
func TestAHostWithManySpacesIsSentEachWriteOnce(t *testing.T) {
	slow.Test(t)
	const spaces, each, size, rate = 40, 24, 5000, 4
	arrivals := map[string]func(w *world, all []*space, hosts []*peer) *peer{
		"wiped": func(_ *world, _ []*space, hosts []*peer) *peer {
			hosts[0].replaceDisk(crashfs.New(1))
			return hosts[0]
		},
		"added": func(w *world, all []*space, _ []*peer) *peer {
			host := w.host("added")
			for _, s := range all {
				w.must(s.grant(s.owner, host, s.root, authority.Hold))
			}
			return host
		},
	}
	for name, arrive := range arrivals {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			hosts, owner := []*peer{w.host("host0"), w.host("host1"), w.host("host2")}, w.person("owner")
			var all []*space
			var writes []*write
			for range spaces {
				s := w.space(owner, hosts...)
				for i := range each {
					wr, err := s.tryWrite(owner, s.root, fmt.Sprint("doc", i), size)
					w.must(err)
					writes = append(writes, wr)
				}
				all = append(all, s)
			}
			w.within(time.Minute, "the hosts have it all", storedBy(writes, hosts...))
			w.run(5 * time.Second)

			host := arrive(w, all, hosts)
			host.downlink.rate = mbit(rate)
			clear(host.received)
			need := time.Duration(float64(len(writes)*size) / mbit(rate) * float64(time.Second))
			w.within(2*time.Second+need*3/2, "the host is whole", storedBy(writes, host))
			if w.run(30 * time.Second); copiesOf(writes, host) != len(writes) {
				t.Errorf("it was sent %d copies of %d writes", copiesOf(writes, host), len(writes))
			}
		})
	}
}

// A host with many spaces is asked about all of them at once, and would be deaf while it looked up each version.
func TestAnEmptyHostsQuestionCostsNoLookUpOfEachArchivedVersion(t *testing.T) {
	c := newChronicle(t)
	for range 4 * chronicleLength {
		c.saves = append(c.saves, c.save(c.ann, c.root, "story"))
	}
	c.w.run(5 * time.Second)
	added, most := c.w.host("added"), uint32(0)
	reads := c.host.archive.Reads()
	c.host.onRest = func() {
		most, reads = max(most, c.host.archive.Reads()-reads), c.host.archive.Reads()
	}
	c.w.must(c.grant(c.owner, added, c.root, authority.Hold))
	c.w.net.apart = func(a, b *peer) bool { return a == added && b != c.host || b == added && a != c.host }
	c.w.within(10*time.Second, "the new host is whole", storedBy(c.saves, added))
	if int(most) > len(c.saves)/4 {
		t.Errorf("it read the archive %d times in one step, for %d versions", most, len(c.saves))
	}
}

// The newcomer may be the one whose turn it is to propose that the old host goes.
func TestARepairThatHasBegunWaitsForNoReview(t *testing.T) {
	w, d := newOffice(t, 3, 3, 3)
	for i := range 8 {
		w.host(fmt.Sprint("next", i)).downlink.rate = mbit(10)
		gone, records := d.hosts()[i%3], d.records()
		gone.crash()
		w.within(testWaits.Urgent+2*reviewEvery, "a learner is recruited", func() bool { return d.records() > records })
		w.within(reviewEvery/3, "the host is replaced", d.replaced(gone, 3))
		w.run(time.Duration(i) * time.Second)
	}
}
