package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// The space takes 3 Mbit/s of each reader, and a device's uplink has 10. So no device can feed more than a few others.
func TestColleaguesCarryABusySpaceWhoseHostsAllDie(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, *trialSeed)
	tr := newTrial(w, scenario{hosts: 5, readers: 60, away: 0.2, community: 500, deviceUp: 10, deviceDown: 50, rate: 25, blobs: 2, blobBytes: 4000, latest: true})
	tr.phase("steady", 3*time.Second)
	for _, host := range tr.appointed {
		for _, e := range host.ends {
			_ = e.Close()
		}
		host.crash()
	}
	from := len(tr.edits)
	tr.phase("failover", 3*time.Second)
	tr.phase("down", 7*time.Second)
	w.run(2 * time.Second)
	tr.requireWithin(tr.edits[from:], time.Second, 2*time.Second)
}

// requireWithin requires that edits were saved, and reached everyone who is waited for, in time.
func (tr *trial) requireWithin(edits []*timedEdit, saveLimit, deliveryLimit time.Duration) {
	tr.report()
	for _, e := range edits {
		var delivered time.Duration
		var last *trialDevice
		for _, d := range e.awaited {
			at, has := tr.readableAt(d, e)
			if !has {
				tr.w.t.Fatalf("%s lacks a write from %v ago", d, tr.w.now.Sub(e.madeAt))
			} else if at.Sub(e.madeAt) > delivered {
				delivered, last = at.Sub(e.madeAt), d
			}
		}
		if e.timeToSave() > saveLimit || delivered > deliveryLimit {
			tr.w.t.Errorf("%d bytes by %s at %v were saved in %v, and reached %s in %v", e.size, e.author, e.madeAt.Sub(epoch), e.timeToSave(), last, delivered)
		}
	}
}

// Colleagues leave, one is removed, and then the hosts return with none of what was written without them.
func TestASwarmOutlastsDeparturesARemovalAndTheHostsReturn(t *testing.T) {
	slow.Test(t)
	w := newWorld(t, *trialSeed)
	tr := newTrial(w, scenario{hosts: 3, readers: 40, away: 0.2, community: 500, deviceUp: 10, deviceDown: 50, rate: 20, blobs: 2, blobBytes: 4000, latest: true})
	kill := func(p *peer) {
		for _, e := range p.ends {
			_ = e.Close()
		}
		p.crash()
	}
	for _, host := range tr.appointed {
		host.node.Commit()
		kill(host)
	}
	tr.phase("failover", 2*time.Second)
	for _, d := range tr.devices[20:26] {
		if tr.phase("leaving", time.Second/2); len(d.unsaved) == 0 {
			kill(d.peer)
			tr.excuse()
		}
	}
	tr.removeOne(17)
	tr.phase("removal", 8*time.Second)
	for _, host := range tr.appointed {
		host.restart()
	}
	tr.phase("back", 8*time.Second)
	tr.phase("after", 8*time.Second)
	w.run(2 * time.Second)
	tr.requireWithin(tr.edits, 2*time.Second, 4*time.Second) // A copy of the largest takes 130 ms of an uplink.
}

// The hosts take seconds over a new connection, as when a crowd has filled their cores.
func TestACrowdThatReturnsToSlowHostsCallsNoColleague(t *testing.T) {
	w := newWorld(t, 1)
	tr := newTrial(w, scenario{hosts: 3, readers: 20, away: 0.5, community: 500, deviceUp: 10, deviceDown: 50})
	tr.begin("return")
	w.run(time.Minute) // Their leases end.
	calls := 0
	w.onSend = func(from, to *peer, m protocol.Message) {
		if _, is := m.(*protocol.Open); is && !to.community && slices.Contains(tr.devices[10:20], tr.byPeer[from]) {
			calls++
		}
	}
	for _, host := range tr.appointed {
		host.uplink.delay = 400 * time.Millisecond
	}
	for _, d := range tr.devices[10:20] {
		d.restart()
	}
	if w.run(6 * time.Second); calls > 0 {
		t.Errorf("they called %d colleagues", calls)
	}
	w.within(5*time.Second, "a write reaches them", tr.write(tr.owner, tr.root, "story").reaches(tr.devices[10].peer, tr.devices[19].peer))
}
