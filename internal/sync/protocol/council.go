package protocol

import "harborline/internal/sync/votes"

// Motion asks a fellow host to approve a change of hosts. Raw is an authority.Motion.
type Motion struct{ Raw []byte }

// Approval is the sender's signature of the receiver's motion.
type Approval struct{ Signature [64]byte }

func (*Motion) tag() tag   { return tagMotion }
func (*Approval) tag() tag { return tagApproval }

func (m *Motion) encode(b []byte) ([]byte, [][]byte)   { return b, [][]byte{m.Raw} }
func (m *Approval) encode(b []byte) ([]byte, [][]byte) { return append(b, m.Signature[:]...), nil }

// Lineage shows a former member how the sender came to be a host.
type Lineage struct {
	// List is the next authority.Appointment, or is empty.
	List [][]byte
	// Votes attest it. With no appointment, they are on records that the receiver may know. As decoded, none is verified.
	Votes []*votes.Vote
}

func (*Lineage) tag() tag { return tagLineage }

func (m *Lineage) encode(b []byte) ([]byte, [][]byte) {
	return (&RawRecords{List: m.List}).encode(appendVotes(b, m.Votes))
}
