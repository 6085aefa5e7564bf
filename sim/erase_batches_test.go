package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// More versions than one erasure can list take several, and their signer may be gone after the first.
func TestAnErasureThatStopsHalfWayLeavesTheRestReadable(t *testing.T) {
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
	if len(left) != len(doomed)-item.MaxTargets {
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
