package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

func (d *desk) renamed(by *peer, of *write) *write {
	wr, err := d.rename(by, of, "renamed by "+by.name)
	d.w.must(err)
	return wr
}

// onlineOnly returns a story whose content is not on bert's device.
func (d *desk) onlineOnly() *write {
	d.bert.setBudget(1) // With more it might hold a short last item, whose blobs are rightly kept for a version in doubt.
	first := d.story(d.ann, 2_000_000)
	if d.w.run(20 * time.Second); first.offlineOn(d.bert) {
		d.w.t.Fatal("the light device should not hold the content")
	}
	return first
}

// mustBeCalledUnreadable requires a write to be unsaved, and both waiting for it and reading it to give the cause.
func (d *desk) mustBeCalledUnreadable(wr *write) {
	d.w.t.Helper()
	if wr.isSaved() || d.owner.node.Writes.State(d.id, wr.entry.Version) >= replicate.Saved {
		d.w.t.Fatal("a write that nobody can read is called saved")
	}
	if err := wr.readBy(d.owner); !errors.Is(err, replicate.ErrContentGone) {
		d.w.t.Fatalf("reading it: %v", err)
	}
	if _, err := wr.author.node.Writes.Await(d.w.t.Context(), d.id, wr.entry.Version, replicate.Saved); !errors.Is(err, replicate.ErrContentGone) {
		d.w.t.Fatalf("waiting for it: %v", err)
	}
}

func TestARenameOfAnErasedVersionIsNeverCalledSaved(t *testing.T) {
	d := newDesk(t, 3)
	first := d.onlineOnly()
	traces := d.traces(first)
	d.w.net.split(d.bert)
	renamed := d.renamed(d.bert, first)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.run(time.Minute)
	d.w.net.heal()
	d.w.run(5 * time.Minute)
	d.mustBeCalledUnreadable(renamed)
	d.mustBeGone(traces)

	// Nor is a colleague's that builds on it, even once the version between is erased too.
	again := d.renamed(d.ann, renamed)
	d.w.run(time.Minute)
	d.mustBeCalledUnreadable(again)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, again, false).isConfirmed)
	d.restartAll()
	d.w.run(time.Minute)
	d.mustBeCalledUnreadable(renamed)

	// New content is saved, and so is all that follows it.
	for range 2 {
		fresh, err := d.tryPut(d.ann, d.root, renamed.entry.Path, []byte(d.w.now.String()))
		d.w.must(err)
		d.w.within(10*time.Second, "a new text is saved", fresh.savedAndReaches(d.owner))
	}
	d.converge(10 * time.Second)
}

