package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/carry"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// unsent has Ben write some versions offline, and returns them for a test to hand over as it likes.
func (n newsroom) unsent(count, size int) (list []*protocol.Item) {
	n.w.net.split(n.ben)
	for range count {
		wr := n.writeSized(n.ben, fmt.Sprint("photo", len(n.writes)), size)
		it, payload, err := n.ben.node.Reader.Load(n.id, wr.entry.Version)
		n.w.must(err)
		list = append(list, &protocol.Item{Flags: protocol.Live, Item: it, Payload: payload})
	}
	return list
}

func (p *puppet) give(flags protocol.ItemFlags, list ...*protocol.Item) {
	for _, m := range list {
		p.as.w.must(p.say(1, &protocol.Item{Flags: flags, Item: m.Item, Payload: m.Payload}))
	}
	p.to.settle()
}

// begin gives all of a version but its last piece, and returns how many pieces that is.
func (p *puppet) begin(m *protocol.Item) int {
	pieces := carry.Split(m)
	for _, piece := range pieces[:len(pieces)-1] {
		p.as.w.must(p.say(1, piece))
	}
	p.to.settle()
	return len(pieces) - 1
}

// newSlowNewsroom has hosts that have found their uplinks to take 1 Mbit/s. It returns Ada's primary too.
func newSlowNewsroom(t *testing.T, hosts int) (*world, newsroom, *peer) {
	t.Helper()
	w, n := newNewsroom(t, hosts)
	for _, host := range n.hosts {
		host.uplink.rate = mbit(1)
	}
	n.writeSized(n.ben, "warm-up", 200_000)
	n.converge(time.Minute)
	w.run(time.Minute)
	return w, n, n.primaryOf(n.ada)
}

// countBetween counts the frames with blobs that one peer begins to send another from now on.
func countBetween(a, b *peer) (items, pieces *int) {
	items, pieces = new(int), new(int)
	a.w.onFrame = func(from, to *peer, m protocol.Message, _ int) {
		if from != a || to != b {
			return
		}
		if whole, ok := m.(*protocol.Item); ok && len(whole.Payload) > 0 {
			*items++
		} else if _, ok := m.(*protocol.Piece); ok {
			*pieces++
		}
	}
	return items, pieces
}

func TestAHostThatIsBehindStopsSendingWhatHasComeAnotherWay(t *testing.T) {
	w, n, _ := newSlowNewsroom(t, 2)
	list := n.unsent(60, 60_000)
	items, _ := countBetween(n.hosts[0], n.hosts[1])
	impersonate(n.ben, n.hosts[0], n.id).give(protocol.Live, list...)
	impersonate(n.ben, n.hosts[1], n.id).give(protocol.Live|protocol.Copy, list...)
	if w.run(3 * time.Minute); *items > len(list)/4 {
		t.Errorf("the other host had all %d versions, and was sent %d again", len(list), *items)
	}
}

func TestAHostThatIsBehindDoesNotSendAReaderWhatItHas(t *testing.T) {
	w, n, host := newSlowNewsroom(t, 1)
	list := n.unsent(60, 60_000)
	items, _ := countBetween(host, n.ben)
	impersonate(n.cam, host, n.id).give(protocol.Live, list...)
	w.net.heal()
	if w.run(3 * time.Minute); *items > len(list)/4 {
		t.Errorf("Ben wrote all %d versions, and was sent %d", len(list), *items)
	}
}

func TestSlowHostsThatBothFetchedAVersionDoNotSendItToEachOther(t *testing.T) {
	w, n, _ := newSlowNewsroom(t, 2)
	list := n.unsent(3, 200_000)
	items, _ := countBetween(n.hosts[0], n.hosts[1])
	impersonate(n.ben, n.hosts[0], n.id).give(0, list...)
	impersonate(n.ben, n.hosts[1], n.id).give(0, list[:2]...)
	if w.run(15 * time.Second); *items != 1 || !n.hosts[1].has(n.id, list[2].Item.ID) {
		t.Errorf("the other host lacked one version, and was sent %d", *items)
	}
}

