package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/tree"
	"harborline/tools/slow"
)

func (p *peer) restartWith(capacity float64) {
	p.node.Commit()
	p.capacity = capacity
	p.restart()
}

// addRelays starts some community peers, and has the owner make them relays.
func (s *space) addRelays(count int, capacity float64) (relays []*peer) {
	for i := range count {
		relay := s.w.host(fmt.Sprint("relay", i))
		relay.restartWith(capacity)
		s.grantRelay(relay)
		relays = append(relays, relay)
	}
	return relays
}

func (s *space) grantRelay(relay *peer) {
	_, err := s.change(s.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		_, all, err := g.GrantCard(s.owner.device, relay.device.Card(), authority.Terms{Scope: s.root, Level: authority.Hold, Relay: true})
		return all, err
	})
	s.w.must(err)
}

// playRelayed plays a schedule in which the hosts are so slow that they hand out even a few readers.
// The relays suffer the same faults as everyone, and one is removed on the way.
func playRelayed(t *testing.T, seed uint64) {
	t.Helper()
	r := newSchedule(t, seed, 2*int(seed/2%2), pace(seed%2))
	for _, host := range r.hosts {
		host.restartWith(mbit(0.1))
	}
	relays := r.addRelays(3, mbit(100))
	r.staff(r.people[3:]...)
	r.save(r.owner, r.root, "first")
	r.w.run(3 * time.Second)
	r.w.after(r.w.between(0, time.Minute), func() {
		if r.owner.running() {
			_ = r.remove(r.owner, relays[0], r.root)
		}
	})
	r.play()
}

// story is a space with a large audience, hosts of 100 Mbit/s and a pool of relays. Its owner is offline.
type story struct {
	*space
	hosts, relays, readers []*peer
	// copies counts who has sent the latest write.
	copies map[*peer]int
}

func newStory(t *testing.T, readers, relays int) (*world, *story) {
	t.Helper()
	return tellStory(newWorld(t, 1), 3, readers, relays)
}

func tellStory(w *world, hosts, readers, relays int) (*world, *story) {
	s := &story{}
	for i := range hosts {
		s.hosts = append(s.hosts, w.host(fmt.Sprint("host", i)))
		s.hosts[i].restartWith(mbit(100))
	}
	s.space = w.space(w.person("owner"), s.hosts...)
	s.relays = s.addRelays(relays, mbit(100))
	for i := range readers {
		s.readers = append(s.readers, w.person(fmt.Sprint("reader", i)))
	}
	s.staff(s.readers...)
	w.run(2 * time.Second)
	s.owner.crash()
	w.onSend = func(from, _ *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Item); ok && m.Item.Kind == item.Version && s.copies != nil {
			s.copies[from]++
		}
	}
	return w, s
}

// edit makes a write, requires it to reach some readers in time, and lets a second pass in all.
func (s *story) edit(within time.Duration, readers ...*peer) *write {
	s.w.t.Helper()
	start := s.w.now
	s.copies = map[*peer]int{}
	wr, err := s.tryWrite(s.readers[0], s.root, "live", 50_000)
	s.w.must(err)
	s.w.within(within, "the write reaches every reader", wr.reaches(readers...))
	s.w.run(max(0, time.Second-s.w.now.Sub(start)))
	return wr
}

// breaks makes writes for a few seconds.
func (s *story) breaks() {
	s.w.t.Helper()
	for range 4 {
		s.edit(time.Second, s.readers...)
	}
}

func (s *story) busiest(among []*peer) *peer {
	return slices.MaxFunc(among, func(a, b *peer) int { return s.copies[a] - s.copies[b] })
}

func (s *story) sentBy(peers []*peer) (copies int) {
	for _, p := range peers {
		copies += s.copies[p]
	}
	return copies
}

func TestReadersAreSpreadWithinSecondsAndGatheredAfterwards(t *testing.T) {
	slow.Test(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { spreadAndGather(t, seed) })
	}
}

