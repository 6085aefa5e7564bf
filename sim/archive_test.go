package sim

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	index "harborline/internal/sync/archive"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

func (p *peer) giveArchive() {
	p.archiveDir = p.w.t.TempDir()
	file := index.New(p.archiveDir, nil)
	p.archive, file.NoSync = file, true
	p.w.t.Cleanup(func() { _ = file.Close() })
}

func (p *peer) noteMustRestart() {
	if p.mustRestart = true; !p.mayRestart {
		p.w.t.Errorf("%s cannot read its archive", p.name)
	}
}

func (p *peer) archived() int { return p.node.Stats().Archived }

// chronicle is a desk whose peers all have archives, but for the owner, and a story that ann has saved many times.
type chronicle struct {
	*desk
	host  *peer
	saves []*write
}

const chronicleLength = 40

func newChronicle(t *testing.T) *chronicle {
	c := &chronicle{desk: newDesk(t, 1)}
	c.host = c.hosts[0]
	for _, p := range c.w.peers {
		p.node.Commit()
		if p.archive, p.archiveBatch = nil, 4; p != c.owner {
			p.giveArchive()
		}
		p.restart()
	}
	c.converge(10 * time.Second)
	for range chronicleLength {
		c.saves = append(c.saves, c.save(c.ann, c.root, "story"))
	}
	c.converge(10 * time.Second)
	c.w.run(5 * time.Second)
	c.mustHaveArchived(c.host, c.ann, c.bert)
	return c
}

func (c *chronicle) mustHaveArchived(peers ...*peer) {
	c.w.t.Helper()
	for _, p := range peers {
		if n := p.archived(); n < chronicleLength-5 {
			c.w.t.Fatalf("%s has archived %d of %d versions", p, n, chronicleLength)
		}
	}
}

// mustAgree compares what some peers say of the story with what the owner does, which has it all in memory.
func (c *chronicle) mustAgree(peers ...*peer) {
	c.w.t.Helper()
	resource := c.saves[0].entry.Resource
	describe := func(p *peer) (said []string) {
		doc, _ := p.node.Reader.Document(c.id, resource)
		history := p.node.Reader.History(c.id, resource)
		said = append(said, fmt.Sprint(doc, history))
		for _, r := range history {
			page, err := p.node.Reader.HistoryBefore(c.id, resource, r.ID, 7)
			said = append(said, fmt.Sprint(page, err, p.node.Reader.Revisions(c.id, resource, r.ID)))
		}
		return said
	}
	for _, p := range peers {
		if got, want := describe(p), describe(c.owner); !reflect.DeepEqual(got, want) {
			c.w.t.Fatalf("%s says\n%s\nand not\n%s", p, got[0], want[0])
		}
	}
}

func TestArchivedHistoryReadsAsBeforeAndStaysOnDiskOverARestart(t *testing.T) {
	c := newChronicle(t)
	c.edited(c.bert, c.saves[3]) // A branch from far back.
	c.converge(10 * time.Second)
	before, stats := c.statusOf(c.host), c.host.node.Stats()
	c.restartAll()
	if now := c.host.node.Stats(); c.statusOf(c.host).Bytes != before.Bytes || now.Items != stats.Items {
		t.Errorf("it had %d items of %d bytes, and has %d of %d", stats.Items, before.Bytes, now.Items, c.statusOf(c.host).Bytes)
	}
	c.mustHaveArchived(c.host, c.ann, c.bert)
	c.mustAgree(c.host, c.ann, c.bert)
	c.newcomerReads(c.saves...)
}

func (c *chronicle) statusOf(p *peer) replicate.SpaceStatus {
	st, _ := p.node.SpaceStatus(c.id)
	return st
}

func TestFetchingAnOldBlobByHashReadsOnlyItsItem(t *testing.T) {
	c := newChronicle(t)
	c.host.node.Commit()
	c.host.restart()
	c.converge(10 * time.Second)
	c.w.within(10*time.Second, "the host has heard from the admins", c.counts(c.host))
	member, reads := impersonate(c.owner, c.host, c.id), 0
	c.host.onOpen = func() { reads++ }
	old := c.saves[2]
	for _, resource := range []item.ResourceID{{}, old.entry.Resource} {
		if got := member.answers(0, &protocol.Fetch{Resource: resource, Blob: old.entry.Blobs[0]}); len(got) < len(old.content) {
			t.Errorf("it was not found under %.6s", resource)
		}
	}
	if got := member.answers(0, &protocol.Fetch{Resource: item.ResourceID{1}, Blob: old.entry.Blobs[0]}); len(got) >= len(old.content) {
		t.Error("it was found under another document")
	}
	if reads > 12 {
		t.Errorf("the store was read %d times", reads)
	}
}

