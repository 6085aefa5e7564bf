package protocol_test

import (
	"reflect"
	"testing"
	"time"

	"harborline/internal/identity"
	"harborline/internal/sync/clocks"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

var threeClocks = clocks.Date{Readings: []clocks.Reading{{Host: 1, At: 10}, {Host: 2, At: -20}, {Host: 3, At: 30}}}

func TestADatedReceiptSurvivesTheWireAndCannotBeChanged(t *testing.T) {
	host := identity.NewDevice(identity.NewRecovery())
	dated := protocol.SignDated(host, threeClocks, []item.ID{{1}, {2}})
	for _, m := range []protocol.Message{dated, &protocol.RunKey{Key: host.ID()}, &protocol.Evidence{Signer: host.ID(), Age: time.Minute, Dated: dated},
		&protocol.Evidence{Dated: dated, Witnessed: &protocol.Witnessed{Scope: [32]byte{1}, Held: clocks.Moment{Run: 2, Counted: 3}, Sent: clocks.Moment{Run: 4, Missed: 5}}},
		&protocol.Clock{Now: 1, Stopwatch: clocks.Moment{Run: 2, Counted: 3}}, &protocol.Clock{Now: 1, Ended: 2, Stopwatch: clocks.Moment{Run: 3, Missed: 4}},
		&protocol.Clock{Stopwatch: clocks.Moment{Run: 1}, WantsMet: true, Met: []clocks.Meeting{{From: host.ID(), Sent: clocks.Moment{Run: 2}, Came: clocks.Moment{Counted: 3}}}}} {
		if _, got, err := protocol.Decode(encode(1, m)); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v came back as %+v: %v", m, got, err)
		}
	}
	backdated, other := *dated, *dated
	backdated.Date.Readings, other.IDs = append([]clocks.Reading{{Host: 1, At: 9}}, threeClocks.Readings[1:]...), []item.ID{{1}, {3}}
	if !dated.Verify(host.ID()) || backdated.Verify(host.ID()) || other.Verify(host.ID()) || dated.Verify(identity.DeviceID{1}) {
		t.Error("it must verify as it was signed, and in no other way")
	}
}

// BenchmarkSignDated is what dating adds to a batch of receipts.
func BenchmarkSignDated(b *testing.B) {
	host, ids := identity.NewDevice(identity.NewRecovery()), []item.ID{{1}}
	var size int
	for b.Loop() {
		size = len(encode(1, protocol.SignDated(host, threeClocks, ids)))
	}
	b.ReportMetric(float64(size), "frame-bytes")
}
