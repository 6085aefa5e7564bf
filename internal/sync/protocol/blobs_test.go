package protocol_test

import (
	"bytes"
	"reflect"
	"testing"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestWantBlobsSurvivesEncodingAndIsBounded(t *testing.T) {
	for count, valid := range map[int]bool{1: true, protocol.MaxIDs: true, protocol.MaxIDs + 1: false} {
		sent := &protocol.WantBlobs{IDs: make([]item.ID, count)}
		sent.IDs[0][0] = 1
		_, got, err := protocol.Decode(bytes.Join(protocol.Encode(1, sent), nil))
		if (err == nil) != valid || valid && !reflect.DeepEqual(got, sent) {
			t.Errorf("with %d IDs: %v", count, err)
		}
	}
}
