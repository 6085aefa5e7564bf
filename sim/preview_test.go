package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/freshness"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// bottleneck is what makes a previewed catch-up take seconds.
type bottleneck uint8

const (
	deviceDownlinks bottleneck = iota
	// hostUplinks also slow what the hosts send each other.
	hostUplinks
)

// playPreviewed is a fault schedule in which every catch-up is previewed, and takes seconds. Devices read
// and edit what they know only from a preview, and each answer that is called up to date is checked.
func playPreviewed(t *testing.T, seed uint64, slowed bottleneck) {
	t.Helper()
	r := newSchedule(t, seed, 0, pace(seed%3/2))
	w := r.w
	r.erasing = seed%2 == 0
	for _, host := range r.hosts {
		host.previews = true
		if slowed == hostUplinks {
			host.uplink.rate = mbit(pick(w, []float64{2, 8}))
		}
		host.node.Commit()
		host.restart()
	}
	if slowed == deviceDownlinks {
		for _, p := range r.people {
			p.downlink.rate = mbit(pick(w, []float64{1, 4}))
		}
	}
	for i := range 90 {
		if _, err := r.tryWrite(r.people[i%3], r.root, fmt.Sprint("doc", w.rand.IntN(5)), 700); !errors.Is(err, replicate.ErrHistoryToCome) {
			w.must(err)
		}
		w.run(50 * time.Millisecond)
	}
	playing := true
	var use func()
	use = func() {
		for _, p := range r.people {
			if playing && p.running() && p.node.Freshness(r.id, r.root).HistoryToCome {
				r.usePreview(p)
			}
		}
		if playing {
			w.after(w.between(0, 100*time.Millisecond), use)
		}
	}
	w.after(0, use)
	r.beforeHealing = func() { playing = false }
	r.play()
}

func (r *schedule) usePreview(p *peer) {
	defer p.settle()
	w, wr := r.w, pick(r.w, r.writes)
	if p.node.Freshness(r.id, r.root).State == freshness.Listed {
		r.watched.checkListing(p, r.root)
	}
	doc, _ := p.node.Latest.Document(r.id, wr.entry.Resource)
	if i := slices.IndexFunc(r.writes, func(wr *write) bool { return slices.Contains(doc.Heads, wr.entry.Version) }); i >= 0 && w.rand.IntN(4) == 0 {
		_ = r.writes[i].readBy(p) // It may have to ask first. Wrong bytes fail the test.
	} else if w.rand.IntN(20) == 0 {
		_, _ = r.tryWrite(p, r.root, wr.entry.Path, 700)
	}
}

// checkListing is checkAnswers for a device that has yet to get the history. Each live writer's
// version that a majority of the hosts had ten seconds ago must be a head, or lie behind one.
func (wa *watch) checkListing(p *peer, scope authority.ScopeID) {
	w, g := wa.w, p.graphs[wa.id]
	if known := wa.hostsSince[p]; !slices.Equal(known.hosts, g.Hosts()) || w.now.Sub(known.since) < stalenessBound {
		return
	}
	shown := map[item.ID]bool{}
	for _, doc := range p.node.Latest.Documents(wa.id, scope) {
		for todo := doc.Heads; len(todo) > 0; todo = todo[1:] {
			if !shown[todo[0]] {
				shown[todo[0]], todo = true, append(todo, w.items[todo[0]].Parents...)
			}
		}
	}
	for _, wr := range wa.writes {
		it := w.items[wr.entry.Version]
		if it.Scope != scope || shown[it.ID] || wa.erasedOn(p, wr) || wa.erasedAhead(p, wr) || !wa.onMajority(g, it.ID) {
			continue
		}
		if g.Entitled(it.Author, scope, authority.Write, it.Grants, g.Heads()) && !wa.setAsideWithItsBase(p, wr) && !wa.setAsideAhead(p, wr) {
			w.t.Fatalf("at %v: %s calls its listing up to date without %.6s", w.now.Sub(epoch), p, it.ID)
		}
	}
}

// setAsideWithItsBase reports whether a device holds a write, and has set it aside with a removed writer's version on which it builds.
// Whether that verdict is right is checked at the end of the schedule.
func (wa *watch) setAsideWithItsBase(p *peer, wr *write) bool {
	g, aside := p.graphs[wa.id], map[item.ID]bool{}
	for _, r := range p.node.Reader.History(wa.id, wr.entry.Resource) {
		aside[r.ID] = r.Support != replicate.Supported
	}
	for todo := []item.ID{wr.entry.Version}; len(todo) > 0; todo = todo[1:] {
		if it := wa.w.items[todo[0]]; aside[todo[0]] {
			if !g.Entitled(it.Author, it.Scope, authority.Write, it.Grants, g.Heads()) {
				return true
			}
			aside[it.ID], todo = false, append(todo, it.Parents...)
		}
	}
	return false
}

