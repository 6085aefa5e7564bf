package protocol

// Motion asks a fellow host to approve a change of hosts. Raw is an authority.Motion.
type Motion struct{ Raw []byte }

// Approval is the sender's signature of the receiver's motion.
type Approval struct{ Signature [64]byte }

func (*Motion) tag() tag   { return tagMotion }
func (*Approval) tag() tag { return tagApproval }

func (m *Motion) encode(b []byte) ([]byte, [][]byte)   { return b, [][]byte{m.Raw} }
func (m *Approval) encode(b []byte) ([]byte, [][]byte) { return append(b, m.Signature[:]...), nil }

// Lineage shows a former member how the sender came to be a host. It has what authority.Graph.Lineage returns, or the next part of that.
type Lineage RawRecords

func (*Lineage) tag() tag { return tagLineage }

func (m *Lineage) encode(b []byte) ([]byte, [][]byte) { return (*RawRecords)(m).encode(b) }
