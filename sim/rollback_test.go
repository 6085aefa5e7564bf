package sim

import (
	"testing"
	"time"

	"harborline/tools/crashfs"
)

// restartWhenAsked does what the launcher does for a node that has stopped itself.
func (p *peer) restartWhenAsked(limit time.Duration) {
	p.mayRestart = true
	if p.w.until(limit, func() bool { return p.mustRestart }) {
		p.mustRestart = false
		p.restart()
	}
	p.mayRestart = false
}

func TestAHostThatWasRolledBackHearsOfItFromAFellowHost(t *testing.T) {
	for name, afterSnapshot := range map[string]func(*peer){
		"it ran on":       func(p *peer) { p.w.run(11 * time.Minute) },
		"it restarted":    func(p *peer) { p.restart() },
		"it was restored": func(p *peer) { p.replaceDisk(p.disk.Copy()) },
		"it was wiped":    func(p *peer) { p.replaceDisk(crashfs.New(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			rolled, knowing, away := n.hosts[0], n.hosts[1], n.hosts[2]
			snapshot := rolled.disk.Snapshot()
			afterSnapshot(rolled)
			w.run(time.Minute)
			away.crash()
			w.net.split(n.ada, n.ben, n.cam)
			n.cut(n.ada)
			n.owner.crash()
			knowing.crash()
			w.run(pastLease)

			rolled.replaceDisk(snapshot)
			rolled.restart() // More starts hide nothing.
			w.net.heal()
			away.start()
			rolled.restartWhenAsked(time.Minute)
			w.run(time.Minute)
			n.withholds(n.ben, n.ada)

			knowing.start()
			w.run(time.Minute)
			knowing.crash() // The host that was rolled back counts again.
			w.run(pastLease)
			n.delivers(n.ben, n.cam)
		})
	}
}

// The peer fails the test if it asks for a restart.
func TestAMilestoneFromALostDiskIsNotTakenForARollback(t *testing.T) {
	for name, skew := range map[string]time.Duration{"with the right date": 0, "with a date that was wrong": 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 5)
			wiped, away := n.hosts[0], n.hosts[1]
			wiped.skew = skew
			wiped.restart()
			w.run(time.Minute)
			away.crash()
			wiped.skew = 0
			wiped.replaceDisk(crashfs.New(1))
			w.run(time.Minute)
			away.start()
			w.run(time.Minute)
			n.delivers(n.ben, n.cam)
		})
	}
}
