package sim

import (
	"testing"
	"time"

	"harborline/internal/sync/protocol"
)

func TestAThinningThatTheHostsPassedOverStaysWithdrawnAfterARestart(t *testing.T) {
	d := newDesk(t, 1)
	w := d.w
	y := d.newStory(d.ann, 800)
	y.types(5)
	old := y.last
	y.types(5)
	w.run(2 * time.Hour)
	// The host will not thin what a version builds on that the order's author has not seen.
	w.net.withhold = func(from *end, frame []byte) bool {
		_, isItem := decoded[*protocol.Item](frame)
		return isItem && !from.other.owner.community
	}
	apart := (&typist{d, d.bert, old}).save(append([]byte("A new opening.\n"), old.content...))
	w.within(20*time.Second, "his edit is saved", apart.isSaved)
	listed := func() int { return len(d.ann.node.Reader.History(d.id, old.entry.Resource)) }
	all := listed()
	if d.thin(d.ann, y.last); listed() == all {
		t.Fatal("nothing was thinned")
	}
	w.within(2*time.Minute, "the thinning is withdrawn", func() bool { return listed() == all })
	if d.ann.restartWithAll(); listed() != all {
		t.Errorf("she lists %d of %d versions after a restart", listed(), all)
	}
}
