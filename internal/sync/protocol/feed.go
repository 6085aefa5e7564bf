package protocol

import (
	"encoding/binary"
	"math"

	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// FeedFrom names a carrier: a relay or another host, from which a reader takes live versions in [Feed] mode.
// From a host it is a request, and from its reader it says what is so. The zero ID means the host itself.
type FeedFrom struct {
	Carrier identity.DeviceID
	// Failed is a carrier that the reader has given up on, or zero.
	Failed identity.DeviceID
}

// Forward asks a relay to send a reader some items that the reader has asked its host for with [WantBlobs].
// The relay asks the host for those that it lacks in the same way, once for all its readers.
type Forward struct {
	To       identity.DeviceID
	Priority Priority
	IDs      []item.ID
}

// Carry tells a carrier how many copies of each write a host's tree has it send.
// It answers the first with a Load, and sends another whenever that has changed much, until it is [Released].
type Carry struct{ Copies uint32 }

// Released in place of a number of copies says that the host has no more use for carriers.
const Released uint32 = math.MaxUint32

// Load says how much more of a space a peer could send.
type Load struct {
	// Capacity is its uplink in bytes a second, or zero if it has never found the limit.
	// Taken is how much of that the live writes of other spaces use.
	Capacity, Taken uint64
	// Copies is how many it sends of each of this space's, beside those for the host that is told.
	Copies uint32
	// StandingBy is how many readers it is ready to carry to in other spaces, which are quiet.
	StandingBy uint32
}

func (*FeedFrom) tag() tag { return tagFeedFrom }
func (*Forward) tag() tag  { return tagForward }
func (*Carry) tag() tag    { return tagCarry }
func (*Load) tag() tag     { return tagLoad }

func (m *FeedFrom) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKey(flat.AppendKey(b, m.Carrier), m.Failed), nil
}

func (m *Carry) encode(b []byte) ([]byte, [][]byte) {
	return binary.BigEndian.AppendUint32(b, m.Copies), nil
}

func (m *Forward) encode(b []byte) ([]byte, [][]byte) {
	return flat.AppendKeys(append(flat.AppendKey(b, m.To), byte(m.Priority)), m.IDs), nil
}

func (m *Load) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, m.Capacity), m.Taken)
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, m.Copies), m.StandingBy), nil
}
