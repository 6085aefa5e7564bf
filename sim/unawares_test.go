package sim

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/app/merging/resolve"
	"harborline/internal/authority"
	"harborline/internal/content/standing"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// builtOnApart has Ben go on from an edit of Ada's, which is from just before her removal or after it, while they and one host are cut off.
func builtOnApart(t *testing.T, late bool) (n bureau, hers, his *write) {
	t.Helper()
	w, n := newBureau(t, 3)
	w.net.split(n.hosts[0], n.ada, n.ben)
	w.run(10 * time.Second)
	if late {
		n.cut(n.ada)
		w.run(5 * time.Second)
	}
	hers = n.edit()
	w.within(20*time.Second, "he has her edit", hers.reaches(n.ben))
	for range 12 { // Some peers archive it.
		his = n.write(n.ben, n.root, "first")
		w.run(time.Second)
	}
	if !late {
		n.cut(n.ada)
	}
	w.net.heal()
	w.run(30 * time.Second)
	n.converge(30 * time.Second)
	return n, hers, his
}

func TestBuildingOnALateEditUnawaresDoesNotApproveIt(t *testing.T) {
	n, hers, _ := builtOnApart(t, true)
	check := func(when string, peers ...*peer) {
		for _, p := range append(peers, n.hosts...) {
			if !hers.lateOn(p) {
				t.Errorf("%s her edit is not late on %s", when, p)
			} else if d, _ := p.node.Reader.Document(n.id, hers.entry.Resource); len(d.Disputed) == 0 {
				t.Errorf("%s %s shows a text that lacks his changes", when, p)
			}
		}
	}
	check("after the heal", n.owner, n.ben, n.cam)
	n.checkRestartChangesNothing()
	n.cut(n.ben)
	n.w.run(30 * time.Second)
	check("after he has left too", n.owner, n.cam)
	n.checkReviewKeepsColleaguesWork()
}

func TestAnEditJustAfterHearingOfARemovalLeavesTheVerdictToTheHosts(t *testing.T) {
	for _, late := range []bool{true, false} {
		for _, earlier := range []int{0, 1, 12} {
			t.Run(fmt.Sprintf("late: %t, after %d edits of his", late, earlier), func(t *testing.T) {
				w, n := newBureau(t, 3)
				w.net.split(n.hosts[0], n.ada, n.ben)
				if w.run(10 * time.Second); late {
					n.cut(n.ada)
					w.run(5 * time.Second)
				}
				hers := n.edit()
				w.within(20*time.Second, "he has her edit", hers.reaches(n.ben))
				for range earlier {
					n.write(n.ben, n.root, "first")
				}
				if w.run(5 * time.Second); !late {
					n.cut(n.ada)
				}
				awaited := func() bool { return n.ben.node.Reader.AwaitsVerdict(n.id, hers.entry.Resource) }
				w.net.heal()
				w.within(time.Minute, "he awaits the verdict", awaited)
				his := n.write(n.ben, n.root, "first")
				w.within(30*time.Second, "he has it", func() bool { return !awaited() })
				if w.run(30 * time.Second); hers.lateOn(n.owner) != late || his.currentOn(n.owner) == late {
					t.Errorf("her edit is late: %t, and his is current: %t", hers.lateOn(n.owner), his.currentOn(n.owner))
				}
				n.checkRestartChangesNothing()
			})
		}
	}
}

func TestARenameApprovesNoLateEditThatHadNoVerdict(t *testing.T) {
	for _, hosts := range []int{3, 0} {
		w, n := newBureau(t, hosts)
		w.net.split(n.ada)
		w.run(time.Minute)
		n.cut(n.ada)
		hers := n.write(n.ada, n.root, "first")
		w.net.heal()
		w.within(time.Minute, "he has it for review", func() bool { return n.ben.has(n.id, hers.entry.Version) && hers.lateOn(n.ben) })
		_, err := n.rename(n.ben, hers, "renamed")
		w.must(err)
		if w.run(5 * time.Second); !hers.lateOn(n.cam) || !hers.lateOn(n.ben) {
			t.Errorf("with %d hosts it counts", hosts)
		}
	}
}

