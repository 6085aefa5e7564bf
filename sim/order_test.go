package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"harborline/internal/app/merging/ancestry"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

// resetClock stops the peer in good order, and starts it with its clock so far ahead.
func (p *peer) resetClock(ahead time.Duration) {
	p.node.Commit()
	p.setClock(ahead)
}

func (p *peer) wipe() { p.replaceDisk(crashfs.New(p.w.rand.Uint64())) }

func (wr *write) setAsideOn(p *peer) bool {
	return slices.ContainsFunc(p.node.Reader.History(wr.entry.Scope.Space, wr.entry.Resource), func(r replicate.Revision) bool {
		return r.ID == wr.entry.Version && r.Support != replicate.Supported
	})
}

func disputedOn(p *peer, space authority.SpaceID, resource item.ResourceID) (list []item.ID) {
	for _, r := range p.node.Reader.History(space, resource) {
		if r.Support == replicate.InDispute {
			list = append(list, r.ID)
		}
	}
	return list
}

func (wr *write) disputedOn(p *peer) bool {
	return slices.Contains(disputedOn(p, wr.entry.Scope.Space, wr.entry.Resource), wr.entry.Version)
}

// lateOn reports whether it is set aside, and its document goes on without it.
func (wr *write) lateOn(p *peer) bool { return wr.setAsideOn(p) && !wr.disputedOn(p) }

// mishap is what befalls a space in which Ada and the first host are cut off, at each stage of her write and her removal.
type mishap struct{ before, apart, between, after func(bureau) }

func (m mishap) play(t *testing.T, first, second func(bureau)) bureau {
	t.Helper()
	w, n := newBureau(t, 3)
	do := func(f func(bureau)) {
		if f != nil {
			f(n)
		}
	}
	do(m.before)
	w.run(20 * time.Second)
	w.net.split(n.hosts[0], n.ada)
	w.run(10 * time.Second)
	do(m.apart)
	n.releaseIfWaiting(n.hosts[1])
	w.run(10 * time.Second)
	first(n)
	do(m.between)
	w.run(time.Second)
	second(n)
	w.run(5 * time.Second)
	do(m.after)
	w.run(5 * time.Second)
	w.net.heal()
	w.run(30 * time.Second)
	n.converge(30 * time.Second)
	return n
}

func mishaps() map[string]mishap {
	wipe := func(n bureau) { n.hosts[0].wipe() }
	restart := func(n bureau) { n.hosts[0].restart() }
	lapse := func(n bureau) { n.w.run(pastLease) }
	all := map[string]mishap{
		"nothing else":                     {},
		"a lapsed lease":                   {apart: lapse},
		"a wiped host":                     {after: wipe},
		"a host wiped in between":          {between: wipe},
		"a lapsed lease and a wiped host":  {apart: lapse, after: wipe},
		"a host that never returns":        {after: func(n bureau) { n.hosts[0].crash() }},
		"a restarted host":                 {apart: restart},
		"a host that restarts twice":       {apart: restart, after: restart},
		"a restarted host that is wiped":   {apart: restart, after: wipe},
		"a restarted host that stalls":     {apart: restart, after: func(n bureau) { n.ada.crash(); n.hosts[0].pause(8 * time.Second) }},
		"a wiped voter":                    {after: func(n bureau) { n.hosts[1].wipe() }},
		"a voter that never returns":       {after: func(n bureau) { n.hosts[1].crash() }},
		"a restarted author, a wiped host": {after: func(n bureau) { n.ada.resetClock(0); wipe(n) }},
		"a host that is out of room": {after: func(n bureau) {
			disk := n.hosts[0].disk
			disk.SetCapacity(disk.Used())
			n.hosts[0].filled = true
			n.w.after(20*time.Second, func() { disk.SetCapacity(-1) })
		}},
	}
	for name, who := range map[string]func(bureau) *peer{
		"her host's":  func(n bureau) *peer { return n.hosts[0] },
		"a voter's":   func(n bureau) *peer { return n.hosts[1] },
		"her own":     func(n bureau) *peer { return n.ada },
		"the owner's": func(n bureau) *peer { return n.owner },
	} {
		for _, skew := range []time.Duration{year, -year, 20 * time.Second, -20 * time.Second} {
			set := func(n bureau) { who(n).resetClock(skew) }
			all[fmt.Sprintf("%s clock off by %v", name, skew)] = mishap{before: set, after: wipe}
			all[fmt.Sprintf("%s clock reset by %v while apart", name, skew)] = mishap{apart: set}
			all[fmt.Sprintf("%s clock reset by %v afterwards", name, skew)] = mishap{after: set}
		}
	}
	return all
}

