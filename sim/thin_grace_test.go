package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/sync/item"
)

// Bert has built on a save that Ann thins. Her order reaches him while no host can carry it out.
func TestThinnedSavesThatWaitForAMergeGoInTimeToConverge(t *testing.T) {
	for _, hostsAway := range []time.Duration{0, 15 * time.Second} {
		t.Run(fmt.Sprint(hostsAway), func(t *testing.T) {
			d := newDesk(t, 3)
			w, y := d.w, d.newStory(d.ann, 20)
			y.types(20)
			w.net.split(d.bert)
			base := (&typist{d, d.bert, y.last}).save(append([]byte("A new opening.\n"), y.last.content...)).entry.Parents[0]
			y.types(20)
			w.run(11 * time.Minute)
			w.net.heal()
			w.net.split(d.ann, d.bert)
			d.thin(d.ann, y.last)
			w.within(30*time.Second, "Bert has the order", func() bool { return len(d.bert.node.Reader.Items(d.id, d.root, item.Erasure)) > 0 })
			w.after(hostsAway, w.net.heal)
			if w.run(35 * time.Second); !d.bert.has(d.id, base) || d.hosts[0].has(d.id, base) {
				t.Fatal("only Bert should still have the save")
			}
			w.within(11*time.Second, "he drops it", func() bool { return !d.bert.has(d.id, base) })
			d.converge(10 * time.Second)
		})
	}
}

func TestThinnedSavesGoOnceTheWorkOnThemIsMerged(t *testing.T) {
	d := newDesk(t, 3)
	w, y := d.w, d.newStory(d.ann, 20)
	y.types(20)
	w.net.split(d.bert)
	apart := (&typist{d, d.bert, y.last}).save(append([]byte("A new opening.\n"), y.last.content...))
	y.types(20)
	w.run(11 * time.Minute)
	d.thin(d.ann, y.last)
	w.net.heal()
	w.within(30*time.Second, "both sides have met", func() bool { return apart.isSaved() && y.last.reaches(d.bert)() })
	in, resource, base := apart.entry.Scope, apart.entry.Resource, apart.entry.Parents[0]
	if w.run(10 * time.Second); !d.bert.has(d.id, base) {
		t.Fatal("he has dropped the save before the merge")
	}
	w.must(resolve.Settler{Node: d.bert.node, Vault: d.bert.vault, Device: d.bert.id}.Merge(t.Context(), in, resource))
	d.bert.settle()
	w.within(15*time.Second, "he drops it", func() bool { return !d.bert.has(d.id, base) })
	d.converge(10 * time.Second)
	merged, err := d.ann.vault.Stat(in, resource, item.ID{})
	w.must(err)
	d.mustKeep(apart, &write{entry: merged, content: append([]byte("A new opening.\n"), y.last.content...)})
}
