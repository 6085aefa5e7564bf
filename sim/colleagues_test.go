package sim

import (
	"testing"
	"time"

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
	var saved, delivered time.Duration
	for _, e := range tr.edits[from:] {
		saved = max(saved, e.timeToSave())
		for _, d := range e.awaited {
			at, has := tr.readableAt(d, e)
			if !has {
				tr.report()
				t.Fatalf("%s lacks a write from %v ago", d, w.now.Sub(e.madeAt))
			}
			delivered = max(delivered, at.Sub(e.madeAt))
		}
	}
	if tr.report(); saved > time.Second || delivered > 2*time.Second {
		t.Errorf("the slowest save took %v, and the slowest delivery %v", saved, delivered)
	}
}
