package protocol_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestPreviewMessagesSurviveTheWire(t *testing.T) {
	ids := []item.ID{{4}, {5}}
	for _, sent := range []protocol.Message{
		&protocol.Preview{Scope: [32]byte{1}, Round: 3, Complete: true, Documents: []protocol.Previewed{{Resource: [32]byte{2}, Heads: ids, Versions: 9, SetAside: 1, Whole: true}}},
		&protocol.Preview{First: true},
		&protocol.WantPreview{Scope: [32]byte{1}, Round: 3},
		&protocol.WantHistory{Resource: [32]byte{2}},
		&protocol.WantAhead{Resource: [32]byte{2}, IDs: ids},
	} {
		if _, got, err := protocol.Decode(bytes.Join(protocol.Encode(1, sent), nil)); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("%+v came back as %+v: %v", sent, got, err)
		}
	}
}

func TestAPreviewPastItsLimitsIsRefused(t *testing.T) {
	for _, documents := range [][]protocol.Previewed{make([]protocol.Previewed, protocol.MaxIDs+1), {{Heads: make([]item.ID, protocol.MaxPreviewedHeads+1)}}} {
		if _, _, err := protocol.Decode(bytes.Join(protocol.Encode(1, &protocol.Preview{Documents: documents}), nil)); !errors.Is(err, protocol.ErrMalformed) {
			t.Errorf("with %d documents: %v", len(documents), err)
		}
	}
}