func (n bureau) edit() *write {
	n.w.t.Helper()
	wr := n.write(n.ada, n.root, "first")
	n.w.within(20*time.Second, "the cut-off host saves it", wr.isSaved)
	return wr
}

func TestAWriteSavedBeforeItsAuthorsRemovalStaysTheDocument(t *testing.T) {
	slow.Test(t)
	for name, m := range mishaps() {
		t.Run(name, func(t *testing.T) {
			var work *write
			n := m.play(t, func(n bureau) { work = n.edit() }, func(n bureau) { n.cut(n.ada) })
			if !work.currentOn(n.owner) {
				t.Error("it is set aside")
			}
		})
	}
}

func TestAnEditAfterAConfirmedRemovalWaitsForReview(t *testing.T) {
	slow.Test(t)
	all := mishaps()
	for i, name := range []string{"her host's", "a voter's"} {
		for _, skew := range []time.Duration{year, -year, 5 * time.Second, -5 * time.Second} {
			all[fmt.Sprintf("%s clock off by %v for a while", name, skew)] = mishap{
				apart: func(n bureau) { n.hosts[i].resetClock(skew) }, after: func(n bureau) { n.hosts[i].resetClock(0) }}
		}
	}
	for name, m := range all {
		t.Run(name, func(t *testing.T) {
			var late *write
			n := m.play(t, func(n bureau) { n.cut(n.ada) }, func(n bureau) { late = n.edit() })
			if !late.setAsideOn(n.owner) {
				t.Error("it is not set aside")
			}
		})
	}
}

func TestAColleagueSavesOnlyWhatCameBeforeTheRemoval(t *testing.T) {
	for name, after := range map[string]func(bureau){
		"nothing else":       func(bureau) {},
		"the author is gone": func(n bureau) { n.ada.crash(); n.ben.restart() },
		"he loses his disk":  func(n bureau) { n.ben.wipe() },
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			w.net.split(n.ada, n.ben)
			early := n.edit()
			w.run(2 * time.Second)
			n.cut(n.ada)
			w.run(time.Second)
			late := n.edit()
			after(n)
			w.run(pastLease)
			w.net.heal()
			w.run(time.Minute)
			if !early.currentOn(n.owner) || !late.setAsideOn(n.owner) {
				t.Errorf("the early edit is current: %t; the late one is set aside: %t", early.currentOn(n.owner), late.setAsideOn(n.owner))
			}
		})
	}
}

func TestAWriteOutlivesItsOnlyHostsDiskAndItsAuthorsRemoval(t *testing.T) {
	w, n := newBureau(t, 1)
	w.net.split(n.hosts[0], n.ada)
	work := n.edit()
	w.run(time.Minute)
	w.net.heal()
	w.net.split(n.ada)
	n.hosts[0].wipe()
	w.run(30 * time.Second)
	w.must(n.hosts[0].node.Cuts.Release(n.id))
	n.cut(n.ada)
	w.net.heal()
	w.within(time.Minute, "it is the document", func() bool { return work.currentOn(n.owner) })
}

func TestALateEditOnAColleagueGainsNothingFromTheOnlyHostsLostVote(t *testing.T) {
	w, n := newBureau(t, 1)
	w.net.split(n.ada, n.ben)
	n.cut(n.ada)
	w.run(time.Second)
	late := n.edit()
	w.run(5 * time.Second)
	n.hosts[0].wipe()
	w.run(30 * time.Second)
	w.must(n.hosts[0].node.Cuts.Release(n.id))
	w.net.heal()
	w.run(time.Minute)
	if !late.setAsideOn(n.owner) {
		t.Error("it is not set aside")
	}
}

func TestALateEditGainsNothingFromTheOnlyHostsClockBeingSetAheadAndPutBack(t *testing.T) {
	w, n := newBureau(t, 1)
	w.net.split(n.ada, n.ben)
	n.hosts[0].resetClock(time.Minute)
	w.run(15 * time.Second)
	n.cut(n.ada)
	w.run(time.Second)
	late := n.edit()
	n.hosts[0].resetClock(0)
	w.run(pastLease)
	w.net.heal()
	w.run(time.Minute)
	if !late.setAsideOn(n.owner) {
		t.Error("it is not set aside")
	}
}

