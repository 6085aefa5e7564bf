package gate_test

import (
	"testing"

	"harborline/internal/net/wire"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/protocol"
)

// dividing is a connection that can carry a message in parts.
type dividing struct{ stuck }

func (*dividing) WriteParts([]wire.Part) error { return nil }

func TestEveryPartOfAMessageIsDecidedAfresh(t *testing.T) {
	s := newStory(t)
	port, m := gate.NewPort(&dividing{stuck{peer: s.reporter.ID()}}), s.item(nil)
	port.Consult(oneChannel{s.view()})
	next, verdict := port.OfferPart(1, m, 0, 0, 10)
	if err := port.Flush(); err != nil || verdict != gate.Send || next != 10 {
		t.Fatalf("the first part: %v, up to %d, %v", verdict, next, err)
	}
	s.remove(s.reporter)
	if _, verdict := port.OfferPart(1, m, 0, next, 10); verdict != gate.Drop || port.Pending() > 0 {
		t.Errorf("after the cut: %v, with %d bytes to write", verdict, port.Pending())
	}
}

func TestEveryPieceGoesOnlyWhereItsItemMay(t *testing.T) {
	s := newStory(t)
	it := s.item(nil).Item
	for from := range 2 {
		piece := &protocol.Piece{Flags: protocol.Live, Item: it, ID: it.ID, From: from, More: true}
		s.expect(piece, s.host, s.reporter)
		unleased := s.view()
		unleased.Lease = lease(false)
		if got := gate.Decide(s.reporter.ID(), unleased, piece); got != gate.Wait {
			t.Errorf("piece %d without a lease: %v", from, got)
		}
	}
}
