package sim

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// playThinning adds to a schedule a story that is typed, thinned and erased from. Peers with an archive and without must agree about it.
func playThinning(t *testing.T, seed uint64) {
	t.Helper()
	r := newSchedule(t, seed, int(seed%3/2), pace(seed/2%2))
	if seed%5 == 0 {
		r.people[len(r.people)-1].setBudget(400_000)
	}
	story := &typedStory{schedule: r, saves: map[item.ID]*write{}}
	for range 12_000 {
		story.text = append(story.text, byte(r.w.rand.Uint32()))
	}
	r.alsoAct = story.act
	r.play()
	for end := r.w.now.Add(time.Minute); story.disagreement() != ""; r.w.run(5 * time.Second) {
		if r.w.now.After(end) {
			t.Fatal(story.disagreement())
		}
	}
}

// typedStory is not among a schedule's writes, since any of its saves may go.
type typedStory struct {
	*schedule
	text     []byte
	resource item.ResourceID
	saves    map[item.ID]*write
}

func (y *typedStory) act() {
	w, in := y.w, vault.Scope{Space: y.id, ID: y.root}
	actor := pick(w, append(y.people[:3:3], y.owner))
	if !actor.running() {
		return
	}
	defer actor.settle()
	history := actor.node.Reader.History(y.id, y.resource)
	switch n := w.rand.IntN(20); {
	case n < 5:
		for range 2 + w.rand.IntN(10) {
			y.text[len(y.text)-1-w.rand.IntN(20)]++
			save := vault.Write{Path: "typed", Resource: y.resource, Edits: []byte{1}}
			if doc, found := actor.node.Reader.Document(y.id, y.resource); found {
				save.Parents = doc.Heads
			}
			if entry, err := actor.vault.Put(w.t.Context(), in, save, bytes.NewReader(y.text)); err == nil {
				y.resource, y.saves[entry.Version] = entry.Resource, &write{entry: entry, content: slices.Clone(y.text)}
			}
		}
	case len(history) == 0:
	case n < 13:
		policy := vault.Retention{Now: w.now.Add(2 * time.Hour), KeepFor: time.Duration(n/12) * time.Hour}
		if thinned, _, _ := actor.vault.Thin(w.t.Context(), in, y.resource, policy); thinned > 0 {
			w.logf("%s thins %d saves", actor, thinned)
		}
	case n < 14 && len(history) > 1:
		_, _ = actor.vault.EraseVersions(w.t.Context(), in, y.resource, []item.ID{pick(w, history).ID})
	}
}

// disagreement describes how a peer's view of the story differs from the owner's, or a version that it cannot read without a reason.
func (y *typedStory) disagreement() string {
	describe := func(p *peer) (said string) {
		for _, r := range p.node.Reader.History(y.id, y.resource) {
			said += fmt.Sprintf("%.6s%.6s/%t/%t ", r.ID, r.Parents, r.Support != replicate.Supported, p.node.Eraser.InDoubt(y.id, r.ID))
		}
		return said
	}
	for _, p := range y.w.peers {
		level := y.owner.graphs[y.id].DeviceLevel(p.id, y.root)
		if level == authority.None {
			continue
		} else if got, want := describe(p), describe(y.owner); got != want {
			return fmt.Sprintf("%s has\n%s\nand the owner\n%s", p, got, want)
		}
		for _, r := range p.node.Reader.History(y.id, y.resource) {
			if level < authority.Read || p.budget > 0 {
				break
			}
			if err := y.saves[r.ID].readBy(p); err != nil && (!errors.Is(err, replicate.ErrContentGone) || !p.node.Eraser.InDoubt(y.id, r.ID)) {
				return fmt.Sprintf("%s cannot read %.6s: %v", p, r.ID, err)
			}
		}
	}
	return ""
}

// spellsOf has ann type so many spells into the chronicle's space, and thin each. It returns the last save of each, and the first of all.
func (c *chronicle) spellsOf(y *typist, spells int) (ends []*write, thinned *write) {
	for range spells {
		y.types(3)
		thinned = cmp.Or(thinned, y.last)
		y.types(9)
		c.w.run(11 * time.Minute)
		if c.thin(c.ann, y.last) == 0 {
			c.w.t.Fatal("nothing was thinned")
		}
		ends = append(ends, y.last)
	}
	c.w.run(time.Minute)
	return ends, thinned
}

func (p *peer) inMemory() int { return p.node.Stats().Items - p.archived() }

func (c *chronicle) mustKeepInMemory(most int, peers ...*peer) {
	c.w.t.Helper()
	for _, p := range peers {
		if p.inMemory() > most {
			c.w.t.Fatalf("%s has %d items in memory, and %d archived", p, p.inMemory(), p.archived())
		}
	}
}

// follow makes a story the one that mustAgree asks about.
func (c *chronicle) follow(y *typist) { c.saves = []*write{y.last} }

func TestThinnedHistoryLeavesMemoryAndIsNotReadAtAStart(t *testing.T) {
	slow.Test(t)
	c := newChronicle(t)
	y := c.newStory(c.ann, 800)
	c.follow(y)
	most := c.host.inMemory() + 8
	ends, thinned := c.spellsOf(y, 12)
	c.mustKeepInMemory(most, c.host, c.ann, c.bert)
	before := c.statusOf(c.host).Bytes

	reads := 0
	c.host.node.Commit()
	c.host.onOpen = func() { reads++ }
	c.host.restart()
	if c.host.onOpen = nil; reads > 12 || c.statusOf(c.host).Bytes != before {
		t.Errorf("a start read the store %d times, and found %d bytes of %d", reads, c.statusOf(c.host).Bytes, before)
	}
	c.restartAll()
	c.mustKeepInMemory(most, c.host, c.ann, c.bert)
	c.mustAgree(c.host, c.ann, c.bert)
	c.mustKeep(ends...)
	if fate, ancestor := c.bert.node.Eraser.Fate(c.id, c.root, y.last.entry.Resource, thinned.entry.Version); fate != replicate.Thinned || ancestor != c.saves[0].entry.Version {
		t.Errorf("a thinned save has the fate %d, and the ancestor %.6s", fate, ancestor)
	}
	c.newcomerReads(ends...)
}

