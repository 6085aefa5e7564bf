package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

// letHostsAct has the owner set a policy over all the hosts, or with none wanted withdraw it.
func (n bureau) letHostsAct(want int) {
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		var policy authority.Policy
		for _, x := range g.Grants() {
			if policy.Hosts = want; want > 0 && x.Level == authority.Hold {
				policy.Replaceable = append(policy.Replaceable, x.ID)
			}
		}
		return one(g.SetPolicy(n.owner.device, policy))
	})
	n.w.must(err)
	n.w.run(5 * time.Second)
}

// carry signs a motion with its own approval and some other hosts'.
func (r *rogue) carry(m authority.Motion, with ...*peer) {
	approvals := []authority.HostApproval{m.Approve(r.device)}
	for _, host := range with {
		approvals = append(approvals, m.Approve(host.device))
	}
	r.sign(one(m.Carry(r.device, approvals)))
}

func (r *rogue) appoint(with, whom *peer, learner bool) {
	m, err := r.graph.MoveGrant(r.device, whom.device.Person(), learner)
	r.w.must(err)
	r.carry(m, with)
	r.sign(r.graph.Admit(whom.device.Card()))
}

func TestHostsThatResignedOrLostTheirPolicyAppointAndDismissNobody(t *testing.T) {
	ways := map[string]func(n bureau){
		"they resigned": func(n bureau) {
			for _, host := range n.hosts[:2] {
				n.w.must(n.remove(host, host, n.root))
				n.w.run(20 * time.Second)
			}
		},
		"the policy was withdrawn": func(n bureau) { n.letHostsAct(0) },
	}
	for name, end := range ways {
		for _, learner := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", a learner ", learner), func(t *testing.T) {
				w, n := newBureau(t, 3)
				n.letHostsAct(3)
				r, own := n.turnRogue(n.hosts[0]), w.host("their own")
				own.hostile = true
				for _, host := range n.spare {
					w.must(n.grant(n.owner, host, n.root, authority.Hold))
					w.run(20 * time.Second)
				}
				end(n)
				r.neverHurts(n.owner, n.hosts[2], n.spare[0], n.spare[1])
				r.appoint(n.hosts[1], own, learner)
				dismissal, err := r.graph.MoveRevoke(r.device, n.hosts[2].id)
				w.must(err)
				if learner { // Two of four are no majority.
					r.carry(dismissal, n.hosts[1])
				}
				for i := range r.graph.Len() {
					w.must(own.node.ImportRecords([]*authority.Record{r.graph.At(i)}))
				}
				own.settle()
				w.run(time.Minute)
				n.withholds(n.ada, own)
				n.delivers(n.ada, n.ben)
				if len(own.received) > 0 || !n.hosts[2].graphs[n.id].Has(r.signed[0].ID()) {
					t.Errorf("their host was sent %d items, or the real ones never saw its appointment", len(own.received))
				}
			})
		}
	}
}

func TestAnAppointmentThatTheWithdrawalOvertookIsUndoneOnItsHolder(t *testing.T) {
	for _, learner := range []bool{false, true} {
		t.Run(fmt.Sprint("a learner ", learner), func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.letHostsAct(3)
			r, recruit := n.turnRogue(n.hosts[0]), n.spare[0]
			r.hostile = false
			w.net.split(r.peer, recruit)
			r.appoint(n.hosts[1], recruit, learner)
			n.letHostsAct(0)
			w.run(15 * time.Second)
			if recruit.graphs[n.id] == nil {
				t.Fatal("it never heard of its appointment")
			}
			w.net.heal()
			w.run(30 * time.Second)
			n.converge(30 * time.Second)
			r.changedNothing(recruit)
			n.delivers(n.ada, n.ben)
		})
	}
}

func TestAResignationWithAnOldPastUndoesNoAppointment(t *testing.T) {
	w, n := newBureau(t, 3)
	n.letHostsAct(3)
	old, r := n.turnRogue(n.hosts[0]), n.turnRogue(n.hosts[1])
	n.ben.crash()
	for _, host := range n.spare {
		m, err := r.graph.MoveGrant(r.device, host.device.Person(), false)
		w.must(err)
		r.carry(m, old.peer, n.hosts[2])
		r.sign(r.graph.Admit(host.device.Card()))
		w.run(30 * time.Second)
	}
	old.remove(old.peer)
	w.run(30 * time.Second)
	n.hosts[2].crash()
	n.ben.start()
	n.converge(time.Minute)
	if g := n.ben.graphs[n.id]; len(g.Hosts()) != 4 || len(n.status(n.ben).Pending) > 0 {
		t.Errorf("a device that was away counts %d hosts, or waits for one", len(g.Hosts()))
	}
}
