package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

// desk is a space with three hosts, an owner, an admin and two writers.
type desk struct {
	*space
	hosts            []*peer
	admin, ann, bert *peer
	// recovery is the owner's.
	recovery *identity.Recovery
}

func newDesk(t *testing.T, hosts int) *desk {
	w := newWorld(t, 1)
	d := &desk{admin: w.person("admin"), ann: w.person("ann"), bert: w.person("bert")}
	for i := range hosts {
		d.hosts = append(d.hosts, w.host("host"+string(rune('0'+i))))
	}
	d.recovery = identity.NewRecovery()
	d.space = w.space(w.addPeer("owner", d.recovery, false), d.hosts...)
	w.must(d.grant(d.owner, d.admin, d.root, authority.Admin))
	d.staff(d.ann, d.bert)
	return d
}

func (d *desk) story(by *peer, size int) *write {
	wr, err := d.tryWrite(by, d.root, "story", size)
	d.w.must(err)
	return wr
}

func (d *desk) edited(by *peer, base *write) *write {
	wr, err := d.edit(by, base)
	d.w.must(err)
	return wr
}

// traces returns what only a write has: its manifest, and the blobs that the others do not use.
func (d *desk) traces(wr *write, others ...*write) (traces [][]byte) {
	p, used := wr.author, map[item.BlobID]bool{}
	for _, other := range others {
		layout, err := other.author.vault.Layout(other.entry.Scope, other.entry.Resource, other.entry.Version)
		d.w.must(err)
		for _, chunk := range layout {
			used[chunk.Blob] = true
		}
	}
	layout, err := p.vault.Layout(wr.entry.Scope, wr.entry.Resource, wr.entry.Version)
	d.w.must(err)
	own := map[item.BlobID]bool{}
	for _, chunk := range layout {
		own[chunk.Blob] = !used[chunk.Blob]
	}
	for _, id := range append(p.node.Eraser.Carriers(d.id, wr.entry.Resource), p.node.Reader.Items(d.id, d.root, item.Version)...) {
		it, payload, err := p.node.Reader.Load(d.id, id)
		d.w.must(err)
		if id == wr.entry.Version {
			traces = append(traces, it.Sealed)
		}
		for i, blob := range it.Blobs {
			if own[blob.ID] {
				traces = append(traces, payload[it.BlobOffset(i):][:32])
			}
		}
	}
	if len(traces) < 2 {
		d.w.t.Fatal("the write has no bytes of its own")
	}
	return traces
}

func (d *desk) mustBeGone(traces [][]byte) {
	d.w.t.Helper()
	for _, p := range d.w.peers {
		p.node.Commit()
		for name, content := range p.disk.Files() {
			for _, trace := range traces {
				if bytes.Contains(content, trace) {
					d.w.t.Fatalf("%s still has erased bytes in %s", p, name)
				}
			}
		}
	}
}

func (d *desk) mustKeep(writes ...*write) {
	d.w.t.Helper()
	for _, wr := range writes {
		for _, p := range []*peer{d.owner, d.ann, d.bert} {
			if err := wr.readBy(p); err != nil {
				d.w.t.Fatalf("%s cannot read %.6s: %v", p, wr.entry.Version, err)
			}
		}
	}
}

func (d *desk) restartAll() {
	for _, p := range d.w.peers {
		if p.node != nil {
			p.node.Commit()
			p.restart()
		}
	}
	d.converge(20 * time.Second)
}

func (d *desk) newcomerReads(writes ...*write) {
	d.w.t.Helper()
	late := d.w.person("late")
	d.w.must(d.grant(d.owner, late, d.root, authority.Read))
	d.converge(20 * time.Second)
	for _, wr := range writes {
		d.w.must(wr.readBy(late))
	}
}