func spreadAndGather(t *testing.T, seed uint64) {
	w, s := tellStory(newWorld(t, seed), 3, 60, 12)
	s.breaks()
	wr := s.edit(70*time.Millisecond, s.readers...)
	if most := s.copies[s.busiest(w.peers)]; most > 20 || s.sentBy(s.relays) < 20 {
		t.Errorf("one peer sends %d copies, and the relays %d", most, s.sentBy(s.relays))
	}
	w.run(3 * time.Second)
	for _, p := range s.readers[1:] {
		if got := p.received[wr.entry.Version]; got != 1 {
			t.Errorf("%s got the write %d times", p, got)
		}
	}
	if slices.ContainsFunc(s.relays, func(p *peer) bool { return len(p.stored) > 0 }) {
		t.Error("a relay stores items")
	}
	if !slices.ContainsFunc(s.relays, func(p *peer) bool { return p.graphs[s.id] == nil }) {
		t.Error("the whole pool has the records, though only some of it was needed")
	}

	w.run(tree.QuietAfter + tree.ShrinkAfter + time.Minute)
	if s.edit(70*time.Millisecond, s.readers...); s.sentBy(s.relays) < 20 {
		t.Errorf("of a large audience's first write after a quiet spell, the relays send %d copies", s.sentBy(s.relays))
	}
	for _, p := range s.readers[16:] {
		p.crash()
	}
	s.readers = s.readers[:16]
	w.run(tree.QuietAfter + tree.ShrinkAfter + time.Minute)
	if slices.ContainsFunc(s.relays, func(p *peer) bool { return len(p.ends) > 0 }) {
		t.Error("a relay is still connected long after the last write")
	}
	if s.edit(50*time.Millisecond, s.readers...); s.sentBy(s.relays) > 0 {
		t.Error("relays are still in use")
	}
}

func TestNoRelayHasTheRecordsOfASmallQuietAudience(t *testing.T) {
	w, s := newStory(t, 16, 3)
	if w.run(time.Minute); slices.ContainsFunc(s.relays, func(p *peer) bool { return p.graphs[s.id] != nil }) {
		t.Fatal("a relay has the records before it is needed")
	}
}

func TestTheOtherHostsShareReadersWhereThereIsNoPool(t *testing.T) {
	_, s := newStory(t, 36, 0)
	s.breaks()
	s.edit(70*time.Millisecond, s.readers...)
	for _, host := range s.hosts {
		if sent := s.copies[host]; sent < 6 || sent > 20 {
			t.Errorf("%s sends %d copies", host, sent)
		}
	}
}

func TestASlowRelayGetsFewerReadersThanAFastOne(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 60, 2)
	slow, fast := s.relays[0], s.relays[1]
	slow.restartWith(mbit(20))
	fast.restartWith(mbit(400))
	w.run(time.Minute) // They were standing by, so that was a fault.
	s.breaks()
	if s.edit(70*time.Millisecond, s.readers...); s.copies[slow] > 3 || s.copies[fast] < 20 {
		t.Errorf("the slow relay sends %d copies, and the fast one %d", s.copies[slow], s.copies[fast])
	}
}

func TestARelayThatFailsCostsOneWriteUnderTwoSeconds(t *testing.T) {
	slow.Test(t)
	for name, fail := range map[string]func(*peer){
		"crashed": (*peer).crash,
		"frozen":  func(p *peer) { p.pause(time.Hour) },
		"cut off": func(p *peer) { p.w.net.split(p) },
		"dropping writes": func(p *peer) {
			p.w.net.withhold = func(from *end, frame []byte) bool { return from.owner == p && len(frame) > 10_000 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, s := newStory(t, 60, 12)
			s.breaks()
			fail(s.busiest(s.relays))
			s.edit(1500*time.Millisecond, s.readers...)
			s.w.run(100 * time.Millisecond)
			for range 10 {
				s.edit(150*time.Millisecond, s.readers...)
			}
		})
	}
}

func TestAPartitionBetweenAHostAndItsCarriersDelaysNoReaderLong(t *testing.T) {
	w, s := newStory(t, 30, 5)
	s.breaks()
	primary := s.busiest(s.hosts)
	w.net.split(append([]*peer{primary}, s.readers...)...)
	for range 5 {
		s.edit(2*time.Second, s.readers...)
	}
}

