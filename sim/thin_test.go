package sim

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

var typingHours = flag.Int("typing-hours", 1, "how long TestTypingIsThinned types")

// typist saves a story as the editor does.
type typist struct {
	*desk
	by   *peer
	last *write
}

func (d *desk) newStory(by *peer, sentences int) *typist {
	var text []byte
	for i := range sentences {
		text = fmt.Appendf(text, "Sentence %d says %x.\n", i, d.w.rand.Uint64())
	}
	first, err := d.tryPut(by, d.root, "story.md", text)
	d.w.must(err)
	d.converge(5 * time.Second)
	return &typist{d, by, first}
}

func (y *typist) save(text []byte) *write {
	entry, err := y.by.vault.Put(y.w.t.Context(), y.last.entry.Scope, vault.Write{Path: "story.md", Edits: make([]byte, 100)}, bytes.NewReader(text))
	y.w.must(err)
	y.by.settle()
	y.last = &write{author: y.by, entry: entry, content: text}
	return y.last
}

// types changes a letter of the last sentence every 300 ms.
func (y *typist) types(saves int) {
	for i := range saves {
		text := slices.Clone(y.last.content)
		text[len(text)-3-i%8] = byte('a' + y.w.rand.IntN(26))
		y.save(text)
		y.w.run(300 * time.Millisecond)
	}
}

func (d *desk) thin(by *peer, of *write) int {
	d.w.t.Helper()
	thinned, _, err := by.vault.Thin(d.w.t.Context(), of.entry.Scope, of.entry.Resource, vault.Retention{Now: d.w.now})
	d.w.must(err)
	by.settle()
	d.w.run(2 * time.Second)
	return thinned
}

func TestTypingIsThinned(t *testing.T) {
	slow.Test(t)
	d := newDesk(t, 1)
	y := d.newStory(d.ann, 800)
	var ends []*write
	saves := 0
	for range 2 * *typingHours { // A spell of 20 minutes in each half hour, with a sweep every five.
		for range 4 {
			y.types(1000)
			saves += 1000
			d.thin(d.ann, y.last)
		}
		ends = append(ends, y.last)
		for range 2 {
			d.w.run(5*time.Minute + time.Second)
			d.thin(d.ann, y.last)
		}
	}
	d.converge(10 * time.Second)
	d.restartAll()
	if left := len(d.bert.node.Reader.History(d.id, y.last.entry.Resource)); left != len(ends)+1 {
		t.Errorf("%d versions are left of %d spells", left, len(ends))
	}
	d.mustKeep(ends...)
	for _, p := range []*peer{d.ann, d.bert, d.hosts[0]} {
		t.Logf("%s has %d bytes on disk after %d saves", p, p.disk.Used(), saves)
		if limit := int64(*typingHours)*5_000_000/8 + 500_000; p.disk.Used() > limit {
			t.Errorf("that is over %d", limit)
		}
	}
	if st, _ := d.ann.node.SpaceStatus(d.id); st.Unreplicated > 0 {
		t.Errorf("after a restart, %d writes are not known to be replicated", st.Unreplicated)
	}
	d.newcomerReads(ends...)
}

func TestAnotherWritersSaveNeverMakesASaveSuperseded(t *testing.T) {
	slow.Test(t)
	d := newDesk(t, 3)
	y := d.newStory(d.ann, 100)
	y.types(20)
	honest := y.last
	y.by = d.bert
	y.save([]byte("Nothing is left of it.\n"))
	y.types(20)
	d.w.run(2 * time.Hour)
	if thinned := d.thin(d.ann, honest); thinned != 0 {
		t.Fatalf("a writer thinned %d saves that a colleague has built on", thinned)
	}
	if thinned := d.thin(d.admin, honest); thinned != 19+20 {
		t.Fatalf("an admin thinned %d saves", thinned)
	}
	d.converge(5 * time.Second)
	d.mustKeep(honest, y.last)
}

