package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/replicate"
)

func TestAWriteThatOnlyOneDeviceHasReachesTheNextHosts(t *testing.T) {
	for i, who := range []string{"its author", "a writer", "a reader"} {
		for _, returnsLater := range []bool{false, true} {
			t.Run(fmt.Sprint(who, ", who returns later: ", returnsLater), func(t *testing.T) {
				w, n := newBureau(t, 3)
				devices := []*peer{n.ada, n.ben, w.person("dan")}
				w.must(n.grant(n.owner, devices[2], n.root, authority.Read))
				n.converge(20 * time.Second)
				n.owner.stop()
				n.cam.stop()
				work := n.write(n.ada, n.root, "story")
				w.within(10*time.Second, "it is replicated", func() bool { return work.state() == replicate.Replicated })
				w.run(time.Minute)
				for _, p := range append(n.hosts, devices...) {
					if p != devices[i] || returnsLater {
						p.stop()
					}
				}
				w.run(pastLease)
				n.owner.start()
				w.run(pastLease)
				for _, p := range n.hosts {
					w.must(n.remove(n.owner, p, n.root))
				}
				w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
				w.must(n.owner.node.Cuts.Override(n.id, n.recovery))
				if n.owner.settle(); returnsLater {
					w.run(time.Minute)
					devices[i].start()
				}
				w.within(time.Minute, "the new host has it", func() bool { return n.spare[0].has(n.id, work.entry.Version) })
			})
		}
	}
}