func TestAnErasedVersionLeavesEveryDiskAndLaterOnesStayReadable(t *testing.T) {
	slow.Test(t)
	for _, hosts := range []int{0, 1, 3} {
		d := newDesk(t, hosts)
		first := d.story(d.ann, 900_000)
		d.converge(10 * time.Second)
		second := d.edited(d.bert, first)
		third := d.edited(d.bert, second)
		d.converge(10 * time.Second)
		ofFirst, ofSecond := d.traces(first, second, third), d.traces(second, third)

		d.w.within(2*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
		d.converge(5 * time.Second)
		d.mustBeGone(ofFirst)
		d.mustKeep(second, third)
		d.restartAll()
		d.erase(d.admin, second, false) // Some of what only it has now was salvaged from the first.
		d.w.run(5 * time.Second)
		d.mustBeGone(ofSecond)
		d.restartAll()
		d.mustKeep(third)
		d.newcomerReads(third)
	}
}

func TestErasingTheCurrentVersionUncoversADepartedWritersText(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 2000)
	d.converge(5 * time.Second)
	second := d.edited(d.bert, first)
	d.converge(5 * time.Second)
	d.w.must(d.remove(d.owner, d.ann, d.root))
	d.converge(20 * time.Second)
	d.erase(d.admin, second, false)
	d.w.run(3 * time.Second)
	if d.converge(5 * time.Second); !first.currentOn(d.bert) {
		t.Fatal("the earlier version is not current")
	}
}

func TestAPeerThatWasAwayErasesAndBringsNothingBack(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 300_000)
	d.converge(10 * time.Second)
	traces, before := d.traces(first), d.hosts[0].disk.Used()
	d.w.net.split(d.bert, d.hosts[2])
	apart := d.edited(d.bert, first)
	traces = append(traces, d.traces(apart, first)...)
	x := d.erase(d.admin, first, true)
	d.w.within(10*time.Second, "the erasure is confirmed", x.isConfirmed)
	if d.w.run(5 * time.Minute); len(x.progress().Waiting) != 2 {
		t.Fatalf("it waits for %d peers, and two are away", len(x.progress().Waiting))
	}
	d.w.net.heal()
	d.converge(60 * time.Second)
	if d.mustBeGone(traces); d.hosts[0].disk.Used() > before-250_000 {
		t.Fatalf("a host's disk went from %d to %d bytes", before, d.hosts[0].disk.Used())
	}
	d.restartAll()
	d.newcomerReads()
}

func TestWorkDoneApartOnAnErasedVersionIsSavedOnlyOnceItIsWhole(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 200_000)
	d.converge(10 * time.Second)
	d.w.net.split(d.bert)
	apart := d.edited(d.bert, first)
	second := d.story(d.ann, 1000) // It shares nothing, so the eraser salvages nothing.
	d.w.run(time.Second)
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.run(time.Minute)
	d.w.net.heal()
	d.w.within(60*time.Second, "the work is saved", apart.isSaved)
	d.bert.replaceDisk(crashfs.New(1))
	d.converge(60 * time.Second)
	d.mustKeep(apart, second)
}

func TestAHostKeepsWhatAVersionThatItSavedNeeds(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 200_000)
	d.converge(10 * time.Second)
	d.w.net.split(d.bert, d.hosts[0])
	saved := d.edited(d.bert, first)
	traces := d.traces(first, saved)
	d.w.within(20*time.Second, "the edit is saved", saved.isSaved)
	d.bert.crash()
	d.story(d.ann, 1000)
	d.w.run(10 * time.Second)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.run(10 * time.Second)
	d.w.net.heal()
	d.bert.replaceDisk(crashfs.New(1))
	d.converge(60 * time.Second)
	d.w.run(10 * time.Second)
	d.w.must(saved.readBy(d.ann))
	d.mustBeGone(traces)
}

func TestAnErasureThatComesAfterItsSignersCutErasesNothing(t *testing.T) {
	cuts := map[string]func(d *desk){
		"removed": func(d *desk) { d.w.must(d.remove(d.owner, d.admin, d.root)) },
		"demoted": func(d *desk) {
			d.w.must(d.remove(d.owner, d.admin, d.root))
			d.w.must(d.grant(d.owner, d.admin, d.root, authority.Write))
		},
	}
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 3)
			story := d.story(d.ann, 2000)
			d.converge(5 * time.Second)
			// It is signed before the cut. A host and a colleague get it, with leases that have yet to run out.
			d.w.net.split(d.admin, d.hosts[0], d.bert)
			x := d.erase(d.admin, story, true)
			cut(d)
			d.w.run(2 * time.Minute)
			if !d.hosts[0].has(d.id, x.items[0]) || x.isConfirmed() {
				t.Fatal("the host that was cut off should hold the erasure, unconfirmed")
			}
			d.w.net.heal()
			d.erasures = nil
			d.converge(60 * time.Second)
			d.restartAll()
			d.mustKeep(story)
			d.newcomerReads(story)
		})
	}
}

