package protocol

import (
	"encoding/binary"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Reached tells a fellow host which devices the sender has pushed some new items to, and need no Hint of them.
type Reached struct {
	Scope   authority.ScopeID
	IDs     []item.ID
	Readers []ReaderTag
}

// ReaderTag is the start of a device's ID. A device that made its own match another's would only lose a hint.
type ReaderTag uint64

// TagOf returns a device's.
func TagOf(device identity.DeviceID) ReaderTag { return ReaderTag(binary.BigEndian.Uint64(device[:])) }

func (*Reached) tag() tag { return tagReached }

func (m *Reached) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint16(flat.AppendKeys(flat.AppendKey(b, m.Scope), m.IDs), uint16(len(m.Readers)))
	for _, reader := range m.Readers {
		b = binary.BigEndian.AppendUint64(b, uint64(reader))
	}
	return b, nil
}

func (d *decoder) reached() *Reached {
	m := &Reached{Scope: d.Key(), IDs: d.ids()}
	for range d.Count(8) {
		m.Readers = append(m.Readers, ReaderTag(d.Uint64()))
	}
	d.limit("readers", len(m.Readers), MaxReached)
	return m
}
