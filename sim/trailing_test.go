package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// overrun has so many people write that the brake cannot hold them, with twice what the uplinks can send. It returns once the last write is saved.
func (s *story) overrun(length time.Duration, uplink float64) (writes []*write) {
	const size = 30_000
	gap := time.Duration(float64(len(s.readers)*size) / (2 * uplink * float64(len(s.hosts)+len(s.relays))) * float64(time.Second))
	for end := s.w.now.Add(length); s.w.now.Before(end); s.w.run(gap) {
		writes = append(writes, s.writeSized(s.readers[len(writes)%len(s.readers)], fmt.Sprint("story", len(writes)), size))
	}
	s.w.within(5*time.Second, "the last write is saved", writes[len(writes)-1].isSaved)
	return writes
}

// newNarrowStory has one host, and uplinks that it and its relays have measured.
func newNarrowStory(t *testing.T, readers, relays int, uplink float64) (*world, *story) {
	t.Helper()
	w, s := tellStory(newWorld(t, *trialSeed), 1, readers, relays)
	s.capLinks(uplink)
	for range 10 {
		s.writeSized(s.readers[0], "live", 30_000)
		w.run(2 * time.Second)
	}
	return w, s
}

func TestReadersWhoTrailGetTheNewestFirstAndAnyWriteOnDemand(t *testing.T) {
	slow.Test(t)
	for _, relays := range []int{0, 4} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			w, s := newNarrowStory(t, 32, relays, mbit(6))
			s.watch()
			writes := s.overrun(30*time.Second, mbit(6))
			ended, last := w.now, writes[len(writes)-1]
			for _, p := range s.readers[:8] {
				if status, _ := p.node.SpaceStatus(s.id); status.State == replicate.Synced {
					t.Errorf("%s calls itself in sync", p)
				}
			}
			reader := s.readers[0]
			for _, wr := range slices.Backward(writes) {
				if ended.Sub(wr.madeAt) > 10*time.Second && !storedBy([]*write{wr}, reader)() {
					w.within(3*time.Second, "a reader opens an older write that it lacks", wr.fetches(reader))
					break
				}
			}
			w.within(ended.Add(15*time.Second).Sub(w.now), "everyone has the newest write", storedBy([]*write{last}, s.readers...))
			if storedBy(writes, s.readers...)() {
				t.Error("nobody was far behind")
			}
			s.awaitAllWrites()
			if copies, needed := copiesOf(writes, s.readers...), len(writes)*(len(s.readers)-1); copies > needed*102/100 {
				t.Errorf("%d copies were sent for %d", copies, needed)
			}
		})
	}
}

// newSlowRelay has all readers but one return to a backlog of 1 MB, when one relay has little of its uplink left.
func newSlowRelay(t *testing.T, left float64) (w *world, s *story, backlog []*write) {
	t.Helper()
	w, s = tellStory(newWorld(t, *trialSeed), 3, 60, 4)
	s.breaks()
	full := s.busiest(s.relays)
	for _, p := range s.readers[1:] {
		p.node.Commit()
		p.crash()
	}
	for i := range 20 {
		backlog = append(backlog, s.writeSized(s.readers[0], fmt.Sprint("story", i), 50_000))
		w.within(time.Second, "it is saved", backlog[i].isSaved)
	}
	full.uplink.rate = left
	for _, p := range s.readers[1:] {
		p.start()
	}
	return w, s, backlog
}

func TestABacklogLeavesAFullRelayForUplinksThatHaveRoom(t *testing.T) {
	slow.Test(t)
	w, s, backlog := newSlowRelay(t, mbit(4))
	w.within(6*time.Second, "everyone has the backlog", storedBy(backlog, s.readers...))
	w.run(10 * time.Second)
	if copies, needed := copiesOf(backlog, s.readers...), len(backlog)*(len(s.readers)-1); copies > needed*110/100 {
		t.Errorf("%d copies were sent for %d", copies, needed)
	}
}

// Each reader asks its relay again every second, and some of those requests cross the answer.
func TestARequestThatCrossesItsAnswerBringsNoSecondCopy(t *testing.T) {
	slow.Test(t)
	w, s, backlog := newSlowRelay(t, mbit(10))
	for _, p := range slices.Concat(s.hosts, s.relays) {
		p.uplink.rate = mbit(10)
	}
	twice, sent := 0, map[pieceWay]bool{}
	w.onFrame = func(from, to *peer, m protocol.Message, _ int) {
		if m, ok := m.(*protocol.Item); ok && m.Flags&protocol.Bare == 0 && slices.Contains(s.relays, from) {
			if way := (pieceWay{from, to, m.Item.ID}); sent[way] {
				twice++
			} else {
				sent[way] = true
			}
		}
	}
	w.within(30*time.Second, "everyone has the backlog", storedBy(backlog, s.readers...))
	if 50*twice > len(sent) {
		t.Errorf("relays sent %d of %d copies twice", twice, len(sent))
	}
}

func TestANotePassesABurstThatASlowReaderCannotTake(t *testing.T) {
	slow.Test(t)
	for _, size := range []int{60_000, 200_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			w, n := newNewsroom(t, 1)
			n.ada.downlink.rate = mbit(1)
			w.run(15 * time.Second)
			for i := range 9_000_000 / size {
				n.writeSized(n.ben, fmt.Sprint("photo", i), size)
				w.run(10 * time.Millisecond)
			}
			w.within(10*time.Second, "the note arrives", storedBy([]*write{n.writeSized(n.owner, "note", 100)}, n.ada))
			w.within(2*time.Minute, "so does the burst", storedBy(n.writes, n.ada))
		})
	}
}
