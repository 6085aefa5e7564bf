package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestAWriteThatAFullHostPassedOnToAColleagueOutlivesThatHostAndItsAuthor(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("he restarts ", restarts), func(t *testing.T) {
			w, n := newBureau(t, 3)
			full := n.hosts[0]
			w.net.split(full, n.ada, n.ben)
			w.run(15 * time.Second)
			full.disk.SetCapacity(full.disk.Used())
			full.filled = true
			work := n.edit()
			if by := w.savers[work.entry.Version].peer; by != n.ben {
				t.Fatalf("it was saved on %s", by)
			}
			w.run(20 * time.Second)
			full.crash()
			n.ada.crash()
			n.cut(full)
			n.cut(n.ada)
			if restarts {
				n.ben.resetClock(0)
			}
			w.net.heal()
			w.within(time.Minute, "it is the document", func() bool { return work.currentOn(n.owner) })
		})
	}
}

// The owner knows only that it is older than her own cut, and the hosts only that it is older than the other.
func TestAWriteIsInTimeForCrossingRemovalsByDifferentProofs(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the owner restarts ", restarts), func(t *testing.T) {
			w, n := newBureau(t, 1)
			w.must(n.grant(n.owner, n.ben, n.root, authority.Admin))
			w.run(20 * time.Second)
			w.net.split(n.owner, n.ada)
			work := n.edit()
			n.ada.crash()
			w.must(n.remove(n.owner, n.ada, n.root))
			n.cam.crash()
			n.hosts[0].wipe() // So that its vote does not show when the owner's cut was confirmed.
			w.net.heal()
			w.net.split(n.ben)
			w.net.withhold = func(from *end, frame []byte) bool {
				_, ok := decoded[*protocol.Checked](frame)
				return ok && from.other.owner == n.owner
			}
			w.run(30 * time.Second)
			w.must(n.hosts[0].node.Cuts.Release(n.id))
			w.run(10 * time.Second)
			w.must(n.remove(n.ben, n.ada, n.root))
			w.net.heal()
			w.run(20 * time.Second)
			if restarts {
				n.owner.resetClock(0)
			}
			w.net.withhold = nil
			w.run(time.Minute)
			if !work.currentOn(n.ben) {
				t.Error("it is set aside")
			}
		})
	}
}

func TestALeaverWhoIsLetBackInAfterARestartShowsWhatTheOthersShow(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada)
	unsent := n.write(n.ada, n.root, "unsent")
	w.must(n.remove(n.ada, n.ada, n.root))
	n.ada.resetClock(0)
	w.net.withhold = func(_ *end, frame []byte) bool { // So that she has yet to hand her copy over.
		_, ok := decoded[*protocol.Receipt](frame)
		return ok
	}
	w.net.heal()
	w.run(10 * time.Second)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Write))
	w.run(10 * time.Second)
	w.net.withhold = nil
	n.converge(30 * time.Second)
	if !unsent.currentOn(n.owner) {
		t.Error("what she wrote before she left counts only on her own device")
	}
}

// cutOffAndReplaced has Ada write on a host that is cut off with her, before her removal and after it. Then that host is dismissed.
func cutOffAndReplaced(t *testing.T, dismiss func(office, *peer)) (d office, early, late *write) {
	t.Helper()
	w, d := newOffice(t, 5, 3, 3)
	d.owner.start()
	w.run(20 * time.Second)
	host := d.peers[0]
	w.net.split(host, d.ada)
	w.run(6 * time.Second)
	early = d.save(d.ada, d.root, "early")
	w.run(10 * time.Second)
	w.must(d.remove(d.owner, d.ada, d.root))
	w.run(5 * time.Second)
	late = d.save(d.ada, d.root, "late")
	dismiss(d, host)
	w.within(testWaits.Urgent+3*reviewEvery, "the host is dismissed", func() bool { return !d.ben.graphs[d.id].IsHost(host.id) })
	w.run(5 * time.Second)
	return d, early, late
}

