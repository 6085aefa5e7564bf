package parking

import (
	"slices"
	"testing"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func park(l *Lot[string], name string, id, lacks byte) *Item[string] {
	pi := &Item[string]{Message: &protocol.Item{Item: &item.Item{ID: item.ID{id}}}, From: name, Missing: []item.ID{{lacks}}}
	l.Add(pi)
	return pi
}

func TestAnArrivalFreesAChainInOrderButNothingThatHasLeft(t *testing.T) {
	var l Lot[string]
	park(&l, "grandchild", 3, 2)
	park(&l, "child", 2, 1)
	left := park(&l, "left", 4, 1)
	other := park(&l, "other", 9, 8)
	l.Arrived(item.ID{1})
	l.Release(left)
	var taken []string
	for pi := l.NextFreed(); pi != nil; pi = l.NextFreed() {
		taken = append(taken, pi.From)
		l.Release(pi)
		l.Arrived(pi.Message.Item.ID)
	}
	if !slices.Equal(taken, []string{"child", "grandchild"}) {
		t.Errorf("these were freed: %v", taken)
	}
	if l.Tidy(); l.Len() != 1 || !slices.Equal(l.All(), []*Item[string]{other}) || len(l.waitingFor) != 1 {
		t.Errorf("%d are parked and %d listed, waiting for %d, and there should be one of each", l.Len(), len(l.All()), len(l.waitingFor))
	}
}
