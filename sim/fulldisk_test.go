package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
)

func TestALoneHostServesNoRemovedPersonAfterARestart(t *testing.T) {
	makeRoom := func(host *peer) { host.disk.SetCapacity(-1) }
	for name, c := range map[string]struct {
		full bool
		// runsOn is how long the host runs after it has seen the removal.
		runsOn time.Duration
		then   func(host *peer)
	}{
		"with room":                      {false, time.Second, (*peer).restart},
		"killed at once":                 {false, 0, (*peer).restart},
		"on a full disk":                 {true, time.Second, (*peer).restart},
		"killed at once, on a full disk": {true, 0, (*peer).restart},
		"with room made while it runs":   {true, time.Second, func(p *peer) { makeRoom(p); p.w.run(5 * time.Second); p.restart() }},
		"with room made while it is off, and a second restart": {true, time.Second, func(p *peer) {
			p.crash()
			makeRoom(p)
			p.start()
			p.w.run(5 * time.Second)
			p.restart()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 1)
			host := n.hosts[0]
			n.cam.crash()
			secret := n.save(n.owner, n.root, "secret")
			if w.run(5 * time.Second); c.full {
				host.disk.SetCapacity(0)
			}
			w.must(n.remove(n.owner, n.cam, n.root))
			w.within(5*time.Second, "the host sees the removal", func() bool {
				return host.graphs[n.id].DeviceLevel(n.cam.id, n.root) == authority.None
			})
			w.run(c.runsOn)
			for _, p := range []*peer{n.owner, n.ada, n.ben} {
				p.node.Commit()
				p.crash()
			}
			c.then(host)
			n.cam.start()
			if w.until(time.Minute, secret.reaches(n.cam)) {
				t.Fatal("the removed person was sent a document")
			}
			for _, p := range []*peer{n.owner, n.ada, n.ben} {
				p.start()
			}
			w.within(time.Minute, "it serves again", n.counts(host))
			if w.until(time.Minute, secret.reaches(n.cam)) {
				t.Error("the removed person was sent a document in the end")
			}
		})
	}
}

// The host has no word that the write has arrived, so it takes it to be still on its way when the device compares.
func TestAWriteThatWasRefusedForWantOfRoomIsSentAgainAtOnce(t *testing.T) {
	w, n := newBureau(t, 1)
	w.net.withhold = func(from *end, frame []byte) bool {
		_, ok := decoded[*protocol.Pong](frame)
		return ok && from.owner == n.ben
	}
	n.ben.node.SetQuota(1, 0)
	work, err := n.tryWrite(n.owner, n.root, "story", 30_000)
	w.must(err)
	current := func() bool { return n.ben.node.Freshness(n.id, n.root).State.Current() }
	w.within(time.Second, "he refuses it", func() bool { return !current() })
	n.ben.node.SetQuota(0, 0)
	if w.within(time.Minute, "he is current again", current); !n.ben.has(n.id, work.entry.Version) {
		t.Error("he lacks it")
	}
}
