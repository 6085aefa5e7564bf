package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// A lone host that is put back waits for the admins' devices, and those who may invite. Dan only reads.
func TestARestoredOnlyHostForgetsNoConfirmedRetirementOfAMembersDevice(t *testing.T) {
	w, n := newBureau(t, 1)
	dan := w.person("dan")
	w.must(n.grant(n.owner, dan, n.root, authority.Read))
	host, stolen := n.hosts[0], w.addPeer("stolen", dan.recovery, false)
	n.invite(n.owner, stolen)
	w.run(20 * time.Second)
	n.delivers(n.owner, stolen)
	backup := host.disk.Copy()
	for _, p := range []*peer{n.owner, n.ada, n.ben, n.cam, stolen} {
		p.switchOff()
	}
	notice, err := dan.recovery.Retire(stolen.device.Chain(), dan.id)
	w.must(err)
	_, err = n.change(dan, func(g *authority.Graph) ([]*authority.Record, error) {
		r, err := g.Retire(dan.device, notice, nil)
		return []*authority.Record{r}, err
	})
	w.must(err)
	confirmed := func() bool { return len(n.status(dan).Pending) == 0 }
	if !w.until(time.Minute, confirmed) {
		dan.switchOff() // The two devices need not be online together.
		n.owner.start()
		w.run(20 * time.Second)
		n.owner.switchOff()
		dan.start()
		w.within(30*time.Second, "it is confirmed once an admin's device has it", confirmed)
	}
	dan.switchOff()
	w.run(pastLease)
	host.replaceDisk(backup)
	for _, p := range []*peer{n.owner, n.ada, n.ben, n.cam, stolen} {
		p.start()
	}
	w.run(pastLease)
	n.delivers(n.owner, n.ben)
	n.withholds(n.owner, stolen)
}