func TestAWriteSavedOnANewHostCountsOnceThatHostIsConfirmed(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.withhold = func(from *end, frame []byte) bool {
		_, ok := decoded[*protocol.Checked](frame)
		return ok && from.other.owner.community
	}
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	w.run(30 * time.Second)
	w.net.split(n.spare[0], n.ada)
	w.run(20 * time.Second)
	work := n.edit()
	w.run(5 * time.Second)
	n.cut(n.ada)
	n.spare[0].crash()
	w.net.heal()
	w.run(30 * time.Second)
	n.ada.crash()
	w.net.withhold = nil
	w.within(2*time.Minute, "it is the document", func() bool { return work.currentOn(n.owner) })
}

func TestTheLastWriteOfSomeoneWhoLeavesStays(t *testing.T) {
	w, n := newBureau(t, 3)
	work := n.edit()
	w.run(200 * time.Millisecond)
	w.must(n.remove(n.ada, n.ada, n.root))
	w.run(time.Second)
	w.until(20*time.Second, func() bool {
		if !work.currentOn(n.ben) {
			t.Fatalf("it is not the document at %v", w.now.Sub(epoch))
		}
		return false
	})
	n.converge(10 * time.Second)
}

func TestAFormerReadersVouchIsNotMadeGood(t *testing.T) {
	w, n := newBureau(t, 3)
	reader := w.person("reader")
	w.must(n.grant(n.owner, reader, n.root, authority.Read))
	w.net.split(n.ada)
	n.cut(n.ada)
	late := n.write(n.ada, n.root, "first")
	w.net.heal()
	n.converge(30 * time.Second)
	stamp, err := reader.node.Stamp(n.id, n.root, authority.Hold)
	w.must(err)
	vouch, err := item.Sign(reader.device, item.Body{Stamp: stamp, Kind: item.Vouch, Needs: []item.ID{late.entry.Version}})
	w.must(err)
	w.must(reader.node.Publish(vouch, nil, false))
	reader.settle()
	w.run(30 * time.Second)
	n.cut(reader)
	n.cut(n.cam)
	w.run(30 * time.Second)
	if !late.setAsideOn(n.owner) {
		t.Error("the late edit is not set aside")
	}
}

// misleadAClock gives one machine a wrong clock, which each of its starts may change.
func (r *schedule) misleadAClock() {
	w := r.w
	wrong := pick(w, w.peers)
	skews := []time.Duration{0, year, -year, 30 * time.Second, -30 * time.Second}
	wrong.resetClock(pick(w, skews))
	r.alsoAct = func() {
		if wrong.node == nil && w.rand.IntN(2) == 0 {
			wrong.skew = pick(w, skews)
		}
		r.workThenRemove()
	}
}

// workThenRemove sometimes has a writer edit just before their removal, and again after it.
func (r *schedule) workThenRemove() {
	w := r.w
	who := pick(w, r.people[1:])
	if w.rand.IntN(8) > 0 || !r.owner.running() {
		return
	}
	if g := r.owner.graphs[r.id]; g != nil && g.DeviceLevel(who.id, r.root) < authority.Write {
		_ = r.grant(r.owner, who, r.root, authority.Write)
		return
	}
	wait := func(d time.Duration) { w.until(w.between(0, d), func() bool { r.noteSaved(); return false }) }
	edit := func() {
		if who.running() {
			_, _ = r.tryWrite(who, r.root, fmt.Sprint("story", len(r.writes)), 100)
		}
		wait(8 * time.Second)
	}
	if w.rand.IntN(2) == 0 {
		w.net.heal()
		w.net.split(who, pick(w, w.peers))
		wait(80 * time.Second)
	}
	edit()
	r.fault(pick(w, r.hosts))
	if r.owner.running() {
		_ = r.remove(r.owner, who, r.root)
	}
	wait(5 * time.Second)
	edit()
}

func playRemovals(t *testing.T, seed uint64) {
	t.Helper()
	r := newSchedule(t, seed, int(seed%2), long)
	r.misleadAClock()
	r.play()
}

