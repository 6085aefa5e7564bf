package sim

import (
	"testing"
	"time"
)

func TestASavedRenameByALightDeviceOutlivesTheErasureOfItsParent(t *testing.T) {
	d := newDesk(t, 3)
	d.bert.setBudget(100_000)
	first := d.story(d.ann, 2_000_000)
	d.w.run(20 * time.Second)
	if first.offlineOn(d.bert) {
		t.Fatal("the light device should not hold the content")
	}
	d.w.net.split(d.bert, d.hosts[0])
	in := first.entry.Scope
	entry, err := d.bert.vault.Rename(t.Context(), in, first.entry.Resource, "renamed")
	d.w.must(err)
	d.bert.settle()
	renamed := &write{author: d.bert, entry: entry, content: first.content}
	d.w.within(20*time.Second, "the rename is saved", renamed.isSaved)
	d.w.run(10 * time.Second)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.net.heal()
	d.w.net.split(d.hosts[0]) // The author hears of the erasure long before the host that has the bytes.
	d.w.run(2 * time.Minute)
	d.w.net.heal()
	d.w.run(60 * time.Second)
	d.w.must(renamed.readBy(d.ann))
}

func TestALightDeviceDropsWhatAnErasureSalvaged(t *testing.T) {
	d := newDesk(t, 3)
	d.bert.setBudget(100_000)
	first := d.story(d.ann, 200_000)
	d.w.run(20 * time.Second)
	second := d.edited(d.ann, first)
	d.w.run(20 * time.Second)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.run(time.Minute)
	if st, _ := d.bert.node.SpaceStatus(d.id); st.Bytes > 100_000 {
		t.Errorf("it holds %d bytes", st.Bytes)
	}
	d.bert.setBudget(0)
	d.converge(time.Minute)
	d.restartAll()
	d.mustKeep(second)
}
