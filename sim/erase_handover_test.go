package sim

import (
	"testing"
	"time"

	"harborline/internal/authority"
)

// eraseBehindTheBackOf erases a version and removes some devices, which hear of neither until they return.
func (d *desk) eraseBehindTheBackOf(base *write, away ...*peer) {
	d.story(d.admin, 1000) // It shares nothing, so the eraser salvages nothing.
	d.w.run(5 * time.Second)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, base, false).isConfirmed)
	for _, p := range away {
		d.w.must(d.remove(d.owner, p, d.root))
	}
	d.w.run(time.Minute)
	d.w.net.heal()
	d.w.run(2 * time.Minute)
}

func TestAWriteSavedOnAColleagueOutlivesItsErasedBaseAndBothRemovals(t *testing.T) {
	for _, hosts := range []int{1, 3} {
		d := newDesk(t, hosts)
		first := d.story(d.ann, 900_000)
		d.converge(10 * time.Second)
		d.w.net.split(d.ann, d.bert)
		saved := d.edited(d.bert, first)
		traces := d.traces(first, saved)
		d.w.within(30*time.Second, "the edit is saved", saved.isSaved)
		d.eraseBehindTheBackOf(first, d.ann, d.bert)
		d.converge(60 * time.Second)
		d.w.must(saved.readBy(d.owner))
		d.mustBeGone(traces)
		d.restartAll()
		d.newcomerReads(saved)
	}
}

func TestAWriteOnAnErasedBaseIsWholeWhenItsAuthorIsLetBackIn(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 200_000)
	d.converge(10 * time.Second)
	d.w.net.split(d.bert)
	apart := d.edited(d.bert, first)
	traces := d.traces(first, apart)
	d.eraseBehindTheBackOf(first, d.bert)
	d.w.must(d.grant(d.owner, d.bert, d.root, authority.Write))
	d.invite(d.owner, d.bert)
	d.w.run(time.Minute)
	d.converge(60 * time.Second)
	d.mustKeep(apart)
	d.mustBeGone(traces)
}

func TestDismissedHostsHandOverTheErasureThatTheirVersionsPassOver(t *testing.T) {
	d := newDesk(t, 3)
	d.converge(10 * time.Second)
	d.w.net.split(d.ann, d.hosts[1], d.hosts[2])
	d.w.run(time.Minute) // Their connections end, so nothing crosses late.
	first := d.story(d.ann, 3000)
	saved := d.edited(d.ann, first)
	d.w.within(30*time.Second, "the edit is saved", saved.isSaved)
	d.w.within(30*time.Second, "the erasure is confirmed", d.erase(d.ann, first, false).isConfirmed)
	d.w.run(5 * time.Second)
	for _, p := range []*peer{d.ann, d.hosts[1], d.hosts[2]} {
		d.w.must(d.remove(d.owner, p, d.root))
	}
	d.w.run(5 * time.Second)
	d.w.net.heal()
	d.w.run(time.Minute)
	d.converge(60 * time.Second)
	d.w.must(saved.readBy(d.owner))
}

// Bert may only read by the time he hears that the base of his edit is erased. The hosts ask him for it, and his disk has lost it.
func TestAnErasedItemThatCannotBeReadLeavesTheQueue(t *testing.T) {
	d := newDesk(t, 3)
	first := d.story(d.ann, 200_000)
	d.converge(10 * time.Second)
	d.w.net.split(d.bert, d.ann)
	apart := d.edited(d.bert, first)
	d.w.within(30*time.Second, "the edit is saved", apart.isSaved)
	d.story(d.admin, 1000)
	d.w.run(5 * time.Second)
	d.w.within(10*time.Second, "the erasure is confirmed", d.erase(d.admin, first, false).isConfirmed)
	for _, p := range []*peer{d.ann, d.bert} {
		rot(p, first)
		d.w.must(d.remove(d.owner, p, d.root))
		d.w.must(d.grant(d.owner, p, d.root, authority.Read))
	}
	d.w.run(time.Minute)
	d.w.net.heal()
	d.w.run(time.Minute)
	d.w.within(10*time.Second, "a later write arrives", d.story(d.admin, 1000).reaches(d.ann, d.bert))
}
