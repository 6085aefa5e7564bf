package sim

import (
	"errors"
	"testing"
	"time"

	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/tools/slow"
)

// startsWithoutArchive has the host read its store with no archive and do nothing more, and then start again.
// It fails unless most of the items had left memory by the end of that reading.
func (c *chronicle) startsWithoutArchive() {
	c.w.t.Helper()
	p := c.host
	p.node.Commit()
	bytes := c.statusOf(p).Bytes
	p.crash()
	c.w.must(p.archive.Discard())
	log, err := store.Open(machine{p.disk, p}, "store")
	c.w.must(err)
	node, err := replicate.Open(replicate.Config{Device: p.device, Store: log, Community: true, Archive: p.archive, ArchiveBatch: 1, Now: p.clock})
	c.w.must(errors.Join(err, log.Close()))
	if stats := node.Stats(); stats.Archived < stats.Items/2 {
		c.w.t.Errorf("it read %d items, and had archived %d", stats.Items, stats.Archived)
	}
	p.start()
	if now := c.statusOf(p).Bytes; now != bytes {
		c.w.t.Errorf("it had %d bytes, and has %d", bytes, now)
	}
	c.converge(10 * time.Second)
	c.mustAgree(p)
}

func TestAStartArchivesHistoryWhileItReadsIt(t *testing.T) {
	c := newChronicle(t)
	for range 4 * chronicleLength {
		c.saves = append(c.saves, c.save(c.ann, c.root, "story"))
	}
	c.converge(10 * time.Second)
	c.startsWithoutArchive()
	c.newcomerReads(c.saves...)
}

func TestAStartArchivesThinningsWhileItReadsThem(t *testing.T) {
	slow.Test(t)
	c := newChronicle(t)
	y := c.newStory(c.ann, 800)
	c.follow(y)
	ends, _ := c.spellsOf(y, 40)
	c.startsWithoutArchive()
	c.newcomerReads(ends...)
}

func TestAStartThatArchivesKeepsLateEditsSetAside(t *testing.T) {
	c := newChronicle(t)
	c.w.net.split(c.bert)
	c.w.must(c.remove(c.owner, c.bert, c.root))
	c.w.run(2 * time.Minute)
	const late = 5
	for range late {
		c.write(c.bert, c.root, "story")
	}
	c.w.net.heal()
	c.converge(30 * time.Second)
	for range 4 * chronicleLength {
		c.save(c.ann, c.root, "other")
	}
	c.converge(10 * time.Second)
	c.startsWithoutArchive()
	if n := c.statusOf(c.host).SetAside; n != late {
		t.Errorf("%d versions are set aside", n)
	}
}
