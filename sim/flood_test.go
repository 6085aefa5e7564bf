package sim

import (
	"bytes"
	"io"
	"runtime"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// reenrolments returns device records for one chain, each a head of its own. They need no signature.
func reenrolments(w *world, g *authority.Graph, chain identity.Chain, count int) (all []*authority.Record) {
	var grant authority.RecordID
	if grants := g.GrantsTo(authority.Audience{Person: chain.Person()}); len(grants) > 0 {
		grant = grants[0].ID
	}
	var line []authority.RecordID
	add := func(seen ...authority.RecordID) authority.RecordID {
		r, err := authority.Draft{Kind: authority.KindDevice, Space: g.Space(), Seen: seen, Chain: chain, Target: grant}.Sign(nil)
		w.must(err)
		all = append(all, r)
		return r.ID()
	}
	for last := authority.RecordID(g.Space()); count > 0; line = append(line, last) {
		last = add(last)
		for _, earlier := range line[:max(0, min(len(line)-1, count))] {
			add(last, earlier)
			count--
		}
	}
	return all
}

func TestStrangerCannotAddRecords(t *testing.T) {
	w, n := newNewsroom(t, 1)
	g := n.hosts[0].graphs[n.id]
	before := g.Len()
	// The space's ID and the owner's card are enough to make these.
	list := append(reenrolments(w, g, n.owner.device.Chain(), 3), idleRecord(w, n.id))
	for _, to := range []*peer{n.hosts[0], n.ada} {
		_ = impersonate(w.person("stranger"), to, n.id).say(1, &protocol.Records{List: list})
		to.settle()
	}
	w.run(time.Second)
	if g.Len() != before {
		t.Errorf("a stranger added %d records to the space", g.Len()-before)
	}
}

func TestNewMemberBringsItsOwnGrant(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.owner.crash()
	g, newcomer := n.owner.graphs[n.id], w.person("newcomer")
	unsigned := idleRecord(w, n.id, g.Heads()...)
	w.must(g.Add(unsigned))
	_, granted, err := g.GrantCard(n.owner.device, newcomer.device.Card(), authority.Terms{Scope: n.root, Level: authority.Read})
	w.must(err)
	p := impersonate(newcomer, n.hosts[0], n.id)
	w.must(p.say(1, &protocol.Records{List: []*authority.Record{unsigned}}))
	w.must(p.say(1, &protocol.Records{List: granted}))
	if n.hosts[0].graphs[n.id].Membership(newcomer.id) != authority.Member {
		t.Error("the host did not take a grant that only its audience had")
	}
}

func TestFloodOfHeadsStopsNoWrite(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 1)
	n.ada.crash()
	n.cam.crash()
	flood := reenrolments(w, n.owner.graphs[n.id], n.ada.device.Chain(), item.MaxHeads+10)
	for _, p := range []*peer{n.hosts[0], n.owner, n.ben} {
		w.must(p.node.AddRecords(flood))
	}
	n.ben.restart()
	w.run(5 * time.Second)
	wr := n.save(n.ben, n.root, "story")
	if it, err := n.ben.node.Reader.Item(n.id, wr.entry.Version); err != nil || len(it.Raw) > 16<<10 {
		t.Errorf("the write carries the flood with it, or is lost: %v", err)
	}
	w.must(n.remove(n.owner, n.ada, n.root))
	n.converge(10 * time.Second)
}

func TestRecordsFromOnePersonAreBounded(t *testing.T) {
	for role, most := range map[string]int{"member": 20 << 20, "former": 8 << 20} {
		t.Run(role, func(t *testing.T) {
			w, n := newNewsroom(t, 1)
			for _, p := range []*peer{n.ben, n.cam, n.ada} {
				p.crash()
			}
			host, g := n.hosts[0], n.hosts[0].graphs[n.id]
			filler := reenrolments(w, g, n.ada.device.Chain(), 4000)
			w.must(host.node.AddRecords(filler))
			if role == "former" {
				w.must(n.remove(n.owner, n.ada, n.root))
			}
			w.run(time.Second)
			n.owner.crash()
			var seen []authority.RecordID
			for _, r := range filler {
				seen = append(seen, r.ID())
			}
			for taken := 0; ; seen = seen[1:] {
				r, err := authority.Draft{Kind: authority.KindDevice, Space: n.id, Seen: seen, Chain: filler[0].Chain(), Target: filler[0].Target()}.Sign(nil)
				w.must(err)
				p := connect(n.ada, host, false) // A new connection gets no new allowance.
				w.must(p.say(1, &protocol.Open{Space: n.id}))
				if _ = p.say(1, &protocol.Records{List: []*authority.Record{r}}); !g.Has(r.ID()) {
					break
				}
				if taken += len(r.Bytes()); taken > most {
					t.Fatalf("the host has taken %d MiB of records", taken>>20)
				}
			}
		})
	}
}

