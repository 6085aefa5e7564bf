package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

func TestARemovalWaitsForWhoeverMayStillServeByTheOldLease(t *testing.T) {
	slow.Test(t)
	const old = 20 * time.Minute
	removed := func(n bureau, p *peer) { n.w.must(n.remove(n.owner, p, n.root)); n.w.run(20 * time.Second) }
	shorten := func(n bureau) { n.setLease(n.owner, authority.DefaultLease); n.w.run(20 * time.Second) }
	for name, c := range map[string]struct {
		before func(bureau)
		waits  bool
	}{
		"a host":                      {func(n bureau) { n.w.net.split(n.hosts[2], n.ada); shorten(n) }, true},
		"a host that is then put out": {func(n bureau) { n.w.net.split(n.hosts[2], n.ada); shorten(n); removed(n, n.hosts[2]) }, true},
		"a colleague who was removed": {func(n bureau) { n.w.net.split(n.ben, n.ada); removed(n, n.ben); shorten(n) }, true},
		"not a host that knows":       {func(n bureau) { removed(n, n.hosts[2]); shorten(n) }, false},
		"not a colleague who knows":   {func(n bureau) { removed(n, n.ben); shorten(n) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.setLease(n.owner, authority.LeaseSeconds(old.Seconds()))
			w.run(20 * time.Second)
			c.before(n)
			w.must(n.remove(n.owner, n.ada, n.root))
			if w.until(pastLease, n.nothingPending) == c.waits {
				t.Fatalf("the removal is confirmed: %t", c.waits)
			}
			w.within(old, "it is confirmed once the old lease has ended", n.nothingPending)
		})
	}
}
