package protocol

import (
	"encoding/binary"
	"errors"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// Piece carries some of a live version's blobs, so that they can be passed on while the rest are on their way.
// The pieces of a version come in order, and together stand for one [Item]. As decoded, nothing in one is verified.
type Piece struct {
	Flags ItemFlags
	// Item goes only with the first piece. A later one decodes with only its ID.
	Item *item.Item
	ID   item.ID
	// From is the index of the first blob in Payload. More is set on all pieces but the last.
	From    int
	More    bool
	Payload []byte
}

func (*Piece) tag() tag { return tagPiece }

func (m *Piece) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint16(flat.AppendBool(append(b, byte(m.Flags)), m.More), uint16(m.From))
	if m.From > 0 {
		return flat.AppendKey(b, m.ID), [][]byte{m.Payload}
	}
	return binary.BigEndian.AppendUint32(b, uint32(len(m.Item.Raw))), [][]byte{m.Item.Raw, m.Payload}
}

func (d *decoder) piece() *Piece {
	m := &Piece{Flags: ItemFlags(d.Uint8()), More: d.Bool(), From: int(d.Uint16())}
	if m.From > 0 {
		m.ID = d.Key()
	} else if m.Item = d.item(); m.Item != nil {
		m.ID = m.Item.ID
	}
	if m.Payload = d.Rest(); m.Flags&^(WantReceipt|Copy) != Live || m.Item != nil && !m.Item.Kind.Carried() {
		d.err = errors.New("only a live version or part goes in pieces")
	}
	return m
}
