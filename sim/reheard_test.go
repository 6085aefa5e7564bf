package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// A host that has restarted shows its date for an edit without its own reading. The verdict on that is the verdict on the whole date.
func TestAHostThatIsBackDoesNotHearAgainWhatItShowedWhileDismissed(t *testing.T) {
	d := newDesk(t, 3)
	w, saver := d.w, d.hosts[2]
	w.run(30 * time.Second)
	w.net.split(saver, d.ann)
	w.must(d.remove(d.owner, d.ann, d.root))
	w.run(5 * time.Second)
	edit := d.story(d.ann, 100)
	w.within(10*time.Second, "it is saved", edit.isSaved)
	w.must(d.remove(d.owner, saver, d.root))
	w.run(5 * time.Second)
	saver.restart()
	w.net.heal()
	d.converge(time.Minute)
	verdicts := func() int { return len(d.owner.node.Reader.Items(d.id, d.root, item.Verdict)) }
	w.run(30 * time.Second)
	before := verdicts()

	w.must(d.grant(d.owner, saver, d.root, authority.Hold))
	if w.run(time.Minute); verdicts() != before || !edit.lateOn(d.owner) {
		t.Errorf("%d verdicts have become %d, and the edit is late: %t", before, verdicts(), edit.lateOn(d.owner))
	}
}
