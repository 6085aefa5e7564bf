package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
)

func TestWithoutHostsAnAgreedErasureOutlastsARemovalThatHadNotSeenIt(t *testing.T) {
	for name, end := range map[string]func(n bureau) (away, eraser *peer, cut func()){
		"an owner's other device": func(n bureau) (*peer, *peer, func()) {
			return n.owner, n.ada, func() { n.w.must(n.remove(n.owner, n.ada, n.root)) }
		},
		"a retirement": func(n bureau) (*peer, *peer, func()) { return n.owner, n.laptop, n.signRetirement },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newHostlessBureau(t)
			away, eraser, cut := end(n)
			story := n.save(n.ben, n.root, "story")
			n.converge(20 * time.Second)
			w.net.split(away)
			w.run(time.Minute)
			n.erase(eraser, story, true)
			w.run(20 * time.Second)
			cut()
			for _, p := range []*peer{away, n.ben} {
				p.node.Commit()
				p.restart()
			}
			w.net.heal()
			w.within(2*time.Minute, "it is destroyed", func() bool {
				if story.readBy(n.ben) == nil {
					t.Fatal("it came back")
				}
				return n.ben.destroyed[story.entry.Version] == n.root && n.owner.destroyed[story.entry.Version] == n.root
			})
		})
	}
}

func TestAnAgreedErasureOutlastsItsSignerAndANewHost(t *testing.T) {
	for _, whole := range []bool{true, false} {
		w, n := newHostlessBureau(t)
		story := n.save(n.ben, n.root, "story")
		n.converge(20 * time.Second)
		n.laptop.node.Commit()
		n.laptop.crash()
		n.erase(n.ada, story, whole)
		w.run(20 * time.Second)
		w.must(n.remove(n.ada, n.ada, n.root))
		w.run(20 * time.Second)
		host := w.host("first")
		w.must(n.grant(n.owner, host, n.root, authority.Hold))
		staysHidden := func() {
			if w.until(2*time.Minute, func() bool { return story.readBy(n.ben) == nil || story.readBy(n.owner) == nil }) {
				t.Fatal("it came back")
			}
		}
		staysHidden()
		w.must(host.node.Cuts.Release(n.id)) // It waits for the laptop too.
		staysHidden()
		w.within(20*time.Second, "other work arrives", n.write(n.ben, n.root, "other").savedAndReaches(n.owner))
		w.within(20*time.Second, "Ben is in sync", func() bool { return n.ben.node.Freshness(n.id, n.root).State.Current() })
		n.laptop.start()
		w.within(2*time.Minute, "it is destroyed", func() bool {
			return n.ben.destroyed[story.entry.Version] == n.root && n.laptop.destroyed[story.entry.Version] == n.root
		})
	}
}

