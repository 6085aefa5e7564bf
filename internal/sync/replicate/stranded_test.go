package replicate

import (
	"testing"

	"harborline/internal/sync/item"
	"harborline/internal/sync/layout"
)

func TestPlacingAnOldSalvageLetsNoReceiptOvertakeANewerRepair(t *testing.T) {
	s := openHost(t)
	stamp := item.Stamp{Space: s.id, Scope: s.id.Root()}
	order := item.Order{Extent: item.Listed, Targets: []item.Target{{ID: item.ID{9}}}}
	s.Insert(layout.Stored{Ref: 1, Item: &item.Item{ID: item.ID{1}, Body: item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: order.Encode()}}})
	const repair = 100
	s.n.disk.lastRepair = repair
	stranded := s.Insert(layout.Stored{Ref: 2, Item: &item.Item{ID: item.ID{2}, Body: item.Body{Stamp: stamp, Kind: item.Salvage}}})
	if stranded.Scope.NoteForErasures(stranded); s.n.disk.lastRepair != repair {
		t.Errorf("receipts wait for entry %d, and should for the repair at %d", s.n.disk.lastRepair, repair)
	}
}
