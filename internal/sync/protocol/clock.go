package protocol

import (
	"encoding/binary"
	"errors"

	"harborline/internal/authority"
	"harborline/internal/sync/clocks"
)

// Clock is a second opinion on the date, for a peer that is about to end or destroy something by its own.
type Clock struct {
	// Now is the sender's clock, in Unix seconds. A device leaves it zero towards a host, since its error would tell who the device is.
	Now int64
	// Ended is the latest of the space's end dates that has come by the sender's clock, or zero.
	Ended authority.EndDate
	// Stopwatch is set among the members of a space without hosts.
	Stopwatch clocks.Moment
}

func (*Clock) tag() tag { return tagClock }

func (m *Clock) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint64(b, uint64(m.Now))
	if m.Ended != 0 {
		b = binary.BigEndian.AppendUint64(b, uint64(m.Ended))
	}
	if m.Stopwatch.Run != 0 {
		b = m.Stopwatch.AppendTo(b)
	}
	return b, nil
}

func (d *decoder) clock() Message {
	m := &Clock{Now: int64(d.Uint64())}
	if d.Len() > 0 && d.Len() != clocks.MomentSize {
		if m.Ended = authority.EndDate(d.Uint64()); m.Ended == 0 {
			d.err = errors.New("an end date of zero")
		}
	}
	if d.Len() > 0 {
		if m.Stopwatch = clocks.ReadMoment(&d.Reader); m.Stopwatch.Run == 0 {
			d.err = errors.New("a reading of no stopwatch")
		}
	}
	return m
}
