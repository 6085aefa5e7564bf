package mesh

import (
	"testing"
	"time"
)

func TestADeviceThatEveryPeerRefusesSlowsItsDials(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 5, quick)
	device := w.device(newDevice())
	eventually(t, "the device knows every host", func() bool { return len(device.Directory()) == len(w.hosts) })
	for _, host := range w.hosts {
		host.stop()
	}
	eventually(t, "two searches have failed", func() bool { return device.resident.misses.Load() >= 2 })
	dials := func() (n int) {
		device.record(func() { n = device.dials })
		return n
	}
	const counted = 30
	start, before := time.Now(), dials()
	eventually(t, "it keeps trying", func() bool { return dials() >= before+counted })
	if took, least := time.Since(start), (counted-2*homeCount)*quick.retry/2; took < least {
		t.Errorf("%d dials took %v, want at least %v", counted, took, least)
	}
	w.hosts[4].start()
	eventually(t, "it finds the one that is back", func() bool { return device.resident.current() != nil })
}