func TestAnErasureOutlivesItsSignerAndItsHosts(t *testing.T) {
	d := newDesk(t, 1)
	first := d.story(d.ann, 60_000)
	second := d.edited(d.ann, first)
	d.converge(5 * time.Second)
	traces := d.traces(first, second)
	d.bert.crash()
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	next := d.w.host("next")
	d.w.must(d.remove(d.owner, d.admin, d.root))
	d.w.run(10 * time.Second)
	d.w.must(d.grant(d.owner, next, d.root, authority.Hold))
	d.w.run(10 * time.Second)
	d.w.must(d.remove(d.owner, d.hosts[0], d.root))
	d.w.run(10 * time.Second)
	d.invite(d.owner, d.bert)
	d.bert.start()
	d.converge(60 * time.Second)
	d.mustBeGone(traces)
	d.newcomerReads(second)
}

func TestAWriterErasesOnlyWhatOnlyTheyWrote(t *testing.T) {
	d := newDesk(t, 3)
	own := d.write(d.ann, d.root, "own")
	first := d.story(d.ann, 60_000)
	d.converge(5 * time.Second)
	second := d.edited(d.bert, first)
	d.converge(5 * time.Second)
	for _, of := range []*write{first, second} {
		for _, whole := range []bool{false, true} {
			if _, err := d.tryErase(d.ann, of, whole); !errors.Is(err, replicate.ErrNotAlone) {
				t.Fatalf("erasing shared work: %v", err)
			}
		}
	}
	if _, err := d.admin.vault.EraseScope(first.entry.Scope); !errors.Is(err, vault.ErrForbidden) {
		t.Fatalf("an admin deleting the space: %v", err)
	}
	d.w.within(2*time.Second, "the erasure is confirmed", d.erase(d.ann, own, true).isConfirmed)

	// A changed program signs what the vault refuses.
	version, err := d.ann.node.Reader.Item(d.id, first.entry.Version)
	d.w.must(err)
	for _, order := range []item.Order{
		{Extent: item.WholeScope},
		{Extent: item.WholeDocument, Nonce: version.Nonce},
		{Extent: item.Listed, Nonce: version.Nonce, Targets: []item.Target{{ID: second.entry.Version, Parents: second.entry.Parents}}},
		{Extent: item.Thinned, Nonce: version.Nonce, Targets: []item.Target{{ID: version.ID}}, Spared: []item.ID{second.entry.Version}},
	} {
		stamp, err := d.ann.node.Stamp(d.id, d.root, authority.Write)
		d.w.must(err)
		forged, err := item.Sign(d.ann.device, item.Body{Stamp: stamp, Kind: item.Erasure, Sealed: order.Encode()})
		d.w.must(err)
		d.w.must(d.ann.node.Publish(forged, nil, false))
		report, err := item.Sign(d.ann.device, item.Body{Stamp: stamp, Kind: item.Erased, Needs: []item.ID{forged.ID}})
		d.w.must(err)
		d.w.must(d.ann.node.Publish(report, nil, false))
	}
	d.ann.settle()
	d.w.run(time.Minute)
	d.converge(5 * time.Second)
	d.mustKeep(first, second)
}

func TestAnAuthorsErasureIsWithdrawnIfAColleagueHasBuiltOnTheWork(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 60_000)
	d.converge(5 * time.Second)
	d.w.net.split(d.ann)
	second := d.edited(d.bert, first)
	d.w.within(5*time.Second, "the edit is saved", second.isSaved)
	x := d.erase(d.ann, first, true)
	if d.ann.has(d.id, first.entry.Version) {
		t.Fatal("the eraser still shows it")
	}
	d.w.net.heal()
	d.converge(60 * time.Second)
	if d.mustKeep(first, second); !x.progress().Refused {
		t.Fatal("the eraser is not told")
	}
}

