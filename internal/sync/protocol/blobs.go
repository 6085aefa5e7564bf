package protocol

import (
	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// Priority is how soon some blobs are needed.
type Priority uint8

// The priorities.
const (
	// Later blobs can wait until there is nothing else to send.
	Later Priority = iota
	// Soon blobs are needed to read a new version, or a person waits for them.
	Soon
	// Sooner is Soon for blobs that were asked for before. Those that have left are not sent again.
	Sooner
)

// WantBlobs asks for items that the sender holds [Bare], whole and in this order.
type WantBlobs struct {
	Priority Priority
	IDs      []item.ID
}

// NoBlobs names those in a WantBlobs that will not come. Absent and forbidden are alike.
type NoBlobs struct{ IDs []item.ID }

func (*WantBlobs) tag() tag { return tagWantBlobs }
func (*NoBlobs) tag() tag   { return tagNoBlobs }

func (m *WantBlobs) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(append(b, byte(m.Priority)), m.IDs), nil
}

func (m *NoBlobs) encode(b []byte) ([]byte, [][]byte) { return flat.AppendKeys(b, m.IDs), nil }

func (d *decoder) priority() Priority {
	p := Priority(d.Uint8())
	d.limit("priority", int(p), int(Sooner))
	return p
}