// checkOrder requires that a write which was saved before its author's removal is part of its document,
// and that one which was signed after the confirmation is not, unless a person has taken it up.
func (r *schedule) checkOrder() {
	w, truth := r.w, r.owner.graphs[r.id]
	w.run(15 * time.Second) // A verdict waits for a lease.
	confirmedAt := maps.Clone(r.watched.confirmedAt)
	for id, at := range r.watched.onMostHostsAt { // Its maker may have crashed, or lost its disk, before it could hear so.
		confirmedAt[id] = earliest(confirmedAt[id], at)
	}
	early, unknowable, disputed, late, lateDisputed := 0, 0, 0, 0, 0
	for _, wr := range r.writes {
		it := w.items[wr.entry.Version]
		if it == nil || !r.owner.has(r.id, it.ID) {
			continue
		}
		var cuts []authority.RecordID
		var made, confirmed time.Time
		newTerms, settled := false, maps.Clone(confirmedAt)
		maps.DeleteFunc(settled, func(_ authority.RecordID, at time.Time) bool { return at.IsZero() || !at.Before(wr.madeAt) })
		for id, at := range r.watched.madeAt {
			if truth.Has(id) && !truth.Entitled(it.Author, it.Scope, authority.Write, it.Grants, append(slices.Clip(it.Heads), id)) {
				if r.writesOnAfter(it, id, r.watched.madeAt) {
					newTerms = true
					continue
				}
				cuts, made = append(cuts, id), earliest(made, at)
				if !r.writesOnAfter(it, id, settled) { // New terms are no removal until one that crosses them is confirmed.
					confirmed = earliest(confirmed, confirmedAt[id])
				}
			}
		}
		inDoubt := func(cut authority.RecordID) bool {
			follows := func(other authority.RecordID) bool {
				return other != cut && truth.Covers([]authority.RecordID{cut}, other)
			}
			return !slices.ContainsFunc(cuts, follows) && !r.knownBefore(wr, cut)
		}
		switch {
		case r.waitsWithLateWork(wr):
			if r.fellBack(it) {
				w.t.Errorf("%.6s of %s is set aside with late work, and its document shows the text from before", it.ID, wr.author)
			}
		case len(cuts) == 0 && truth.DeviceLevel(it.Author, it.Scope) >= authority.Write && r.writesOnAfterAll(it) && wr.setAsideOn(r.owner):
			w.t.Errorf("%.6s of %s is set aside, though its author could write all along", it.ID, wr.author)
		case len(cuts) == 0 && newTerms && !r.underVoid(it) && wr.setAsideOn(r.owner):
			w.t.Errorf("%.6s of %s is set aside, though its author only got new terms", it.ID, wr.author)
		case wr.saved && wr.savedAt.Before(made) && slices.ContainsFunc(cuts, inDoubt):
			if unknowable++; wr.lateOn(r.owner) {
				w.t.Errorf("%.6s of %s was saved on %s at %v, %v before the removal, and is neither current nor disputed", it.ID, wr.author, w.savers[it.ID].peer, wr.savedAt.Sub(epoch), made.Sub(wr.savedAt))
			} else if wr.setAsideOn(r.owner) {
				disputed++
			}
		case wr.saved && wr.savedAt.Before(made):
			if early++; wr.setAsideOn(r.owner) {
				w.t.Errorf("%.6s of %s was saved on %s at %v, %v before the removal, and is set aside", it.ID, wr.author, w.savers[it.ID].peer, wr.savedAt.Sub(epoch), made.Sub(wr.savedAt))
			}
		case !confirmed.IsZero() && wr.madeAt.After(confirmed) && !r.takenUp(it, cuts):
			if late++; !wr.setAsideOn(r.owner) {
				w.t.Errorf("%.6s of %s was signed at %v, %v after the removal was confirmed, and counts", it.ID, wr.author, wr.madeAt.Sub(epoch), wr.madeAt.Sub(confirmed))
			} else if wr.disputedOn(r.owner) {
				lateDisputed++
			}
		}
	}
	w.t.Logf("writes saved before their author's removal: %d, and %d that cannot be known to be, of which %d are disputed; signed after its confirmation: %d, of which %d are disputed", early, unknowable, disputed, late, lateDisputed)
}

// waitsWithLateWork reports whether a write is set aside only with an earlier one by another device, which is checked in its turn.
// checkReviewKeepsColleaguesWork follows it further.
func (s *space) waitsWithLateWork(wr *write) bool {
	hasLateWork := map[item.ID]bool{}
	for _, v := range s.owner.node.Reader.History(s.id, wr.entry.Resource) {
		inherits := slices.ContainsFunc(v.Parents, func(parent item.ID) bool { return hasLateWork[parent] })
		if v.ID == wr.entry.Version {
			return inherits && v.Support == replicate.Dormant
		}
		hasLateWork[v.ID] = inherits || v.Author != wr.author.id && (v.Support == replicate.Unsupported || v.Support == replicate.InDispute)
	}
	return false
}

