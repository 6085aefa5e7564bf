package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

func TestARemovalWaitsForAFormerHostThatHadNoLeaseUntilItIsGivenUp(t *testing.T) {
	slow.Test(t)
	setLease := func(n bureau, lease authority.LeaseSeconds) { n.setLease(n.owner, lease); n.w.run(20 * time.Second) }
	none := func(n bureau) { setLease(n, authority.NoLease) }
	shorten := func(n bureau) { setLease(n, authority.DefaultLease) }
	cutOff := func(n bureau) { n.w.net.split(n.hosts[2], n.ada) }
	dismiss := func(n bureau) { n.w.must(n.remove(n.owner, n.hosts[2], n.root)); n.w.run(2 * time.Minute) }
	giveUp := func(n bureau) {
		var r *authority.Record
		var err error
		n.w.must(n.owner.node.Graph(n.id, func(g *authority.Graph) { r, err = g.GiveUp(n.owner.device, n.hosts[2].id) }))
		n.w.must(err)
		n.w.must(n.owner.node.AddRecords([]*authority.Record{r}))
	}
	comeBack := func(n bureau) { n.w.net.heal() }
	for name, c := range map[string]struct {
		before  []func(bureau)
		endWait func(bureau)
	}{
		"dismissed first, and given up":   {[]func(bureau){none, cutOff, dismiss, shorten}, giveUp},
		"dismissed later, and given up":   {[]func(bureau){none, cutOff, shorten, dismiss}, giveUp},
		"it comes back":                   {[]func(bureau){none, cutOff, dismiss, shorten}, comeBack},
		"not one that knows":              {[]func(bureau){none, dismiss, cutOff, shorten}, nil},
		"not one that had left before it": {[]func(bureau){cutOff, dismiss, none, shorten}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			for _, step := range c.before {
				step(n)
			}
			w.must(n.remove(n.owner, n.ada, n.root))
			if confirmed := w.until(5*time.Minute, n.nothingPending); confirmed != (c.endWait == nil) {
				t.Fatalf("the removal is confirmed: %t", confirmed)
			} else if !confirmed {
				c.endWait(n)
				w.within(5*time.Minute, "it is confirmed", n.nothingPending)
			}
		})
	}
}