// setAsideAhead reports whether a device that takes its listing from a host has yet to get a write, and a host has set that aside with its base.
func (wa *watch) setAsideAhead(p *peer, wr *write) bool {
	hasSetAside := func(id identity.DeviceID) bool {
		host := wa.w.byID[id]
		return host.running() && host.graphs[wa.id] != nil && wa.setAsideWithItsBase(host, wr)
	}
	return p.node.Freshness(wa.id, wr.entry.Scope.ID).HistoryToCome && !p.has(wa.id, wr.entry.Version) && slices.ContainsFunc(p.graphs[wa.id].Hosts(), hasSetAside)
}

// erasedAhead reports whether a device that takes its listing from a host holds an order to erase a write, and a host has acted on that.
// The device itself acts only on the host's report, which follows the new listing.
func (wa *watch) erasedAhead(p *peer, wr *write) bool {
	holdsOrder := func(x *erasure) bool {
		return slices.ContainsFunc(x.items, func(id item.ID) bool { return p.has(wa.id, id) && names(wa.w.items[id], wa.w.items[wr.entry.Version]) })
	}
	hasActed := func(id identity.DeviceID) bool { return wa.w.byID[id].running() && wa.erasedOn(wa.w.byID[id], wr) }
	return p.node.Freshness(wa.id, wr.entry.Scope.ID).HistoryToCome && slices.ContainsFunc(wa.erasures, holdsOrder) &&
		slices.ContainsFunc(p.graphs[wa.id].Hosts(), hasActed)
}

func (wa *watch) onMajority(g *authority.Graph, id item.ID) bool {
	holders := 0
	for _, host := range g.Hosts() {
		if since, held := wa.durableSince[wa.w.byID[host]][id]; held && wa.w.now.Sub(since) >= stalenessBound {
			holders++
		}
	}
	return 2*holders > len(g.Hosts())
}

// oldRoom is a newsroom whose documents have histories that take a newcomer many seconds to get.
type oldRoom struct {
	newsroom
	newcomer *peer
	// latest has each document's last write.
	latest map[string]*write
}

const oldDocuments = 8

func newOldRoom(t *testing.T, hosts int) (*world, *oldRoom) {
	t.Helper()
	w, n := newNewsroom(t, hosts)
	a := &oldRoom{newsroom: n, newcomer: w.person("newcomer"), latest: map[string]*write{}}
	for i := range 1200 {
		a.rewrite(n.ben, fmt.Sprint("doc", i%oldDocuments))
	}
	w.run(5 * time.Second)
	return w, a
}

func (a *oldRoom) rewrite(by *peer, path string) *write {
	wr, err := a.tryWrite(by, a.root, path, 600)
	a.w.must(err)
	a.latest[path] = wr
	return wr
}

// admit slows the hosts, lets the newcomer in, and waits until it would answer.
func (a *oldRoom) admit() {
	a.w.t.Helper()
	for _, host := range a.hosts {
		host.uplink.rate = mbit(1)
	}
	a.w.must(a.grant(a.owner, a.newcomer, a.root, authority.Write))
	a.w.within(2*time.Second, "the newcomer has a listing", a.listed)
}

func (a *oldRoom) listed() bool {
	return a.newcomer.node.Freshness(a.id, a.root).State == freshness.Listed
}

func (a *oldRoom) current(path string) (vault.Entry, error) {
	defer a.newcomer.settle()
	return a.newcomer.vault.Lookup(vault.Scope{Space: a.id, ID: a.root}, path)
}

// shows returns a test of whether a write is the current version on the newcomer, and can be read.
func (a *oldRoom) shows(wr *write) func() bool {
	return func() bool {
		entry, err := a.current(wr.entry.Path)
		return err == nil && entry.Version == wr.entry.Version && wr.fetches(a.newcomer)()
	}
}

func (a *oldRoom) finish() {
	a.w.t.Helper()
	a.w.within(40*time.Second, "the history comes", func() bool { return a.status(a.newcomer).State == replicate.Synced })
	a.converge(10 * time.Second)
}