func TestRemovingAWriterLeavesHerVouchedHistoryOnDisk(t *testing.T) {
	c := newChronicle(t)
	c.w.must(c.remove(c.owner, c.ann, c.root))
	c.converge(30 * time.Second)
	c.w.run(30 * time.Second)
	c.mustHaveArchived(c.host, c.bert)
	c.mustAgree(c.host, c.bert)
	c.ann.restart()
	if stats := c.ann.node.Stats(); stats.Items > 0 || stats.Archived > 0 {
		t.Errorf("she keeps %d items, and %d in her archive", stats.Items, stats.Archived)
	}
	c.w.must(c.grant(c.owner, c.ann, c.root, authority.Read))
	c.converge(30 * time.Second)
	c.mustAgree(c.ann)
}

func TestErasingAnArchivedVersionTakesItOutOfTheArchive(t *testing.T) {
	c := newChronicle(t)
	gone := c.saves[5]
	traces := c.traces(gone, c.saves[chronicleLength-1])
	c.w.within(5*time.Second, "the erasure is confirmed", c.erase(c.admin, gone, false).isConfirmed)
	c.converge(10 * time.Second)
	c.mustBeGone(traces)
	for _, p := range []*peer{c.host, c.ann, c.bert} {
		for _, id := range [][32]byte{gone.entry.Version, gone.entry.Blobs[0]} {
			if places, err := p.archive.Find(id); len(places) > 0 || err != nil || p.archive.Unscrubbed() {
				t.Errorf("%s has it at %v: %v", p, places, err)
			}
		}
	}
	c.restartAll()
	c.mustAgree(c.host, c.ann, c.bert)
	c.mustKeep(slices.Delete(slices.Clone(c.saves), 5, 6)...)
}

func TestADocumentCanBeRecalledWhileItIsBeingArchived(t *testing.T) {
	c := newChronicle(t)
	recalls := 0
	c.host.onOpen = func() { // The archiver reads each item, without the lock, just before it writes.
		if recalls++; recalls%5 == 0 {
			_, _ = c.host.node.Eraser.Outline(c.id, c.saves[0].entry.Resource, []item.ID{pick(c.w, c.saves).entry.Version})
		}
	}
	for range 30 {
		c.saves = append(c.saves, c.save(c.ann, c.root, "story"))
		c.converge(10 * time.Second)
		c.mustAgree(c.host)
	}
	c.host.onOpen = nil
	c.restartAll()
	c.mustAgree(c.host)
	c.newcomerReads(c.saves...)
}

func TestALostOrDamagedArchiveIsMadeAgain(t *testing.T) {
	for name, harm := range map[string]func(path string) error{
		"deleted": os.Remove,
		"zeroed":  zeroPages,
	} {
		c := newChronicle(t)
		c.host.node.Commit()
		c.w.must(harm(filepath.Join(c.host.archiveDir, "archive.db")))
		c.host.mayRestart = true
		_, err := c.host.node.Reader.HistoryBefore(c.id, c.saves[0].entry.Resource, item.ID{}, 100)
		if damaged := name == "zeroed"; c.host.mustRestart != damaged || (err != nil) != damaged {
			t.Errorf("%s: it asks for a restart: %v, and answers %v", name, c.host.mustRestart, err)
		}
		c.host.restart()
		c.converge(10 * time.Second)
		c.w.run(5 * time.Second)
		c.mustHaveArchived(c.host)
		c.mustAgree(c.host)
	}
}

// zeroPages overwrites all but the start of a file, in place.
func zeroPages(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err == nil {
		start := 2 * int64(os.Getpagesize())
		_, err = f.WriteAt(make([]byte, info.Size()-start), start)
	}
	return err
}

func TestAnArchiveThatCannotBeWrittenHoldsUpNoErasure(t *testing.T) {
	c := newChronicle(t)
	c.bert.node.Commit()
	c.bert.giveArchive()
	c.w.must(os.Remove(c.bert.archiveDir)) // So the file cannot be made, as on a full disk.
	c.bert.restart()
	c.converge(10 * time.Second)
	traces := c.traces(c.saves[5], c.saves[chronicleLength-1])
	c.erase(c.admin, c.saves[5], false)
	c.w.run(20 * time.Second)
	c.mustBeGone(traces)
	c.mustAgree(c.bert)
}

func TestThinningReadsOnlyTheEndOfALongHistory(t *testing.T) {
	slow.Test(t)
	d := newDesk(t, 1)
	y := d.newStory(d.ann, 10)
	untyped := func(count int) {
		for range count {
			var err error
			y.last, err = d.tryPut(d.ann, d.root, "story.md", y.last.content)
			d.w.must(err)
		}
		d.w.run(time.Hour)
	}
	thin := func(settled int) (thinned, reads int) {
		d.ann.onOpen = func() { reads++ }
		defer func() { d.ann.onOpen = nil }()
		thinned, _, err := d.ann.vault.Thin(t.Context(), y.last.entry.Scope, y.last.entry.Resource, vault.Retention{Now: d.w.now, Settled: settled})
		d.w.must(err)
		return thinned, reads
	}
	untyped(300)
	if _, reads := thin(0); reads > 100 {
		t.Errorf("it read the store %d times", reads)
	}
	y.types(150)
	untyped(100)
	if thinned, _ := thin(301); thinned != 149 {
		t.Errorf("it thinned %d saves of 150", thinned)
	}
}
