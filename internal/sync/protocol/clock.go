package protocol

import (
	"encoding/binary"

	"harborline/internal/authority"
)

// Clock is a second opinion on the date, for a peer that is about to end or destroy something by its own.
type Clock struct {
	// Now is the sender's clock, in Unix seconds. A device leaves it zero towards a host, since its error would tell who the device is.
	Now int64
	// Ended is the latest of the space's end dates that has come by the sender's clock, or zero.
	Ended authority.EndDate
}

func (*Clock) tag() tag { return tagClock }

func (m *Clock) encode(b []byte) ([]byte, [][]byte) {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(m.Now)), uint64(m.Ended)), nil
}
