package protocol

import (
	"errors"
	"sync"

	"harborline/internal/base/flat"
)

// Peers do not upgrade together, so a later release may add to the protocol in three ways:
//
//  1. A type from firstOptional on. A peer that does not know it skips it.
//  2. Fields at the end of a message that is [extensible]. A peer that does not know them skips them.
//  3. A type below firstOptional, for peers whose [Vocabulary] has it. Any other ends the connection.
//
// Whatever bears on access, leases, receipts or erasure must be of the third kind.
const firstOptional tag = 128

// Unknown is an optional message of a later release.
type Unknown struct {
	Type uint8
	Body []byte
}

// Welcome answers a Hello that has another vocabulary, ahead of any Pong.
type Welcome struct{ Knows Vocabulary }

// Vocabulary is what a peer understands. Types are numbered as they are added, so it counts those below firstOptional, and those from there on.
type Vocabulary [2]uint8

// Known returns this release's vocabulary.
var Known = sync.OnceValue(func() (v Vocabulary) {
	for t := range len(v) * int(firstOptional) {
		d := decoder{Reader: flat.NewReader(nil)}
		if _, skipped := d.message(tag(t)).(*Unknown); !skipped && !errors.Is(d.err, errUnknownType) {
			v[tag(t)/firstOptional] = uint8(tag(t)%firstOptional) + 1
		}
	}
	return v
})

// Has reports whether a message's type is in the vocabulary.
func (v Vocabulary) Has(m Message) bool {
	return uint8(m.tag()%firstOptional) < v[m.tag()/firstOptional]
}

// extensible reports whether a message only keeps up a connection or asks for something, so that no field of it can limit anyone's rights.
func extensible(m Message) bool {
	switch m.(type) {
	case *Welcome, *Beat, *Ping, *Pong, *Hint, *Want, *WantBlobs, *NoBlobs, *WantPreview, *WantHistory, *WantAhead, *Skip:
		return true
	}
	return false
}

func (m *Unknown) tag() tag { return tag(m.Type) | firstOptional }
func (*Welcome) tag() tag   { return tagWelcome }

func (m *Unknown) encode(b []byte) ([]byte, [][]byte) { return append(b, m.Body...), nil }
func (m *Welcome) encode(b []byte) ([]byte, [][]byte) { return append(b, m.Knows[:]...), nil }
