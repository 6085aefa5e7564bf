package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/protocol"
)

func decoded[M protocol.Message](frame []byte) (M, bool) {
	_, message, _ := protocol.Decode(frame)
	m, ok := message.(M)
	return m, ok
}

// A host gets news while its answer to a comparison is still crawling to a device. It starts
// another, which the device passes over.
func TestNewsThatComesDuringALongCatchUpFollowsIt(t *testing.T) {
	w, n := newNewsroom(t, 2)
	host, other := n.hosts[0], n.hosts[1]
	n.ada.node.Commit()
	n.ada.crash()
	for i := range 24 {
		// The bulk is in the items themselves, or the comparison would end ahead of it.
		in, story := vault.Scope{Space: n.id, ID: n.root}, vault.Write{Path: fmt.Sprint("story", i), Edits: make([]byte, 200_000)}
		entry, err := n.ben.vault.Put(t.Context(), in, story, strings.NewReader("text"))
		w.must(err)
		n.writes = append(n.writes, &write{author: n.ben, entry: entry, content: []byte("text")})
		n.ben.settle()
	}
	n.converge(10 * time.Second)
	oldest := n.writes[1]
	w.net.split(host, n.ada)
	news := n.save(n.ben, n.root, "news")
	w.run(15 * time.Second) // The connections end, so the news will come by a comparison and not be pushed on.

	var toAda *end
	w.net.withhold = func(from *end, frame []byte) bool {
		if _, ok := decoded[*protocol.Compare](frame); ok && from.owner == n.ada && toAda == nil {
			toAda = from.other
			toAda.narrow = true
		}
		return false
	}
	n.ada.start()
	w.within(10*time.Second, "the catch-up begins", func() bool { return toAda != nil })
	delete(w.net.cut, [2]*peer{host, other})
	delete(w.net.cut, [2]*peer{other, host})
	other.restart()
	for range 100 {
		if w.run(250 * time.Millisecond); oldest.reaches(n.ada)() {
			break
		}
		for more, before := true, host.uplink.carried; more && host.uplink.carried-before < 256<<10; {
			var err error
			more, err = toAda.link.Pump()
			w.must(err)
		}
	}
	if host.stored[news.entry.Version] == 0 || news.reaches(n.ada)() || !oldest.reaches(n.ada)() {
		t.Fatal("the news did not come to the host in the course of the catch-up")
	}
	toAda.narrow = false
	host.settle()
	w.within(2*time.Second, "the news follows", news.reaches(n.ada))
}

func TestVersionWhoseParentWasSlowIsFetchedSoonAfterItsWait(t *testing.T) {
	w, n := newNewsroom(t, 1)
	for range 2 { // The second time is no different.
		parent := n.write(n.ada, n.root, "story")
		w.net.withhold = func(from *end, frame []byte) bool {
			m, ok := decoded[*protocol.Item](frame)
			return ok && from.other.owner == n.cam && m.Item.ID == parent.entry.Version
		}
		child := n.save(n.ada, n.root, "story")
		if w.run(10500 * time.Millisecond); child.reaches(n.cam)() {
			t.Fatal("the version did not wait for its parent")
		}
		w.net.withhold = nil
		w.within(time.Second, "both have come", child.reaches(n.cam))
		w.run(time.Minute)
	}
}

// The observer hears of the cut only when the host reads again, and so keeps the index that it had.
func TestHostThatReadsAgainListsWhatCameMeanwhile(t *testing.T) {
	w, n := newNewsroom(t, 1)
	host := n.hosts[0]
	list := func() int {
		listing, err := host.vault.ListUnder(vault.Scope{Space: n.id, ID: n.root}, "meanwhile")
		w.must(err)
		return len(listing.Entries)
	}
	w.must(n.grant(n.owner, host, n.root, authority.Read))
	w.run(2 * time.Second)
	list() // This builds the index.
	grants := n.owner.graphs[n.id].GrantsTo(authority.Audience{Person: host.device.Person()})
	reading := grants[slices.IndexFunc(grants, func(x authority.Grant) bool { return x.Level == authority.Read })]

	host.stalled = true
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		r, err := g.Revoke(n.owner.device, reading.ID, false)
		return []*authority.Record{r}, err
	})
	w.must(err)
	w.run(time.Second)
	n.save(n.ada, n.root, "meanwhile")
	w.must(n.grant(n.owner, host, n.root, authority.Read))
	w.run(time.Second)
	host.stalled = false
	w.run(10 * time.Second)
	if got := list(); got != 1 {
		t.Errorf("it lists the document %d times", got)
	}
}

// Each end's start of a comparison goes unanswered, as when it comes before the other end is
// ready for it. Both then wait, while colleagues keep writing.
func TestAnUnansweredComparisonIsRepeatedThoughWritesKeepComing(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.ada.node.Commit()
	n.ada.crash()
	missed := n.save(n.ben, n.root, "missed")
	w.run(time.Second)

	w.net.withhold = func(_ *end, frame []byte) bool {
		_, ok := decoded[*protocol.Compare](frame)
		return ok
	}
	n.ada.start()
	w.run(2 * time.Second)
	w.net.withhold = nil
	for i := range 10 {
		n.save(n.ben, n.root, fmt.Sprint("live", i))
		w.run(time.Second)
	}
	if !missed.reaches(n.ada)() {
		t.Error("the missed write has not come")
	}
}