func TestSkipStopsThePiecesOfAVersion(t *testing.T) {
	w, n, _ := newSlowNewsroom(t, 2)
	m := n.unsent(1, 200_000)[0]
	_, pieces := countBetween(n.hosts[0], n.hosts[1])
	given := impersonate(n.ben, n.hosts[0], n.id).begin(m)
	for _, e := range n.hosts[1].ends {
		if e.other.owner == n.hosts[0] {
			e.transmit(slices.Concat(protocol.Encode(1, &protocol.Skip{Scope: n.root, IDs: []item.ID{m.Item.ID}})...))
		}
	}
	if w.run(15 * time.Second); given < 8 || *pieces > given/2 {
		t.Errorf("%d of %d pieces were sent", *pieces, given)
	}
}

func TestPiecesAreNotWastedIfTheHostFetchesTheRest(t *testing.T) {
	w, n, host := newSlowNewsroom(t, 1)
	m := n.unsent(1, 200_000)[0]
	ben, before := impersonate(n.ben, host, n.id), n.ada.bytesIn
	ben.begin(m)
	ben.give(0, m)
	w.run(30 * time.Second)
	if got := n.ada.bytesIn - before; got > len(m.Payload)*5/4 || n.ada.received[m.Item.ID] != 1 {
		t.Errorf("Ada was sent %d bytes for a version of %d", got, len(m.Payload))
	}
}

func TestAReaderThatIsBehindIsSentNoEarlyPieces(t *testing.T) {
	w, n, host := newSlowNewsroom(t, 1)
	small, large := n.unsent(10, 60_000), n.unsent(1, 200_000)[0]
	items, pieces := countBetween(host, n.ada)
	ben := impersonate(n.ben, host, n.id)
	ben.give(protocol.Live, small...)
	ben.begin(large)
	if w.run(time.Minute); *pieces > 0 || *items < len(small) {
		t.Errorf("Ada was sent %d versions, and %d pieces of one that was never finished", *items, *pieces)
	}
}

func TestAHostThatWasGivenUpOnHearsThatTheBlobsHaveCome(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.ada.node.Commit()
	n.ada.crash()
	n.writeSized(n.ben, "film", 2_000_000)
	w.run(10 * time.Second)
	var stuck *peer
	owed := map[item.ID]bool{}
	w.net.withhold = func(from *end, frame []byte) bool {
		want, wants := decoded[*protocol.WantBlobs](frame)
		if wants && stuck == nil {
			stuck = from.other.owner
			for _, id := range want.IDs {
				owed[id] = true
			}
		}
		if skip, skips := decoded[*protocol.Skip](frame); skips && from.other.owner == stuck {
			for _, id := range skip.IDs {
				delete(owed, id)
			}
		}
		return wants && from.other.owner == stuck
	}
	n.ada.start()
	if n.converge(time.Minute); stuck == nil || len(owed) > 0 {
		t.Errorf("%v may still send %d items", stuck, len(owed))
	}
}

func TestSayingThatAnItemIsComingDoesNotShowWhetherAnotherScopeHasIt(t *testing.T) {
	_, n := newNewsroom(t, 1)
	secret := n.save(n.owner, n.group(n.owner), "secret")
	n.converge(5 * time.Second)
	ada := impersonate(n.ada, n.hosts[0], n.id)
	answered := func(wr *write) bool {
		return len(ada.answers(1, &protocol.Coming{Scope: n.root, IDs: []item.ID{wr.entry.Version}})) > 0
	}
	if !answered(n.writes[0]) {
		t.Fatal("she is not told to skip what she may read either, so the test shows nothing")
	}
	if answered(secret) {
		t.Error("she can tell that the host has a version of a group that she is not in")
	}
}
