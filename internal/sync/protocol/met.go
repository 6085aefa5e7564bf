package protocol

import (
	"encoding/binary"
	"time"

	"harborline/internal/sync/clocks"
)

// Met answers a host that is an [Heir]. It names the last two of that host's processes that the sender has met, the later one first.
type Met struct{ Last [2]Meeting }

// Meeting is the first answer from one of a host's processes, or zero for none.
type Meeting struct {
	Run clocks.Run
	// Age is how long ago that was, at least. It is sent in whole seconds.
	Age time.Duration
}

func (*Met) tag() tag { return tagMet }

func (m *Met) encode(b []byte) ([]byte, [][]byte) {
	for _, x := range m.Last {
		b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, uint32(x.Run)), uint32(x.Age/time.Second))
	}
	return b, nil
}

func (d *decoder) met() Message {
	m := &Met{}
	for i := range m.Last {
		m.Last[i] = Meeting{clocks.Run(d.Uint32()), time.Duration(d.Uint32()) * time.Second}
	}
	return m
}
