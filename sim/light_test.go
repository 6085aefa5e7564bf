package sim

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

func (p *peer) noteStored(a replicate.Audit) {
	w := p.w
	if a.Item != nil {
		w.items[a.ID] = a.Item
	}
	if a.Peer == p.id {
		p.reliedOn[a.ID] = true
	}
	if p.community && !slices.Contains(w.hosted[a.ID], p) {
		w.hosted[a.ID] = append(w.hosted[a.ID], p)
	}
}

// checkReceipt requires a device to have on its disk the blobs of all that an item builds on.
func (p *peer) checkReceipt(first item.ID) {
	seen := map[item.ID]bool{}
	for todo := []item.ID{first}; len(todo) > 0 && !p.community; todo = todo[1:] {
		id, it := todo[0], p.w.items[todo[0]]
		if seen[id] || it == nil || !it.Kind.OfDocument() || id != first && p.w.erasable[id] {
			continue
		}
		if ref := p.stored[id]; ref == 0 || ref > p.durable {
			p.w.t.Fatalf("%s gave a receipt for %.6s without the blobs of %.6s on its disk", p, first, id)
		}
		seen[id], p.reliedOn[id] = true, true
		if it.Kind != item.Salvage { // It does not build on the versions that it names.
			todo = append(append(todo, it.Parents...), it.Needs...)
		}
	}
}

// checkEviction allows only a device with a budget to drop blobs, and what others rely on only once two hosts have had it.
func (p *peer) checkEviction(id item.ID) {
	switch w := p.w; {
	case p.budget == 0:
		w.t.Fatalf("%s has no budget, and dropped the blobs of %.6s", p, id)
	case p.reliedOn[id] && len(w.hosted[id]) < 2:
		w.t.Fatalf("%s dropped the blobs of %.6s, which it wrote or gave a receipt for, and which only %v have had", p, id, w.hosted[id])
	}
	delete(p.reliedOn, id)
}

// checkAnnounced requires a device to hold a version that it calls readable, and if it has never had a budget what that adds.
func (p *peer) checkAnnounced(e vault.Event) {
	if e.Kind != vault.Readable {
		return
	}
	if p.announced[e.Version] = true; p.w.onReadable != nil {
		p.w.onReadable(p, e.Version)
	}
	if !p.has(e.Scope.Space, e.Version) {
		p.w.t.Fatalf("%s called %.6s readable, and does not have it", p, e.Version)
	}
	if it := p.w.items[e.Version]; it != nil && p.life == 1 && !p.hadBudget &&
		slices.ContainsFunc(append([]item.ID{it.ID}, it.Needs...), func(id item.ID) bool {
			return p.node.Reader.Bare(e.Scope.Space, id) && (id == it.ID || p.w.items[id].Kind == item.Part)
		}) {
		p.w.t.Fatalf("%s called %.6s readable before its blobs had come", p, it.ID)
	}
}

// withoutBlobs finds an item that a peer holds bare.
func (s *space) withoutBlobs(p *peer, scope authority.ScopeID) (item.ID, bool) {
	for _, id := range slices.Concat(p.node.Reader.Items(s.id, scope, item.Version), p.node.Reader.Items(s.id, scope, item.Part)) {
		if p.node.Reader.Bare(s.id, id) {
			return id, true
		}
	}
	return item.ID{}, false
}

func (p *peer) setBudget(limit int64) {
	p.w.logf("%s gets a budget of %d", p, limit)
	p.hadBudget = true
	if p.budget = limit; p.node != nil {
		p.node.Budget.SetLimit(limit)
		p.settle()
	}
}

// fetches reads a write as a user's question would, waiting for its blobs.
func (wr *write) fetches(p *peer) func() bool {
	return func() bool {
		defer p.settle()
		return wr.readBy(p) == nil
	}
}

func (wr *write) offlineOn(p *peer) bool {
	entry, err := p.vault.Stat(wr.entry.Scope, wr.entry.Resource, item.ID{})
	return err == nil && entry.Version == wr.entry.Version && p.vault.AvailableOffline(entry)
}