func TestAnArchivedThinningStillRefusesItsSaves(t *testing.T) {
	slow.Test(t)
	for _, loseArchive := range []bool{false, true} {
		c := newChronicle(t)
		y := c.newStory(c.ann, 800)
		c.follow(y)
		y.types(5)
		old := y.last
		it, payload, err := c.ann.node.Reader.Load(c.id, old.entry.Version)
		c.w.must(err)
		c.w.net.split(c.bert)
		apart := (&typist{c.desk, c.bert, old}).save(append([]byte("A new opening.\n"), old.content...))
		c.bert.node.Commit()
		c.bert.crash()
		ends, _ := c.spellsOf(y, 3)
		if loseArchive {
			c.w.must(os.Remove(filepath.Join(c.host.archiveDir, "archive.db")))
		}
		c.sleepForMonths(c.bert)
		c.owner.start()
		c.admin.start()
		c.ann.start()
		if err := c.host.node.Import(it, payload); !errors.Is(err, replicate.ErrErased) {
			t.Errorf("a thinned save was offered again: %v", err)
		}
		c.w.run(time.Hour)
		c.converge(time.Minute)
		for _, p := range []*peer{c.host, c.ann, c.bert} {
			if p.has(c.id, old.entry.Version) {
				t.Errorf("%s has a thinned save", p)
			}
		}
		c.mustAgree(c.host, c.ann, c.bert)
		c.mustKeep(append(ends, apart)...)
	}
}

func TestAnErasureRecallsOnlyWhatCameAfterItsTargetAndThatInPages(t *testing.T) {
	for _, at := range []int{chronicleLength - 6, 2} {
		c := newChronicle(t)
		settled := c.host.inMemory()
		least, last, step := c.host.archived(), c.host.archived(), 0
		x := c.erase(c.admin, c.saves[at], false)
		c.w.within(5*time.Second, "the erasure is confirmed", func() bool {
			now := c.host.archived()
			least, last, step = min(least, now), now, max(step, last-now)
			return x.isConfirmed()
		})
		if least != at || step > 3*c.host.archiveBatch {
			t.Errorf("for version %d it kept %d archived, and recalled %d at once", at, least, step)
		}
		c.w.run(time.Minute)
		c.restartAll()
		c.mustKeepInMemory(settled+12, c.host, c.bert)
		c.mustAgree(c.host, c.ann, c.bert)
		c.mustKeep(slices.Delete(slices.Clone(c.saves), at, at+1)...)
	}
}

func TestErasingTheCurrentVersionUncoversAnArchivedOne(t *testing.T) {
	c := newChronicle(t)
	for i := chronicleLength - 1; i > chronicleLength-6; i-- {
		c.w.within(5*time.Second, "the erasure is confirmed", c.erase(c.admin, c.saves[i], false).isConfirmed)
		c.w.run(time.Minute)
		if !c.saves[i-1].currentOn(c.host) || !c.saves[i-1].currentOn(c.bert) {
			t.Fatalf("version %d is not current", i-1)
		}
		c.mustAgree(c.host, c.ann, c.bert)
	}
}

func TestAnAdminBacksArchivedThinningsOnceTheirSignerAndHostAreGone(t *testing.T) {
	c := newChronicle(t)
	c.owner.node.Commit()
	c.owner.giveArchive()
	c.owner.archiveBatch = 1
	c.owner.restart()
	y := c.newStory(c.ann, 800)
	y.types(5)
	old := y.last
	c.bert.node.Commit()
	c.bert.crash()
	ends, _ := c.spellsOf(y, 2)
	c.bert.start()
	c.w.net.split(c.bert)
	c.w.must(c.remove(c.owner, c.ann, c.root))
	c.w.run(time.Minute)
	c.ann.crash()
	c.ann = c.owner // The one who is left to read.
	c.replaceHostAndAdmin()
	c.converge(2 * time.Minute)
	if c.bert.has(c.id, old.entry.Version) {
		t.Error("a device that was away keeps a thinned save")
	}
	c.mustKeep(ends...)
}

func TestAnArchivedThinningThatOnlyRemovedPeersBackLapses(t *testing.T) {
	c := newChronicle(t)
	y := c.newStory(c.ann, 800)
	c.follow(y)
	y.types(12)
	saves := c.owner.node.Reader.History(c.id, y.last.entry.Resource)
	c.w.run(2 * time.Hour)
	c.w.net.split(c.host, c.admin, c.bert)
	settled := c.bert.inMemory()
	c.thin(c.admin, y.last)
	for range 8 {
		c.save(c.bert, c.root, "another")
	}
	c.w.run(time.Minute)
	c.mustKeepInMemory(settled+3, c.bert)
	if c.bert.has(c.id, saves[3].ID) {
		t.Fatal("the save was not thinned")
	}
	c.replaceHostAndAdmin()
	c.converge(2 * time.Minute)
	c.restartAll()
	c.mustAgree(c.bert)
	if !c.bert.has(c.id, saves[3].ID) {
		t.Error("the device goes on without a save that all others have")
	}
}
