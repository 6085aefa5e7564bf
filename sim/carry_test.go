package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// writeInChunks writes a new document of eight chunks, which a slow uplink sends in as many pieces.
func (s *story) writeInChunks(by *peer, path string) *write {
	defer by.settle()
	wr, chunks := &write{author: by}, make([]vault.Chunk, 8)
	for i := range chunks {
		chunks[i].Data = slices.Repeat([]byte{byte(i)}, 7500)
		wr.content = append(wr.content, chunks[i].Data...)
	}
	var err error
	wr.entry, err = by.vault.Commit(s.w.t.Context(), vault.Scope{Space: s.id, ID: s.root}, vault.Write{Path: path}, chunks)
	s.w.must(err)
	s.writes = append(s.writes, wr)
	return wr
}

func TestAWriteIsPassedOnWhileItIsBeingUploaded(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 40, 6)
	s.capLinks(mbit(100))
	author := s.readers[0]
	author.uplink.rate = mbit(5)
	s.breaks()
	wr := s.writeInChunks(author, "draft")
	w.within(time.Second, "a host has it", func() bool {
		return slices.ContainsFunc(s.hosts, func(p *peer) bool { return p.stored[wr.entry.Version] != 0 })
	})
	// Two hops take 40 ms, and whole copies would take 60 more.
	w.within(60*time.Millisecond, "it reaches every reader", wr.reaches(s.readers...))
	w.run(5 * time.Second)
	if got := copiesOf([]*write{wr}, s.readers[1:]...); got != len(s.readers)-1 {
		t.Errorf("%d readers were sent %d copies", len(s.readers)-1, got)
	}
}

func TestAnUploadThatBreaksOffIsReadByNobodyUntilItIsMadeAgain(t *testing.T) {
	w, s := newStory(t, 40, 6)
	author := s.readers[0]
	author.uplink.rate = mbit(1)
	s.breaks()
	passed := 0
	w.onSend = func(_, to *peer, m protocol.Message) {
		if _, isPiece := m.(*protocol.Piece); isPiece && !to.community {
			passed++
		}
	}
	wr := s.writeInChunks(author, "draft")
	w.within(time.Second, "pieces reach readers", func() bool { return passed > len(s.readers) })
	w.net.split(author)
	w.run(30 * time.Second)
	if i := slices.IndexFunc(w.peers, func(p *peer) bool { return p != author && p.stored[wr.entry.Version] != 0 }); i >= 0 || wr.isSaved() {
		t.Fatalf("half of a write is saved, or stored by peer %d", i)
	}
	w.net.heal()
	w.within(15*time.Second, "it is saved and delivered", wr.savedAndReaches(s.readers...))
}

// A reader that turns to another host and back has lost what was queued for it, and is still queued the later pieces.
func TestNoPieceGoesWithoutItsFirst(t *testing.T) {
	w, s := tellStory(newWorld(t, 1), 1, 3, 0)
	slowAuthor, author, reader := s.readers[0], s.readers[1], s.readers[2]
	slowAuthor.uplink.rate = mbit(1)
	s.breaks()
	toHost := reader.ends[slices.IndexFunc(reader.ends, func(e *end) bool { return e.other.owner == s.hosts[0] })]
	toHost.deaf = true // So the host's window fills, and what follows waits in its queue.
	var writes []*write
	for i := range 3 {
		writes = append(writes, s.writeSized(author, fmt.Sprint("photo", i), 50_000))
	}
	w.run(400 * time.Millisecond)
	writes = append(writes, s.writeInChunks(slowAuthor, "draft"))
	w.run(150 * time.Millisecond)
	for _, mode := range []protocol.Mode{protocol.Quiet, protocol.Full} {
		toHost.transmit(slices.Concat(protocol.Encode(1, &protocol.SetMode{Mode: mode})...))
	}
	w.run(10 * time.Millisecond)
	writes = append(writes, s.writeSized(author, "note", 100)) // The later pieces could go in one turn with this.
	w.run(200 * time.Millisecond)
	toHost.deaf = false
	w.within(time.Minute, "all arrive", storedBy(writes, reader)) // Every frame is checked as it is sent.
}

