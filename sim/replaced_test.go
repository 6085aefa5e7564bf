package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// onAReplacedHost has Ada write on a host that is cut off with her, before her removal or after it. The other hosts then replace that one.
// apart befalls them before both, and after once the host has been replaced.
func onAReplacedHost(t *testing.T, late bool, apart, after func(office)) (d office, edit *write) {
	t.Helper()
	w, d := newOffice(t, 5, 3, 3)
	d.owner.start()
	w.run(20 * time.Second)
	w.net.split(d.peers[0], d.ada)
	w.run(3 * time.Second)
	apart(d)
	d.releaseIfWaiting(d.peers[1])
	w.run(5 * time.Second)
	if !late {
		edit = d.save(d.ada, d.root, "edit")
		w.run(10 * time.Second)
	}
	w.must(d.remove(d.owner, d.ada, d.root))
	if w.run(5 * time.Second); late {
		edit = d.save(d.ada, d.root, "edit")
	}
	w.within(testWaits.Urgent+3*reviewEvery, "the host is replaced", func() bool { return !d.ben.graphs[d.id].IsHost(d.peers[0].id) })
	after(d)
	w.run(5 * time.Second)
	w.net.heal()
	w.run(90 * time.Second)
	return d, edit
}

func TestNoSingleClockMakesALateEditOnAReplacedHostEarly(t *testing.T) {
	slow.Test(t)
	for name, who := range map[string]func(office) *peer{
		"her host's": func(d office) *peer { return d.peers[0] },
		"a voter's":  func(d office) *peer { return d.peers[1] },
		"her own":    func(d office) *peer { return d.ada },
	} {
		for _, skew := range []time.Duration{year, -year, 20 * time.Second, -20 * time.Second} {
			for _, skews := range [][2]time.Duration{{skew, 0}, {0, skew}, {skew, skew}} {
				for _, returns := range []bool{true, false} {
					t.Run(fmt.Sprintf("%s clock is off by %v and then %v, she returns: %t", name, skews[0], skews[1], returns), func(t *testing.T) {
						d, late := onAReplacedHost(t, true, func(d office) { who(d).resetClock(skews[0]) }, func(d office) {
							if who(d).resetClock(skews[1]); !returns {
								d.ada.crash()
							}
						})
						if late.currentOn(d.ben) {
							t.Error("it counts")
						}
					})
				}
			}
		}
	}
}

func TestAnEarlyEditIsDisputedAfterARestartOfItsReplacedHost(t *testing.T) {
	restart := func(d office) { d.peers[0].restart() }
	alone := func(d office) { d.ada.crash() }
	for name, faults := range map[string][2]func(office){
		"before it, and she never returns": {restart, alone},
		"after it, and she never returns":  {func(office) {}, func(d office) { restart(d); alone(d) }},
		"both before and after it":         {restart, restart},
	} {
		t.Run(name, func(t *testing.T) {
			d, early := onAReplacedHost(t, false, faults[0], faults[1])
			early.mustBeDisputed(d.ben)
		})
	}
}

func TestAnEarlyEditCountsThoughItsReplacedHostHearsOfTheRemovalFromItsAuthor(t *testing.T) {
	d, early := onAReplacedHost(t, false, func(office) {}, func(d office) {
		host := d.peers[0]
		d.w.net.heal()
		d.w.net.split(host)
		d.w.net.withhold = func(_ *end, frame []byte) bool { // So that nothing is judged or handed over until the host's vote is there.
			_, isEvidence := decoded[*protocol.Evidence](frame)
			_, isReceipt := decoded[*protocol.Receipt](frame)
			return isEvidence || isReceipt
		}
		d.w.run(20 * time.Second)
		d.w.net.heal()
		d.w.net.split(host, d.ada)
		d.w.run(time.Minute)
		if g := host.graphs[d.id]; !g.IsHost(host.id) || g.Membership(d.ada.id) != authority.Former {
			t.Fatal("the host has not heard of her removal alone")
		}
		d.w.net.heal()
		d.w.net.split(d.owner, d.ben) // It sends that vote only if it next meets a host.
		d.w.run(20 * time.Second)
		d.w.net.withhold = nil
		d.ada.restart()
		host.restart()
	})
	if !early.currentOn(d.ben) {
		t.Error("it is set aside")
	}
}