func heapInUse() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestStrangersHoldLittleMemory(t *testing.T) {
	space := func(i int) authority.SpaceID { return authority.SpaceID{1, byte(i), byte(i >> 8)} }
	heads := &protocol.Heads{Heads: make([]authority.RecordID, item.MaxHeads)}
	for name, c := range map[string]struct {
		links, rounds int
		say           func(i int) []protocol.Message
	}{
		"heads":    {1, 400, func(i int) []protocol.Message { return []protocol.Message{&protocol.Open{Space: space(i)}, heads} }},
		"channels": {16, 16000, func(i int) []protocol.Message { return []protocol.Message{&protocol.Open{Space: space(i)}} }},
		"reopening": {1, 250_000, func(int) []protocol.Message {
			return []protocol.Message{&protocol.Open{}, &protocol.Close{}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 1)
			stranger, before := w.person("stranger"), heapInUse()
			for range c.links {
				p := connect(stranger, n.hosts[0], false)
				for i := 1; i <= c.rounds && !p.closed; i++ {
					for _, m := range c.say(i) { // It never reads.
						if p.link.Receive(bytes.Join(protocol.Encode(protocol.Channel(i), m), nil)) != nil {
							p.link.Close()
						}
					}
				}
			}
			if grown := heapInUse() - before; grown > 64<<20 {
				t.Errorf("a stranger holds %d MiB", grown>>20)
			}
			n.save(n.ada, n.root, "story")
		})
	}
}

// stalled is a connection whose reader has stopped, so that a write does not return until it is closed.
type stalled struct {
	*puppet
	stall           bool
	writing, closed chan struct{}
}

func (s *stalled) Close() error {
	select {
	case <-s.closed:
	default:
		close(s.closed)
	}
	return nil
}

func (s *stalled) WriteFrames(frames [][][]byte) error {
	if !s.stall {
		return s.puppet.WriteFrames(frames)
	}
	close(s.writing)
	<-s.closed
	return io.ErrClosedPipe
}

func TestCutEndsAWriteUnderWayOnAClosedChannel(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.ada.crash()
	host := n.hosts[0]
	s := &stalled{puppet: &puppet{as: n.ada, to: host}, writing: make(chan struct{}), closed: make(chan struct{})}
	s.link = host.node.Attach(gate.NewPort(s), false)
	w.must(s.say(1, &protocol.Open{Space: n.id, Mode: protocol.Full}))
	w.must(s.say(1, &protocol.Heads{Heads: n.ada.graphs[n.id].Heads()}))
	n.save(n.owner, n.root, "story")

	s.stall = true
	go func() { _, _ = s.link.Pump() }()
	defer s.Close()
	<-s.writing
	w.must(s.link.Receive(bytes.Join(protocol.Encode(1, &protocol.Close{}), nil)))
	w.must(n.remove(n.owner, n.ada, n.root))
	w.within(time.Second, "the host has the cut", func() bool { return host.graphs[n.id].Membership(n.ada.id) == authority.Former })
	select {
	case <-s.closed:
	default:
		t.Error("the host has seen the cut, and is still writing an item to the removed device")
	}
}

func TestStrangerWhoHoardsRecordsIsTheOneCutOff(t *testing.T) {
	w, n := newNewsroom(t, 1)
	seen := make([]authority.RecordID, 30_000)
	for i := range seen {
		seen[i] = authority.RecordID{1, byte(i), byte(i >> 8)}
	}
	large := &protocol.Records{List: []*authority.Record{idleRecord(w, n.id, seen...)}}
	hoard := func(p *puppet, channels int) {
		for i := 1; i <= channels; i++ {
			w.must(p.say(protocol.Channel(i), &protocol.Open{Space: authority.SpaceID{byte(i)}}))
			w.must(p.say(protocol.Channel(i), large))
		}
	}
	greedy, modest := connect(w.person("greedy"), n.hosts[0], false), connect(w.person("modest"), n.hosts[0], false)
	hoard(greedy, 33)
	if hoard(modest, 5); !greedy.closed || modest.closed {
		t.Errorf("cut off: the greedy one %t, the modest one %t", greedy.closed, modest.closed)
	}
}
