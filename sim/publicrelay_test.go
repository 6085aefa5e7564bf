package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

// A relay cannot tell whether a public version from before a reader came is still current, so it sends none.
func TestANewcomerWithARelayGetsEarlierPublicDocuments(t *testing.T) {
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
