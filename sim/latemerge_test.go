package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

// merge has a device join some versions, as its synced folder would.
func (s *space) merge(by *peer, versions ...*write) *write {
	s.w.t.Helper()
	defer by.settle()
	first := versions[0].entry
	join := vault.Write{Resource: first.Resource, Action: document.Joined}
	var content []byte
	for _, wr := range versions {
		join.Parents, content = append(join.Parents, wr.entry.Version), append(content, wr.content...)
	}
	entry, err := by.vault.Put(s.w.t.Context(), first.Scope, join, bytes.NewReader(content))
	s.w.must(err)
	wr := &write{author: by, entry: entry, content: content, madeAt: s.w.now}
	s.writes = append(s.writes, wr)
	return wr
}

// editApart has Ada and Ben edit one document at once, and returns when Ben has both edits.
func (n bureau) editApart() (hers, his *write) {
	n.w.t.Helper()
	hers, his = n.write(n.ada, n.root, "first"), n.write(n.ben, n.root, "first")
	n.w.within(20*time.Second, "he has her edit", hers.reaches(n.ben))
	return hers, his
}

func (n bureau) headsOn(p *peer, of *write) []item.ID {
	d, _ := p.node.Reader.Document(n.id, of.entry.Resource)
	return d.Heads
}

// lateMerge has Ben merge an edit that Ada made after her removal, while they and one host were cut off.
func lateMerge(t *testing.T) (n bureau, hers, his, merged *write) {
	t.Helper()
	w, n := newBureau(t, 3)
	w.net.split(n.hosts[0], n.ada, n.ben)
	w.run(10 * time.Second)
	n.cut(n.ada)
	w.run(5 * time.Second)
	hers, his = n.editApart()
	merged = n.merge(n.ben, his, hers)
	w.run(time.Second)
	w.net.heal()
	w.run(30 * time.Second)
	n.converge(30 * time.Second)
	return n, hers, his, merged
}

func TestAMergeBringsNoLateEditIn(t *testing.T) {
	n, hers, his, merged := lateMerge(t)
	check := func(when string) {
		if !hers.setAsideOn(n.owner) || !merged.setAsideOn(n.owner) || !his.currentOn(n.owner) {
			t.Errorf("%s her edit or the merge counts, or his edit does not", when)
		}
	}
	check("after the heal")
	n.checkRestartChangesNothing()
	n.cut(n.ben)
	n.w.run(30 * time.Second)
	check("after he has left too")
}

func TestDecliningALateEditDeclinesTheMergeOfIt(t *testing.T) {
	n, hers, _, _ := lateMerge(t)
	declined, err := n.owner.vault.Decline(t.Context(), hers.entry.Scope, hers.entry.Resource, hers.entry.Version)
	n.w.must(err)
	n.owner.settle()
	n.converge(10 * time.Second)
	if heads := n.headsOn(n.cam, hers); !slices.Equal(heads, []item.ID{declined.Version}) || n.status(n.cam).SetAside != 0 {
		t.Errorf("it has %d heads, or something is still set aside", len(heads))
	}
}

func TestAMergeOfAnEditThatWasInTimeOutlivesBothAuthors(t *testing.T) {
	w, n := newBureau(t, 3)
	hers, his := n.editApart()
	merged := n.merge(n.ben, his, hers)
	w.run(time.Minute)
	for _, leaver := range []*peer{n.ada, n.ben} {
		n.cut(leaver)
		if w.until(30*time.Second, func() bool { return !merged.currentOn(n.owner) || !merged.currentOn(n.cam) }) {
			t.Fatalf("the merge is not current once %s has left", leaver)
		}
	}
	n.checkRestartChangesNothing()
}

func TestASecondRemovalBringsNoLateEditIn(t *testing.T) {
	w, n := newBureau(t, 3)
	w.must(n.grant(n.owner, n.ben, n.root, authority.Admin))
	early := n.save(n.ada, n.root, "early")
	w.run(time.Minute)
	w.net.split(n.hosts[0], n.ada, n.ben)
	w.run(10 * time.Second)
	n.cut(n.ada)
	w.run(5 * time.Second)
	late := n.edit()
	w.within(20*time.Second, "he has her edit", late.reaches(n.ben))
	w.must(n.remove(n.ben, n.ada, n.root))
	w.run(time.Second)
	w.net.heal()
	w.run(30 * time.Second)
	n.converge(30 * time.Second)
	if !late.setAsideOn(n.owner) || !early.currentOn(n.owner) {
		t.Error("her late edit counts, or her early one does not")
	}
}

func TestARemoverWhoIsAwayKeepsWhatItShowedAndVouchesOnItsReturn(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.owner, n.ada)
	story := n.write(n.ada, n.root, "story")
	w.within(20*time.Second, "the owner has it", story.reaches(n.owner))
	n.ada.crash()
	w.must(n.remove(n.owner, n.ada, n.root))
	for range 2 {
		if w.run(pastLease); !story.currentOn(n.owner) {
			t.Fatal("it has gone from the remover's view")
		}
		n.owner.node.Commit()
		n.owner.restart()
	}
	w.net.heal()
	w.run(30 * time.Second)
	n.converge(30 * time.Second)
	if !story.currentOn(n.ben) {
		t.Error("it is set aside")
	}
}
