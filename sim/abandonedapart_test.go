package sim

import (
	"testing"
	"time"
)

func TestLimitAbandonedHostsOutOfReachOfTheNewOnesServeARemovedReader(t *testing.T) {
	w, n := newBureau(t, 3)
	n.abandonHosts()
	returning := append([]*peer{n.ada, n.ben}, n.hosts...)
	w.net.split(returning...)
	for _, p := range returning {
		p.start()
	}
	if w.run(pastLease); !w.until(time.Minute, n.write(n.ben, n.root, "secret").reaches(n.ada)) {
		t.Error("she gets nothing, so this is no limit any more")
	}
}
