package check

import (
	"slices"
	"testing"

	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// twoBlobs has an item go in two pieces.
func twoBlobs(b *item.Body) { b.Blobs = slices.Concat(listing(ciphertext), listing(ciphertext[1:])) }

// sendPiece sends the first or the second of those.
func (d *dummy) sendPiece(to *dummy, it *item.Item, index int) {
	d.say(to.ID(), &protocol.Piece{Flags: protocol.Live, Item: it, ID: it.ID, From: index, More: index == 0, Payload: ciphertext[index:]})
}

func TestAHostMayPassOnAllButTheLastPieceBeforeItHasStoredThem(t *testing.T) {
	s := newStage(t)
	relay, it := s.addRelay(), s.version(s.owner, twoBlobs)
	s.owner.keep(it)
	s.owner.sendPiece(s.host, it, 0)
	s.host.sendPiece(relay, it, 0)
	relay.sendPiece(s.writer, it, 0)
	s.owner.sendPiece(s.host, it, 1)
	s.host.keep(it)
	s.host.sendPiece(relay, it, 1)
	s.host.say(relay.ID(), &protocol.Forward{To: s.writer.ID(), IDs: []item.ID{it.ID}})
	relay.sendPiece(s.writer, it, 1)
	for id, result := range s.judge() {
		if result.Violations > 0 {
			t.Errorf("%s: %q", id, result.Notes)
		}
	}
}

func TestALastPieceIsJudgedHoweverLongItWaitedAndHoweverOftenItWent(t *testing.T) {
	s := newStage(t)
	it := s.version(s.owner, twoBlobs)
	s.owner.keep(it)
	s.owner.sendPiece(s.host, it, 0)
	for i := range 40_000 {
		s.owner.recorder.begun.note(0, &protocol.Piece{Item: it, ID: item.ID{byte(i), byte(i >> 8)}})
	}
	s.owner.sendPiece(s.host, it, 1)
	s.owner.sendPiece(s.host, it, 1)
	s.expectOnly(NoSideDoor, 0)
}

func TestAPieceOfAnUnknownItemLeavesNoCheckWithoutAVerdict(t *testing.T) {
	s := newStage(t)
	s.host.sendPiece(s.writer, s.version(s.owner, twoBlobs), 1)
	s.expectOnly(NoSideDoor, 1)
}

// expectOnly expects so many violations of one check, none of the others, and no gap in any.
func (s *stage) expectOnly(failing ID, violations int64) {
	found := s.judge()
	if got := found.of(failing).Violations; got != violations {
		s.Errorf("%s has %d violations, want %d", failing, got, violations)
	}
	for id, result := range found {
		if result.Gaps > 0 || id != failing && result.Violations > 0 {
			s.Errorf("%s: %q", id, result.Notes)
		}
	}
}

func TestPiecesAndNamedItemsAreJudgedAsContent(t *testing.T) {
	for _, c := range []struct {
		check ID
		name  string
		play  func(s *stage, it *item.Item)
	}{
		{PermittedSends, "a piece to a stranger", func(s *stage, it *item.Item) { s.host.sendPiece(s.newDummy(Life{}), it, 0) }},
		{NothingAfterRevocation, "a later piece under a cut", func(s *stage, it *item.Item) {
			s.host.sendPiece(s.writer, it, 0)
			s.host.keep(it)
			s.host.apply(s.cutWriter())
			s.host.sendPiece(s.writer, it, 1)
		}},
		{NoSideDoor, "the last piece before it is stored", func(s *stage, it *item.Item) {
			s.host.sendPiece(s.writer, it, 0)
			s.host.sendPiece(s.writer, it, 1)
		}},
		{NoSideDoor, "a later piece to one who was not sent the first", func(s *stage, it *item.Item) {
			s.host.keep(it)
			s.host.sendPiece(s.owner, it, 0)
			s.host.sendPiece(s.writer, it, 1)
		}},
		{NoSideDoor, "a device passes one on", func(s *stage, it *item.Item) { s.writer.sendPiece(s.host, it, 0) }},
		{NoSideDoor, "other bytes", func(s *stage, it *item.Item) {
			s.host.say(s.writer.ID(), &protocol.Piece{Flags: protocol.Live, Item: it, ID: it.ID, More: true, Payload: make([]byte, len(ciphertext))})
		}},
		{PermittedSends, "a device is asked to forward", func(s *stage, it *item.Item) {
			s.host.say(s.writer.ID(), &protocol.Forward{IDs: []item.ID{it.ID}})
		}},
		{PermittedSends, "a device is shown a dated receipt", func(s *stage, it *item.Item) {
			s.owner.say(s.writer.ID(), &protocol.Evidence{Dated: &protocol.Dated{IDs: []item.ID{it.ID}}})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t)
			it := s.version(s.owner, twoBlobs)
			s.owner.keep(it)
			c.play(s, it)
			if s.judge().of(c.check).Violations == 0 {
				t.Errorf("%s passes", c.check)
			}
		})
	}
}