// crossAResignation has a host resign with only the owner in reach, who has dismissed a second. The third is the senior one.
func crossAResignation(t *testing.T) (n bureau, stays, resigns, dismissed *peer) {
	t.Helper()
	w, n := newBureau(t, 3)
	g := n.owner.graphs[n.id]
	i := slices.IndexFunc(n.hosts, func(p *peer) bool { return p.id == g.Senior(g.Hosts()) })
	stays, resigns, dismissed = n.hosts[i], n.hosts[(i+1)%3], n.hosts[(i+2)%3]
	w.net.split(resigns, n.owner)
	w.must(n.remove(n.owner, dismissed, n.root))
	w.must(n.remove(resigns, resigns, n.root))
	w.run(20 * time.Second)
	return n, stays, resigns, dismissed
}

// The host that resigned loses its disk, and catches up without either record. The owner and the third host are then cut off,
// before its next vote has reached them or after, and she removes Ada.
func TestAResignationThatItsHostHasForgottenConfirmsNoRemoval(t *testing.T) {
	for _, after := range []time.Duration{0, 5 * time.Minute} {
		t.Run(fmt.Sprint("the partition begins after ", after), func(t *testing.T) {
			n, stays, resigns, _ := crossAResignation(t)
			w := n.w
			resigns.crash()
			w.run(5 * time.Minute)
			w.net.heal()
			w.net.split(n.owner)
			resigns.wipe()
			w.within(time.Minute, "it has caught up", func() bool { return !resigns.node.RecordFreshness(n.id).Unproven })
			w.run(after)
			w.net.heal()
			w.net.split(stays, n.owner)
			w.run(30 * time.Second)
			w.must(n.remove(n.owner, n.ada, n.root))
			confirmed := w.until(time.Minute, n.nothingPending)
			w.run(pastLease)
			n.delivers(n.cam, n.ada) // The other two are most of the hosts that they know.
			if confirmed {
				t.Error("the removal is called confirmed, and she is still served")
			}
			w.net.heal()
			w.within(2*time.Minute, "it is confirmed once they meet", n.nothingPending)
		})
	}
}

func TestACrossedResignationIsConfirmedOnceEitherHostThatLeftAnswers(t *testing.T) {
	for _, resignedIsGone := range []bool{false, true} {
		t.Run(fmt.Sprint("the one that resigned is gone: ", resignedIsGone), func(t *testing.T) {
			n, _, resigns, gone := crossAResignation(t)
			if resignedIsGone {
				gone = resigns
			}
			gone.crash()
			n.w.net.heal()
			n.w.must(n.remove(n.owner, n.ada, n.root))
			n.w.within(2*time.Minute, "all is confirmed", n.nothingPending)
		})
	}
}

func TestLimitAWriteIsDisputedIfItsHostWasReplacedBeforeTheRemoval(t *testing.T) {
	w, d := newOffice(t, 5, 3, 3)
	d.owner.start()
	w.run(20 * time.Second)
	w.net.split(d.peers[0], d.ada)
	w.run(6 * time.Second)
	early := d.save(d.ada, d.root, "early")
	w.within(testWaits.Urgent+3*reviewEvery, "the host is replaced", func() bool { return !d.owner.graphs[d.id].IsHost(d.peers[0].id) })
	w.must(d.remove(d.owner, d.ada, d.root))
	w.run(10 * time.Second)
	w.net.heal()
	w.run(time.Minute)
	early.mustBeDisputed(d.ben)
}
