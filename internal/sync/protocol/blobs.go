package protocol

import (
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// WantBlobs asks for items that the sender holds [Bare], whole and in this order, when there is nothing else to send.
type WantBlobs struct{ IDs []item.ID }

func (*WantBlobs) tag() tag { return tagWantBlobs }

func (m *WantBlobs) encode(b []byte) ([]byte, [][]byte) { return flat.AppendKeys(b, m.IDs), nil }
