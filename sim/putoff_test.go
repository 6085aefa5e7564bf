package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// putOffRetirement has the owner relay her laptop's retirement, and keep none of its grants.
func (n bureau) putOffRetirement() (relayed authority.RecordID) {
	notice, err := n.recovery.Retire(n.laptop.device.Chain(), n.owner.id)
	n.w.must(err)
	n.w.must(n.owner.node.Cuts.PutOff(n.id, notice, nil))
	_, err = n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		return g.RelayNotices(identity.Card{Retirements: []identity.Retirement{notice}})
	})
	n.w.must(err)
	return n.owner.graphs[n.id].Heads()[0]
}

func TestARetirementThatIsPutOffKeepsUnseenHostsAndNoUnseenReader(t *testing.T) {
	for hosts := range 3 {
		t.Run(fmt.Sprint(hosts), func(t *testing.T) {
			w, n := newBureau(t, 0)
			n.linkLaptop()
			dan := w.person("dan")
			w.net.split(n.owner)
			w.must(n.grant(n.laptop, dan, n.root, authority.Read))
			for _, host := range n.spare[:hosts] {
				w.must(n.grant(n.laptop, host, n.root, authority.Hold))
			}
			w.run(20 * time.Second)
			work := n.write(n.laptop, n.root, "first")
			w.within(time.Second, "it reaches Ada", work.reaches(n.ada))
			n.laptop.crash()
			relayed := n.putOffRetirement()
			secret := n.write(n.owner, n.root, "secret")
			n.owner.node.Commit()
			n.owner.restart()
			w.net.heal()
			w.run(2 * time.Minute)
			if hosts == 0 {
				if len(n.status(n.owner).Pending) == 0 {
					t.Error("it is confirmed, and not signed")
				}
				w.must(n.owner.node.Cuts.SignPutOff(n.id, n.laptop.id))
				n.owner.settle()
			}
			n.awaitConfirmed()
			if unseen := n.ada.graphs[n.id].HostingAt(relayed).Unseen; len(unseen) > 0 {
				t.Errorf("the votes of %d hosts cannot date it, so a write from just before would be disputed", len(unseen))
			}
			if dan.received[secret.entry.Version] > 0 {
				t.Error("a reader whom the laptop had let in was sent a later write")
			}
			for _, p := range []*peer{n.owner, n.ada} {
				if g := p.graphs[n.id]; !g.Reviewed(n.laptop.device.Chain()) || !slices.Equal(g.Hosts(), idsOf(n.spare[:hosts]...)) || hosts > 0 && !work.currentOn(p) {
					t.Errorf("on %s the retirement is not final, the hosts have ended or the laptop's write is set aside", p)
				}
			}
			n.delivers(n.ben, n.cam)
		})
	}
}

func TestARetirementThatIsPutOffKeepsTheWorkThatItsDeviceHadAndNoLater(t *testing.T) {
	for hosts := range 2 {
		for _, colleagueRelays := range []bool{false, true} {
			t.Run(fmt.Sprint(hosts, " unseen hosts, and a colleague relays it too: ", colleagueRelays), func(t *testing.T) {
				w, n := newBureau(t, 0)
				n.linkLaptop()
				early := n.save(n.laptop, n.root, "early")
				n.converge(20 * time.Second)
				dan := w.person("dan")
				w.net.split(n.owner)
				w.must(n.grant(n.laptop, dan, n.root, authority.Read)) // So the two relays differ.
				for _, host := range n.spare[:hosts] {
					w.must(n.grant(n.laptop, host, n.root, authority.Hold))
				}
				w.run(time.Minute)
				relayed := n.putOffRetirement()
				if w.run(time.Minute); !early.currentOn(n.owner) {
					t.Error("the laptop's work is not current while the retirement is pending")
				}
				late := n.save(n.laptop, n.root, "late")
				if n.laptop.crash(); colleagueRelays {
					notice := *n.owner.graphs[n.id].Record(relayed).Notice()
					_, err := n.change(n.ben, func(g *authority.Graph) ([]*authority.Record, error) {
						return g.RelayNotices(identity.Card{Retirements: []identity.Retirement{notice}})
					})
					w.must(err)
				}
				n.owner.stop()
				n.owner.start()
				w.net.heal()
				w.run(time.Minute)
				w.must(n.owner.node.Cuts.SignPutOff(n.id, n.laptop.id))
				n.owner.settle()
				w.run(time.Minute)
				for _, p := range []*peer{n.owner, n.ada, n.ben} {
					if !early.currentOn(p) || len(disputedOn(p, n.id, early.entry.Resource)) > 0 {
						t.Errorf("on %s the laptop's work is not current", p)
					}
					if hosts == 0 && late.currentOn(p) {
						t.Errorf("on %s a write from after the retirement counts", p)
					}
				}
			})
		}
	}
}

func TestARetirementThatWasPutOffEndsHostsThatCameAfterIt(t *testing.T) {
	w, n := newBureau(t, 0)
	n.linkLaptop()
	w.net.split(n.laptop, n.ben, n.spare[0])
	n.putOffRetirement()
	w.must(n.owner.node.Cuts.SignPutOff(n.id, n.laptop.id))
	n.owner.settle()
	n.awaitConfirmed()
	w.must(n.grant(n.laptop, n.spare[0], n.root, authority.Hold))
	w.run(time.Minute)
	w.net.heal()
	w.run(2 * time.Minute)
	for _, p := range []*peer{n.owner, n.ada, n.ben} {
		if len(p.graphs[n.id].Hosts()) > 0 {
			t.Errorf("%s goes by the thief's host", p)
		}
	}
}

// firstHostsCrossANotice has a second device of the owner's hear of a retirement before either has heard of the first hosts.
// One of the two then meets the colleagues first.
func firstHostsCrossANotice(t *testing.T, phoneFirst bool) (devices []*peer, n bureau) {
	t.Helper()
	w, n := newBureau(t, 0)
	n.linkLaptop()
	phone := n.laptop
	n.linkLaptop()
	w.net.split(n.owner, phone)
	w.must(n.grant(n.laptop, n.spare[0], n.root, authority.Hold))
	w.run(time.Minute)
	n.laptop.crash()
	n.putOffRetirement()
	w.run(time.Minute)
	if w.net.heal(); phoneFirst {
		for _, p := range []*peer{n.ada, n.ben, n.cam, n.spare[0]} {
			w.net.cut[[2]*peer{n.owner, p}], w.net.cut[[2]*peer{p, n.owner}] = true, true
		}
	} else {
		w.net.split(phone)
	}
	w.run(time.Minute)
	w.net.heal()
	w.run(2 * time.Minute)
	devices = []*peer{n.owner, phone, n.ada}
	for _, p := range devices {
		if !p.graphs[n.id].Reviewed(n.laptop.device.Chain()) {
			t.Errorf("on %s the retirement is not final", p)
		}
	}
	return devices, n
}

func TestFirstHostsThatARetirementKeepsStayOnEveryDevice(t *testing.T) {
	devices, n := firstHostsCrossANotice(t, false)
	for _, p := range devices {
		if len(p.graphs[n.id].Hosts()) == 0 {
			t.Errorf("%s has no host", p)
		}
	}
}

func TestFirstHostsStayThoughAnotherOwnersDeviceGetsTheNoticeFirst(t *testing.T) {
	devices, n := firstHostsCrossANotice(t, true)
	for _, p := range devices {
		if len(p.graphs[n.id].Hosts()) == 0 {
			t.Errorf("%s has no host", p)
		}
	}
	n.delivers(n.ben, n.owner)
}