func TestAWriteOutlivesTheReplacementOfTheCutOffHostThatSavedIt(t *testing.T) {
	for name, meanwhile := range map[string]func(office){
		"both return":              func(office) {},
		"the host never returns":   func(d office) { d.peers[0].crash() },
		"the host restarts":        func(d office) { d.peers[0].restart() },
		"the author never returns": func(d office) { d.ada.crash() },
		"the author restarts":      func(d office) { d.peers[0].crash(); d.ada.resetClock(0) },
		"the other hosts restart": func(d office) {
			for _, p := range d.peers[1:] {
				p.restart()
				d.w.run(10 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, early, late := cutOffAndReplaced(t, func(office, *peer) {})
			meanwhile(d)
			d.w.net.heal()
			d.w.run(time.Minute)
			if !early.currentOn(d.ben) || !late.lateOn(d.ben) {
				t.Errorf("the early edit is current: %t; the one from after the removal is late: %t", early.currentOn(d.ben), late.lateOn(d.ben))
			}
		})
	}
}

func TestAHostThatAPersonRemovedIsNotBelieved(t *testing.T) {
	d, early, _ := cutOffAndReplaced(t, func(d office, host *peer) { d.w.must(d.remove(d.owner, host, d.root)) })
	d.w.net.heal()
	d.w.run(time.Minute)
	early.mustBeDisputed(d.ben)
}

func TestAReplacedHostsKeyBackdatesNothing(t *testing.T) {
	for _, voted := range []bool{true, false} {
		t.Run(fmt.Sprint("it voted ", voted), func(t *testing.T) {
			w, d := newOffice(t, 5, 3, 3)
			d.owner.start()
			w.run(20 * time.Second)
			host, checkExposure := d.peers[0], w.onSend
			var old *protocol.Dated
			w.onSend = func(from, to *peer, m protocol.Message) {
				if dated, ok := m.(*protocol.Dated); ok && to == d.ada {
					old = dated
				}
				checkExposure(from, to, m)
			}
			d.save(d.ada, d.root, "early")
			datedAt := w.now
			w.run(10 * time.Second)
			if w.net.split(d.ada); !voted {
				host.crash()
			}
			w.must(d.remove(d.owner, d.ada, d.root))
			w.run(10 * time.Second)
			late := d.write(d.ada, d.root, "late")
			if voted {
				host.crash()
			}
			w.within(testWaits.Urgent+3*reviewEvery, "the host is replaced", func() bool { return !d.ben.graphs[d.id].IsHost(host.id) })
			w.net.heal()
			w.run(20 * time.Second)
			forged := &protocol.Evidence{Signer: host.id, Age: w.now.Sub(datedAt), Dated: protocol.SignDated(host.device, old.Date, []item.ID{late.entry.Version})}
			for _, e := range d.ben.ends {
				e.transmit(slices.Concat(protocol.Encode(1, forged)...))
			}
			if w.run(30 * time.Second); !late.setAsideOn(d.ben) {
				t.Error("it counts")
			}
		})
	}
}

// loseTheOnlyWriter has the owner of a space without hosts write on a laptop, and retire that from a device which lacks the work.
func loseTheOnlyWriter(t *testing.T) (n bureau, work *write) {
	t.Helper()
	w, n := foundBureau(t, 0)
	n.create()
	n.linkLaptop()
	for _, reader := range []*peer{n.ada, n.ben} {
		w.must(n.grant(n.owner, reader, n.root, authority.Read))
	}
	n.save(n.owner, n.root, "first")
	n.converge(20 * time.Second)
	w.net.split(n.owner)
	work = n.save(n.laptop, n.root, "story")
	w.within(20*time.Second, "the readers have it", work.savedAndReaches(n.ada, n.ben))
	return n, work
}

func TestAnOwnersWorkThatOnlyReadersHaveIsDisputedOnceHerLaptopIsRetired(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("she restarts before it has come ", restarts), func(t *testing.T) {
			n, work := loseTheOnlyWriter(t)
			w := n.w
			n.laptop.crash()
			w.net.withhold = func(_ *end, frame []byte) bool {
				_, ok := decoded[*protocol.Item](frame)
				return ok && restarts
			}
			w.net.heal()
			n.retireLaptop()
			if restarts {
				n.owner.resetClock(0)
			}
			w.net.withhold = nil
			w.run(time.Minute)
			work.mustBeDisputed(n.owner, n.ada)
		})
	}
}

func TestAThiefsEditGainsNothingFromAReaderWhoMissedTheRetirement(t *testing.T) {
	n, work := loseTheOnlyWriter(t)
	w := n.w
	w.net.heal()
	w.net.split(n.laptop, n.ben)
	n.retireLaptop()
	late := n.write(n.laptop, n.root, "late")
	w.within(30*time.Second, "the reader has it", late.reaches(n.ben))
	w.net.heal()
	w.run(time.Minute)
	if work.mustBeDisputed(n.owner); !late.setAsideOn(n.owner) {
		t.Error("the thief's edit counts")
	}
}

func TestAThiefsEditGainsNothingFromAnOwnerWhoForgotThatTheRetirementWasConfirmed(t *testing.T) {
	n, _ := loseTheOnlyWriter(t)
	w := n.w
	w.net.heal()
	w.net.split(n.laptop, n.ben)
	n.retireLaptop()
	n.owner.crash()
	n.ada.crash()
	late := n.write(n.laptop, n.root, "late")
	w.within(30*time.Second, "the reader has it", late.reaches(n.ben))
	n.laptop.crash()
	w.net.heal()
	n.owner.start()
	if w.run(time.Minute); !late.setAsideOn(n.owner) {
		t.Error("the thief's edit counts")
	}
}

