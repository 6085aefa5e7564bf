package mesh

import (
	"errors"
	"testing"

	"harborline/internal/identity"
)

func TestADetourReachesListedPeersThatTheDeviceNeverDials(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 1, steady)
	for range 4 {
		w.host(func(c *Config) { c.ShowRosters = func(queries [][]byte) [][]byte { return queries } })
	}
	w.converge()
	device := w.device(newDevice())
	eventually(t, "the device is attached", func() bool { return device.Status().Attached && device.Status().Live == len(w.hosts) })
	w.block(func(from, to *peer) bool {
		attached := device.resident.current()
		return from == device && attached != nil && to.id() != attached.home.Key
	})
	pages := device.AskForRosters(t.Context(), device.Directory(), func(to identity.DeviceID) [][]byte { return [][]byte{to[:]} })
	for _, host := range w.hosts[1:] {
		if got := pages[host.id()]; len(got) != 1 || identity.DeviceID(got[0]) != host.id() {
			t.Errorf("a peer answered %x", got)
		}
	}
	w.block(nil)
	if _, err := device.askThrough(t.Context(), w.hosts[0].seed(), device.id(), &request{}); !errors.Is(err, errAbsent) {
		t.Error("a detour to a key that is not listed:", err)
	}
}
