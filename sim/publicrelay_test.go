package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/tools/slow"
)

// A relay cannot tell whether a public version from before a reader came is still current, so it sends none.
func TestANewcomerWithARelayGetsEarlierPublicDocuments(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 10, 12)
	s.owner.start()
	w.run(5 * time.Second)
	admin := s.readers[0]
	w.must(s.grant(s.owner, admin, s.root, authority.Admin))
	w.run(time.Second)
	w.net.split(s.owner)
	published, err := s.tryWrite(s.owner, s.id.Public(), "story", 50_000)
	w.must(err)
	var newcomers []*peer
	for i := range 50 {
		newcomers = append(newcomers, w.person(fmt.Sprint("newcomer", i)))
		w.must(s.grant(admin, newcomers[i], s.root, authority.Read))
	}
	w.run(15 * time.Second)
	if s.breaks(); s.sentBy(s.relays) == 0 {
		t.Fatal("no relay is in use, so the test shows nothing")
	}
	w.net.heal()
	for range 35 { // A carrier that sends nothing would be left.
		s.writeSized(admin, "notes", 30_000)
		w.run(200 * time.Millisecond)
	}
	w.within(time.Second, "they all have the story", storedBy([]*write{published}, newcomers...))
}

func TestABacklogOfPublicDocumentsGoesByTheRelays(t *testing.T) {
	slow.Test(t)
	w, s := tellStory(newWorld(t, 1), 3, 130, 12)
	s.capLinks(mbit(100))
	s.owner.start()
	away, _ := s.missWrites(0)
	var missed []*write
	for i := range 40 {
		published, err := s.tryWrite(s.owner, s.id.Public(), fmt.Sprint("story", i), 50_000)
		w.must(err)
		missed = append(missed, published)
		w.run(200 * time.Millisecond)
	}
	sent := s.countLargeFrames()
	for _, p := range away {
		p.start()
	}
	w.within(10*time.Second, "all have caught up", storedBy(missed, away...))
	s.copies = sent
	if needed := len(away) * len(missed); s.sentBy(s.relays) < needed/2 {
		t.Errorf("of %d copies, the hosts sent %d and the relays %d", needed, s.sentBy(s.hosts), s.sentBy(s.relays))
	}
}
