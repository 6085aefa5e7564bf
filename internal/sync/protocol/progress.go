package protocol

import (
	"encoding/binary"
	"math"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
)

// Progress is a connection's heartbeat. It also says how far the sender has got in the scopes that have changed, where nobody is waiting for that.
type Progress struct {
	Since Elapsed
	Notes []Note
}

// Elapsed is the milliseconds since the sender's last Renewed, or NoBeat.
type Elapsed uint16

// NoBeat is from a sender that has answered no Renew lately.
const NoBeat Elapsed = math.MaxUint16

// ElapsedOf rounds a time down.
func ElapsedOf(d time.Duration) Elapsed { return Elapsed(min(d.Milliseconds(), int64(NoBeat))) }

// Duration returns the time.
func (e Elapsed) Duration() time.Duration { return time.Duration(e) * time.Millisecond }

// Note tells of one set on one channel. It names new items as a Hint does, or with no IDs gives the sum of the set's digest.
// The side that did not open the channel answers a sum with its own.
type Note struct {
	Channel Channel
	Set     Set
	IDs     []item.ID
	Sum     [32]byte
}

func (*Progress) tag() tag { return tagProgress }

func (m *Progress) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint16(b, uint16(m.Since))
	for _, note := range m.Notes {
		b = flat.AppendKeys(appendSet(binary.BigEndian.AppendUint32(b, uint32(note.Channel)), note.Set), note.IDs)
		if len(note.IDs) == 0 {
			b = flat.AppendKey(b, note.Sum)
		}
	}
	return b, nil
}

func (d *decoder) progress() *Progress {
	m := &Progress{Since: Elapsed(d.Uint16())}
	for named := 0; d.Len() > 0 && d.err == nil; {
		note := Note{Channel: Channel(d.Uint32()), Set: d.set(), IDs: d.ids()}
		if len(note.IDs) == 0 {
			note.Sum = d.Key()
		}
		m.Notes, named = append(m.Notes, note), named+len(note.IDs)
		d.limit("notes", len(m.Notes), MaxNotes)
		d.limit("item IDs", named, MaxIDs)
	}
	return m
}
