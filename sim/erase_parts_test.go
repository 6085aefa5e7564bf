package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

// changedAt writes a version that differs from another in one byte.
func (d *desk) changedAt(by *peer, base *write, at int) *write {
	content := slices.Clone(base.content)
	content[at]++
	wr, err := d.tryPut(by, d.root, base.entry.Path, content)
	d.w.must(err)
	return wr
}

func (p *peer) listedBlobs() (n int) {
	p.w.must(p.node.Reader.Blobs(func(item.BlobID) { n++ }))
	return n
}

func TestAWriteIsSavedOnlyWithThePartsOfItsErasedAncestors(t *testing.T) {
	const size = 3_000_000
	for name, edits := range map[string][]int{"at the end": {size - 1}, "in the middle": {size / 2}, "twice": {size - 1, size / 3}} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 3)
			d.w.net.split(d.ann)
			last := d.story(d.ann, size)
			for _, at := range edits {
				base := last
				last = d.changedAt(d.ann, base, at)
				d.erase(d.ann, base, false)
			}
			d.ann.uplink.rate = mbit(8)
			d.w.net.heal()
			d.w.within(time.Minute, "it is saved", last.isSaved)
			blobs := d.ann.listedBlobs()
			d.ann.crash()
			d.w.within(time.Minute, "the owner reads it", func() bool { return last.readBy(d.owner) == nil })
			d.w.run(10 * time.Second)
			for _, p := range append(d.hosts, d.owner) {
				if got := p.listedBlobs(); got != blobs {
					t.Errorf("%s lists %d of the %d blobs", p, got, blobs)
				}
			}
		})
	}
}

func TestAWriteIsReplicatedOnlyOnceANewHostHasThePartsOfItsErasedAncestor(t *testing.T) {
	d := newDesk(t, 1)
	first := d.story(d.ann, 3_000_000)
	second := d.changedAt(d.ann, first, len(first.content)-1)
	d.w.within(20*time.Second, "it is saved", second.isSaved)
	d.w.within(20*time.Second, "the erasure is confirmed", d.erase(d.ann, first, false).isConfirmed)
	added := d.w.host("added")
	added.downlink.rate = mbit(2)
	d.w.must(d.grant(d.owner, added, d.root, authority.Hold))
	d.w.run(time.Second)
	third := d.changedAt(d.ann, second, 0)
	d.w.within(2*time.Minute, "it is replicated", func() bool { return third.state() == replicate.Replicated })
	for _, id := range d.ann.node.Eraser.Carriers(d.id, first.entry.Resource) {
		if ref := added.stored[id]; ref == 0 || ref > added.durable {
			t.Fatalf("the new host lacks %.6s", id)
		}
	}
}

// holdPart has a device fetch the start of a write, and no more.
func (d *desk) holdPart(p *peer, of *write) {
	parts := p.node.Eraser.Carriers(d.id, of.entry.Resource)
	p.node.Reader.Prefetch(d.id, parts[:2])
	p.settle()
	d.w.run(5 * time.Second)
	if held := slices.DeleteFunc(slices.Clone(parts), func(id item.ID) bool { return p.stored[id] == 0 }); len(held) == 0 || len(held) == len(parts) {
		d.w.t.Fatalf("the light device holds %d of %d parts", len(held), len(parts))
	}
}

func TestNoPartOfAnErasedTextStaysBehindAVersionThatCannotBeRead(t *testing.T) {
	for name, removed := range map[string]bool{"by a writer": false, "by one who is then removed": true} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 3)
			d.bert.setBudget(1_000_000)
			first := d.story(d.ann, 6_000_000)
			traces := d.traces(first)
			d.w.run(20 * time.Second)
			d.holdPart(d.bert, first)
			d.w.net.split(d.bert)
			renamed := d.renamed(d.bert, first)
			x := d.erase(d.admin, first, false)
			d.w.within(10*time.Second, "the erasure is confirmed", x.isConfirmed)
			if removed {
				d.w.must(d.remove(d.admin, d.bert, d.root))
			}
			d.w.run(time.Minute)
			d.w.net.heal()
			if d.w.run(time.Minute); !removed {
				d.mustBeCalledUnreadable(renamed)
			}
			d.mustBeGone(traces)
			if p := x.progress(); len(p.Waiting)+len(p.KeptFor) > 0 {
				t.Errorf("the erasure stands at %+v", p)
			}
		})
	}
}

