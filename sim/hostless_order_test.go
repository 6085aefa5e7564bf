package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

// savedApart has Ada save on Ben's device, in a space without hosts, before her removal and after it. between befalls them after the first.
func savedApart(t *testing.T, remover func(bureau) *peer, between, after func(bureau)) (n bureau, early, late *write) {
	t.Helper()
	w, n := newBureau(t, 0)
	by := remover(n)
	n.converge(20 * time.Second)
	w.net.split(n.ada, n.ben)
	w.run(20 * time.Second)
	early = n.save(n.ada, n.root, "early")
	between(n)
	w.run(15 * time.Second)
	w.must(n.remove(by, n.ada, n.root))
	w.run(100 * time.Millisecond)
	late = n.save(n.ada, n.root, "late")
	after(n)
	w.run(30 * time.Second)
	w.net.heal()
	w.run(2 * time.Minute)
	return n, early, late
}

func theOwner(n bureau) *peer { return n.owner }

func TestWithoutHostsAWriteThatAColleagueSavedBeforeTheRemovalCounts(t *testing.T) {
	anAdmin := func(n bureau) *peer { n.w.must(n.grant(n.owner, n.cam, n.root, authority.Admin)); return n.cam }
	nothing := func(bureau) {}
	for who, remover := range map[string]func(bureau) *peer{"the owner": theOwner, "an admin": anAdmin} {
		for name, faults := range map[string][2]func(bureau){
			"nothing else happens": {nothing, nothing},
			"she never returns":    {nothing, func(n bureau) { n.ada.crash() }},
			"he had restarted":     {func(n bureau) { n.ben.resetClock(-year) }, nothing},
		} {
			t.Run(fmt.Sprintf("%s removes her, and %s", who, name), func(t *testing.T) {
				n, early, late := savedApart(t, remover, faults[0], faults[1])
				if late.mustBeDisputed(n.owner, n.ben); !early.currentOn(n.owner) || !early.currentOn(n.ben) {
					t.Error("the early write does not count")
				}
				n.checkRestartChangesNothing()
			})
		}
	}
}

func TestWithoutHostsNoClockMakesALateEditEarly(t *testing.T) {
	for _, skew := range []time.Duration{year, -year, 20 * time.Second, -20 * time.Second} {
		for _, whose := range []func(bureau) *peer{theOwner, func(n bureau) *peer { return n.ben }} {
			for _, skews := range [][2]time.Duration{{skew, 0}, {0, skew}} {
				n, _, late := savedApart(t, theOwner, func(n bureau) { whose(n).resetClock(skews[0]) }, func(n bureau) { whose(n).resetClock(skews[1]) })
				late.mustBeDisputed(n.owner, n.ben)
			}
		}
	}
}
