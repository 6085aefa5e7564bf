// Package note defines the small sealed facts that the readers of a scope
// share: what it is called, who they are, and where their devices listen.
// Hosts store notes and cannot read them. Any reader can write any note, so
// whoever reads one checks its author's level and its content.
package note

import "harborline/internal/base/codec"

// Note is the value of one topic.
type Note interface {
	Topic() string
}

// RevisionBound is above any revision that is reached by counting. A note beyond it ends
// with its author's rights, so that a stolen device cannot have the last word for good.
const RevisionBound = 1 << 32

// Name says what a scope is called. An admin writes it.
type Name struct {
	// Path has a place for each scope from the space down to this one. The first is the
	// space's name, so that someone who may read only a group can address it, and the
	// last is the scope's own. Those between are empty: they may be closed to its readers.
	Path []string `cbor:"1,keyasint"`
	// Revision grows with each renaming, so that no clock picks the name.
	Revision uint64 `cbor:"2,keyasint,omitempty"`
	// Discreet marks a space that is shared with a source. No address is announced or dialled there.
	Discreet bool `cbor:"3,keyasint,omitempty"`
}

// Topic implements [Note].
func (Name) Topic() string { return "name" }

// Member is what a device says of itself.
type Member struct {
	Name      string   `cbor:"1,keyasint,omitempty"`
	Addresses []string `cbor:"2,keyasint,omitempty"`
}

// Topic implements [Note].
func (Member) Topic() string { return "member" }

// Placement says how a space's hosts are chosen. An owner writes it on the
// space itself. Without one, owners' devices choose.
type Placement struct {
	ByHand bool `cbor:"1,keyasint"`
}

// Topic implements [Note].
func (Placement) Topic() string { return "placement" }

// Marshal returns the value to store under n's topic.
func Marshal(n Note) []byte { return codec.Marshal(n) }

// Unmarshal reads what Marshal wrote.
func Unmarshal[N Note](value []byte) (N, error) {
	var n N
	err := codec.Unmarshal(value, &n)
	return n, err
}
