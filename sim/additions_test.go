package sim

import (
	"bytes"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
)

func TestALaterReleasesOptionalMessagesAreSkipped(t *testing.T) {
	w, n := newNewsroom(t, 1)
	near, later := n.ada.ends[len(n.ada.ends)-1], &protocol.Unknown{Type: 200, Body: []byte("news")}
	for _, e := range []*end{near, near.other} {
		e.transmit(bytes.Join(protocol.Encode(0, later), nil))
		e.transmit(bytes.Join(protocol.Encode(1, later), nil))
		e.transmit(append(bytes.Join(protocol.Encode(0, &protocol.Beat{}), nil), "a new field"...))
	}
	w.within(time.Second, "saved and delivered", n.write(n.ada, n.root, "story").savedAndReaches(n.ben))
	if near.closed || near.other.closed {
		t.Error("the connection was ended")
	}
}