func TestWorkOnAThinnedSaveIsMergedMonthsLater(t *testing.T) {
	d := newDesk(t, 3)
	y := d.newStory(d.ann, 800)
	y.types(20)
	d.w.net.split(d.bert)
	apart := (&typist{d, d.bert, y.last}).save(append([]byte("A new opening.\n"), y.last.content...))
	d.bert.node.Commit()
	d.bert.crash()
	y.types(20)
	d.w.run(11 * time.Minute)
	if d.thin(d.ann, y.last); d.hosts[0].has(d.id, apart.entry.Parents[0]) {
		t.Fatal("the save that the work builds on was not thinned")
	}
	for _, p := range d.w.peers {
		if p.node != nil {
			p.node.Commit()
			p.crash()
		}
	}
	d.w.run(90 * 24 * time.Hour)
	d.w.net.heal()
	for _, p := range d.w.peers {
		p.start()
	}
	d.w.within(30*time.Second, "both sides have met", func() bool { return apart.isSaved() && y.last.reaches(d.bert)() })
	in, resource := apart.entry.Scope, apart.entry.Resource
	d.w.must(resolve.Settler{Node: d.bert.node, Vault: d.bert.vault, Device: d.bert.id}.Merge(t.Context(), in, resource))
	d.bert.settle()
	d.converge(60 * time.Second)
	merged, err := d.ann.vault.Stat(in, resource, item.ID{})
	d.w.must(err)
	d.mustKeep(apart, &write{entry: merged, content: append([]byte("A new opening.\n"), y.last.content...)})
	if len(merged.Heads) != 1 {
		t.Fatal("the two sides were not merged")
	}
}

func TestAVersionIsThinnedOnlyOnceWhatReplacesItIsSaved(t *testing.T) {
	d := newDesk(t, 3)
	y := d.newStory(d.owner, 3)
	first := y.last
	d.owner.uplink.rate = mbit(2)
	long := make([]byte, 1_000_000)
	for i := range long {
		long[i] = byte(d.w.rand.IntN(256))
	}
	y.save(long)
	expire := func() (thinned int, more bool) {
		policy := vault.Retention{Now: d.w.now.Add(48 * time.Hour), KeepFor: 24 * time.Hour}
		thinned, more, err := d.owner.vault.Thin(t.Context(), first.entry.Scope, first.entry.Resource, policy)
		d.w.must(err)
		d.owner.settle()
		d.w.run(time.Second)
		return thinned, more
	}
	if _, more := expire(); y.last.isSaved() {
		t.Fatal("the upload should still be under way")
	} else if !d.hosts[0].has(d.id, first.entry.Version) || !more {
		t.Fatal("the only saved version should stay, and be looked at again")
	}
	d.w.within(30*time.Second, "the new version is saved", y.last.isSaved)
	if thinned, _ := expire(); thinned != 1 {
		t.Fatalf("%d versions were thinned once the new one was saved", thinned)
	}
	d.mustKeep(y.last)
}

func TestThinningNeverStopsAndLeavesRoomForAPersonsErasure(t *testing.T) {
	slow.Test(t)
	d := newDesk(t, 3)
	for _, p := range append([]*peer{d.owner}, d.hosts...) {
		p.overhead = 16 << 10
		p.restart()
	}
	y := d.newStory(d.owner, 3)
	in, resource := y.last.entry.Scope, y.last.entry.Resource
	var err error
	rounds := 0
	for ; err == nil && rounds < 40; rounds++ {
		y.types(30)
		d.converge(time.Minute)
		_, _, err = d.owner.vault.Thin(t.Context(), in, resource, vault.Retention{Now: d.w.now.Add(time.Hour)})
		d.owner.settle()
	}
	if err != nil { // Those rounds take over twice the allowance.
		t.Fatalf("after %d rounds, thinning ended with: %v", rounds, err)
	}
	y.types(30)
	d.converge(time.Minute)
	d.mustKeep(y.last)
	for _, h := range d.hosts {
		st, _ := h.node.SpaceStatus(d.id)
		h.node.SetQuota(0, st.Bytes)
	}

	// Listing 30 versions takes as much room as a round of thinning.
	log, err := d.owner.vault.Log(in, resource)
	d.w.must(err)
	var doomed []item.ID
	for _, r := range log[len(log)-30:] {
		doomed = append(doomed, r.Version)
	}
	_, err = d.owner.vault.EraseVersions(t.Context(), in, resource, doomed)
	d.w.must(err)
	d.owner.settle()
	d.w.within(time.Minute, "the hosts carry the erasure out", func() bool {
		return !slices.ContainsFunc(d.hosts, func(h *peer) bool { return h.has(d.id, y.last.entry.Version) })
	})
}
