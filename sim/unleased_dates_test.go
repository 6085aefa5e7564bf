package sim

import (
	"testing"
	"time"
)

// A lone host has no lease from its start until it meets the owner, who brings two removals. So its lease begins as it takes them in.
// Bert gave Ann her receipt and is removed too, which leaves only the host's own date for her edit.
func TestAHostWhoseLeaseBeginsWithARemovalKeepsItsDates(t *testing.T) {
	d := newDesk(t, 1)
	w := d.w
	d.write(d.ann, d.root, "older") // The host vouches for this at once.
	w.must(d.remove(d.owner, d.admin, d.root))
	w.run(20 * time.Second)
	d.write(d.ann, d.root, "old") // This stores that a lease has followed the other.
	w.run(20 * time.Second)
	w.net.split(d.owner)
	d.hosts[0].crash()
	edit := d.story(d.ann, 100)
	w.within(time.Minute, "Bert saves it", edit.isSaved)
	d.hosts[0].start()
	w.within(time.Minute, "the host has it", func() bool { return d.hosts[0].has(d.id, edit.entry.Version) })
	w.run(30 * time.Second)
	w.must(d.remove(d.owner, d.bert, d.root))
	w.must(d.remove(d.owner, d.ann, d.root))
	w.net.heal()
	d.converge(2 * time.Minute)
	if w.run(15 * time.Second); edit.setAsideOn(d.owner) {
		t.Error("the edit is set aside, though the host had it long before the removal")
	}
}
