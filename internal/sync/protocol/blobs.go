package protocol

import (
	"encoding/binary"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// WantBlobs asks for items that the sender holds [Bare], whole and in this order.
type WantBlobs struct {
	// Live is zero if they can wait until there is nothing else to send. Otherwise they are live
	// writes, and it is the bytes of all the live writes whose blobs the sender is waiting for.
	Live uint64
	IDs  []item.ID
}

// NoBlobs names those in a WantBlobs that will not come. Absent and forbidden are alike.
type NoBlobs struct{ IDs []item.ID }

func (*WantBlobs) tag() tag { return tagWantBlobs }
func (*NoBlobs) tag() tag   { return tagNoBlobs }

func (m *WantBlobs) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(binary.BigEndian.AppendUint64(b, m.Live), m.IDs), nil
}

func (m *NoBlobs) encode(b []byte) ([]byte, [][]byte) { return flat.AppendKeys(b, m.IDs), nil }
