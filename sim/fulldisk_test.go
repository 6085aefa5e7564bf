package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// removeOnALoneHost has a space's only host obey Cam's removal, with or without room for it. Everyone else then goes offline.
func removeOnALoneHost(t *testing.T, full bool) (n newsroom, secret *write) {
	t.Helper()
	w, n := newNewsroom(t, 1)
	host := n.hosts[0]
	n.cam.crash()
	secret = n.save(n.owner, n.root, "secret")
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
	return n, secret
}

func TestALoneHostServesNoRemovedPersonAfterARestart(t *testing.T) {
	makeRoom := func(host *peer) { host.disk.SetCapacity(-1) }
	for name, c := range map[string]struct {
		full, waits bool
		then        func(host *peer)
	}{
		"with room":                    {then: (*peer).restart},
		"on a full disk":               {full: true, waits: true, then: (*peer).restart},
		"with room made while it runs": {full: true, then: func(p *peer) { makeRoom(p); p.w.run(5 * time.Second); p.restart() }},
		"with room made while it is off, and a second restart": {full: true, waits: true, then: func(p *peer) {
			p.crash()
			makeRoom(p)
			p.start()
			p.w.run(5 * time.Second)
			p.restart()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n, secret := removeOnALoneHost(t, c.full)
			w, host := n.w, n.hosts[0]
			waits := func() bool { defer host.settle(); return host.node.RecordFreshness(n.id).Unproven }
			c.then(host)
			n.cam.start()
			if w.until(time.Minute, secret.reaches(n.cam)) {
				t.Fatal("the removed person was sent a document")
			}
			if waits() != c.waits {
				t.Errorf("it waits for an admin: %t", waits())
			}
			for _, p := range []*peer{n.owner, n.ada, n.ben} {
				p.start()
			}
			w.within(time.Minute, "it serves again", func() bool { return !waits() })
			makeRoom(host)
			w.run(30 * time.Second)
			n.owner.crash()
			if host.restart(); waits() {
				t.Error("it waits again after the next restart")
			}
			if w.until(time.Minute, secret.reaches(n.cam)) {
				t.Error("the removed person was sent a document in the end")
			}
		})
	}
}