// playLight is a fault schedule in which the devices have budgets that change, read on demand and pin.
// At the end each must be able to fetch every write, and without its budget must hold everything again.
func playLight(t *testing.T, seed uint64) {
	t.Helper()
	r := newSchedule(t, seed, 0, pace(seed%3/2))
	w, devices := r.w, r.people[1:]
	for i := range 4 { // Enough for a catch-up to send the listing first.
		_, err := r.tryWrite(pick(w, r.people[:3]), r.root, fmt.Sprint("doc", i), 200_000)
		w.must(err)
	}
	budgets := []int64{1, 100_000, 400_000, 1_000_000}
	for _, p := range devices[1:] {
		p.setBudget(pick(w, budgets))
	}
	playing := true
	var use func()
	use = func() {
		switch p, wr, n := pick(w, devices), pick(w, r.writes), w.rand.IntN(8); {
		case !playing:
			return
		case !p.running():
		case n == 0:
			p.setBudget(pick(w, append(budgets, 0)))
		case n == 1:
			_ = p.node.Budget.Pin(r.id, wr.entry.Resource, w.rand.IntN(2) == 0) // It may not have the document.
			p.settle()
		default:
			wr.fetches(p)()
		}
		w.after(w.between(0, 4*time.Second), use)
	}
	w.after(0, use)
	r.beforeHealing = func() { playing = false }
	r.play()

	for _, p := range devices {
		for _, wr := range r.writes {
			if _, err := p.node.Reader.Item(r.id, wr.entry.Version); err == nil && p.budget > 0 {
				w.within(20*time.Second, p.name+" fetches a write on demand", wr.fetches(p))
			}
		}
		p.setBudget(0)
	}
	r.converge(60 * time.Second)
}

// archive is a newsroom with some large documents, each in two versions, and a device on a slow line that is yet to join.
type archive struct {
	newsroom
	old, current []*write
	phone        *peer
}

func newArchive(t *testing.T, hosts, documents, size int) (*world, archive) {
	t.Helper()
	w, n := newNewsroom(t, hosts)
	a := archive{newsroom: n}
	for _, list := range []*[]*write{&a.old, &a.current} {
		for i := range documents {
			wr, err := n.tryWrite(n.ben, n.root, fmt.Sprint("photo", i), size)
			w.must(err)
			*list = append(*list, wr)
		}
	}
	n.converge(10 * time.Second)
	a.phone = w.person("phone")
	return w, a
}

func (a archive) slowDown() {
	for _, host := range a.hosts {
		host.uplink.rate = mbit(5)
	}
}

func (a archive) admit(level authority.Level) {
	a.w.must(a.grant(a.owner, a.phone, a.root, level))
	a.w.within(3*time.Second, "the phone has the listing", func() bool { return a.status(a.phone).Listed })
}

func (a archive) inSync() bool { return a.status(a.phone).State == replicate.Synced }

func countHeld(p *peer, writes []*write) (count int) {
	for _, wr := range writes {
		if p.stored[wr.entry.Version] != 0 {
			count++
		}
	}
	return count
}

func TestCatchUpBringsTheListingThenCurrentBytesThenHistory(t *testing.T) {
	w, a := newArchive(t, 3, 20, 200_000)
	a.slowDown()
	a.admit(authority.Write)
	listing, err := a.phone.vault.List(vault.Scope{Space: a.id, ID: a.root})
	if w.must(err); len(listing.Entries) != 21 || a.makesWait(a.phone) || a.inSync() || countHeld(a.phone, a.current) > 2 {
		t.Fatalf("it lists %d documents, holds %d, and is %v", len(listing.Entries), countHeld(a.phone, a.current), a.status(a.phone).State)
	}
	w.within(time.Second, "the last in the queue is read", a.old[0].fetches(a.phone))
	edit := a.write(a.phone, a.root, "photo1")
	w.within(2*time.Second, "a write is saved meanwhile", edit.savedAndReaches(a.ada))

	w.within(10*time.Second, "the current bytes come", func() bool { return countHeld(a.phone, a.current) == len(a.current) })
	if held := countHeld(a.phone, a.old); held > 3 || !a.phone.node.Freshness(a.id, a.root).State.Current() {
		t.Errorf("%d old versions came before the last current one, and answers are %v", held, a.phone.node.Freshness(a.id, a.root).State)
	}
	w.within(10*time.Second, "it is in sync", a.inSync)
	if _, bare := a.withoutBlobs(a.phone, a.root); bare || a.phone.bytesIn > 8_000_000*11/10 {
		t.Errorf("in sync, it has received %d bytes, and lacks blobs: %t", a.phone.bytesIn, bare)
	}
}