func TestAnEditOnSetAsideWorkLeavesNoTextUnlessAWriterWhoKnewHasGoneOn(t *testing.T) {
	for _, knew := range []bool{false, true} {
		t.Run(fmt.Sprint("knew: ", knew), func(t *testing.T) {
			w, n := newBureau(t, 3)
			w.net.split(n.ada)
			other := n.write(n.cam, n.root, "first")
			w.run(time.Minute)
			n.cut(n.ada)
			if w.run(30 * time.Second); knew {
				other = n.write(n.cam, n.root, "first")
			}
			hers := n.write(n.ada, n.root, "first")
			w.net.heal()
			w.within(time.Minute, "he has it for review", func() bool { return n.ben.has(n.id, hers.entry.Version) && hers.lateOn(n.ben) })
			his, err := n.rename(n.ben, hers, "renamed")
			w.must(err)
			w.run(30 * time.Second)
			d, _ := n.owner.node.Reader.Document(n.id, hers.entry.Resource)
			if shown := len(d.Disputed) == 0; shown != knew || !slices.Equal(d.Heads, []item.ID{other.entry.Version}) || !n.waitsWithLateWork(his) {
				t.Errorf("it has a text: %t, its heads are %.6s, and his rename waits: %t", shown, d.Heads, n.waitsWithLateWork(his))
			}
			if it := w.items[his.entry.Version]; n.fellBack(it) || n.bothKnewOfRemovals(it, w.items[other.entry.Version]) != knew {
				t.Error("the check of the schedules gets it wrong")
			}
			n.checkReviewKeepsColleaguesWork()
		})
	}
}

func TestAColleaguesRenameOutlastsTheLateRenameUnderIt(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada)
	w.run(time.Minute)
	n.cut(n.ada)
	hers, err := n.rename(n.ada, n.write(n.ada, n.root, "first"), "hers")
	w.must(err)
	w.net.heal()
	w.within(time.Minute, "he has it for review", func() bool { return n.ben.has(n.id, hers.entry.Version) && hers.lateOn(n.ben) })
	his, err := n.rename(n.ben, hers, "his")
	w.must(err)
	w.within(time.Minute, "his rename waits", func() bool { return n.waitsWithLateWork(his) })
	n.checkReviewKeepsColleaguesWork()
	now, err := n.owner.vault.Stat(his.entry.Scope, his.entry.Resource, item.ID{})
	w.must(err)
	if late := hers.contentIsIn(n.owner, now.Resource, now.Version); late || now.Path != "his" {
		t.Errorf("it is called %q, and has her text: %t", now.Path, late)
	}
}

func TestErasingARenameApprovesNoLateEditUnderIt(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada)
	w.run(time.Minute)
	n.cut(n.ada)
	hers := n.write(n.ada, n.root, "first")
	w.net.heal()
	w.within(time.Minute, "she has it for review", func() bool { return n.owner.has(n.id, hers.entry.Version) && hers.lateOn(n.owner) })
	renamed, err := n.rename(n.owner, hers, "renamed")
	w.must(err)
	w.within(time.Minute, "the erasure is confirmed", n.erase(n.owner, renamed, false).isConfirmed)
	if w.run(time.Minute); !hers.setAsideOn(n.cam) {
		t.Error("it counts")
	}
}

func TestWhatWasBuiltOnAnEditInTimeStaysTheDocument(t *testing.T) {
	n, _, his := builtOnApart(t, false)
	if n.checkRestartChangesNothing(); !his.currentOn(n.owner) || !his.currentOn(n.ben) {
		t.Error("his edit is not current")
	}
}

func TestALateEditThatAColleagueGotFromAFileIsNotApprovedEither(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada)
	w.net.split(n.ben)
	n.cut(n.ada)
	w.run(5 * time.Second)
	hers := n.write(n.ada, n.root, "first")
	it, blobs, err := n.ada.node.Reader.Load(n.id, hers.entry.Version)
	w.must(err)
	w.must(n.ben.node.Import(it, blobs))
	n.ben.settle()
	n.write(n.ben, n.root, "first")
	n.ada.crash()
	w.net.heal()
	w.within(time.Minute, "it is disputed", func() bool { return hers.disputedOn(n.owner) && hers.disputedOn(n.ben) })
}

// In these schedules a learner disputes a version on which others have built, and is then made a host.
func TestAChangeOfHostsGivesNoWeightToAnEarlierDispute(t *testing.T) {
	slow.Test(t)
	for _, seed := range []uint64{2408, 2734, 2743, 2908} {
		runSchedule(t, seed, "", func(t *testing.T) { playPreviewed(t, seed, deviceDownlinks) })
	}
}

