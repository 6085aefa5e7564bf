package protocol_test

import (
	"reflect"
	"testing"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestTheMessagesOfAFeedSurviveTheWire(t *testing.T) {
	for _, m := range []protocol.Message{&protocol.SetMode{Mode: protocol.Feed}, &protocol.FeedFrom{Carrier: [32]byte{7}, Failed: [32]byte{8}},
		&protocol.Unforward{To: [32]byte{8}, IDs: []item.ID{{9}}}, &protocol.Forward{To: [32]byte{8}, Priority: protocol.Soon, IDs: []item.ID{{9}}}, &protocol.Clock{Now: -1, Ended: 1 << 33}, &protocol.Carry{Copies: 7}, &protocol.Load{Capacity: 1 << 40, Taken: 2, Copies: 3, StandingBy: 4}} {
		if _, got, err := protocol.Decode(encode(1, m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v came back as %+v: %v", m, got, err)
		}
	}
}
