package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// Her backlog takes half a minute. She needs a key of her own only if the remover's never left.
func TestASaveAfterARemovalWaitsForNoBacklog(t *testing.T) {
	slow.Test(t)
	for name, keyIsLost := range map[string]bool{"the key is lost": true, "the key is there": false} {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 3)
			n.addAbsent(110)
			w.run(5 * time.Second)
			n.ada.crash()
			for i := range 500 {
				n.write(n.owner, n.root, fmt.Sprint("leak", i))
				w.run(10 * time.Millisecond)
			}
			w.run(5 * time.Second)
			w.net.withhold = func(from *end, frame []byte) bool {
				_, m, _ := protocol.Decode(frame)
				it, isItem := m.(*protocol.Item)
				_, isRun := m.(*protocol.Envelopes)
				return keyIsLost && from.owner == n.owner && (isRun || isItem && it.Item.Kind.OfKeys())
			}
			w.must(n.remove(n.owner, n.cam, n.root))
			w.run(5 * time.Second)
			n.owner.crash()
			count := w.keysSince()
			n.ada.downlink.rate = mbit(0.3)
			n.ada.start()
			w.within(time.Minute, "she has the removal", func() bool { return n.ada.vault.KeyIsComing(vault.Scope{Space: n.id, ID: n.root}) })
			var writes []*write
			n.writeOnceKeyed(n.ada, &writes)
			w.timed(3*time.Second, "her write is on her disk", func() bool { return len(writes) == 1 })
			if !n.makesWait(n.ada) {
				t.Fatal("she has caught up already")
			}
			w.within(time.Minute, "it is saved", allSaved(&writes, 1))
			if epochs, _ := count(); epochs > 1 || (epochs == 1) != keyIsLost {
				t.Errorf("she made %d keys", epochs)
			}
		})
	}
}
