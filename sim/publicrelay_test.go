package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
)

// A relay cannot tell whether a public version from before a reader came is still current, so it sends none.
func TestANewcomerWithARelayGetsEarlierPublicDocuments(t *testing.T) {
	w, s := newStory(t, 60, 12)
	s.owner.start()
	w.run(5 * time.Second)
	var published []*write
	for i := range 20 {
		wr, err := s.tryWrite(s.owner, s.id.Public(), fmt.Sprint("story", i), 50_000)
		w.must(err)
		published = append(published, wr)
	}
	s.breaks()
	var newcomers []*peer
	for i := range 10 {
		p := w.person(fmt.Sprint("newcomer", i))
		p.downlink.rate, newcomers = mbit(2), append(newcomers, p)
		w.must(s.grant(s.owner, p, s.root, authority.Read))
	}
	for range 20 {
		s.edit(time.Second, s.readers...)
		w.run(time.Second)
	}
	w.within(time.Second, "they have every story", storedBy(published, newcomers...))
}
