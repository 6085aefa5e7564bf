package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

// report is a document of which a test chooses every chunk.
type report struct {
	*space
	chunks int
	// versions are its versions, in order. Each keeps all the chunks of those before it.
	versions []item.ID
}

// add appends chunks of some sizes.
func (r *report) add(by *peer, sizes ...int) {
	r.w.t.Helper()
	defer by.settle()
	var chunks []vault.Chunk
	for i := range r.chunks {
		chunks = append(chunks, vault.Chunk{Keep: true, Index: i})
	}
	for _, size := range sizes {
		chunks = append(chunks, vault.Chunk{Data: make([]byte, size)})
	}
	entry, err := by.vault.Commit(r.w.t.Context(), vault.Scope{Space: r.id, ID: r.root}, vault.Write{Path: "report"}, chunks)
	r.w.must(err)
	r.chunks, r.versions = len(chunks), append(r.versions, entry.Version)
}

// wholeOn reports whether some peers have been told of every chunk, with no read to prompt them.
func wholeOn(versions []item.ID, peers ...*peer) func() bool {
	return func() bool {
		return !slices.ContainsFunc(peers, func(p *peer) bool {
			return slices.ContainsFunc(versions, func(id item.ID) bool { return !p.announced[id] })
		})
	}
}

// importPhotos writes some megabytes in documents of their own.
func (s *space) importPhotos(by *peer, megabytes int) (photos []item.ID) {
	for i := range 10 * megabytes {
		photos = append(photos, s.writeSized(by, fmt.Sprint("photo", i), 100_000).entry.Version)
		s.w.run(20 * time.Millisecond)
	}
	return photos
}

// timed is within, and logs how long it took.
func (w *world) timed(limit time.Duration, what string, done func() bool) {
	w.t.Helper()
	start := w.now
	w.within(limit, what, done)
	w.t.Logf("%s after %v", what, w.now.Sub(start).Round(time.Millisecond))
}

func TestAnEditBringsWhatItKeepsAheadOfAJoin(t *testing.T) {
	slow.Test(t)
	for name, sizes := range map[string][]int{"in parts": slices.Repeat([]int{60_000}, 5), "under pages": slices.Repeat([]int{6_000}, 50)} {
		t.Run(name, func(t *testing.T) {
			w, n := newNewsroom(t, 3)
			r := &report{space: n.space}
			r.add(n.ada, sizes...)
			r.add(n.ada, sizes...)
			r.add(n.ada, 2000)
			photos := n.importPhotos(n.ben, 40)
			w.run(5 * time.Second)
			joiner := w.person("joiner")
			joiner.downlink.rate = mbit(20)
			w.must(n.grant(n.owner, joiner, n.root, authority.Read))
			w.run(3 * time.Second)
			r.add(n.ada, 2000)
			w.timed(1500*time.Millisecond, "the whole report is on the joiner", wholeOn(r.versions, joiner))
			if wholeOn(photos, joiner)() {
				t.Error("the join was over, so the test shows nothing")
			}
		})
	}
}

// healed is a space on real links with a side that has missed 10 MB, and is in reach again.
type healed struct {
	*story
	report *report
	author *peer
	behind []*peer
	photos []item.ID
}

// heal has the report get sixty versions before the photos. It returns once the readers behind have begun to hear of them.
func heal(t *testing.T, relays int) (*world, healed) {
	t.Helper()
	w := newWorld(t, 1)
	w.noArchives = true
	_, s := tellStory(w, 3, 8+8*relays, relays)
	s.capLinks(mbit(93))
	h := healed{story: s, report: &report{space: s.space}, author: s.readers[0], behind: s.readers[2:]}
	for _, p := range h.behind {
		p.uplink.rate, p.downlink.rate = mbit(10), mbit(20)
	}
	w.net.split(slices.Concat(s.hosts[:1], s.relays, h.behind)...)
	w.run(8 * time.Second)
	for range 60 {
		h.report.add(h.author, 2000)
		w.run(20 * time.Millisecond)
	}
	h.photos = s.importPhotos(s.readers[1], 10)
	w.run(2 * time.Second)
	for range 10 {
		s.writeSized(h.behind[0], "live", 50_000)
		w.run(200 * time.Millisecond)
	}
	w.net.heal()
	w.within(20*time.Second, "the backlog has begun to cross", func() bool {
		return slices.ContainsFunc(h.photos, func(id item.ID) bool { return s.hosts[0].stored[id] != 0 })
	})
	return w, h
}

