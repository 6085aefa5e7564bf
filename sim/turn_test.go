package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/protocol"
	"harborline/tools/crashfs"
)

// missGrants makes records while a device is off, and returns their size on the wire.
func (n newsroom) missGrants(p *peer, count int) (size int) {
	p.node.Commit()
	p.crash()
	g := n.owner.graphs[n.id]
	from := g.Len()
	for range count {
		n.w.must(n.grant(n.owner, n.cam, n.root, authority.Read))
	}
	n.w.run(2 * time.Second)
	var records []*authority.Record
	for i := from; i < g.Len(); i++ {
		records = append(records, g.At(i))
	}
	for frame := range slices.Chunk(records, 64) {
		size += len(slices.Concat(protocol.Encode(1, &protocol.Records{List: frame})...))
	}
	return size
}

func TestReturningDeviceIsSentMissedRecordsOnce(t *testing.T) {
	w, n := newNewsroom(t, 3)
	size, before := n.missGrants(n.ada, 300), n.ada.bytesIn
	n.ada.start()
	n.converge(time.Second)
	w.run(5 * time.Second)
	if got := n.ada.bytesIn - before; got > size*5/4 {
		t.Errorf("it received %d bytes for %d of records", got, size)
	}
}

func TestHostThatFreezesInItsTurnDelaysRecordsBriefly(t *testing.T) {
	for _, missed := range []int{0, 3, 100} { // Hosts take turns only if it is far behind.
		for first := range 3 {
			t.Run(fmt.Sprintf("%d records, host %d", missed, first), func(t *testing.T) {
				w, n := newNewsroom(t, 3)
				n.missGrants(n.ada, missed)
				wr := n.save(n.ben, n.root, "story")
				n.ada.start()
				w.run(115 * time.Millisecond) // Its heads are on their way, and it has not heard the device's.
				n.hosts[first].pause(time.Minute)
				w.within(2*time.Second, "caught up", wr.reaches(n.ada))
			})
		}
	}
}

func TestEmptyHostIsSentTheContentOnce(t *testing.T) {
	arrivals := map[string]func(w *world, n newsroom) *peer{
		"wiped": func(_ *world, n newsroom) *peer {
			n.hosts[0].replaceDisk(crashfs.New(1))
			return n.hosts[0]
		},
		"added": func(w *world, n newsroom) *peer {
			host := w.host("added")
			w.must(n.grant(n.owner, host, n.root, authority.Hold))
			return host
		},
	}
	for name, arrive := range arrivals {
		t.Run(name, func(t *testing.T) {
			w, n, _ := newCrowd(t, 6)
			for i := range 100 {
				n.write(n.ben, n.root, fmt.Sprint("doc", i))
			}
			n.converge(10 * time.Second)
			w.run(5 * time.Second)
			host := arrive(w, n)
			clear(host.received)
			n.converge(10 * time.Second)
			w.run(5 * time.Second)
			for _, wr := range n.writes {
				if got := host.received[wr.entry.Version]; got != 1 {
					t.Fatalf("it was sent %s %d times", wr.entry.Path, got)
				}
			}
		})
	}
}

func TestMembersWhoSendNothingCannotKeepTheTurnAmongThemselves(t *testing.T) {
	w, n, readers := newCrowd(t, 6)
	host, story := n.hosts[0], n.writes[len(n.writes)-1]
	w.net.withhold = func(from *end, frame []byte) bool {
		_, compare := decoded[*protocol.Compare](frame)
		_, compared := decoded[*protocol.Compared](frame)
		return from.other.owner == host && !from.owner.community && (compare || compared)
	}
	w.net.split(append(readers[1:], n.ada, host)...) // With no witness, so it is still empty when it meets the hosts.
	host.replaceDisk(crashfs.New(1))
	w.run(30 * time.Second)
	if host.graphs[n.id] == nil || host.stored[story.entry.Version] != 0 {
		t.Fatal("the host should have the records and no content")
	}
	for _, other := range n.hosts {
		delete(w.net.cut, [2]*peer{host, other})
		delete(w.net.cut, [2]*peer{other, host})
	}
	w.within(15*time.Second, "the host has the content", func() bool { return host.stored[story.entry.Version] != 0 })
}
