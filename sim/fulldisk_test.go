package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// With no room, that is one of the README's known issues.
func TestALoneHostKeepsARemovalThroughARestartOnlyIfItHadRoom(t *testing.T) {
	for name, full := range map[string]bool{"with room": false, "on a full disk": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 1)
			host := n.hosts[0]
			n.cam.crash()
			secret := n.save(n.owner, n.root, "secret")
			if w.run(5 * time.Second); full {
				host.disk.SetCapacity(0)
			}
			w.must(n.remove(n.owner, n.cam, n.root))
			w.within(5*time.Second, "the host sees the removal", func() bool {
				return host.graphs[n.id].DeviceLevel(n.cam.id, n.root) == authority.None
			})
			w.run(time.Second)
			for _, p := range []*peer{n.owner, n.ada, n.ben} {
				p.crash()
			}
			host.restart()
			n.cam.start()
			switch leaked := w.until(time.Minute, secret.reaches(n.cam)); {
			case leaked && !full:
				t.Error("the removed person was sent a document")
			case !leaked && full:
				t.Error("the removed person now gets nothing, so ask for that here and take the known issue out of the README")
			}
		})
	}
}
