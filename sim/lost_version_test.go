package sim

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

func TestAVersionThatIsDamagedEverywhereHidesNoLaterOne(t *testing.T) {
	w, n := newNewsroom(t, 3)
	first := n.save(n.ben, n.root, "story")
	lost := n.save(n.ben, n.root, "story")
	last := n.save(n.ben, n.root, "story")
	n.converge(5 * time.Second)
	for _, p := range w.peers {
		rot(p, lost)
	}
	newcomer := w.person("newcomer")
	w.must(n.grant(n.owner, newcomer, n.root, authority.Read))
	w.within(5*time.Second, "the first version comes", first.reaches(newcomer))
	lacksLater := func() bool { return newcomer.node.Reader.LacksLater(n.id, last.entry.Resource) }
	w.within(15*time.Second, "the newcomer knows that it is not the latest", lacksLater)
	w.within(60*time.Second, "the last version is current", func() bool { return last.currentOn(newcomer) })
	if w.must(last.readBy(newcomer)); lacksLater() {
		t.Error("it still waits for a later version")
	}
}

// lose takes a write's whole entry from the disks of some peers, which all start again.
func lose(wr *write, peers ...*peer) {
	for _, p := range peers {
		p.w.run(35 * time.Second) // Or it would pass for a torn write.
		p.node.Commit()
	}
	for _, p := range peers {
		for name, content := range p.disk.Files() {
			if i := bytes.Index(content, wr.entry.Version[:]); i >= 0 {
				p.disk.Rot(name, i)
			}
		}
		if p.restart(); p.has(wr.entry.Scope.Space, wr.entry.Version) {
			p.w.t.Fatal("the entry is still there")
		}
	}
}

// heads returns those of a write's document.
func (wr *write) heads(p *peer) []item.ID {
	shown, err := p.vault.Stat(wr.entry.Scope, wr.entry.Resource, item.ID{})
	p.w.must(err)
	return shown.Heads
}

func TestAnEntryThatIsLostFromItsOnlyDiskHidesNoLaterVersion(t *testing.T) {
	for at := range 3 {
		w := newWorld(t, 1)
		s := w.space(w.person("owner"))
		var writes []*write
		for range 4 {
			writes = append(writes, s.write(s.owner, s.root, "story"))
		}
		last := writes[3]
		lose(writes[at], s.owner)
		for range 2 {
			w.within(time.Minute, "the last version is current", last.reaches(s.owner))
			if heads := last.heads(s.owner); !last.currentOn(s.owner) || len(heads) > 1 {
				t.Errorf("without version %d, the heads are %v", at, heads)
			}
			s.owner.node.Commit()
			s.owner.restart()
		}
	}
}

func TestWorkThatBuildsOnALostEntryIsSavedAndHidesNoColleaguesEdit(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.save(n.ben, n.root, "story")
	n.converge(5 * time.Second)
	w.net.split(n.ben)
	w.run(time.Minute) // The connections end.
	lost, last := n.write(n.ben, n.root, "story"), n.write(n.ben, n.root, "story")
	theirs := n.save(n.ada, n.root, "story")
	lose(lost, n.ben)
	w.net.heal()
	w.within(time.Minute, "the last version arrives", last.savedAndReaches(n.ada, n.cam))
	for _, p := range []*peer{n.ada, n.ben, n.cam} {
		if heads := last.heads(p); !slices.Equal(heads, []item.ID{theirs.entry.Version, last.entry.Version}) {
			t.Errorf("%s has the heads %v", p, heads)
		}
	}
}

func TestARenameOfALostVersionHidesNoWholeOne(t *testing.T) {
	d := newDesk(t, 1)
	first := d.story(d.bert, 100)
	d.converge(5 * time.Second)
	d.w.net.split(d.bert)
	d.w.run(time.Minute) // The connections end.
	lost := d.story(d.bert, 100)
	d.renamed(d.bert, lost)
	lose(lost, d.bert)
	d.w.net.heal()
	if d.w.run(2 * time.Minute); !first.currentOn(d.ann) {
		t.Error("a version that nobody can read has become current")
	}
}

func TestWritersWhoLinkPastALostEntryDifferentlyAgree(t *testing.T) {
	w, n := newNewsroom(t, 1)
	n.save(n.ben, n.root, "story")
	n.converge(5 * time.Second)
	w.net.split(n.ada)
	n.write(n.ada, n.root, "story")
	lost, last := n.save(n.ben, n.root, "story"), n.save(n.ben, n.root, "story")
	w.net.heal()
	n.converge(time.Minute)
	lose(lost, w.peers...)
	w.must(n.hosts[0].node.Cuts.Release(n.id))
	w.within(2*time.Minute, "the last version is back", last.reaches(n.ada, n.ben, n.cam, n.owner))
	w.run(time.Minute)
	for _, p := range []*peer{n.ben, n.cam, n.owner} {
		if got, want := last.heads(p), last.heads(n.ada); !slices.Equal(got, want) || !last.currentOn(p) {
			t.Errorf("%s has the heads %v, and ada %v", p, got, want)
		}
	}
}

