package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// More versions than one erasure can list take several, and their signer may be gone after the first.
func TestAnErasureThatStopsHalfWayDestroysNothing(t *testing.T) {
	slow.Test(t)
	d := newDesk(t, 1)
	y := d.newStory(d.ann, 800)
	doomed, writes := []item.ID{y.last.entry.Version}, []*write{y.last}
	for i := range item.MaxTargets + 4 {
		text := slices.Clone(y.last.content)
		text[len(text)-3-i%8] = byte('a' + i%26)
		doomed, writes = append(doomed, y.save(text).entry.Version), append(writes, y.last)
		d.w.run(time.Millisecond)
	}
	kept := y.save([]byte("None of its bytes are in use.\n"))
	d.converge(30 * time.Second)

	d.w.net.split(d.owner, d.admin) // They would copy what an eraser left out.
	orders, err := d.ann.vault.EraseVersions(t.Context(), kept.entry.Scope, kept.entry.Resource, doomed)
	if d.w.must(err); len(orders) != 2 {
		t.Fatalf("it took %d erasures", len(orders))
	}
	d.erasures = append(d.erasures, &erasure{by: d.ann, of: kept, covers: doomed, items: orders})
	d.w.net.withhold = func(_ *end, frame []byte) bool {
		m, ok := decoded[*protocol.Item](frame)
		return ok && m.Item.ID == orders[1]
	}
	d.ann.settle()
	d.w.run(5 * time.Second)
	left := slices.DeleteFunc(writes, func(wr *write) bool { return !d.bert.has(d.id, wr.entry.Version) })
	if len(left) != len(doomed) {
		t.Fatalf("the first erasure left %d versions", len(left))
	}
	for _, wr := range append(left, kept) {
		if err := wr.readBy(d.bert); err != nil {
			t.Errorf("after the first erasure, %.6s cannot be read: %v", wr.entry.Version, err)
		}
	}

	d.w.net.withhold = nil
	d.w.net.heal()
	d.ann.node.Commit()
	d.ann.restart()
	d.converge(30 * time.Second)
	if history := d.bert.node.Reader.History(d.id, kept.entry.Resource); len(history) != 1 {
		t.Errorf("after both, %d versions are left", len(history))
	}
	d.w.must(kept.readBy(d.bert))
}

func TestALongErasureIsRefusedAsAWhole(t *testing.T) {
	slow.Test(t)
	d := newDesk(t, 1)
	y := d.newStory(d.ann, 800)
	first := y.last
	d.converge(5 * time.Second)
	d.w.net.split(d.ann)
	d.w.within(5*time.Second, "Bert's edit is saved", d.edited(d.bert, first).isSaved)
	for i := range item.MaxTargets + 4 {
		text := slices.Clone(y.last.content)
		text[len(text)-3-i%8] = byte('a' + i%26)
		y.save(text)
		d.w.run(time.Millisecond)
	}
	x := d.erase(d.ann, first, true)
	d.w.net.heal()
	d.w.within(time.Minute, "it is refused", func() bool { return x.progress().Refused })
	d.converge(2 * time.Minute)
	d.mustKeep(first, y.last)
}

func TestAnErasureWhoseLeaderIsNeverSignedIsGivenUp(t *testing.T) {
	d := newDesk(t, 3)
	story := d.story(d.ann, 2000)
	d.converge(5 * time.Second)
	orders, err := d.ann.vault.EraseJointly(t.Context(), vault.Doc{Scope: story.entry.Scope, Resource: story.entry.Resource}, nil, item.Joint{Led: true})
	d.w.must(err)
	d.ann.settle()
	x := &erasure{by: d.ann, of: story, items: orders}
	d.w.within(5*time.Minute, "it is refused", func() bool { return x.progress().Refused })
	d.mustKeep(story)
}