func TestEachVersionIsAnnouncedWhenItsBlobsHaveCome(t *testing.T) {
	for _, size := range []int{100_000, 270_000, 700_000} {
		w, a := newArchive(t, 1, 4, size)
		a.slowDown()
		a.admit(authority.Read)
		w.within(20*time.Second, "it is in sync", a.inSync)
		for _, wr := range slices.Concat(a.old, a.current) {
			if !a.phone.announced[wr.entry.Version] {
				t.Errorf("a version of %s, of %d bytes, was never announced", wr.entry.Path, size)
			}
		}
	}
}

func TestADamagedSignatureInAListingIsFoundAndRepaired(t *testing.T) {
	w, a := newArchive(t, 3, 4, 200_000)
	it, err := a.owner.node.Reader.Item(a.id, a.current[0].entry.Version)
	w.must(err)
	rotted := 0
	for _, host := range a.hosts {
		host.node.Commit()
		for name, data := range host.disk.Files() {
			if at := bytes.Index(data, it.Raw); at >= 0 && host.disk.Rot(name, at+len(it.Raw)-1) {
				rotted++
			}
		}
	}
	w.must(a.grant(a.owner, a.phone, a.root, authority.Read))
	if w.within(30*time.Second, "the version arrives", a.current[0].reaches(a.phone)); rotted != 3 {
		t.Errorf("only %d copies were damaged", rotted)
	}
}

func TestASmallCatchUpComesWholeAndALargeOneIsListedFirst(t *testing.T) {
	for documents, wantBare := range map[int]bool{2: false, 20: true} {
		w, a := newArchive(t, 1, documents, 100_000)
		var bare, asked bool
		w.onSend = func(_, _ *peer, m protocol.Message) {
			switch m := m.(type) {
			case *protocol.Item:
				bare = bare || m.Flags&protocol.Bare != 0
			case *protocol.Want, *protocol.WantBlobs:
				asked = true
			}
		}
		a.admit(authority.Read)
		if w.within(2*time.Second, "it is in sync", a.inSync); bare != wantBare || asked != wantBare {
			t.Errorf("with %d documents, items came bare: %t, and were asked for: %t", documents, bare, asked)
		}
	}
}

func TestBlobsStillComeAfterARestartOrFromAnotherHost(t *testing.T) {
	for name, fault := range map[string]func(archive){
		"restart":  func(a archive) { a.phone.node.Commit(); a.phone.restart() },
		"failover": func(a archive) { a.primaryOf(a.phone).crash() },
	} {
		t.Run(name, func(t *testing.T) {
			w, a := newArchive(t, 3, 10, 200_000)
			a.slowDown()
			a.admit(authority.Read)
			w.run(3 * time.Second)
			fault(a)
			a.converge(20 * time.Second)
			if a.phone.bytesIn > 4_000_000*13/10 {
				t.Errorf("it received %d bytes for 4 MB", a.phone.bytesIn)
			}
		})
	}
}