func TestAConsentOfAnEarlierReleaseIsGivenADate(t *testing.T) {
	w, n := newHostlessBureau(t)
	story := n.save(n.ben, n.root, "story")
	n.converge(20 * time.Second)
	n.laptop.node.Commit()
	n.laptop.crash()
	x := n.erase(n.ada, story, true)
	stamp, err := n.owner.node.Stamp(n.id, n.root, authority.Admin)
	w.must(err)
	undated, err := item.Sign(n.owner.device, item.Body{Stamp: stamp, Kind: item.Consent, Needs: x.items})
	w.must(err)
	order, _, err := n.ada.node.Reader.Load(n.id, x.items[0])
	w.must(err)
	w.must(n.owner.node.Import(order, nil))
	w.must(n.owner.node.Publish(undated, nil, false))
	n.owner.settle()
	w.run(20 * time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(20 * time.Second)
	n.laptop.start()
	w.within(2*time.Minute, "it is destroyed", func() bool { return n.ben.destroyed[story.entry.Version] == n.root })
}

// Ada leaves, and then erases from a copy of her disk, next to a device of the owner's that has not heard of her leaving.
func TestWithoutHostsALeaverCannotBackdateAnErasure(t *testing.T) {
	t.Run("it stays so", func(t *testing.T) { leaverBackdates(t, func(bureau) {}) })
	t.Run("the laptop adds a host", func(t *testing.T) {
		leaverBackdates(t, func(n bureau) {
			n.w.net.heal()
			host := n.w.host("first")
			n.w.net.split(n.owner)
			n.w.run(time.Minute)
			n.w.must(n.grant(n.laptop, host, n.root, authority.Hold))
			n.w.run(time.Minute)
			n.w.must(host.node.Cuts.Release(n.id))
			n.w.run(time.Minute)
		})
	})
}

func leaverBackdates(t *testing.T, meanwhile func(bureau)) {
	t.Helper()
	w, n := newHostlessBureau(t)
	story := n.save(n.ben, n.root, "story")
	n.converge(20 * time.Second)
	n.ada.node.Commit()
	before := n.ada.disk.Copy()
	w.net.split(n.laptop)
	w.run(time.Minute)
	w.must(n.remove(n.ada, n.ada, n.root))
	w.run(20 * time.Second)
	n.ada.crash()
	w.net.heal()
	w.net.split(n.laptop, n.ada)
	n.ada.replaceDisk(before)
	n.erase(n.ada, story, true)
	w.within(time.Minute, "the laptop agrees", func() bool { return story.readBy(n.laptop) != nil })
	meanwhile(n)
	n.owner.node.Commit()
	n.owner.restart()
	w.net.heal()
	if w.run(2 * time.Minute); !story.currentOn(n.owner) || !story.currentOn(n.ben) || !story.currentOn(n.laptop) {
		t.Error("the story is lost")
	}
}

func TestAnErasureThatCameInTimeOutlastsTheRemovalOfItsSignerAndItsHost(t *testing.T) {
	for _, whole := range []bool{false, true} {
		d := newDesk(t, 1)
		first := d.story(d.ann, 60_000)
		second := d.edited(d.ann, first)
		d.converge(5 * time.Second)
		d.w.net.split(d.hosts[0], d.admin, d.bert)
		d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, first, whole).isConfirmed)
		d.w.run(5 * time.Second)
		meant := d.erasures
		d.replaceHostAndAdmin()
		d.erasures = meant
		d.converge(2 * time.Minute)
		d.restartAll()
		for _, p := range d.w.peers {
			if p.node != nil && p.has(d.id, first.entry.Version) {
				t.Errorf("%s has the erased version", p)
			}
		}
		if !whole {
			d.mustKeep(second)
		}
	}
}

func TestHostsPassALeaversErasureOnToTheirSuccessors(t *testing.T) {
	w, d := newOffice(t, 3, 3, 3)
	d.owner.start()
	story := d.save(d.ben, d.root, "story")
	w.within(time.Minute, "the owner has it", story.reaches(d.owner))
	d.owner.node.Commit()
	d.owner.crash()
	w.within(time.Minute, "the erasure is confirmed", d.erase(d.ben, story, true).isConfirmed)
	w.must(d.remove(d.ben, d.ben, d.root))
	w.run(time.Minute)
	d.ben = d.ada // Nobody else is left to deliver to meanwhile.
	d.replaceOthers(3, true)
	d.owner.start()
	d.findsHosts(d.owner)
	w.within(2*time.Minute, "the owner erases it", func() bool { return d.owner.destroyed[story.entry.Version] == d.root })
}

// abandonHosts has the owner give up all the hosts, which are never seen again, for a new one.
func (d *desk) abandonHosts() {
	d.w.must(d.grant(d.owner, d.w.host("next"), d.root, authority.Hold))
	for _, host := range d.hosts {
		host.crash()
		d.w.must(d.remove(d.owner, host, d.root))
	}
	d.w.must(d.owner.node.Cuts.Override(d.id, d.recovery))
	d.owner.settle()
}

// rejoin restarts some devices that were cut off, and tells them of the new host.
func (d *desk) rejoin(devices ...*peer) {
	for _, p := range devices {
		p.node.Commit()
		p.crash()
	}
	d.w.run(time.Minute) // What the old hosts had sent is lost.
	d.w.net.heal()
	for _, p := range devices {
		d.invite(d.owner, p)
		p.start()
	}
}

