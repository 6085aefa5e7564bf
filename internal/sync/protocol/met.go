package protocol

import (
	"encoding/binary"

	"harborline/internal/sync/clocks"
)

// Met answers a host that is an [Heir]. It names the last two of that host's processes that the sender has met, the later one first, or zero for none.
type Met struct{ Runs [2]clocks.Run }

func (*Met) tag() tag { return tagMet }

func (m *Met) encode(b []byte) ([]byte, [][]byte) {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(m.Runs[0])), uint32(m.Runs[1])), nil
}

func (d *decoder) met() Message {
	return &Met{[2]clocks.Run{clocks.Run(d.Uint32()), clocks.Run(d.Uint32())}}
}
