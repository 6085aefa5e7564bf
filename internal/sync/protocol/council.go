package protocol

import "harborline/internal/sync/election"

// Motion asks a fellow host to approve a change of hosts. Raw is an authority.Motion.
type Motion struct{ Raw []byte }

// Approval is the sender's signature of the receiver's motion.
type Approval struct{ Signature [64]byte }

func (*Motion) tag() tag   { return tagMotion }
func (*Approval) tag() tag { return tagApproval }

func (m *Motion) encode(b []byte) ([]byte, [][]byte)   { return b, [][]byte{m.Raw} }
func (m *Approval) encode(b []byte) ([]byte, [][]byte) { return append(b, m.Signature[:]...), nil }

// Election is a step by which the hosts agree on their next roster.
type Election struct{ election.Message }

// Lineage shows a former member the next of the rosters that made the sender a host.
type Lineage struct{ Roster []byte }

func (*Election) tag() tag { return tagElection }
func (*Lineage) tag() tag  { return tagLineage }

func (m *Election) encode(b []byte) ([]byte, [][]byte) { return m.AppendTo(b), nil }
func (m *Lineage) encode(b []byte) ([]byte, [][]byte)  { return b, [][]byte{m.Roster} }
