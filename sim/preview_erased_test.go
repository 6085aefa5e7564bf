package sim

import (
	"testing"
	"time"

	"harborline/tools/slow"
)

func TestAnErasedHeadOfAPreviewUncoversNoOldText(t *testing.T) {
	slow.Test(t)
	w, a := newOldRoom(t, 1)
	a.admit()
	latest := a.latest["doc4"]
	w.within(10*time.Second, "an old text comes", func() bool { return len(a.newcomer.node.Reader.History(a.id, latest.entry.Resource)) > 0 })
	a.erase(a.owner, latest, false)
	w.within(10*time.Second, "the newcomer hears of it", func() bool { return !a.shows(latest)() })
	w.net.split(a.newcomer)
	for restarts := range 3 {
		w.run(2 * time.Minute)
		if entry, err := a.current("doc4"); err == nil && entry.Version != latest.entry.Parents[0] {
			t.Errorf("after %d restarts it shows %.6s, which is older than the version before", restarts, entry.Version)
		}
		a.newcomer.restart()
	}
	w.net.heal()
	w.within(2*time.Minute, "it shows the version before", func() bool {
		entry, err := a.current("doc4")
		return err == nil && entry.Version == latest.entry.Parents[0]
	})
}
