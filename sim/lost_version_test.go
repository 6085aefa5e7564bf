package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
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