func TestANewcomerListsReadsAndWritesBeforeTheHistoryWhichComesOnce(t *testing.T) {
	w, a := newOldRoom(t, 3)
	sent := map[item.ID]int{}
	w.onSend = func(_, to *peer, m protocol.Message) {
		if m, ok := m.(*protocol.Item); ok && to == a.newcomer && m.Flags&protocol.Ahead == 0 && m.Item.Kind == item.Version {
			sent[m.Item.ID]++
		}
	}
	a.admit()
	for path, wr := range a.latest {
		if !a.shows(wr)() {
			t.Errorf("it does not show the current %s", path)
		}
	}

	if _, err := a.tryWrite(a.newcomer, a.root, "doc5", 600); !errors.Is(err, replicate.ErrHistoryToCome) {
		t.Fatalf("a write that does not wait for the history it builds on: %v", err)
	}
	var own *write
	w.within(3*time.Second, "it writes", func() bool {
		own, _ = a.tryWrite(a.newcomer, a.root, "doc5", 600)
		return own != nil
	})
	w.within(time.Second, "the write is saved", own.isSaved)
	if !slices.Equal(own.entry.Parents, []item.ID{a.latest["doc5"].entry.Version}) {
		t.Error("the write does not build on the current version")
	}
	for _, path := range []string{"doc5", "doc6", "new"} { // With its history, without, and with none.
		w.run(300 * time.Millisecond)
		w.within(2*time.Second, "a colleague's edit of "+path+" shows", a.shows(a.rewrite(a.ben, path)))
	}
	if !a.listed() || a.status(a.newcomer).State != replicate.Comparing {
		t.Fatal("the history has come already, so the test shows nothing")
	}

	a.finish()
	twice := 0
	for _, times := range sent {
		twice += times - 1
	}
	if twice > len(sent)/10 {
		t.Errorf("%d of %d versions came again", twice, len(sent))
	}
}

func TestAPreviewedDocumentIsReadFromOlderAndErasedVersions(t *testing.T) {
	w, a := newOldRoom(t, 1)
	first, err := a.tryWrite(a.ben, a.root, "long", 100_000)
	w.must(err)
	second, err := a.edit(a.ben, first)
	w.must(err)
	third, err := a.edit(a.ben, second)
	w.must(err)
	for path := range oldDocuments { // Their histories now go first.
		a.rewrite(a.ben, fmt.Sprint("doc", path))
	}
	a.converge(5 * time.Second)
	a.erase(a.owner, first, false)
	a.converge(30 * time.Second)
	w.net.withhold = func(_ *end, frame []byte) bool {
		_, asks := decoded[*protocol.WantHistory](frame)
		return asks
	}
	a.admit()
	w.within(3*time.Second, "it reads", a.shows(third))
	if entry, _ := a.current("long"); !entry.Previewed {
		t.Error("the history has come already, so the test shows nothing")
	}
}

func TestAPreviewShowsADepartedWritersWorkAndNoBackdatedEdit(t *testing.T) {
	slow.Test(t)
	for _, hostile := range []bool{false, true} {
		w, a := newOldRoom(t, 1)
		kept := a.rewrite(a.ada, "doc1")
		w.run(time.Second)
		w.net.split(a.ada)
		w.must(a.remove(a.owner, a.ada, a.root))
		w.run(time.Second)
		backdated := a.rewrite(a.ada, "doc1")
		w.net.heal()
		a.converge(10 * time.Second)

		lied := false
		w.net.withhold = func(from *end, frame []byte) bool {
			number, m, _ := protocol.Decode(frame)
			page, ok := m.(*protocol.Preview)
			if !hostile || !ok || lied {
				return false
			}
			for i, d := range page.Documents {
				if d.Resource == kept.entry.Resource {
					lied, page.Documents[i].Heads = true, []item.ID{backdated.entry.Version}
					head := &protocol.Item{Flags: protocol.Ahead | protocol.Bulk | protocol.Bare, Item: w.items[backdated.entry.Version]}
					from.transmit(bytes.Join(protocol.Encode(number, head), nil))
					from.transmit(bytes.Join(protocol.Encode(number, page), nil))
				}
			}
			return lied
		}
		a.hosts[0].uplink.rate = mbit(1)
		w.must(a.grant(a.owner, a.newcomer, a.root, authority.Read))
		w.within(5*time.Second, "the newcomer has a listing", func() bool {
			if entry, _ := a.current("doc1"); entry.Version == backdated.entry.Version {
				t.Fatal("the backdated edit is current")
			}
			return a.listed()
		})
		if !a.shows(kept)() || lied != hostile {
			t.Errorf("with a host that lies %t, the departed writer's last version is not shown", lied)
		}
	}
}

