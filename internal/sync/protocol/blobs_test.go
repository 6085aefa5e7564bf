package protocol_test

import (
	"bytes"
	"reflect"
	"testing"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestListsOfItemsSurviveEncodingAndAreBounded(t *testing.T) {
	for count, valid := range map[int]bool{1: true, protocol.MaxIDs: true, protocol.MaxIDs + 1: false} {
		ids := make([]item.ID, count)
		ids[0][0] = 1
		for _, sent := range []protocol.Message{&protocol.WantBlobs{Priority: protocol.Sooner, IDs: ids}, &protocol.NoBlobs{IDs: ids}, &protocol.Coming{IDs: ids}, &protocol.Skip{IDs: ids}} {
			_, got, err := protocol.Decode(bytes.Join(protocol.Encode(1, sent), nil))
			if (err == nil) != valid || valid && !reflect.DeepEqual(got, sent) {
				t.Errorf("%T with %d IDs: %v", sent, count, err)
			}
		}
	}
}
