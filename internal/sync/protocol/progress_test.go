package protocol_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestProgressIsReadAsWrittenUpToItsLimits(t *testing.T) {
	named := protocol.Note{Channel: 3, Set: protocol.Set{Scope: [32]byte{1}}, IDs: make([]item.ID, protocol.MaxIDs/2)}
	summed := protocol.Note{Channel: 4, Set: protocol.Set{Scope: [32]byte{2}, Envelopes: true}, Sum: [32]byte{5}}
	sums := slices.Repeat([]protocol.Note{summed}, protocol.MaxNotes)
	for _, notes := range [][]protocol.Note{nil, {named, summed, named}, sums} {
		m := &protocol.Progress{Since: 7, Notes: notes}
		_, got, err := protocol.Decode(encode(0, m))
		if err != nil || !slices.EqualFunc(got.(*protocol.Progress).Notes, notes, func(a, b protocol.Note) bool {
			return a.Channel == b.Channel && a.Set == b.Set && a.Sum == b.Sum && slices.Equal(a.IDs, b.IDs)
		}) || !reflect.DeepEqual(encode(0, got), encode(0, m)) {
			t.Errorf("%d notes are not read as written: %v", len(notes), err)
		}
	}
	for _, notes := range [][]protocol.Note{{named, named, {IDs: make([]item.ID, 1)}}, append(sums, summed)} {
		if _, _, err := protocol.Decode(encode(0, &protocol.Progress{Notes: notes})); !errors.Is(err, protocol.ErrMalformed) {
			t.Errorf("%d notes past a limit: %v", len(notes), err)
		}
	}
}

func TestReachedIsReadAsWrittenUpToItsLimit(t *testing.T) {
	m := &protocol.Reached{Scope: [32]byte{1}, IDs: []item.ID{{2}}, Readers: slices.Repeat([]protocol.ReaderTag{protocol.TagOf([32]byte{3})}, protocol.MaxReached)}
	if _, got, err := protocol.Decode(encode(1, m)); err != nil || !reflect.DeepEqual(got, m) {
		t.Errorf("read %v: %v", got, err)
	}
	m.Readers = append(m.Readers, 4)
	if _, _, err := protocol.Decode(encode(1, m)); !errors.Is(err, protocol.ErrMalformed) {
		t.Errorf("one reader past the limit: %v", err)
	}
}

func TestATimeTooLongForABeatIsNone(t *testing.T) {
	if got := protocol.ElapsedOf(time.Hour); got != protocol.NoBeat {
		t.Error(got)
	}
}
