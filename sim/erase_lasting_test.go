package sim

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
)

func TestAPendingErasureHoldsUpNoLaterEdit(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		d := newDesk(t, 0)
		first := d.story(d.ann, 60_000)
		d.converge(20 * time.Second)
		d.owner.node.Commit()
		d.owner.crash()
		d.w.net.split(d.ann)
		d.w.run(time.Minute)
		draft := d.edited(d.ann, first)
		clean := d.edited(d.ann, draft)
		x := d.erase(d.ann, draft, false)
		d.w.net.heal()
		last := d.edited(d.ann, clean)
		d.w.within(time.Minute, "the last edit is saved", last.isSaved)
		d.w.within(time.Minute, "Bert has it", last.reaches(d.bert))
		if restarts {
			d.bert.node.Commit()
			d.bert.restart()
		}
		d.w.must(last.readBy(d.bert))
		d.owner.start()
		d.w.within(time.Minute, "it is confirmed", x.isConfirmed)
		d.converge(time.Minute)
		d.mustKeep(first, clean, last)
	}
}

func TestErasuresOfNeighbouringVersionsAreBothCarriedOut(t *testing.T) {
	for _, away := range []int{1, 2} {
		d := newDesk(t, 3)
		versions := []*write{d.story(d.bert, 60_000)}
		for range 4 {
			versions = append(versions, d.edited(d.bert, versions[len(versions)-1]))
		}
		d.converge(10 * time.Second)
		d.w.net.split(d.admin)
		x := d.erase(d.admin, versions[away], false)
		d.w.within(20*time.Second, "the owner's is confirmed", d.erase(d.owner, versions[3-away], false).isConfirmed)
		d.w.net.heal()
		d.w.within(time.Minute, "the admin's is confirmed", x.isConfirmed)
		d.converge(time.Minute)
		d.mustKeep(slices.Delete(versions, 1, 3)...)
	}
}

func TestHostsCarryOutAnAdminsErasureThoughNoEraserSeesToALaterEdit(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.bert, 60_000)
	d.converge(10 * time.Second)
	d.w.net.split(d.admin, d.hosts[0])
	second := d.edited(d.bert, first)
	d.w.within(20*time.Second, "the edit is saved", second.isSaved)
	d.erase(d.admin, first, false)
	d.w.run(5 * time.Second)
	d.admin.node.Commit()
	d.admin.crash()
	d.w.run(2 * time.Minute)
	d.w.net.heal()
	d.w.within(2*time.Minute, "it is erased", func() bool { return !d.owner.has(d.id, first.entry.Version) })
	d.admin.start()
	d.converge(time.Minute)
	d.mustKeep(second)
}

func TestWithoutHostsAnAgreedErasureOutlastsItsSigner(t *testing.T) {
	for name, remover := range map[string]func(bureau) *peer{
		"she leaves":            func(n bureau) *peer { return n.ada },
		"an admin removes her":  func(n bureau) *peer { return n.ben },
		"the owner removes her": func(n bureau) *peer { return n.owner },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newHostlessBureau(t)
			w.must(n.grant(n.owner, n.ben, n.root, authority.Admin))
			story := n.save(n.ben, n.root, "story")
			n.converge(20 * time.Second)
			n.laptop.node.Commit()
			n.laptop.crash()
			n.erase(n.ada, story, true)
			w.run(20 * time.Second)
			w.must(n.remove(remover(n), n.ada, n.root))
			if w.run(time.Minute); story.readBy(n.ben) == nil {
				t.Fatal("it came back")
			}
			n.laptop.start()
			w.within(2*time.Minute, "it is destroyed", func() bool {
				return n.laptop.destroyed[story.entry.Version] == n.root && n.owner.destroyed[story.entry.Version] == n.root
			})
		})
	}
}

func TestArchivingDoesNotForgetThatAnEditCrossedAnErasure(t *testing.T) {
	c := newChronicle(t)
	first := c.save(c.ann, c.root, "tip")
	c.converge(10 * time.Second)
	c.w.net.split(c.bert)
	c.w.run(time.Minute)
	c.edited(c.bert, c.edited(c.bert, first))
	c.w.within(20*time.Second, "it is confirmed", c.erase(c.admin, first, false).isConfirmed)
	c.w.net.heal()
	c.converge(time.Minute)
	for range chronicleLength {
		c.save(c.ann, c.root, "story")
	}
	c.w.run(time.Minute)
	for _, p := range []*peer{c.ann, c.bert, c.admin} {
		if doc, _ := p.node.Reader.Document(c.id, first.entry.Resource); len(doc.Unseen) != 1 {
			t.Errorf("%s knows of %d versions that crossed it", p, len(doc.Unseen))
		}
	}
}

func TestAnAdminsSalvageDoesNotStopAWritersErasure(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.bert, 60_000)
	second := d.edited(d.bert, first)
	d.converge(10 * time.Second)
	traces := d.traces(second)
	d.w.within(20*time.Second, "the admin's is confirmed", d.erase(d.admin, first, false).isConfirmed)
	d.converge(10 * time.Second)
	d.w.within(20*time.Second, "the writer's is confirmed", d.erase(d.bert, second, true).isConfirmed)
	d.converge(10 * time.Second)
	var parts vault.PartCollector
	for day := range 2 {
		d.w.must(parts.Collect(t.Context(), d.admin.vault, second.entry.Scope, time.Time{}.AddDate(0, 0, day)))
	}
	d.admin.settle()
	d.converge(time.Minute)
	d.mustBeGone(traces)
}
