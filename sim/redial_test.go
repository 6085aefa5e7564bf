package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestADeviceThatIsRefusedBacksOffAndStillReturnsAtOnce(t *testing.T) {
	for _, back := range []struct {
		hosts  int
		within time.Duration
	}{{5, 2 * time.Second}, {1, 7 * time.Second}} {
		w := newWorld(t, 1)
		var hosts []*peer
		for i := range 5 {
			hosts = append(hosts, w.host(fmt.Sprint("host", i)))
		}
		s := w.space(w.person("owner"), hosts...)
		s.converge(5 * time.Second)
		for _, host := range hosts {
			host.node.Commit()
			host.crash()
		}
		w.run(20 * time.Second)
		before := s.owner.dials
		w.run(time.Minute)
		if dials := s.owner.dials - before; dials > 65 {
			t.Errorf("%d dials in a minute, want about one a second", dials)
		}
		for _, host := range hosts[:back.hosts] {
			host.start()
		}
		w.within(back.within, "the owner is connected to the hosts that are back", func() bool { return len(s.owner.ends) == back.hosts })
	}
}

func TestAHostThatReachesOneFellowAgainWaitsForNoOldDialOfAnother(t *testing.T) {
	for apart := 20 * time.Second; apart < 26*time.Second; apart += time.Second {
		w, n := newNewsroom(t, 3)
		lone := n.hosts[0]
		reaches := func(hosts int) func() bool {
			return func() bool {
				met := map[*peer]bool{}
				for _, e := range lone.ends {
					if !e.closed && e.other.owner.community {
						met[e.other.owner] = true
					}
				}
				return len(met) >= hosts
			}
		}
		w.net.split(lone)
		if w.run(apart); reaches(1)() {
			t.Fatal("a connection has outlasted the partition, so the test shows nothing")
		}
		w.net.heal()
		w.within(10*time.Second, "it reaches one", reaches(1))
		w.within(500*time.Millisecond, "it reaches the other", reaches(2))
	}
}