// fellBack reports whether a document has a text, though nobody who knew of the removal has gone on with it.
// That takes knowing more than the author of a version that waits, unless that author knew too.
func (s *space) fellBack(it *item.Item) bool {
	d, _ := s.owner.node.Reader.Document(s.id, it.Resource)
	return len(d.Disputed) == 0 && !slices.ContainsFunc(d.Heads, func(id item.ID) bool {
		head := s.w.items[id]
		return !s.owner.graphs[s.id].CoversAll(it.Heads, head.Heads) || s.bothKnewOfRemovals(it, head)
	})
}

// bothKnewOfRemovals reports whether a version has late work under it, and both it and a head cite the removal of each author of that.
func (s *space) bothKnewOfRemovals(it, head *item.Item) (knew bool) {
	reader, truth := &s.owner.node.Reader, s.owner.graphs[s.id]
	history := ancestry.Of(reader, s.id, it.Resource)
	for _, v := range reader.History(s.id, it.Resource) {
		if v.Support != replicate.Unsupported || !history.Includes([]item.ID{it.ID}, []item.ID{v.ID}) {
			continue
		}
		late := s.w.items[v.ID]
		entitled := func(by *item.Item) bool {
			return truth.Entitled(late.Author, late.Scope, authority.Write, late.Grants, slices.Concat(late.Heads, by.Heads))
		}
		if !entitled(late) || entitled(it) || entitled(head) {
			return false
		}
		knew = true
	}
	return knew
}

// writesOnAfter reports whether a cut had seen a grant by which an item's author may write, and neither it nor one of some cuts that crossed it ended that.
func (r *schedule) writesOnAfter(it *item.Item, cut authority.RecordID, among map[authority.RecordID]time.Time) bool {
	truth, notLater := r.owner.graphs[r.id], []authority.RecordID{cut}
	for other := range among {
		if truth.Has(other) && !truth.Covers([]authority.RecordID{other}, cut) {
			notLater = append(notLater, other)
		}
	}
	byVoidSeat := len(it.Grants) == 1 && truth.IsVoid(it.Grants[0]) && truth.Record(it.Grants[0]).Kind() == authority.KindSuccession
	return !byVoidSeat && slices.ContainsFunc(truth.GrantsTo(authority.Audience{Person: r.w.byID[it.Author].device.Person()}), func(g authority.Grant) bool {
		return truth.Covers([]authority.RecordID{cut}, g.ID) && truth.Entitled(it.Author, it.Scope, authority.Write, []authority.RecordID{g.ID}, notLater)
	})
}

// writesOnAfterAll reports whether one such grant is live now, and was seen by every cut that the item had not seen.
func (r *schedule) writesOnAfterAll(it *item.Item) bool {
	truth := r.owner.graphs[r.id]
	return !r.underVoid(it) && slices.ContainsFunc(truth.GrantsTo(authority.Audience{Person: r.w.byID[it.Author].device.Person()}), func(g authority.Grant) bool {
		for i := range truth.Len() {
			if cut := truth.At(i); cut.IsCut() && !truth.Covers(it.Heads, cut.ID()) && !truth.Covers([]authority.RecordID{cut.ID()}, g.ID) {
				return false
			}
		}
		return truth.Entitled(it.Author, it.Scope, authority.Write, []authority.RecordID{g.ID}, truth.Heads())
	})
}

// underVoid reports whether an item rests on a void grant or succession, and so need not count.
func (r *schedule) underVoid(it *item.Item) bool {
	truth := r.owner.graphs[r.id]
	return slices.ContainsFunc(it.Grants, truth.IsVoid) || !truth.Entitled(it.Author, it.Scope, authority.Write, it.Grants, it.Heads)
}

func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// takenUp reports whether a person who knew of one of some cuts has gone on from a version.
func (r *schedule) takenUp(it *item.Item, cuts []authority.RecordID) bool {
	return r.takenUpFrom(it, it.Author, cuts)
}

// takenUpFrom is takenUp for a version that has a removed author's work in its past. A reservation counts only if it names that author.
func (r *schedule) takenUpFrom(it *item.Item, author identity.DeviceID, cuts []authority.RecordID) bool {
	for _, other := range r.w.items {
		knew := func(cut authority.RecordID) bool { return r.owner.graphs[r.id].Covers(other.Heads, cut) }
		if other.Kind == item.Version && slices.Contains(other.Parents, it.ID) &&
			(!other.Merged && (slices.ContainsFunc(cuts, knew) && !slices.Contains(other.Reserves, author) || it.Scope == r.id.Public() && other.Author != it.Author) || r.takenUpFrom(other, author, cuts)) {
			return true
		}
	}
	return false
}
