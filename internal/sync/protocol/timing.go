package protocol

import (
	"encoding/binary"
	"time"

	"harborline/internal/sync/clocks"
)

// A peer that does not know these two skips them, which can only leave a version disputed.
const (
	tagAskWhen = firstSkippable + iota
	tagMadeWhen
)

// AskWhen goes from a writer to the device that made a revocation, in a space without hosts, if that device cannot vouch for the writer's copies.
type AskWhen struct {
	// Made is the revocation's ID, or the hash of the notice that it relays. A device that the space is kept off knows only that.
	Made [32]byte
	// Sent is a reading of the writer's stopwatch.
	Sent clocks.Moment
}

// MadeWhen answers that. It says how long before the revocation that reading and earlier ones surely were.
type MadeWhen struct {
	Made  [32]byte
	Leads []clocks.Lead
}

func (*AskWhen) tag() tag  { return tagAskWhen }
func (*MadeWhen) tag() tag { return tagMadeWhen }

func (m *AskWhen) encode(b []byte) ([]byte, [][]byte) {
	return m.Sent.AppendTo(append(b, m.Made[:]...)), nil
}

func (m *MadeWhen) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint16(append(b, m.Made[:]...), uint16(len(m.Leads)))
	for _, lead := range m.Leads {
		b = binary.BigEndian.AppendUint64(lead.Sent.AppendTo(b), uint64(lead.By))
	}
	return b, nil
}

func (d *decoder) madeWhen() Message {
	m := &MadeWhen{Made: d.Key()}
	count := d.Count(clocks.MomentSize + 8)
	d.limit("leads", count, MaxMeetings)
	for range count {
		m.Leads = append(m.Leads, clocks.Lead{Sent: clocks.ReadMoment(&d.Reader), By: time.Duration(d.Uint64())})
	}
	return m
}