// halfErased returns a rename, made offline, of a text whose second half has since been erased, and the version that has the first.
func (d *desk) halfErased() (renamed, half *write) {
	first := d.onlineOnly()
	d.w.net.split(d.bert)
	renamed = d.renamed(d.bert, first)
	half, err := d.tryPut(d.ann, d.root, first.entry.Path, first.content[:len(first.content)/2])
	d.w.must(err)
	d.w.within(10*time.Second, "the half is saved", half.savedAndReaches(d.admin))
	d.w.within(20*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.run(10 * time.Second)
	d.w.net.heal()
	return renamed, half
}

func TestAVersionThatLacksHalfItsContentDoesNotOpen(t *testing.T) {
	d := newDesk(t, 3)
	renamed, _ := d.halfErased()
	d.w.run(time.Minute)
	if _, err := d.owner.vault.Open(renamed.entry.Scope, renamed.entry.Resource, renamed.entry.Version); !errors.Is(err, replicate.ErrContentGone) {
		t.Fatalf("opening it: %v", err)
	}
}

// A host cannot read a manifest, so it keeps what it has for a version that the eraser had not seen.
func TestAnErasureNamesTheVersionForWhichHostsKeptPartOfIt(t *testing.T) {
	d := newDesk(t, 3)
	renamed, half := d.halfErased()
	traces := d.traces(half)
	d.w.net.split(d.admin)
	d.w.run(time.Minute)
	x := d.erase(d.admin, half, false)
	d.w.net.heal()
	if d.w.run(time.Minute); !slices.Equal(x.progress().KeptFor, []item.ID{renamed.entry.Version}) {
		t.Fatalf("the erasure stands at %+v", x.progress())
	}
	d.erase(d.admin, renamed, false)
	if d.w.run(time.Minute); len(x.progress().KeptFor) > 0 {
		t.Errorf("with that version erased too, it stands at %+v", x.progress())
	}
	d.mustBeGone(traces)
}

// The admin's copy of the long version is damaged, so she cannot see that it uses the parts which its successor shares.
func TestErasingAVersionTakesNoPartOfAnEarlierOneThatCannotBeReadJustThen(t *testing.T) {
	d := newDesk(t, 3)
	d.story(d.ann, 100)
	first := d.story(d.ann, 700_000)
	second, err := d.tryPut(d.ann, d.root, "story", first.content[:100_000])
	d.w.must(err)
	d.converge(10 * time.Second)
	d.w.net.split(d.admin)
	d.admin.node.Commit()
	d.admin.restart()
	for name, content := range d.admin.disk.Files() {
		if raw := d.w.items[first.entry.Version].Raw; bytes.Contains(content, raw) {
			d.admin.disk.Rot(name, bytes.Index(content, raw)+len(raw)/2)
		}
	}
	if _, err := d.tryErase(d.admin, second, false); !errors.Is(err, replicate.ErrDamaged) {
		t.Errorf("the erasure ended with %v", err)
	}
	d.w.net.heal()
	d.converge(30 * time.Second)
	d.erase(d.admin, second, false)
	d.converge(30 * time.Second)
	d.w.must(first.readBy(d.owner))
}

func TestASalvageCrossesTheNetworkOnlyToAPeerThatLacksItsBlobs(t *testing.T) {
	d := newDesk(t, 3)
	d.w.net.split(d.bert)
	d.w.run(time.Minute) // His connections end, so nothing crosses late.
	first := d.story(d.ann, 200_000)
	second := d.changedAt(d.ann, first, 0)
	d.w.run(5 * time.Second)
	whole := map[*peer]int{}
	d.w.onSend = func(_, to *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Item); ok && m.Item.Kind == item.Salvage && len(m.Payload) > 0 {
			whole[to]++
		}
	}
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.net.heal()
	d.converge(30 * time.Second)
	if d.w.must(second.readBy(d.bert)); len(whole) != 1 || whole[d.bert] == 0 {
		t.Errorf("the copied blobs went to %v", whole)
	}
}
