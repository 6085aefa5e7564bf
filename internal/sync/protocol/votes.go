package protocol

import (
	"encoding/binary"

	"harborline/internal/authority"
	"harborline/internal/base/flat"
	"harborline/internal/sync/votes"
)

// WantVotes asks for the votes that follow some marks, and for all of other voters. A host gets
// them all, at once and from then on. Anyone else gets each voter's latest, once, as soon as there is a new one.
type WantVotes struct{ After []votes.Mark }

// Votes carries signed votes. As decoded, none is verified.
type Votes struct {
	// Answer is set on the last part of an answer to WantVotes.
	Answer bool
	List   []*votes.Vote
}

// Voids names records that are void on the sender. It goes before any of them, and answers a Check.
type Voids struct{ IDs []authority.RecordID }

func (*WantVotes) tag() tag { return tagWantVotes }
func (*Votes) tag() tag     { return tagVotes }
func (*Voids) tag() tag     { return tagVoids }

func (m *Voids) encode(b []byte) ([]byte, [][]byte) { return flat.AppendKeys(b, m.IDs), nil }

func (m *WantVotes) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint16(b, uint16(len(m.After)))
	for _, mark := range m.After {
		b = binary.BigEndian.AppendUint64(flat.AppendKey(b, mark.Voter), mark.Serial)
	}
	return b, nil
}

func (m *Votes) encode(b []byte) ([]byte, [][]byte) {
	b = binary.BigEndian.AppendUint16(flat.AppendBool(b, m.Answer), uint16(len(m.List)))
	for _, v := range m.List {
		b = v.AppendTo(b)
	}
	return b, nil
}

func (d *decoder) wantVotes() *WantVotes {
	m := &WantVotes{}
	for range d.Count(32 + 8) {
		m.After = append(m.After, votes.Mark{Voter: d.Key(), Serial: d.Uint64()})
	}
	d.limit("marks", len(m.After), MaxVotes)
	return m
}

func (d *decoder) votes() *Votes {
	m := &Votes{Answer: d.Bool()}
	for range d.Count(votes.MinSize) {
		m.List = append(m.List, votes.Read(&d.Reader))
	}
	d.limit("votes", len(m.List), MaxVotes)
	return m
}
