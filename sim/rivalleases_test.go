package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

// Each side has the two settings in another order.
func TestARemovalIsConfirmedAfterTwoLeasesWereSetApart(t *testing.T) {
	for _, c := range []struct{ before, byOwner, byLaptop authority.LeaseSeconds }{
		{authority.NoLease, 30, 60},
		{authority.NoLease, 60, 30},
		{authority.NoLease, 60, 60},
		{60, authority.NoLease, 60},
		{60, 60, authority.NoLease},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.linkLaptop()
			n.setLease(n.owner, c.before)
			w.run(20 * time.Second)
			w.net.split(n.laptop, n.hosts[0], n.ben)
			n.setLease(n.owner, c.byOwner)
			n.setLease(n.laptop, c.byLaptop)
			w.run(40 * time.Second)
			w.net.heal()
			w.run(pastLease)
			n.cut(n.ada)
		})
	}
}

// Ben has the long lease, and has not heard of what ends it. One host heard of that first, so it never went by the long one.
func TestARemovalWaitsForWhoeverHasOnlyTheLongerOfTwoLeasesSetApart(t *testing.T) {
	for name, shorten := range map[string]func(bureau){
		"by a setting":    func(n bureau) { n.setLease(n.owner, 30) },
		"by a retirement": bureau.signRetirement,
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.linkLaptop()
			w.net.split(n.owner, n.hosts[0])
			shorten(n)
			n.setLease(n.laptop, authority.MaxLease)
			w.run(time.Minute)
			w.net.heal()
			w.net.split(n.ben, n.ada)
			for _, host := range n.hosts[1:] {
				w.net.cut[[2]*peer{n.owner, host}], w.net.cut[[2]*peer{host, n.owner}] = true, true
			}
			w.run(2 * pastLease)
			w.must(n.remove(n.owner, n.ada, n.root))
			if w.until(pastLease, n.nothingPending) {
				w.run(pastLease)
				n.withholds(n.ben, n.ada)
				t.Fatal("the removal is confirmed")
			}
			w.net.heal()
			w.within(pastLease, "it is confirmed once Ben has heard", n.nothingPending)
		})
	}
}

// To retire the device that lengthened the lease shortens it too, but only where no shorter one came first.
func TestARemovalIsConfirmedAfterARetirementCrossedAShorterLease(t *testing.T) {
	w, n := newBureau(t, 3)
	n.linkLaptop()
	phone := w.addPeer("phone", n.recovery, false)
	n.invite(n.owner, phone)
	n.setLease(n.laptop, authority.NoLease)
	w.run(20 * time.Second)
	n.laptop.crash()
	w.net.split(n.hosts[0], phone, n.ben)
	n.setLease(phone, 60)
	n.signRetirement()
	w.run(40 * time.Second)
	w.net.heal()
	w.run(pastLease)
	n.cut(n.ada)
}
