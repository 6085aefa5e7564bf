package note

import "fmt"

// Retention limits how long superseded versions are kept. An owner writes it on the space itself.
type Retention struct {
	// Days is zero for no limit.
	Days uint32 `cbor:"1,keyasint,omitempty"`
	// Revision grows with each change, so that no clock picks the limit.
	Revision uint64 `cbor:"2,keyasint,omitempty"`
	// ID is random, and stays the same where the word is repeated. Seen has those of the words that it was the first to follow. Earlier releases wrote neither.
	ID   uint64   `cbor:"3,keyasint,omitempty"`
	Seen []uint64 `cbor:"4,keyasint,omitempty"`
}

// Topic implements [Note]. Each word has a topic of its own, so a device that has forgotten what it said cannot replace that with an older word.
// Earlier releases wrote them all under that of the zero value.
func (r Retention) Topic() string {
	if r.Revision == 0 && r.Days == 0 {
		return "retention"
	}
	return fmt.Sprintf("retention/%d/%d", r.Revision, r.Days)
}

// KeepsMore reports whether r keeps versions for longer than another.
func (r Retention) KeepsMore(than Retention) bool {
	return than.Days != 0 && (r.Days == 0 || r.Days > than.Days)
}