func TestACopyWithoutBytesSavesNothingAndIsNotPassedOn(t *testing.T) {
	w, a := newArchive(t, 1, 10, 200_000)
	a.phone.setBudget(1)
	a.admit(authority.Write)
	a.cam.replaceDisk(crashfs.New(1))
	w.net.split(a.phone, a.ben, a.cam)
	w.net.cut[[2]*peer{a.ben, a.cam}] = true
	edit, fresh := a.write(a.ben, a.root, "photo0"), a.write(a.ben, a.root, "new")
	w.within(25*time.Second, "a document that the phone holds whole is saved on it", fresh.savedAndReaches(a.phone))
	if w.run(5 * time.Second); edit.isSaved() {
		t.Error("an edit is saved on a device that lacks what it builds on")
	}
	if w.run(time.Minute); !fresh.offlineOn(a.phone) {
		t.Error("the phone dropped a copy that it gave a receipt for")
	}
	w.net.heal()
	a.converge(30 * time.Second)
	a.phone.restart()
	if w.run(10 * time.Second); !fresh.offlineOn(a.phone) {
		t.Error("the phone dropped a copy that it gave a receipt for, and that only one host has")
	}
}

func TestALightDeviceKeepsRecentAndPinnedDocumentsAndFetchesTheRest(t *testing.T) {
	const budget = 2_000_000
	w, a := newArchive(t, 3, 20, 200_000)
	a.phone.setBudget(budget)
	a.admit(authority.Write)
	pinned := a.current[0]
	w.must(a.phone.node.Budget.Pin(a.id, pinned.entry.Resource, true))
	a.phone.settle()
	w.within(3*time.Second, "it is in sync", a.inSync)
	if !pinned.offlineOn(a.phone) || !a.current[19].offlineOn(a.phone) || a.current[1].offlineOn(a.phone) || a.phone.bytesIn > budget {
		t.Fatalf("it holds the wrong documents, after receiving %d bytes", a.phone.bytesIn)
	}
	for _, wr := range slices.Concat(a.old, a.current) {
		w.within(time.Second, "a version is fetched", wr.fetches(a.phone))
	}
	w.run(15 * time.Second)
	a.phone.node.Commit()
	a.phone.restart()
	w.run(5 * time.Second)
	if b := a.phone.node.Budget.Status(); !b.Light || b.Held > budget || a.phone.disk.Used() > 2*budget || !a.inSync() {
		t.Errorf("it stands at %+v, with %d bytes on its disk", b, a.phone.disk.Used())
	}

	w.net.split(a.phone)
	w.run(time.Minute)
	for _, wr := range a.current {
		if err := wr.readBy(a.phone); (err == nil) != wr.offlineOn(a.phone) || err != nil && (wr == pinned || !errors.Is(err, replicate.ErrNotHere)) {
			t.Errorf("offline, %s gives %v", wr.entry.Path, err)
		}
	}
	w.net.heal()
	a.phone.setBudget(0)
	a.converge(20 * time.Second)
}

func TestOwnWorkIsDroppedOnlyOnceTwoHostsHaveIt(t *testing.T) {
	for hosts, wantKept := range map[int]bool{1: true, 3: false} {
		w, a := newArchive(t, hosts, 4, 200_000)
		a.phone.setBudget(100_000)
		a.admit(authority.Write)
		w.net.split(a.phone)
		own, err := a.tryWrite(a.phone, a.root, "interview", 700_000)
		w.must(err)
		if w.run(time.Minute); !own.offlineOn(a.phone) {
			t.Fatal("unsaved work was dropped")
		}
		w.net.heal()
		w.within(20*time.Second, "it is saved", own.isSaved)
		w.run(15 * time.Second)
		w.net.split(a.phone)
		a.phone.node.Commit() // The mark that it is replicated is otherwise synced at a random time within 20 s.
		a.phone.restart()
		if kept := own.offlineOn(a.phone); kept != wantKept || own.state() != replicate.Replicated {
			t.Errorf("with %d hosts it is kept: %t, and after a restart is %v", hosts, kept, own.state())
		}
		w.net.heal()
		w.within(20*time.Second, "it can be read", own.fetches(a.phone))
	}
}

func TestARemovedLightDeviceFetchesNothingAndErasesAll(t *testing.T) {
	w, a := newArchive(t, 3, 10, 200_000)
	a.phone.setBudget(1_000_000)
	a.admit(authority.Read)
	w.run(3 * time.Second)
	w.net.withhold = func(from *end, frame []byte) bool {
		_, isRecords := decoded[*protocol.RawRecords](frame)
		return isRecords && from.other.owner == a.phone
	}
	w.must(a.remove(a.owner, a.phone, a.root))
	if w.run(time.Second); w.until(5*time.Second, a.current[0].fetches(a.phone)) {
		t.Fatal("it fetched a document after its removal")
	}
	w.net.withhold = nil
	a.phone.restart()
	a.converge(20 * time.Second)
	if w.run(time.Second); a.phone.disk.Used() > 300_000 {
		t.Errorf("%d bytes are left on its disk", a.phone.disk.Used())
	}
}