// missWrites has half of the readers miss some writes, and returns those readers and the writes.
func (s *story) missWrites(count int) (away []*peer, missed []*write) {
	s.breaks()
	away = s.readers[len(s.readers)/2:]
	for _, p := range away {
		p.node.Commit()
		p.crash()
	}
	for i := range count {
		missed = append(missed, s.writeSized(s.readers[0], fmt.Sprint("photo", i), 50_000))
		s.w.run(200 * time.Millisecond)
	}
	return away, missed
}

// countLargeFrames counts, by sender, the frames from now on that hold a missed write.
func (s *story) countLargeFrames() map[*peer]int {
	sent := map[*peer]int{}
	s.w.onSend, s.w.net.withhold = nil, func(from *end, frame []byte) bool {
		if len(frame) > 50_000 {
			sent[from.owner]++
		}
		return false
	}
	return sent
}

func TestABacklogThatManyReadersShareGoesByTheirRelays(t *testing.T) {
	slow.Test(t)
	w, s := tellStory(newWorld(t, 1), 3, 130, 12) // So many that no host carries for another.
	s.capLinks(mbit(100))
	away, missed := s.missWrites(40)
	sent := s.countLargeFrames()
	for _, p := range away {
		p.start()
	}
	w.within(4*time.Second, "all have caught up", storedBy(missed, away...)) // The hosts alone would take that long at full speed.
	s.copies = sent
	if needed := len(away) * len(missed); s.sentBy(s.relays) < needed/2 || copiesOf(missed, away...) > needed*11/10 {
		t.Errorf("of %d copies, the hosts sent %d and the relays %d", needed, s.sentBy(s.hosts), s.sentBy(s.relays))
	}
}

func TestARelayAnswersNobodyFromItsMemory(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 60, 12)
	s.breaks()
	wr := s.edit(time.Second, s.readers...)
	relay, ids := s.busiest(s.relays), []item.ID{wr.entry.Version}
	s.copies = map[*peer]int{}
	for _, e := range relay.ends {
		for number := range protocol.Channel(4) {
			if reader := e.other.owner; !reader.community {
				for _, m := range []protocol.Message{&protocol.Want{IDs: ids}, &protocol.WantBlobs{IDs: ids}, &protocol.Forward{To: reader.id, IDs: ids}} {
					e.other.transmit(slices.Concat(protocol.Encode(number+1, m)...))
				}
			}
		}
	}
	if w.run(time.Second); s.copies[relay] > 0 {
		t.Errorf("it sent %d copies that no host had named", s.copies[relay])
	}
}

// Its readers would ask for each write that it was not sent, so its requests would never end.
func TestARelayThatIsLateIsFedWhileItAsksForBlobs(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 60, 12)
	_, old := s.missWrites(20)
	relay := s.busiest(s.relays)
	relay.downlink.rate = mbit(8)
	var asked []item.ID
	for _, wr := range old {
		asked = append(asked, wr.entry.Version)
	}
	fed := map[item.ID]bool{}
	w.onSend = func(_, to *peer, m protocol.Message) {
		if it, isItem := m.(*protocol.Item); isItem && to == relay && it.Flags&protocol.Live != 0 {
			fed[it.Item.ID] = true
		}
	}
	for i := range 60 {
		s.writeSized(s.readers[i%20], fmt.Sprint("burst", i), 50_000)
	}
	for range 100 {
		for _, e := range relay.ends {
			if slices.Contains(s.hosts, e.other.owner) {
				for number := range protocol.Channel(4) {
					e.transmit(slices.Concat(protocol.Encode(number+1, &protocol.WantBlobs{Priority: protocol.Soon, IDs: asked})...))
				}
			}
		}
		w.run(100 * time.Millisecond)
	}
	if len(fed) < 60 {
		t.Errorf("it was sent %d of the 60 writes", len(fed))
	}
}