func TestARelaySendsNothingUnderACutOrWithoutALease(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 60, 12)
	s.breaks()
	relay := s.busiest(s.relays)
	var fed []*peer
	w.onSend = func(from, to *peer, m protocol.Message) {
		switch m.(type) {
		case *protocol.Item, *protocol.Piece:
			if from == relay {
				fed = append(fed, to)
			}
		}
	}
	s.edit(time.Second, s.readers...)
	gone := fed[0]
	s.owner.start()
	w.run(2 * time.Second)
	w.must(s.remove(s.owner, gone, s.root))
	w.run(time.Second)
	s.readers = slices.DeleteFunc(s.readers, func(p *peer) bool { return p == gone })
	if fed = nil; s.edit(time.Second, s.readers...).readBy(gone) == nil || len(fed) == 0 || slices.Contains(fed, gone) {
		t.Fatalf("after the removal of %s, the relay sent to %v", gone, fed)
	}

	// Its host goes on sending it writes, but no longer answers for the lease.
	w.net.withhold = func(from *end, frame []byte) bool {
		_, m, _ := protocol.Decode(frame)
		_, renewed := m.(*protocol.Renewed)
		return renewed && from.other.owner == relay
	}
	for range 60 {
		s.edit(2*time.Second, s.readers...)
	}
	fed = nil
	if s.edit(2*time.Second, s.readers...); len(fed) > 0 {
		t.Errorf("a minute without a lease, the relay sent to %v", fed)
	}
}

// capLinks replaces the capacities that the community peers were told by links that they must measure.
func (s *story) capLinks(rate float64) {
	for _, p := range slices.Concat(s.hosts, s.relays) {
		p.restartWith(0)
		p.uplink.rate = rate
	}
	if len(s.hosts) == 1 {
		s.releaseIfWaiting(s.hosts[0])
	}
	s.w.run(15 * time.Second)
}

func TestMeasuredLinksHalveTheLastReadersWait(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 80, 13)
	s.capLinks(mbit(100))
	alone := 2*w.net.delay + time.Duration(float64(len(s.readers)*50_000)/mbit(100)*float64(time.Second))
	for range 8 {
		s.edit(time.Second, s.readers...)
	}
	for range 10 {
		s.edit(alone/2, s.readers...)
	}
}

func TestReadersAreSpreadBeforeTheUplinkHasBeenMeasured(t *testing.T) {
	w, s := newStory(t, 30, 0)
	s.capLinks(mbit(100))
	s.edit(time.Second, s.readers...)
	w.run(time.Second)
	if s.edit(time.Second, s.readers...); slices.ContainsFunc(s.hosts, func(host *peer) bool { return s.copies[host] < 5 }) {
		t.Errorf("the second write is sent by %v", s.copies)
	}
}

func TestReadersAreNotSpreadFromAnUplinkThatIsSeenToBeFast(t *testing.T) {
	_, s := newStory(t, 30, 5)
	s.capLinks(mbit(10_000))
	spread := func() bool {
		s.edit(time.Second, s.readers...)
		return s.sentBy(slices.Concat(s.hosts, s.relays)) > s.copies[s.busiest(s.hosts)]
	}
	// Carriers stand by until it has seen that, which takes a few writes, and not the wait that follows a lull.
	for began := s.w.now; s.w.now.Sub(began) < tree.ShrinkAfter/4; {
		if !spread() {
			break
		}
	}
	for range 4 {
		if spread() {
			t.Fatalf("the write is sent by %v", s.copies)
		}
	}
}