func TestAWriterWhoIsLetBackInIsNoWitnessForHerOwnLateEdit(t *testing.T) {
	w, n := newBureau(t, 3)
	n.setLease(n.owner, authority.NoLease)
	n.converge(20 * time.Second)
	w.net.split(n.ada)
	w.run(time.Minute)
	n.cut(n.ada)
	w.run(12 * time.Second)
	late := n.write(n.ada, n.root, "first")
	w.must(n.grant(n.owner, n.ada, n.root, authority.Write))
	w.run(5 * time.Second)
	w.net.heal()
	if w.run(time.Minute); !late.setAsideOn(n.owner) {
		t.Error("her late edit counts")
	}
}

// signWithoutRunKey has a host send only the receipts that its device has signed, as releases up to 0.6.0 do.
func (p *peer) signWithoutRunKey() {
	p.w.net.withhold = func(from *end, frame []byte) bool {
		if from.owner != p {
			return false
		}
		_, m, _ := protocol.Decode(frame)
		switch m := m.(type) {
		case *protocol.RunKey:
			return true
		case *protocol.Dated:
			return !m.Verify(p.id)
		case *protocol.Evidence:
			return m.Signer == p.id && !m.Dated.Verify(p.id)
		}
		return false
	}
}

func TestAReplacedHostBringsBackNothingThatAnEarlierReleasesRemovalSetAside(t *testing.T) {
	w, d := newOffice(t, 5, 3, 3)
	host := d.peers[0]
	host.signWithoutRunKey()
	d.owner.start()
	w.run(20 * time.Second)
	w.net.split(host, d.ada)
	w.run(6 * time.Second)
	early := d.save(d.ada, d.root, "early")
	w.run(10 * time.Second)
	_, err := d.change(d.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		hers := g.GrantsTo(authority.Audience{Person: d.ada.device.Person()})[0].ID
		now, err := g.Revoke(d.owner.device, hers, false)
		w.must(err)
		return one(authority.Draft{Kind: now.Kind(), Space: d.id, Seen: now.Seen(), DeviceRecord: now.DeviceRecord(), Target: hers}.Sign(d.owner.device))
	})
	w.must(err)
	w.within(testWaits.Urgent+3*reviewEvery, "the host is replaced", func() bool { return !d.ben.graphs[d.id].IsHost(host.id) })
	w.net.heal()
	if w.run(time.Minute); !early.setAsideOn(d.ben) {
		t.Error("it counts")
	}
}

func TestWorkThatOnlyReadersHaveIsDisputedAfterARetirementIsPassedOn(t *testing.T) {
	for name, c := range map[string]struct{ desktop, restarts, restored bool }{
		"her only device made it":    {},
		"it has restarted since":     {restarts: true},
		"it has been put back since": {restored: true},
		"she has another device":     {desktop: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, work := loseTheOnlyWriter(t)
			w := n.w
			n.laptop.crash()
			notice, err := n.recovery.Retire(n.laptop.device.Chain(), n.owner.id)
			w.must(err)
			off := w.addPeer("desktop", n.recovery, false)
			off.crash()
			now := identity.Card{Person: n.owner.device.Person(), Devices: []identity.Chain{n.owner.device.Chain(), n.laptop.device.Chain()}, Retirements: []identity.Retirement{notice}}
			if c.desktop {
				now.Devices = append(now.Devices, off.device.Chain())
			}
			switch w.run(time.Second); {
			case c.restarts:
				n.owner.restart()
			case c.restored:
				n.owner.restoreInPlace(n.owner.disk.Copy())
			}
			_, err = n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return g.Admit(now) })
			w.must(err)
			w.net.heal()
			w.run(2 * time.Minute)
			work.mustBeDisputed(n.owner, n.ben)
		})
	}
}

func TestAWriteThatAHostStoredUnderAVoidRemovalIsInTimeForTheRealOne(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the host restarts ", restarts), func(t *testing.T) {
			w, n := newBureau(t, 3)
			host := n.hosts[0]
			w.must(n.grant(n.owner, n.ben, n.root, authority.Admin))
			w.run(20 * time.Second)
			w.net.split(n.ada)
			w.net.split(host, n.ben)
			n.cut(n.ben)
			w.must(n.remove(n.ben, n.ada, n.root))
			w.run(15 * time.Second)
			work := n.write(n.ada, n.root, "first")
			n.ben.passOn(work.frame())
			n.ada.crash()
			w.run(10 * time.Second)
			if n.cut(n.ada); restarts {
				host.resetClock(0)
			}
			w.net.heal()
			w.within(time.Minute, "it is the document", func() bool { return work.currentOn(n.owner) })
		})
	}
}