func TestAnErasureMakesRoomOnAFullHost(t *testing.T) {
	d := newDesk(t, 1)
	first := d.story(d.ann, 300_000)
	d.converge(5 * time.Second)
	st, _ := d.hosts[0].node.SpaceStatus(d.id)
	d.hosts[0].node.SetQuota(0, st.Bytes+10)
	next, err := d.tryWrite(d.bert, d.root, "next", 100_000)
	d.w.must(err)
	d.w.run(5 * time.Second)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, true).isConfirmed)
	d.w.within(20*time.Second, "the host takes the next write", func() bool { return d.hosts[0].has(d.id, next.entry.Version) })
}

func TestAnErasureMakesRoomWhenEveryHostsDiskIsFull(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 1_500_000)
	d.converge(20 * time.Second)
	for _, host := range d.hosts {
		host.node.Commit()
		host.diskSize = host.disk.Used() + 300_000
		host.disk.SetCapacity(host.diskSize)
	}
	next, err := d.tryWrite(d.bert, d.root, "next", 800_000)
	d.w.must(err)
	d.w.run(10 * time.Second)
	d.w.within(time.Minute, "the erasure is confirmed", d.erase(d.admin, first, true).isConfirmed)
	d.w.within(time.Minute, "a host takes the next write", func() bool { return d.hosts[0].has(d.id, next.entry.Version) })
}

func TestOneVersionIsErasedThoughEveryHostIsFull(t *testing.T) {
	slow.Test(t)
	for limit, fill := range map[string]func(*peer){
		"disk": func(host *peer) {
			host.node.Commit()
			host.diskSize = host.disk.Used() + 300_000
			host.disk.SetCapacity(host.diskSize)
		},
		"quota": func(host *peer) { host.node.SetQuota(0, 1_000_000) },
	} {
		for _, edit := range []string{"before", "afterwards", "offline"} {
			t.Run(limit+", edited "+edit, func(t *testing.T) {
				d := newDesk(t, 3)
				first := d.story(d.ann, 60_000)
				d.converge(20 * time.Second)
				var second *write
				if edit == "before" {
					second = d.edited(d.admin, first)
					d.converge(20 * time.Second)
				}
				_, err := d.tryWrite(d.bert, d.root, "leak", 12_000_000)
				d.w.must(err)
				d.converge(2 * time.Minute)
				for _, host := range d.hosts {
					fill(host)
				}
				refused := d.write(d.bert, d.root, "next")
				if d.w.run(10 * time.Second); edit == "offline" {
					d.w.net.split(d.admin)
					d.w.run(time.Minute)
				}
				if second == nil {
					second = d.edited(d.admin, first)
					d.w.run(10 * time.Second)
				}
				x := d.erase(d.admin, first, false)
				d.w.net.heal()
				d.w.within(time.Minute, "the erasure is confirmed", x.isConfirmed)
				d.w.within(time.Minute, "Ann has only the edit", func() bool { return !d.ann.has(d.id, first.entry.Version) && second.readBy(d.ann) == nil })
				if limit == "quota" && d.hosts[0].has(d.id, refused.entry.Version) {
					t.Error("another write has got past the quota")
				}
			})
		}
	}
}

func TestAnOwnerErasesAWholeScope(t *testing.T) {
	d := newDesk(t, 3)
	story := d.story(d.ann, 60_000)
	d.converge(5 * time.Second)
	traces := d.traces(story)
	d.w.net.split(d.bert)
	traces = append(traces, d.traces(d.write(d.bert, d.root, "apart"))...)
	_, err := d.owner.vault.EraseScope(story.entry.Scope)
	d.w.must(err)
	d.owner.settle()
	d.w.run(5 * time.Second)
	d.w.net.heal()
	d.writes = nil
	d.converge(60 * time.Second)
	d.mustBeGone(traces)
	if _, err := d.tryWrite(d.ann, d.root, "more", 10); !errors.Is(err, replicate.ErrErased) {
		t.Fatalf("a later write: %v", err)
	}
}

func TestARemovedDeviceLetsGoOfWhatWasErasedMeanwhile(t *testing.T) {
	d := newDesk(t, 3)
	story := d.story(d.ann, 2000)
	d.converge(5 * time.Second)
	traces := d.traces(story)
	d.bert.node.Commit()
	d.bert.crash()
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, story, true).isConfirmed)
	d.w.must(d.remove(d.owner, d.bert, d.root))
	d.w.run(5 * time.Second)
	d.bert.start()
	d.converge(60 * time.Second)
	d.mustBeGone(traces)
}