func TestARelayThatIsMadeAHostSendsNothingThatItHasNotStored(t *testing.T) {
	w, s := newStory(t, 40, 6)
	s.breaks()
	relay := s.busiest(s.relays)
	s.owner.start()
	w.run(2 * time.Second)
	relay.uplink.rate = mbit(5)
	var burst []*write
	for i := range 10 {
		burst = append(burst, s.writeSized(s.readers[0], fmt.Sprint("photo", i), 50_000))
	}
	w.run(200 * time.Millisecond)
	w.onSend = func(from, to *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Item); ok && from == relay && relay.graphs[s.id].IsHost(relay.device.ID()) && relay.stored[m.Item.ID] == 0 {
			t.Fatalf("as a host, it sent %s a version that it had never stored", to)
		}
	}
	_, err := s.change(s.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		_, all, err := g.GrantCard(s.owner.device, relay.device.Card(), authority.Terms{Scope: s.root, Level: authority.Hold})
		return all, err
	})
	w.must(err)
	for _, wr := range burst {
		w.within(10*time.Second, "the write reaches every reader", wr.reaches(s.readers...))
	}
}

// flood lets the readers be spread, makes many writes at once, and waits until they have arrived.
func (s *story) flood(count, size int) (burst []*write, took time.Duration) {
	send := func(path string) *write {
		wr, err := s.tryWrite(s.readers[0], s.root, path, size)
		s.w.must(err)
		return wr
	}
	for range 10 {
		send("live")
		s.w.run(2 * time.Second)
	}
	start := s.w.now
	for i := range count {
		burst = append(burst, send(fmt.Sprint("photo", i)))
	}
	for _, wr := range burst {
		for !wr.reaches(s.readers...)() {
			if s.w.run(time.Second); s.w.now.Sub(start) > time.Minute {
				s.w.t.Fatal("the burst has not reached every reader")
			}
		}
	}
	return burst, s.w.now.Sub(start)
}

func TestAHostThatFallsBehindKeepsItsCarriers(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 30, 5)
	s.capLinks(mbit(50))
	burst, _ := s.flood(60, 50_000)
	w.run(5 * time.Second)
	sent := 0
	for _, p := range s.readers[1:] {
		for _, wr := range burst {
			sent += p.received[wr.entry.Version]
		}
	}
	if needed := len(burst) * len(s.readers[1:]); sent*9 > needed*10 {
		t.Errorf("%d copies were sent where %d would do", sent, needed)
	}
}

func TestAReaderWhoseCarrierIsFarBehindAnswersHonestly(t *testing.T) {
	_, s := tellStory(newWorld(t, 1), 1, 24, 6) // With one host, no standby tells them.
	s.capLinks(mbit(4))
	s.watch()
	if _, took := s.flood(60, 20_000); took < stalenessBound {
		t.Fatalf("the burst took only %v, so nobody fell far behind", took)
	}
}

func TestDevicesLeaveASlowPrimaryAndStayAway(t *testing.T) {
	w, s := newStory(t, 6, 0)
	s.edit(time.Second, s.readers...)
	slow := s.busiest(s.hosts)
	slow.restartWith(mbit(10))
	for range 20 {
		s.edit(2*time.Second, s.readers...)
	}
	for range 3 {
		if s.edit(100*time.Millisecond, s.readers...); s.copies[slow] > 0 {
			t.Fatalf("the slow host sends %d copies", s.copies[slow])
		}
		w.run(time.Minute)
	}
}

func TestNobodyTakesRecordsFromARelay(t *testing.T) {
	w, s := newStory(t, 60, 12)
	s.breaks()
	relay, leaver := s.busiest(s.relays), s.readers[1]
	cuts, err := leaver.graphs[s.id].Remove(leaver.device, authority.Audience{Person: leaver.device.Person()}, s.root, false)
	w.must(err)
	w.must(relay.node.AddRecords(cuts))
	relay.settle()
	for _, e := range relay.ends {
		for number := range protocol.Channel(4) {
			e.transmit(slices.Concat(protocol.Encode(number+1, &protocol.Records{List: cuts})...))
			e.transmit(slices.Concat(protocol.Encode(number+1, &protocol.Heads{Standing: protocol.Ready | protocol.Witness, Heads: []authority.RecordID{cuts[0].ID()}})...))
		}
	}
	w.run(time.Second)
	for _, p := range slices.Concat(s.hosts, s.readers) {
		if p.graphs[s.id].Has(cuts[0].ID()) || !p.node.Freshness(s.id, s.root).State.Current() {
			t.Fatalf("%s took the relay's record, or waits for it", p)
		}
	}
}