// checkReviewKeepsColleaguesWork has the owner decline the late edits on which others have built. No two writes here merge,
// so the text or the new name of each colleague's last write must then count, or wait for a review of its own.
func (s *space) checkReviewKeepsColleaguesWork() {
	w, owner := s.w, s.owner
	waiting := slices.DeleteFunc(slices.Clone(s.writes), func(wr *write) bool { return !s.waitsWithLateWork(wr) || wr.readBy(owner) != nil })
	follows := func(wr *write, version item.ID) bool {
		return wr.entry.Version != version && ancestry.Of(&owner.node.Reader, s.id, wr.entry.Resource).Includes([]item.ID{wr.entry.Version}, []item.ID{version})
	}
	last := slices.DeleteFunc(slices.Clone(waiting), func(wr *write) bool {
		return slices.ContainsFunc(waiting, func(later *write) bool { return follows(later, wr.entry.Version) })
	})
	reviewer := resolve.Settler{Vault: owner.vault, Node: owner.node, Device: owner.id}
	for _, wr := range last {
		in, resource := wr.entry.Scope, wr.entry.Resource
		for _, v := range slices.Backward(owner.node.Reader.History(s.id, resource)) {
			if is := owner.vault.Standings(in, resource).Of(v.ID); (is == standing.Late || is == standing.Disputed) && follows(wr, v.ID) {
				_, err := reviewer.Decline(w.t.Context(), in, resource, v.ID)
				w.must(err)
				owner.settle()
			}
		}
	}
	for _, wr := range last {
		if !wr.keptOn(owner) && !wr.renamesAgainOn(owner) {
			w.t.Errorf("%.6s of %s is gone with the late work that it was built on", wr.entry.Version, wr.author)
		}
	}
	if len(last) > 0 {
		w.t.Logf("writes that waited with late work: %d", len(waiting))
		s.converge(time.Minute)
	}
}

// keptOn reports whether a version that is admitted has a write's content, in any document of its scope.
func (wr *write) keptOn(p *peer) bool {
	in := wr.entry.Scope
	return slices.ContainsFunc(p.node.Reader.Documents(in.Space, in.ID), func(d replicate.Document) bool {
		log, _ := p.vault.Log(in, d.Resource) // A note has none.
		return slices.ContainsFunc(log, func(r vault.Revision) bool {
			return r.Standing.Admitted() && wr.contentIsIn(p, d.Resource, r.Version)
		})
	})
}

// renamesAgainOn reports whether a write changed nothing but perhaps the name, and a version that counts has any new name too.
func (wr *write) renamesAgainOn(p *peer) bool {
	in, resource := wr.entry.Scope, wr.entry.Resource
	named := func(version item.ID) bool {
		e, err := p.vault.Stat(in, resource, version)
		return err == nil && e.Path == wr.entry.Path
	}
	parent := p.node.Reader.Revisions(in.Space, resource, wr.entry.Version)[0].Parents[0]
	log, _ := p.vault.Log(in, resource) // Without it the answer is no.
	return wr.contentIsIn(p, resource, parent) &&
		(named(parent) || slices.ContainsFunc(log, func(r vault.Revision) bool { return r.Standing == standing.Counts && named(r.Version) }))
}

func (wr *write) contentIsIn(p *peer, resource item.ResourceID, version item.ID) bool {
	text, err := p.vault.Open(wr.entry.Scope, resource, version)
	if err != nil {
		return false
	}
	content, err := io.ReadAll(text)
	return err == nil && bytes.Equal(content, wr.content)
}

// Ada and Ben take turns after both were removed. A host then vouches for the last version of each, and so for all four.
func TestVouchesForTwoRemovedWritersCountInEitherOrder(t *testing.T) {
	for _, order := range [][]int{{2, 3}, {3, 2}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			w, n := newBureau(t, 3)
			w.net.split(n.hosts[0], n.ada, n.ben)
			w.run(10 * time.Second)
			n.cut(n.ada)
			n.cut(n.ben)
			var turns []*write
			for _, p := range []*peer{n.ada, n.ben, n.ada, n.ben} {
				w.run(3 * time.Second)
				turns = append(turns, n.save(p, n.root, "first"))
			}
			w.net.heal()
			w.run(time.Minute)
			host := n.hosts[1]
			for _, turn := range order {
				stamp, err := host.node.Stamp(n.id, n.root, authority.Hold)
				w.must(err)
				vouch, err := item.Sign(host.device, item.Body{Stamp: stamp, Kind: item.Vouch, Needs: []item.ID{turns[turn].entry.Version}})
				w.must(err)
				w.must(host.node.Publish(vouch, nil, false))
				host.settle()
			}
			if n.converge(time.Minute); !turns[3].currentOn(n.cam) || turns[0].setAsideOn(n.cam) {
				t.Error("their work is set aside")
			}
			n.checkRestartChangesNothing()
		})
	}
}
