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
		if !e.link.Understands(&protocol.Renew{}) || e.link.Understands(later) {
			t.Errorf("%s is wrong about what the other end knows", e.owner)
		}
		e.transmit(bytes.Join(protocol.Encode(0, later), nil))
		e.transmit(bytes.Join(protocol.Encode(1, later), nil))
		e.transmit(append(bytes.Join(protocol.Encode(0, &protocol.Beat{}), nil), "a new field"...))
	}
	w.within(time.Second, "saved and delivered", n.write(n.ada, n.root, "story").savedAndReaches(n.ben))
	if near.closed || near.other.closed {
		t.Error("the connection was ended")
	}
}

func TestPeersOfTwoReleasesTellEachOtherWhatTheyKnow(t *testing.T) {
	w, n := newNewsroom(t, 1)
	near, later, welcomes := n.ada.ends[len(n.ada.ends)-1], protocol.Known(), countSent[*protocol.Welcome](w)
	added := &protocol.Unknown{Type: later[1]}
	later[1]++
	near.transmit(bytes.Join(protocol.Encode(0, &protocol.Hello{Knows: later, Chain: n.ada.device.Chain().Marshal()}), nil))
	if w.run(time.Second); *welcomes != 1 || !near.other.link.Understands(added) || near.link.Understands(added) {
		t.Errorf("after %d welcomes, an end is wrong about what the other knows", *welcomes)
	}
}