func TestARenameThatCannotBeReadHidesNoWholeVersion(t *testing.T) {
	d := newDesk(t, 3)
	first := d.onlineOnly()
	d.w.net.split(d.bert)
	dead, err := d.rename(d.bert, d.renamed(d.bert, first), "again")
	d.w.must(err)
	redacted := d.story(d.ann, 1000)
	d.w.run(5 * time.Second)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.net.heal()
	d.w.within(60*time.Second, "the rename comes", func() bool { return d.owner.has(d.id, dead.entry.Version) })
	d.w.run(time.Minute)
	for _, p := range []*peer{d.owner, d.ann, d.bert} {
		if shown, err := p.vault.Lookup(first.entry.Scope, "story"); err != nil || shown.Version != redacted.entry.Version {
			t.Errorf("%s shows %.6s: %v", p, shown.Version, err)
		}
	}
}

func TestADeletionFollowsMoreHeadsThanOneVersionCanName(t *testing.T) {
	d := newDesk(t, 1)
	first := d.story(d.ann, 100)
	in, resource := first.entry.Scope, first.entry.Resource
	for range item.MaxLinks + 1 {
		_, err := d.ann.vault.Amend(t.Context(), in, vault.Write{Resource: resource, Parents: []item.ID{first.entry.Version}})
		d.w.must(err)
	}
	_, err := d.ann.vault.Remove(t.Context(), in, resource)
	d.w.must(err)
	if shown, err := d.ann.vault.Stat(in, resource, item.ID{}); err != nil || !shown.Deleted || len(shown.Heads) > 1 {
		t.Errorf("it is deleted: %t, with %d heads: %v", shown.Deleted, len(shown.Heads), err)
	}
}

func TestErasingASalvageLeavesNoLaterVersionInDoubtAfterARestart(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 200_000)
	d.converge(10 * time.Second)
	d.w.net.split(d.bert)
	apart := d.edited(d.bert, first)
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.w.net.heal()
	d.w.within(60*time.Second, "the edit is saved", apart.isSaved)
	last := d.story(d.bert, 1000)
	d.converge(time.Minute)
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, apart, false).isConfirmed)
	d.converge(time.Minute)
	host := d.hosts[0]
	host.node.Commit()
	host.restart()
	if d.w.run(time.Minute); host.node.Eraser.InDoubt(d.id, last.entry.Version) {
		t.Error("a host that restarts doubts what no other peer does")
	}
}

func TestADocumentWhoseVersionsHaveYetToComeIsNotTakenForErased(t *testing.T) {
	for erased := range 2 {
		d := newDesk(t, 1)
		writes := []*write{d.story(d.ann, 100), d.story(d.ann, 100)}
		d.converge(10 * time.Second)
		d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, writes[erased], false).isConfirmed)
		newcomer, resource := d.w.person("newcomer"), writes[0].entry.Resource
		d.w.net.withhold = func(from *end, frame []byte) bool {
			m, ok := decoded[*protocol.Item](frame)
			return ok && from.other.owner == newcomer && m.Item.Kind == item.Version
		}
		d.w.must(d.grant(d.owner, newcomer, d.root, authority.Write))
		d.w.within(10*time.Second, "the order comes", func() bool { return newcomer.node.Eraser.ErasedIn(d.id, d.root)[resource] })
		if d.w.run(5 * time.Second); newcomer.node.Eraser.WasErased(d.id, d.root, resource) {
			t.Errorf("with version %d erased, the newcomer takes the document for erased", erased)
		}
		d.w.net.withhold = nil
		d.w.within(10*time.Second, "the second erasure is confirmed", d.erase(d.admin, writes[1-erased], false).isConfirmed)
		d.w.within(time.Minute, "nothing is left", func() bool { return newcomer.node.Eraser.WasErased(d.id, d.root, resource) })
	}
}

