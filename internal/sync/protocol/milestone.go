package protocol

import (
	"encoding/binary"

	"harborline/internal/base/flat"
)

// Milestone is a host's signed word that its store had got to some point. It gives one to each
// fellow host, which shows it the latest at the start of every connection.
type Milestone struct {
	// Yours is set if it is the receiver's.
	Yours bool
	// Disk changes when the host's store is lost or restored, and At is what its clock read, in Unix nanoseconds.
	Disk      uint64
	At        int64
	Signature [64]byte
}

// Signed returns what the signature covers.
func (m *Milestone) Signed() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, m.Disk), uint64(m.At))
}

// AppendTo encodes the milestone.
func (m *Milestone) AppendTo(b []byte) []byte {
	return append(append(flat.AppendBool(b, m.Yours), m.Signed()...), m.Signature[:]...)
}

// ReadMilestone decodes one, and does not verify it.
func ReadMilestone(r *flat.Reader) *Milestone {
	m := &Milestone{Yours: r.Bool(), Disk: r.Uint64(), At: int64(r.Uint64())}
	copy(m.Signature[:], r.Take(len(m.Signature)))
	return m
}

func (*Milestone) tag() tag { return tagMilestone }

func (m *Milestone) encode(b []byte) ([]byte, [][]byte) { return m.AppendTo(b), nil }