// limit is how long a write may take. Where there are relays, the author's host has yet to reach the readers' host, and ten readers share each uplink.
func (h healed) limit() time.Duration {
	if len(h.relays) > 0 {
		return 3 * time.Second
	}
	return time.Second
}

func inAHeal(t *testing.T, test func(*world, healed)) {
	t.Helper()
	slow.Test(t)
	for _, relays := range []int{0, 3} {
		t.Run(fmt.Sprint(relays, " relays"), func(t *testing.T) {
			w, h := heal(t, relays)
			if test(w, h); wholeOn(h.photos, h.behind...)() {
				t.Error("the heal was over, so the test shows nothing")
			}
			w.timed(time.Minute, "the backlog has come", wholeOn(h.photos, h.behind...))
		})
	}
}

func TestAnEditOnSixtyMissedVersionsGoesAheadOfAHeal(t *testing.T) {
	inAHeal(t, func(w *world, h healed) {
		h.report.add(h.author, 2000)
		w.timed(h.limit(), "the whole report is on every reader", wholeOn(h.report.versions, h.behind...))
	})
}

func TestANewDocumentWithPartsGoesAheadOfAHeal(t *testing.T) {
	inAHeal(t, func(w *world, h healed) {
		scan := h.writeSized(h.author, "scan", 400_000)
		w.timed(h.limit(), "the document is on every reader", wholeOn([]item.ID{scan.entry.Version}, h.behind...))
	})
}

func TestHistoryComesNewestFirst(t *testing.T) {
	w, n := newNewsroom(t, 1)
	var history []item.ID
	for i := range 40 {
		history = append(history, n.writeSized(n.ada, fmt.Sprint("story", i%2), 50_000).entry.Version)
	}
	w.run(3 * time.Second)
	joiner := w.person("joiner")
	joiner.downlink.rate = mbit(5)
	w.must(n.grant(n.owner, joiner, n.root, authority.Read))
	w.within(5*time.Second, "the ten newest versions have come", wholeOn(history[30:], joiner))
	if slices.ContainsFunc(history[:20], func(id item.ID) bool { return joiner.announced[id] }) {
		t.Error("one of the twenty oldest came before them")
	}
}

func TestAnEditFollowsThousandsOfGrantsAsFastAsTheyCanCross(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	n.ben.downlink.rate = mbit(50)
	size := n.missGrants(n.ben, 6000)
	n.ben.start()
	edit := n.write(n.ada, n.root, "story")
	crossing := time.Duration(float64(size) / mbit(50) * float64(time.Second))
	w.timed(500*time.Millisecond+crossing, "the edit is readable", wholeOn([]item.ID{edit.entry.Version}, n.ben))
}

func TestAFirstDocumentComesAheadOfABacklog(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 3)
	n.ben.node.Commit()
	n.ben.crash()
	photos := n.importPhotos(n.ada, 10)
	w.run(3 * time.Second)
	joiner := w.person("joiner")
	joiner.downlink.rate, n.ben.downlink.rate = mbit(20), mbit(20)
	n.ben.start()
	w.timed(time.Second, "the newest is on a device that has reconnected", wholeOn(photos[len(photos)-1:], n.ben))
	w.must(n.grant(n.owner, joiner, n.root, authority.Read))
	w.timed(time.Second, "the newest is on a joiner", wholeOn(photos[len(photos)-1:], joiner))
}