func TestAnAuthorOnANewDiskGivesUpNothing(t *testing.T) {
	d := newDesk(t, 3)
	first := d.onlineOnly()
	d.w.net.split(d.bert, d.hosts[0])
	renamed := d.renamed(d.bert, first)
	d.w.within(20*time.Second, "the rename is saved", renamed.isSaved)
	d.w.within(20*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.net.heal()
	d.w.net.split(d.hosts[0])
	d.w.within(time.Minute, "a host has the rename", func() bool { return d.hosts[1].has(d.id, renamed.entry.Version) })
	d.bert.replaceDisk(crashfs.New(1))
	d.w.run(5 * time.Minute)
	if renamed.state() >= replicate.Saved {
		t.Fatal("it is called saved on the word of hosts that cannot read it")
	}
	d.w.net.heal()
	d.converge(time.Minute)
	d.w.must(renamed.readBy(d.ann))
	d.w.within(20*time.Second, "it is saved again", func() bool { return renamed.state() >= replicate.Saved })
}

func TestASavedWriteOutlivesItsBaseThoughNeitherOfItsDevicesCanSalvage(t *testing.T) {
	slow.Test(t)
	for name, left := range map[string]authority.Level{"removed": authority.None, "demoted": authority.Read} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 3)
			first := d.story(d.ann, 900_000)
			d.converge(10 * time.Second)
			d.w.net.split(d.ann, d.bert)
			saved := d.edited(d.bert, first)
			traces := d.traces(first, saved)
			d.w.within(30*time.Second, "the edit is saved", saved.isSaved)
			d.story(d.admin, 1000)
			d.w.run(5 * time.Second)
			d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
			pair := []*peer{d.ann, d.bert}
			cramped := slices.Concat(pair, d.hosts)
			for _, p := range cramped { // They have room for the erasure and the edit, and none for a salvage.
				p.node.SetQuota(0, 150_000)
			}
			d.w.net.heal()
			d.w.within(time.Minute, "both have heard", func() bool { return !d.ann.has(d.id, first.entry.Version) && !d.bert.has(d.id, first.entry.Version) })
			d.w.run(30 * time.Second)
			if saved.readBy(d.owner) == nil {
				t.Fatal("somebody could salvage")
			}
			for _, p := range pair {
				if left != authority.None {
					d.w.must(d.grant(d.admin, p, d.root, left))
				}
				d.w.must(d.revokeFirstGrant(p))
			}
			d.w.run(time.Minute)
			for _, p := range cramped {
				p.node.SetQuota(0, 0)
			}
			d.w.within(2*time.Minute, "the write can be read", saved.reaches(d.owner))
			d.w.run(time.Minute)
			d.converge(time.Minute)
			d.mustBeGone(traces)
			d.restartAll()
			d.newcomerReads(saved)
		})
	}
}

// revokeFirstGrant cuts the grant that made someone a writer.
func (d *desk) revokeFirstGrant(of *peer) error {
	_, err := d.change(d.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		grants, _ := g.Proof(of.id, d.root, authority.Write)
		r, err := g.Revoke(d.owner.device, grants[0], false)
		return []*authority.Record{r}, err
	})
	return err
}

func TestAnErasureThatOnlyRemovedPeersBackLapsesOnADevice(t *testing.T) {
	for _, whole := range []bool{false, true} {
		d := newDesk(t, 1)
		first := d.story(d.ann, 60_000)
		second := d.edited(d.ann, first)
		d.converge(5 * time.Second)
		d.w.net.split(d.hosts[0], d.admin, d.bert)
		d.w.must(d.remove(d.owner, d.admin, d.root))
		d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, first, whole).isConfirmed)
		d.w.within(5*time.Second, "a device has carried it out", func() bool { return len(d.bert.destroyed) > 0 })
		d.w.run(time.Second)
		d.replaceHostAndAdmin()
		d.converge(2 * time.Minute)
		d.mustKeep(first, second)
		d.restartAll()
		d.mustKeep(first, second)
	}
}

// replaceHostAndAdmin has the owner remove the only host and the admin, who are never seen again, and heals the network.
func (d *desk) replaceHostAndAdmin() {
	d.hosts[0].crash()
	d.admin.crash()
	d.bert.node.Commit()
	d.bert.crash()
	next := d.w.host("next")
	if d.owner.graphs[d.id].Membership(d.admin.id) == authority.Member {
		d.w.must(d.remove(d.owner, d.admin, d.root))
	}
	d.w.must(d.grant(d.owner, next, d.root, authority.Hold))
	d.w.must(d.remove(d.owner, d.hosts[0], d.root))
	d.w.must(d.owner.node.Cuts.Override(d.id, d.recovery))
	d.owner.settle()
	d.w.run(time.Minute) // What they had sent is lost.
	d.w.net.heal()
	d.invite(d.owner, d.ann)
	d.w.run(2 * time.Minute)
	d.invite(d.owner, d.bert)
	d.bert.start()
	d.erasures = nil
}

