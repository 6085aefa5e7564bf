package protocol

import (
	"encoding/binary"
	"errors"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/clocks"
)

// MaxMeetings bounds those in one message.
const MaxMeetings = 512

// Clock is a second opinion on the date, for a peer that is about to end or destroy something by its own.
type Clock struct {
	// Now is the sender's clock, in Unix seconds. A device leaves it zero towards a host, since its error would tell who the device is.
	Now int64
	// Ended is the latest of the space's end dates that has come by the sender's clock, or zero.
	Ended authority.EndDate
	// Stopwatch is set among the members of a space without hosts.
	Stopwatch clocks.Moment
	// WantsMet goes with it from a remover that cannot order a write against its cut. Met answers that with the sender's meetings.
	WantsMet bool
	Met      []clocks.Meeting
}

func (*Clock) tag() tag { return tagClock }

func (m *Clock) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint64(b, uint64(m.Now))
	if m.Ended != 0 || m.Stopwatch.Run != 0 {
		b = binary.BigEndian.AppendUint64(b, uint64(m.Ended))
	}
	if m.Stopwatch.Run != 0 {
		b = binary.BigEndian.AppendUint16(flat.AppendBool(m.Stopwatch.AppendTo(b), m.WantsMet), uint16(len(m.Met)))
		for _, meeting := range m.Met {
			b = meeting.AppendTo(b)
		}
	}
	return b, nil
}

func (d *decoder) clock() Message {
	m := &Clock{Now: int64(d.Uint64())}
	if d.Len() > 0 {
		if m.Ended = authority.EndDate(d.Uint64()); m.Ended == 0 && d.Len() == 0 {
			d.err = errors.New("an end date of zero")
		}
	}
	if d.Len() > 0 {
		if m.Stopwatch, m.WantsMet = clocks.ReadMoment(&d.Reader), d.Bool(); m.Stopwatch.Run == 0 {
			d.err = errors.New("a reading of no stopwatch")
		}
		count := d.Count(clocks.MeetingSize)
		d.limit("meetings", count, MaxMeetings)
		for range count {
			m.Met = append(m.Met, clocks.ReadMeeting(&d.Reader))
		}
	}
	return m
}