func TestAHeadThatDoesNotOpenHidesNothingInAPreview(t *testing.T) {
	w, a := newOldRoom(t, 1)
	good := a.latest["doc7"]
	stamp, err := a.ada.node.Stamp(a.id, a.root, authority.Write)
	w.must(err)
	parent := w.items[good.entry.Version]
	bad, err := item.Sign(a.ada.device, item.Body{Stamp: stamp, Kind: item.Version, Epoch: parent.Epoch, Nonce: parent.Nonce,
		Parents: []item.ID{parent.ID}, Sealed: bytes.Repeat([]byte{1}, 200)})
	w.must(err)
	w.must(a.ada.node.Publish(bad, nil, false))
	a.ada.settle()
	w.run(time.Second)
	a.admit()
	w.within(3*time.Second, "the last good version shows", func() bool {
		entry, err := a.current("doc7")
		if a.listed() && entry.Version != good.entry.Version {
			t.Fatalf("it calls its listing up to date, and shows %.6s: %v", entry.Version, err)
		}
		return a.listed()
	})
}

func TestAnErasureReachesAPreview(t *testing.T) {
	w, a := newOldRoom(t, 1)
	a.admit()
	doomed := a.latest["doc3"]
	w.within(time.Second, "it reads", a.shows(doomed))
	a.erase(a.owner, doomed, true)
	w.within(4*time.Second, "the document is gone", func() bool {
		_, err := a.current("doc3")
		return a.listed() && errors.Is(err, vault.ErrNotFound) && doomed.readBy(a.newcomer) != nil
	})
	a.finish()
}

func TestAPreviewIsNotCalledUpToDateWithoutItsHost(t *testing.T) {
	w, a := newOldRoom(t, 3)
	var source *peer
	w.onSend = func(from, _ *peer, m protocol.Message) {
		if _, ok := m.(*protocol.Preview); ok {
			source = from
		}
	}
	a.admit()
	first := source
	first.crash()
	missed := a.rewrite(a.ben, "doc2")
	w.within(8*time.Second, "another host previews", func() bool { return source != first && a.listed() && a.shows(missed)() })

	w.net.split(a.newcomer)
	w.within(stalenessBound, "it doubts its listing", func() bool { return !a.newcomer.node.Freshness(a.id, a.root).State.UpToDate() })
	w.run(time.Minute)
	if !a.shows(missed)() || !a.shows(a.latest["doc4"])() {
		t.Error("offline, a text has gone back in time")
	}
	if _, err := a.tryWrite(a.newcomer, a.root, "doc4", 600); !errors.Is(err, replicate.ErrHistoryToCome) {
		t.Errorf("offline, a write on a document whose history is not here: %v", err)
	}
	a.rewrite(a.newcomer, "new")
	w.net.heal()
	a.finish()
}

// goOffline cuts the newcomer off, and restarts it twice.
func (a *oldRoom) goOffline() {
	a.w.net.split(a.newcomer)
	for range 2 {
		a.newcomer.node.Commit()
		a.newcomer.restart()
		a.w.run(time.Minute)
	}
}

// hasOnDisk reports whether a version's manifest is in the newcomer's files.
func (a *oldRoom) hasOnDisk(wr *write) bool {
	a.newcomer.node.Commit()
	for _, content := range a.newcomer.disk.Files() {
		if bytes.Contains(content, a.w.items[wr.entry.Version].Sealed) {
			return true
		}
	}
	return false
}

func TestNoTextGoesBackWhenANewcomerRestartsOffline(t *testing.T) {
	w, a := newOldRoom(t, 3)
	a.rewrite(a.ada, "doc1") // Its author leaves, so that it rests on a vouch.
	w.run(time.Second)
	w.must(a.remove(a.owner, a.ada, a.root))
	w.run(2 * time.Second)
	a.admit()
	w.within(2*time.Second, "a later edit shows", a.shows(a.rewrite(a.ben, "doc2")))
	w.within(10*time.Second, "an old text comes", func() bool { return len(a.newcomer.node.Reader.History(a.id, a.latest["doc4"].entry.Resource)) > 0 })
	a.goOffline()
	if a.newcomer.has(a.id, a.latest["doc4"].entry.Version) {
		t.Fatal("the history has come already, so the test shows nothing")
	}
	for path, wr := range a.latest {
		if !a.shows(wr)() {
			t.Errorf("%s has gone back in time", path)
		}
	}
	if _, err := a.tryWrite(a.newcomer, a.root, "doc4", 600); !errors.Is(err, replicate.ErrHistoryToCome) {
		t.Errorf("a write on a document whose history is not here: %v", err)
	}
	missed := a.rewrite(a.ben, "doc4")
	w.net.heal()
	w.within(30*time.Second, "what it missed shows", a.shows(missed))
	a.finish()
	a.goOffline()
	if entry, err := a.current("doc4"); err != nil || entry.Previewed || entry.Version != missed.entry.Version {
		t.Errorf("once the history has come it shows %.6s, previewed %t: %v", entry.Version, entry.Previewed, err)
	}
}

