package sim

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

func (d *desk) count(p *peer, kind item.Kind) int {
	return len(p.node.Reader.Items(d.id, d.root, kind))
}

func (d *desk) sleepForMonths(sleeper *peer) {
	for _, p := range d.w.peers {
		if p.node != nil {
			p.node.Commit()
			p.crash()
		}
	}
	d.w.run(90 * 24 * time.Hour)
	d.w.net.heal()
	for _, p := range d.w.peers {
		if p.community || p == sleeper {
			p.start()
		}
	}
}

func TestEnvelopesAreCollectedAndADeviceThatWasAwayStillReads(t *testing.T) {
	slow.Test(t)
	d := newDesk(t, 3)
	before := d.write(d.ann, d.root, "before")
	for i := range 100 { // So many readers that their envelopes follow the write.
		reader := d.w.person(fmt.Sprint("reader", i))
		d.w.must(d.grant(d.owner, reader, d.root, authority.Read))
		reader.crash()
		reader.hostile, d.w.peers = true, d.w.peers[:len(d.w.peers)-1]
	}
	d.converge(10 * time.Second)
	d.w.net.split(d.bert)
	apart := d.write(d.bert, d.root, "apart")
	d.bert.node.Commit()
	d.bert.crash()
	const rounds = 20
	var during []*write
	for i := range rounds {
		d.w.must(d.remove(d.owner, d.ann, d.root))
		d.w.must(d.grant(d.owner, d.ann, d.root, authority.Write))
		during = append(during, d.save(d.owner, d.root, fmt.Sprint("during", i)))
	}
	d.w.run(2 * time.Minute)
	for _, p := range append(d.hosts, d.owner) {
		if held := d.count(p, item.Envelope); held > 6*104 || held < 100 {
			t.Errorf("%s holds %d envelopes after %d removals among 104 readers", p, held, rounds)
		}
	}
	if st, _ := d.owner.node.SpaceStatus(d.id); st.Unreplicated > 0 {
		t.Errorf("the owner waits for receipts for %d items", st.Unreplicated)
	}
	d.sleepForMonths(d.bert)
	d.w.within(time.Minute, "it reads all with only the hosts to ask", func() bool {
		return apart.isSaved() && before.reaches(d.bert)() && during[0].reaches(d.bert)() && during[rounds-1].reaches(d.bert)()
	})
}

func TestARemovedDevicesEnvelopesAreCollected(t *testing.T) {
	d := newDesk(t, 3)
	story := d.story(d.ann, 100)
	d.converge(5 * time.Second)
	guest := d.w.person("guest")
	for range 10 {
		d.w.must(d.grant(d.owner, guest, d.root, authority.Read))
		d.w.within(10*time.Second, "the guest reads", story.reaches(guest))
		d.w.must(d.remove(d.owner, guest, d.root))
		d.converge(20 * time.Second)
	}
	d.w.run(time.Minute)
	for _, p := range append(d.hosts, d.owner) {
		for _, epoch := range p.node.Reader.Items(d.id, d.root, item.Epoch) {
			if held := p.node.Reader.Envelopes(d.id, epoch, guest.id); len(held) > 0 {
				t.Errorf("%s holds %d of the guest's envelopes", p, len(held))
			}
		}
	}
	d.restartAll()
	d.w.must(d.grant(d.owner, guest, d.root, authority.Read))
	d.w.within(10*time.Second, "the guest reads again", story.reaches(guest))
}

func TestMarksThatLaterOnesReplaceAreCollected(t *testing.T) {
	d := newDesk(t, 1)
	story := d.story(d.ann, 100)
	d.converge(5 * time.Second)
	before := d.bert.disk.Used()
	for i := range 10_001 {
		d.w.must(d.bert.node.Budget.Pin(d.id, story.entry.Resource, i%2 == 0))
		d.bert.settle()
	}
	d.restartAll()
	if doc, _ := d.bert.node.Reader.Document(d.id, story.entry.Resource); !doc.Pinned || d.bert.disk.Used() > before+150_000 {
		t.Fatalf("pinned: %t; the disk went from %d to %d bytes", doc.Pinned, before, d.bert.disk.Used())
	}
}

func (d *desk) noise(size int) []byte {
	content := make([]byte, size)
	for i := range content {
		content[i] = byte(d.w.rand.Uint32())
	}
	return content
}

func (d *desk) abandon(by *peer) {
	broken := io.MultiReader(bytes.NewReader(d.noise(12<<20)), iotest.ErrReader(io.ErrClosedPipe))
	if _, err := by.vault.Put(d.w.t.Context(), vault.Scope{Space: d.id, ID: d.root}, vault.Write{Path: "story"}, broken); err == nil {
		d.w.t.Fatal("the write should fail")
	}
	by.settle()
	if d.converge(20 * time.Second); d.count(d.hosts[0], item.Part) == 0 {
		d.w.t.Fatal("no part has reached a host")
	}
}

// collectParts sweeps twice, some time apart by the collector's clock.
func (d *desk) collectParts(by *peer, apart time.Duration) {
	var collector vault.PartCollector
	for _, now := range []time.Time{d.w.now, d.w.now.Add(apart)} {
		d.w.must(collector.Collect(d.w.t.Context(), by.vault, vault.Scope{Space: d.id, ID: d.root}, now))
		by.settle()
	}
	d.w.run(10 * time.Second)
}

func TestThePartsOfAWriteThatWasTriedAgainAreCollected(t *testing.T) {
	d := newDesk(t, 1)
	d.story(d.ann, 100)
	d.abandon(d.ann)
	again := d.story(d.ann, 100)
	if d.collectParts(d.ann, 0); d.count(d.hosts[0], item.Part) > 0 {
		t.Fatal("the host still has parts")
	}
	d.mustKeep(again)
}

func TestAnAdminCollectsThePartsOfADeviceThatIsGone(t *testing.T) {
	d := newDesk(t, 1)
	d.abandon(d.ann)
	d.ann.crash()
	d.collectParts(d.bert, 24*time.Hour)
	if d.collectParts(d.admin, time.Hour); d.count(d.hosts[0], item.Part) == 0 {
		t.Fatal("they were collected by a writer, or too soon")
	}
	if d.collectParts(d.admin, 24*time.Hour); d.count(d.hosts[0], item.Part) > 0 {
		t.Fatal("the host still has parts")
	}
}

func TestAWriteWhoseFirstPartsWereCollectedIsSavedMonthsLater(t *testing.T) {
	d := newDesk(t, 3)
	d.ann.uplink.rate = mbit(8)
	large := d.story(d.ann, 4_000_000)
	d.w.within(10*time.Second, "some parts have left", func() bool { return d.count(d.admin, item.Part) >= 2 })
	d.w.net.split(d.ann)
	d.ann.node.Commit()
	d.ann.crash()
	d.w.run(30 * time.Second)
	if d.collectParts(d.admin, 24*time.Hour); d.count(d.hosts[0], item.Part) > 0 {
		t.Fatal("the host still has parts")
	}
	d.sleepForMonths(d.ann)
	d.w.within(2*time.Minute, "the write is saved", large.isSaved)
	d.ann.crash()
	d.owner.start()
	d.w.within(time.Minute, "it can be read without its author", large.reaches(d.owner))
}