// The new host never meets the old ones, so only Bert's device can show when the erasure was made.
func TestAnErasureReachesAnOwnerWhoWasAwayWhileItsSignerAndItsHostsLeft(t *testing.T) {
	for _, signer := range []string{"leaves", "is removed first", "is removed last"} {
		for _, witness := range []authority.Level{authority.Write, authority.Read} {
			for _, hosts := range []int{1, 3} {
				t.Run(fmt.Sprintf("she %s, he may %v, %d hosts", signer, witness, hosts), func(t *testing.T) {
					d := newDesk(t, hosts)
					if witness != authority.Write {
						d.w.must(d.grant(d.owner, d.bert, d.root, witness))
						d.w.must(d.revokeFirstGrant(d.bert))
					}
					story := d.story(d.ann, 60_000)
					d.converge(20 * time.Second)
					d.w.net.split(append(slices.Clone(d.hosts), d.admin, d.bert)...)
					d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, story, true).isConfirmed)
					endIf := func(when string, by *peer) {
						if d.w.run(5 * time.Second); signer == when {
							d.w.must(d.remove(by, d.admin, d.root))
						}
					}
					endIf("leaves", d.admin)
					endIf("is removed first", d.owner)
					d.admin.crash()
					d.abandonHosts()
					endIf("is removed last", d.owner)
					d.rejoin(d.ann, d.bert)
					d.w.run(2 * time.Minute)
					for _, p := range d.w.peers {
						if p.running() && p.has(d.id, story.entry.Version) {
							t.Errorf("%s has the erased story", p)
						}
					}
				})
			}
		}
	}
}

func TestKnownIssueAnErasureThatNoRemainingMemberSawGoesWithItsHosts(t *testing.T) {
	d := newDesk(t, 1)
	story := d.story(d.ann, 60_000)
	d.converge(5 * time.Second)
	d.w.net.split(d.hosts[0], d.admin)
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, story, true).isConfirmed)
	d.w.run(5 * time.Second)
	d.w.must(d.remove(d.owner, d.admin, d.root))
	d.abandonHosts()
	d.rejoin(d.ann, d.bert)
	d.hosts[0].start()
	d.erasures = nil
	d.w.run(2 * time.Minute)
	d.w.must(story.readBy(d.owner))
}

func TestAbandonedHostsCarryNoErasureFromAfterItsSignersRemovalToTheRest(t *testing.T) {
	d := newDesk(t, 1)
	story := d.story(d.ann, 60_000)
	d.converge(5 * time.Second)
	d.w.net.split(d.hosts[0], d.admin, d.bert)
	d.w.must(d.remove(d.owner, d.admin, d.root))
	d.w.run(time.Second)
	d.w.within(5*time.Second, "the erasure is confirmed", d.erase(d.admin, story, true).isConfirmed)
	d.w.run(5 * time.Second)
	d.w.must(d.remove(d.admin, d.admin, d.root)) // The owner hears of this cut only after the erasure.
	d.w.run(5 * time.Second)
	d.admin.crash()
	d.abandonHosts()
	d.rejoin(d.ann, d.bert)
	d.erasures = nil
	d.w.run(2 * time.Minute)
	d.mustKeep(story)
}

func TestWhatAWritersErasureLeavesInAnAdminsSalvageGoesToo(t *testing.T) {
	for _, size := range []int{60_000, 3_000_000} {
		d := newDesk(t, 3)
		first := d.story(d.ann, size)
		d.converge(20 * time.Second)
		second := d.edited(d.bert, first)
		last := d.story(d.bert, 1000)
		d.converge(20 * time.Second)
		traces := d.traces(second, last)
		d.w.within(20*time.Second, "the admin's is confirmed", d.erase(d.admin, first, false).isConfirmed)
		d.converge(20 * time.Second)
		var parts vault.PartCollector
		d.w.must(parts.Collect(t.Context(), d.admin.vault, last.entry.Scope, d.w.now))
		d.w.within(20*time.Second, "the writer's is confirmed", d.erase(d.bert, second, false).isConfirmed)
		d.converge(20 * time.Second)
		d.w.must(parts.Collect(t.Context(), d.admin.vault, last.entry.Scope, d.w.now))
		d.admin.settle()
		d.converge(time.Minute)
		d.mustBeGone(traces)
		d.mustKeep(last)
	}
}