func TestAStoredPreviewLeavesTheDiskWithItsDocumentOrItsScope(t *testing.T) {
	w, a := newOldRoom(t, 1)
	a.admit()
	replaced := a.latest["doc3"]
	w.within(2*time.Second, "a later edit shows", a.shows(a.rewrite(a.ben, "doc3")))
	if !a.hasOnDisk(replaced) || !a.hasOnDisk(a.latest["doc3"]) {
		t.Fatal("the heads are not on its disk, so the test shows nothing")
	}
	a.erase(a.owner, replaced, true)
	w.within(4*time.Second, "the erased heads leave its disk", func() bool { return !a.hasOnDisk(replaced) && !a.hasOnDisk(a.latest["doc3"]) })
	if !a.newcomer.node.Freshness(a.id, a.root).HistoryToCome || !a.hasOnDisk(a.latest["doc4"]) {
		t.Fatal("the preview is over, so the test shows nothing")
	}
	a.goOffline()
	w.must(a.remove(a.owner, a.newcomer, a.root))
	w.net.heal()
	w.within(time.Minute, "the rest leaves its disk", func() bool { return !a.hasOnDisk(a.latest["doc4"]) })
}

// Such a reader gets live writes from its carrier, and can store only those whose history is here.
func TestAPreviewKeepsUpOnAReaderThatUsesACarrier(t *testing.T) {
	slow.Test(t)
	w, s := newStory(t, 40, 6)
	writer, late := s.readers[0], s.readers[1:]
	rewrite := func(path string) *write {
		wr, err := s.tryWrite(writer, s.root, path, 600)
		w.must(err)
		return wr
	}
	base := rewrite("forked")
	s.breaks()
	for _, p := range late {
		p.node.Commit()
		p.crash()
		p.downlink.rate = mbit(1)
	}
	for range 2500 {
		rewrite("long")
		w.run(time.Millisecond)
	}
	rewrite("forked")
	rewrite("forked")
	w.run(2 * time.Second)

	carried := map[*peer]bool{}
	w.onSend = func(from, _ *peer, m protocol.Message) {
		if m, ok := m.(*protocol.FeedFrom); ok {
			carried[from] = m.Carrier != identity.DeviceID{}
		}
	}
	for _, host := range s.hosts {
		host.restartWith(mbit(1))
	}
	for _, p := range late {
		p.start()
	}
	listed := func(p *peer) bool { return p.node.Freshness(s.id, s.root).State == freshness.Listed }
	shows := func(p *peer, wr *write) bool {
		doc, _ := p.node.Latest.Document(s.id, wr.entry.Resource)
		return slices.Contains(doc.Heads, wr.entry.Version)
	}
	var reader *peer
	w.within(10*time.Second, "a reader with a preview uses a carrier", func() bool {
		if i := slices.IndexFunc(late, func(p *peer) bool { return carried[p] && listed(p) }); i >= 0 {
			reader = late[i]
		}
		return reader != nil
	})
	w.run(time.Second)
	edit := rewrite("long")
	w.within(stalenessBound, "an edit shows", func() bool { return shows(reader, edit) })
	if reader.has(s.id, edit.entry.Version) {
		t.Fatal("the edit showed only once its history had come")
	}

	w.net.withhold = func(from *end, frame []byte) bool { // The carrier is quicker than the host.
		_, describes := decoded[*protocol.Preview](frame)
		return describes && from.other.owner == reader
	}
	fork, err := s.rename(writer, base, "renamed")
	w.must(err)
	w.within(5*time.Second, "the reader stores a concurrent edit", func() bool { return reader.has(s.id, fork.entry.Version) })
	if doc, _ := reader.node.Latest.Document(s.id, fork.entry.Resource); !shows(reader, fork) && (len(doc.Heads) > 0 || listed(reader)) {
		t.Error("it answers for the document without a version that it has stored")
	}
	if !carried[reader] || !reader.node.Freshness(s.id, s.root).HistoryToCome {
		t.Error("the preview or the carrier is gone, so the test shows nothing")
	}
}
