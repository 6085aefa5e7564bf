package protocol

// Peers do not upgrade together, so a later release may add to the protocol in three ways:
//
//  1. A type from firstSkippable on. A peer that does not know it skips it.
//  2. Fields at the end of a message that is [extensible]. A peer that does not know them skips them.
//  3. Anything else, under a new level. One release reads it, and only the next writes it.
//
// Whatever bears on access, leases, receipts or erasure must be of the third kind. TestFrames holds a change to these rules.
const firstSkippable tag = 128

// Unknown is a skippable message of a later release.
type Unknown struct {
	Type uint8
	Body []byte
}

// extensible reports whether a message only keeps up a connection or asks for something, so that no field of it can limit anyone's rights.
func extensible(m Message) bool {
	switch m.(type) {
	case *Beat, *Ping, *Pong, *Hint, *Want, *WantBlobs, *NoBlobs, *WantPreview, *WantHistory, *WantAhead, *Skip:
		return true
	}
	return false
}

func (m *Unknown) tag() tag { return tag(m.Type) | firstSkippable }

func (m *Unknown) encode(b []byte) ([]byte, [][]byte) { return append(b, m.Body...), nil }