func TestAHandOverFindsTheOneDeviceThatIsNotLight(t *testing.T) {
	w, a := newArchive(t, 1, 2, 200_000)
	for _, p := range []*peer{a.owner, a.ada, a.cam} {
		p.setBudget(1)
		p.replaceDisk(crashfs.New(1))
	}
	w.run(10 * time.Second)
	a.admit(authority.Read)
	a.converge(10 * time.Second)
	w.must(a.remove(a.owner, a.ben, a.root))
	a.converge(20 * time.Second)
}

func TestALightDeviceIsSentAnImportWithoutItsBlobs(t *testing.T) {
	w, a := newArchive(t, 1, 4, 200_000)
	a.phone.setBudget(500_000)
	a.admit(authority.Read)
	w.run(3 * time.Second)
	before := a.phone.bytesIn
	video, err := a.tryWrite(a.ben, a.root, "video", 8_000_000)
	w.must(err)
	w.within(5*time.Second, "it is listed", func() bool { return video.currentOn(a.phone) })
	if w.run(3 * time.Second); a.phone.bytesIn-before > 500_000 {
		t.Errorf("it was sent %d bytes", a.phone.bytesIn-before)
	}
}

// More items than a comparison names are found by scanning, and a second comparison meanwhile repeats none.
func TestAVeryLongBacklogComesOnceAndWhole(t *testing.T) {
	slow.Test(t)
	w, n := newNewsroom(t, 1)
	for _, p := range []*peer{n.owner, n.ada, n.cam} {
		p.node.Commit()
		p.crash()
	}
	for i := range 17_000 {
		_, err := n.ben.vault.Put(t.Context(), vault.Scope{Space: n.id, ID: n.root}, vault.Write{Path: fmt.Sprint("note", i%100), Bulk: true}, strings.NewReader(""))
		if w.must(err); i%1000 == 0 {
			n.ben.settle()
			w.run(time.Second)
		}
	}
	n.ben.settle()
	w.run(5 * time.Second)
	host, before := n.hosts[0], n.ada.bytesIn
	host.uplink.rate = mbit(20)
	n.ada.start()
	w.run(time.Second)
	n.ada.pause(5 * time.Second) // It compares afresh as it wakes.
	w.within(30*time.Second, "it catches up", func() bool { return n.ada.running() && n.status(n.ada).State == replicate.Synced })
	if got, want := n.ada.node.Stats().Items, len(host.node.Reader.Items(n.id, n.root, item.Version)); got < want || int64(n.ada.bytesIn-before) > n.status(host).Bytes*11/10 {
		t.Errorf("it has %d of %d items, and received %d bytes for %d", got, want, n.ada.bytesIn-before, n.status(host).Bytes)
	}
}

func TestALightDeviceKeepsWhatItsEditIsMadeOfUntilTwoHostsHaveIt(t *testing.T) {
	w, a := newArchive(t, 1, 4, 200_000)
	a.phone.setBudget(500_000)
	a.admit(authority.Write)
	story := a.current[0]
	w.within(20*time.Second, "it reads the story", story.fetches(a.phone))
	edit, err := a.tryPut(a.phone, a.root, story.entry.Path, append(slices.Clone(story.content), "a new line"...))
	w.must(err)
	w.within(20*time.Second, "it is saved", edit.isSaved)
	for _, photo := range slices.Concat(a.current[1:], a.old[1:]) {
		w.within(20*time.Second, "it reads a photo", photo.fetches(a.phone))
		w.run(15 * time.Second)
	}
	if w.net.split(a.phone); !edit.offlineOn(a.phone) {
		t.Error("only the one host has all of the edit")
	}
}
