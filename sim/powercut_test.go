package sim

import (
	"testing"
	"time"
)

func TestLimitAHostThatLosesPowerWhileAnotherIsGoneWaitsForAPerson(t *testing.T) {
	w, n := newBureau(t, 3)
	n.hosts[2].crash()
	w.run(6 * time.Minute)
	if n.hosts[0].restart(); w.until(6*time.Minute, n.counts(n.hosts[0])) {
		t.Error("it counts again, so this is no limit any more")
	}
}

func TestLimitALoneHostThatRebootsWaitsForEveryAdmin(t *testing.T) {
	w, n := newBureau(t, 1)
	n.linkLaptop()
	n.laptop.stop()
	if n.hosts[0].restart(); w.until(6*time.Minute, n.counts(n.hosts[0])) {
		t.Error("it counts again, so this is no limit any more")
	}
}
