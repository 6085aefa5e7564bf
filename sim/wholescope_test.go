package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

// eraseScope has an owner with an archive of its own erase the chronicle's scope, and returns what must leave every disk.
func (c *chronicle) eraseScope(before func()) (traces [][]byte) {
	c.owner.node.Commit()
	c.owner.giveArchive()
	c.owner.restart()
	c.saves = append(c.saves, c.save(c.ann, c.root, "story"))
	c.converge(10 * time.Second)
	c.w.run(5 * time.Second)
	c.mustHaveArchived(c.owner)
	for _, wr := range c.saves {
		traces = append(traces, c.traces(wr)...)
	}
	before()
	_, err := c.owner.vault.EraseScope(c.saves[0].entry.Scope)
	c.w.must(err)
	c.owner.settle()
	c.writes = nil
	return traces
}

func (c *chronicle) mustBeGoneOnceReported(traces [][]byte) {
	c.w.t.Helper()
	c.w.within(60*time.Second, "every peer has said that it is gone", func() bool {
		progress := c.owner.node.Eraser.Erasures(c.id)[0]
		return progress.Confirmed && len(progress.Waiting) == 0
	})
	c.mustBeGone(traces)
	c.converge(10 * time.Second)
	for _, p := range c.w.peers {
		if orders := c.count(p, item.Erasure); orders != 1 {
			c.w.t.Errorf("%s holds %d orders", p, orders)
		}
	}
}

// newThinnedChronicle also has archived thinnings.
func newThinnedChronicle(t *testing.T) *chronicle {
	c := newChronicle(t)
	c.spellsOf(c.newStory(c.ann, 80), 3)
	return c
}

func TestErasingAScopeLeavesItsHistoryOnDiskUntilItIsDestroyed(t *testing.T) {
	t.Run("plain", func(t *testing.T) { eraseWithoutRecalling(t, newChronicle) })
	t.Run("thinned", func(t *testing.T) { eraseWithoutRecalling(t, newThinnedChronicle) })
}

func eraseWithoutRecalling(t *testing.T, begin func(*testing.T) *chronicle) {
	c := begin(t)
	traces := c.eraseScope(func() { c.w.net.split(c.owner) })
	c.w.run(5 * time.Second)
	c.mustHaveArchived(c.owner)
	if _, err := c.owner.node.Reader.Item(c.id, c.saves[0].entry.Version); err == nil {
		t.Error("an old version can still be read")
	}
	c.w.net.heal()
	c.w.within(20*time.Second, "the host erases it", func() bool {
		if n := c.host.inMemory(); n > chronicleLength/2 {
			t.Fatalf("the host has %d items in memory", n)
		}
		return c.host.archived() == 0
	})
	c.mustBeGoneOnceReported(traces)
}

func TestErasingAScopeOutlivesACrashAtAnyMoment(t *testing.T) { eraseAndCrash(t, newChronicle) }

func TestErasingAThinnedScopeOutlivesACrashAtAnyMoment(t *testing.T) {
	slow.Test(t)
	eraseAndCrash(t, newThinnedChronicle)
}

func eraseAndCrash(t *testing.T, begin func(*testing.T) *chronicle) {
	for wait := time.Duration(0); wait < 400*time.Millisecond; wait += 17 * time.Millisecond {
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			c := begin(t)
			traces := c.eraseScope(func() {})
			c.owner.node.Commit()
			c.w.run(wait)
			for _, p := range c.w.peers {
				p.restart()
			}
			c.mustBeGoneOnceReported(traces)
		})
	}
}

func TestAThinningMadeApartGoesWithTheScope(t *testing.T) {
	c := newThinnedChronicle(t)
	y := c.newStory(c.bert, 80)
	y.types(12)
	c.w.run(11 * time.Minute)
	traces := c.eraseScope(func() {
		c.w.net.split(c.bert)
		if c.thin(c.bert, y.last) == 0 {
			t.Fatal("nothing was thinned")
		}
	})
	c.w.run(10 * time.Second)
	c.w.net.heal()
	c.mustBeGoneOnceReported(traces)
}

func TestReportsOfOtherErasuresOutliveTheScope(t *testing.T) {
	c := newThinnedChronicle(t)
	c.erase(c.admin, c.saves[0], false)
	c.saves = c.saves[1:]
	c.converge(30 * time.Second)
	c.eraseScope(func() {})
	c.w.run(time.Minute)
	c.newcomerReads()
	if progress := c.admin.node.Eraser.Erasures(c.id)[0]; !progress.Confirmed || len(progress.Waiting) > 0 {
		t.Errorf("the earlier erasure stands at %+v", progress)
	}
}
