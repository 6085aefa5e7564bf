package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

func TestADeviceThatHadNoRoomForACopyGetsItWhenAsked(t *testing.T) {
	w, a := newArchive(t, 1, 1, 2_000_000)
	a.admit(authority.Read)
	w.within(5*time.Second, "it is in sync", a.inSync)
	w.must(a.phone.node.Budget.Pin(a.id, a.current[0].entry.Resource, true))
	a.phone.setBudget(1_000_000)
	w.run(3 * time.Second)

	story, err := a.tryWrite(a.ben, a.root, "story", 40_000)
	w.must(err)
	w.within(time.Second, "the story is pushed", func() bool { return story.offlineOn(a.phone) })
	w.within(500*time.Millisecond, "its blobs are dropped", func() bool { return !story.offlineOn(a.phone) })
	w.within(200*time.Millisecond, "it opens", story.fetches(a.phone))
}
