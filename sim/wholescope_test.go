package sim

import (
	"fmt"
	"testing"
	"time"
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
}

func TestErasingAScopeLeavesItsHistoryOnDiskUntilItIsDestroyed(t *testing.T) {
	c := newChronicle(t)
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

func TestErasingAScopeOutlivesACrashAtAnyMoment(t *testing.T) {
	for wait := time.Duration(0); wait < 400*time.Millisecond; wait += 17 * time.Millisecond {
		t.Run(fmt.Sprint(wait), func(t *testing.T) {
			c := newChronicle(t)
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
