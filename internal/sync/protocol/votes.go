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
	return appendVotes(flat.AppendBool(b, m.Answer), m.List), nil
}

func appendVotes(b []byte, list []*votes.Vote) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(len(list)))
	for _, v := range list {
		b = v.AppendTo(b)
	}
	return b
}

func (d *decoder) wantVotes() *WantVotes {
	m := &WantVotes{}
	for range d.Count(32 + 8) {
		m.After = append(m.After, votes.Mark{Voter: d.Key(), Serial: d.Uint64()})
	}
	d.limit("marks", len(m.After), MaxVotes)
	return m
}

func (d *decoder) votes() *Votes { return &Votes{Answer: d.Bool(), List: d.voteList()} }

func (d *decoder) voteList() (list []*votes.Vote) {
	for range d.Count(votes.MinSize) {
		list = append(list, votes.Read(&d.Reader))
	}
	d.limit("votes", len(list), MaxVotes)
	return list
}
