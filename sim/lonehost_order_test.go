package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// plainWriter adds someone who may write and may not share.
func (n bureau) plainWriter() *peer {
	p := n.w.person("dee")
	card := identity.Card{Person: p.device.Person(), Devices: []identity.Chain{p.device.Chain()}}
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		_, all, err := g.GrantCard(n.owner.device, card, authority.Terms{Scope: n.root, Level: authority.Write})
		return all, err
	})
	n.w.must(err)
	n.w.must(n.owner.vault.Supply(n.id, []identity.DeviceID{p.id}))
	n.owner.settle()
	n.invite(n.owner, p)
	n.converge(10 * time.Second)
	return p
}

func TestALateEditGainsNothingFromARolledBackOnlyHostsSecondVote(t *testing.T) {
	for name, meanwhile := range map[string]func(bureau){
		"nothing else":         func(bureau) {},
		"the remover restarts": func(n bureau) { n.owner.resetClock(0) },
		"the host restarts":    func(n bureau) { n.hosts[0].resetClock(0) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 1)
			host, dee := n.hosts[0], n.plainWriter()
			w.run(30 * time.Second)
			snapshot := host.disk.Snapshot()
			w.net.split(dee)
			n.cut(dee)
			w.run(pastLease)
			w.net.heal()
			w.net.split(dee, host)
			host.replaceDisk(snapshot)
			late := n.write(dee, n.root, "first")
			w.within(time.Minute, "the host saves the edit", late.isSaved)
			w.run(time.Minute)
			meanwhile(n)
			w.run(5 * time.Second)
			w.net.heal()
			if w.run(pastLease); !late.setAsideOn(n.owner) {
				t.Errorf("it is not set aside; it is current: %t", late.currentOn(n.owner))
			}
		})
	}
}
