package layout

import (
	"slices"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/sync/store"
)

func TestOnlyAMarkThatALaterOneReplacesIsRemoved(t *testing.T) {
	var m LatestMarks
	one, other := authority.SpaceID{1}, authority.SpaceID{2}
	m.Note(ReleaseMark(other, true), 1)
	m.Note(Meta(TagRecord, one, 0), 2)
	m.Note(Meta(TagRecord, one, 0), 3)
	var want, spent []store.Ref
	const latest = 4 + maxReplaced
	for ref := store.Ref(4); ref <= latest; ref++ {
		want, spent = append(want, ref), append(spent, m.Note(ReleaseMark(one, ref%2 == 0), ref)...)
	}
	if !slices.Equal(spent, want[:maxReplaced]) {
		t.Errorf("these are to be removed: %v", spent)
	}
	if got := m.Drop(Meta(TagReleased, one, 0)); !slices.Equal(got, []store.Ref{latest}) {
		t.Errorf("dropping the subject removes %v", got)
	}
}