func TestAWriteOutlivesABaseThatOnlyRemovedPeersErased(t *testing.T) {
	d := newDesk(t, 1)
	d.w.net.split(d.hosts[0], d.admin, d.bert)
	first := d.story(d.bert, 60_000)
	second := d.edited(d.bert, first)
	d.w.within(5*time.Second, "it is saved", second.savedAndReaches(d.admin))
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.run(5 * time.Second)
	d.replaceHostAndAdmin()
	d.converge(2 * time.Minute)
	d.mustKeep(second)
	d.restartAll()
	d.newcomerReads(second)
}

// listedAndLost returns a write that bert's light device has without its bytes, and that its author and the only host have lost.
func (d *desk) listedAndLost() *write {
	first := d.story(d.ann, 2000)
	d.converge(5 * time.Second)
	d.bert.setBudget(100_000)
	d.w.net.split(d.hosts[0], d.ann, d.bert)
	lost := d.story(d.ann, 2_000_000)
	d.w.within(20*time.Second, "it is listed", func() bool { return d.bert.has(d.id, lost.entry.Version) })
	d.w.run(5 * time.Second)
	d.writes = []*write{first}
	d.ann.node.Commit()
	d.ann.crash()
	d.hosts[0].crash()
	d.bert.setBudget(0)
	return lost
}

func (d *desk) returnWithEmptyDisks() {
	d.w.net.heal()
	d.ann.replaceDisk(crashfs.New(1))
	d.hosts[0].replaceDisk(crashfs.New(2))
}

func TestAnEditOnAListedWriteThatWasLostIsSaved(t *testing.T) {
	d := newDesk(t, 1)
	lost := d.listedAndLost()
	edit := d.story(d.bert, 3000)
	if edit.entry.Parents[0] != lost.entry.Version {
		t.Fatal("the edit should build on the lost write")
	}
	d.returnWithEmptyDisks()
	d.w.within(3*time.Minute, "the edit is saved", edit.isSaved)
	d.converge(time.Minute)
	d.restartAll()
	d.mustKeep(edit)
	d.newcomerReads(edit)
}

func TestADeviceKeepsToAListedWriteThatWasLostUntilItTurnsUp(t *testing.T) {
	for _, budget := range []int64{0, 100_000} {
		t.Run(fmt.Sprint(budget), func(t *testing.T) { keepToAListedWrite(t, budget) })
	}
}

func keepToAListedWrite(t *testing.T, budget int64) {
	d := newDesk(t, 1)
	lost := d.listedAndLost()
	d.bert.setBudget(budget)
	backup := d.ann.disk
	d.returnWithEmptyDisks()
	for range 2 {
		if d.w.until(3*time.Minute, func() bool { return !lost.currentOn(d.bert) }) {
			t.Fatal("the version before it has become current")
		}
		d.bert.node.Commit()
		d.bert.restart()
	}
	d.w.within(time.Minute, "other work is saved", d.write(d.bert, d.root, "other").isSaved)
	d.bert.setBudget(0)
	d.ann.replaceDisk(backup)
	d.w.within(3*time.Minute, "it has come back", lost.reaches(d.bert, d.owner))
	d.converge(time.Minute)
}

func TestAWritersFalseWordOnAMissingVersionMisleadsNoNewcomer(t *testing.T) {
	d := newDesk(t, 1)
	first := d.story(d.ann, 2000)
	second := d.edited(d.ann, first)
	third := d.edited(d.ann, second)
	d.converge(5 * time.Second)
	stamp, err := d.bert.node.Stamp(d.id, d.root, authority.Write)
	d.w.must(err)
	order := item.Order{Extent: item.Missing, Nonce: d.w.items[first.entry.Version].Nonce, Targets: []item.Target{{ID: second.entry.Version, Parents: []item.ID{{1}}}}}
	forged, err := item.Sign(d.bert.device, item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: order.Encode()})
	d.w.must(err)
	d.w.must(d.bert.node.Publish(forged, nil, false))
	d.bert.settle()
	d.converge(5 * time.Second)
	d.mustKeep(second)
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, second, false).isConfirmed)
	d.converge(5 * time.Second)
	d.restartAll()
	d.newcomerReads(first, third)
}