// editOnALostParent has Ben edit a saved version offline, and then lose that version's entry.
func editOnALostParent(t *testing.T) (newsroom, *write) {
	w, n := newNewsroom(t, 3)
	parent := n.save(n.ada, n.root, "story")
	n.converge(5 * time.Second)
	n.save(n.ben, n.root, "story")
	n.converge(5 * time.Second)
	w.net.split(n.ben)
	w.run(time.Minute) // The connections end.
	edit := n.write(n.ben, n.root, "story")
	lose(parent, n.ben)
	if unsaved := n.ben.node.Writes.Unsaved(n.id, n.root); !slices.Equal(unsaved, []item.ID{edit.entry.Version}) {
		t.Errorf("the unsaved versions are %.6s", unsaved)
	}
	return n, edit
}

func TestAnOfflineEditIsSentOnceItsLostParentIsBack(t *testing.T) {
	n, edit := editOnALostParent(t)
	n.w.net.heal()
	n.w.within(15*time.Second, "the edit arrives", edit.savedAndReaches(n.ada))
	if !edit.currentOn(n.ben) || !edit.currentOn(n.ada) {
		t.Error("it is not current")
	}
}

func TestAnOfflineEditWhoseParentIsLostIsExportedWhenItsWriterIsRemoved(t *testing.T) {
	n, edit := editOnALostParent(t)
	n.w.must(n.remove(n.owner, n.ben, n.root))
	n.w.run(5 * time.Second)
	n.w.net.heal()
	n.converge(time.Minute)
	files, err := filepath.Glob(filepath.Join(n.w.exports, "ben-*", "*", "story"))
	if n.w.must(err); len(files) != 1 {
		t.Fatalf("it exported %q", files)
	}
	if kept, err := os.ReadFile(files[0]); !bytes.Equal(kept, edit.content) {
		t.Errorf("it exported another text: %v", err)
	}
}

func TestADamagedKeyHidesNoDocumentAndOpensOnceItIsBack(t *testing.T) {
	w, n := newNewsroom(t, 3)
	wr := n.save(n.ada, n.root, "story")
	n.converge(5 * time.Second)
	w.net.split(n.ben)
	w.run(time.Minute) // The connections end.
	n.ben.switchOff()
	for name, content := range n.ben.disk.Files() {
		if i := bytes.Index(content, w.items[w.items[wr.entry.Version].Epoch].Sealed); i >= 0 {
			n.ben.disk.Rot(name, i)
		}
	}
	if n.ben.start(); n.ben.vault.Locked(wr.entry.Scope) != 2 {
		t.Error("the documents look absent")
	}
	w.net.heal()
	w.within(15*time.Second, "the story is found", func() bool {
		_, err := n.ben.vault.Lookup(wr.entry.Scope, "story")
		return err == nil
	})
}

func TestAnEditThatCrossedALostEntryIsNotPassedOver(t *testing.T) {
	const first, cut, more = "Robin said so.\n\nTwo.\n", "It was said.\n\nTwo.\n", "\nThree.\n"
	for _, crossed := range []bool{true, false} {
		w, n := newNewsroom(t, 3)
		put := func(by *peer, text string) *write {
			wr, err := n.tryPut(by, n.root, "story.md", []byte(text))
			w.must(err)
			return wr
		}
		base := put(n.ben, first)
		n.converge(5 * time.Second)
		theirs := put(n.ada, cut)
		n.converge(5 * time.Second)
		w.net.split(n.ben)
		w.run(time.Minute) // The connections end.
		on := func(parent *write, text string) *write {
			entry, err := n.ben.vault.Put(t.Context(), parent.entry.Scope, vault.Write{Resource: parent.entry.Resource, Parents: []item.ID{parent.entry.Version}}, strings.NewReader(text))
			w.must(err)
			n.ben.settle()
			return &write{author: n.ben, entry: entry, content: []byte(text)}
		}
		want := []string{cut, cut + more}
		if !crossed {
			base, want = theirs, want[1:]
		}
		lost := on(base, "A draft that is lost.\n")
		last := on(lost, string(base.content)+more)
		lose(lost, n.ben)
		w.net.heal()
		w.within(time.Minute, "the last version is current", func() bool { return last.currentOn(n.ada) })

		var got []string
		for range 2 {
			w.must(resolve.Settler{Vault: n.ada.vault, Node: n.ada.node, Device: theirs.entry.Author}.Recover(t.Context(), last.entry.Scope, last.entry.Resource))
			n.ada.settle()
		}
		listing, err := n.ada.vault.ListUnder(last.entry.Scope, "story")
		w.must(err)
		for _, e := range listing.Entries {
			content, err := n.ada.vault.Open(e.Scope, e.Resource, e.Version)
			w.must(err)
			text, err := io.ReadAll(content)
			w.must(err)
			got = append(got, string(text))
		}
		if !slices.Equal(got, want) {
			t.Errorf("crossed %v: there are %q, want %q", crossed, got, want)
		}
	}
}
