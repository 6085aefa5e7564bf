package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// replace has the other hosts put a new peer in the place of one, which dies or is drained.
func (d office) replace(gone *peer, drained bool) {
	d.w.t.Helper()
	d.w.host(fmt.Sprint("next", len(d.w.peers)))
	if d.leaving[gone] = true; !drained {
		gone.crash()
	}
	d.whileDelivering(testWaits.Urgent+3*reviewEvery, "a host is replaced", d.replaced(gone, 3))
	d.w.run(10 * time.Second)
}

func (d office) statusAt(p *peer) replicate.SpaceStatus {
	st, _ := p.node.SpaceStatus(d.id)
	return st
}

// findsHosts stands in for a peer's search for the hosts that have replaced those that it knew.
func (d office) findsHosts(p *peer) {
	d.w.must(p.node.Join(d.id, slices.Clone(d.ada.graphs[d.id].Hosts())))
	p.settle()
}

// replaceOthers replaces so many hosts, the oldest first.
func (d office) replaceOthers(count int, drained bool) {
	for range count {
		d.replace(d.w.peers[slices.IndexFunc(d.w.peers, func(p *peer) bool { return slices.Contains(d.hosts(), p) })], drained)
	}
}

// checkLineage requires a host to show a former member nothing but rosters.
func (p *peer) checkLineage(to *peer, m *protocol.Lineage) {
	r, err := authority.ParseTrusted(m.Roster)
	p.w.must(err)
	if g := p.graphs[r.Space()]; r.Kind() != authority.KindRoster || !g.IsHost(p.id) || g.Membership(to.id) != authority.Former {
		p.w.t.Fatalf("%s showed %s a %v record as its lineage", p, to, r.Kind())
	}
	if slices.Contains(r.Roster().Hosts, p.id) && p.w.isTrueRoster(r) {
		to.successors[p] = true
	}
}

// isTrueRoster reports whether an honest peer made a roster. What its sender or its receiver believes plays no part.
func (w *world) isTrueRoster(r *authority.Record) bool {
	return slices.ContainsFunc(w.peers, func(p *peer) bool {
		return !p.hostile && p.everHeld[r.ID()] && (r.Signer() == p.id || r.Signer() == p.recovery.SigningKey())
	})
}

// handsOverTo reports whether this is a former member, to which a true host has shown its lineage.
func (p *peer) handsOverTo(host *peer, g *authority.Graph) bool {
	return p.successors[host] && g != nil && g.Membership(p.id) == authority.Former
}

// awayWithLastCopy has one host alone save a write and a note, whose author is then lost. The host goes down.
func (d office) awayWithLastCopy() (away *peer, saved []item.ID) {
	away, lost := d.peers[0], d.w.person("lost")
	d.owner.start()
	d.staff(lost)
	d.converge(time.Minute)
	d.owner.crash()
	d.w.net.split(away, lost)
	saved = append(saved, d.save(lost, d.root, "story").entry.Version)
	note, err := lost.vault.SetNote(vault.Scope{Space: d.id, ID: d.root}, "name", []byte("legal"))
	d.w.must(err)
	lost.settle()
	saved = append(saved, note)
	d.writes = d.writes[:len(d.writes)-1] // Nobody else can have it for now.
	d.w.run(20 * time.Second)
	away.node.Commit()
	lost.crash()
	away.crash()
	for _, p := range slices.Concat(d.peers[1:], []*peer{d.ada, d.ben}) { // What is on its way would still arrive.
		p.restart()
	}
	d.releaseIfWaiting(d.peers[1])
	d.w.net.heal()
	if d.w.run(10 * time.Second); d.peers[1].stored[note] != 0 || d.peers[1].stored[saved[0]] != 0 {
		d.w.t.Fatal("the host does not have the only copy")
	}
	return away, saved
}

func TestAHostThatReturnsAfterManyReplacementsHandsOverItsLastCopy(t *testing.T) {
	slow.Test(t)
	for _, drained := range []bool{false, true} {
		for later := 1; later <= 5; later++ {
			t.Run(fmt.Sprintf("%d later, drained: %v", later, drained), func(t *testing.T) {
				w, d := newOffice(t, 3, 3, 3)
				away, saved := d.awayWithLastCopy()
				d.replace(away, false)
				d.replaceOthers(later, drained)
				away.start()
				w.run(time.Minute)
				d.findsHosts(away)
				w.run(time.Minute)
				st := d.statusAt(away)
				if st.Membership != authority.Former || st.Needed || st.Bytes > 0 || away.node.Copies() != (replicate.Copies{}) {
					t.Errorf("it is %v, needed: %v, with %d bytes and %+v", st.Membership, st.Needed, st.Bytes, away.node.Copies())
				}
				for _, host := range d.hosts() {
					if slices.ContainsFunc(saved, func(id item.ID) bool { return host.stored[id] == 0 }) {
						t.Errorf("%s lacks what only the returning host had", host)
					}
				}
			})
		}
	}
}

// An owner may remove a host that has the only copy, so later hosts that are well say nothing of what it holds.
func TestAHostThatAnOwnerRemovedStaysNeededUntilItsSuccessorsHaveAll(t *testing.T) {
	w, d := newOffice(t, 3, 3, 3)
	away, saved := d.awayWithLastCopy()
	d.owner.start()
	w.run(10 * time.Second)
	w.must(d.remove(d.owner, away, d.root))
	d.leaving[away] = true
	w.host("spare")
	d.whileDelivering(testWaits.Urgent+3*reviewEvery, "the host is replaced", d.replaced(away, 3))
	w.run(10 * time.Second)
	d.owner.crash()
	d.replaceOthers(2, false)
	for _, host := range d.hosts() {
		host.setQuota(1)
	}
	away.start()
	d.findsHosts(away)
	if w.run(time.Minute); !d.statusAt(away).Needed {
		t.Errorf("it is not needed: %+v", d.statusAt(away))
	}
	for _, host := range d.hosts() {
		host.setQuota(0)
	}
	w.within(2*time.Minute, "it has handed over", func() bool { return !d.statusAt(away).Needed })
	if have := slices.DeleteFunc(d.hosts(), func(p *peer) bool { return p.stored[saved[0]] == 0 }); len(have) < 2 {
		t.Errorf("only %v have its write", have)
	}
}

func TestAMemberErasesThoughEveryHostWasReplacedAfterItsRemoval(t *testing.T) {
	w, d := newOffice(t, 3, 3, 3)
	away := w.person("away")
	d.owner.start()
	w.must(d.grant(d.owner, away, d.root, authority.Read))
	d.converge(20 * time.Second)
	away.node.Commit()
	away.crash()
	w.must(d.remove(d.owner, away, d.root))
	w.run(10 * time.Second)
	d.owner.crash()
	d.replaceOthers(4, false)
	away.start()
	d.findsHosts(away)
	w.within(time.Minute, "it has erased the space", func() bool { return d.statusAt(away).Membership == authority.Former && d.statusAt(away).Bytes == 0 })
}

func TestAMemberWhoIsRemovedWhileAwayErasesThoughItKnewNoneOfTheHosts(t *testing.T) {
	w, d := newOffice(t, 3, 3, 3)
	away := w.person("away")
	d.owner.start()
	w.must(d.grant(d.owner, away, d.root, authority.Read))
	d.converge(20 * time.Second)
	away.node.Commit()
	away.crash()
	d.replaceOthers(3, false)
	w.must(d.remove(d.owner, away, d.root))
	w.run(10 * time.Second)
	d.owner.crash()
	away.start()
	d.findsHosts(away)
	w.within(time.Minute, "it has erased the space", func() bool { return d.statusAt(away).Membership == authority.Former && d.statusAt(away).Bytes == 0 })
}

func TestADismissedHostHandsOverAnErasureThatOnlyItHas(t *testing.T) {
	w, d := newOffice(t, 4, 3, 3)
	away, lost := d.peers[0], d.ada
	mistake := d.save(lost, d.root, "mistake")
	w.run(10 * time.Second)
	w.net.split(away, lost)
	w.run(time.Minute) // Their connections end, so nothing crosses late.
	d.erase(lost, mistake, true)
	w.run(5 * time.Second)
	orders := away.node.Reader.Items(d.id, d.root, item.Erasure)
	lost.crash()
	w.within(10*time.Minute, "the host is replaced", func() bool { return !d.ben.graphs[d.id].IsHost(away.id) })
	w.net.heal()
	w.within(2*time.Minute, "it has handed over", func() bool { return d.statusAt(away).Bytes == 0 })
	if len(orders) != 1 || d.peers[1].stored[orders[0]] == 0 {
		t.Errorf("the hosts lack the order, of %d", len(orders))
	}
}

// moveByHand has the owner replace each host in turn, and switches off those that are running.
func (m move) moveByHand() {
	for i, p := range m.old {
		m.w.must(m.grant(m.owner, m.next[i], m.root, authority.Hold))
		m.w.run(10 * time.Second)
		m.w.must(m.remove(m.owner, p, m.root))
		m.passTime(20*time.Second, m.old)
	}
}

func TestARemovedMemberErasesThoughTheOwnerReplacedEveryHostByHand(t *testing.T) {
	w, m := newMove(t, 1)
	away := w.person("away")
	w.must(m.grant(m.owner, away, m.root, authority.Read))
	m.converge(20 * time.Second)
	away.node.Commit()
	away.crash()
	w.must(m.remove(m.owner, away, m.root))
	w.run(10 * time.Second)
	m.moveByHand()
	m.owner.crash()
	away.start()
	w.must(away.node.Join(m.id, []identity.DeviceID{m.next[0].id, m.next[1].id, m.next[2].id}))
	away.settle()
	w.within(time.Minute, "it has erased the space", func() bool {
		st, _ := away.node.SpaceStatus(m.id)
		return st.Membership == authority.Former && st.Bytes == 0
	})
}

func TestAHostThatWasDownWhileTheOwnerReplacedEveryHostHandsOver(t *testing.T) {
	for _, dismissed := range []int{0, 2} { // Before most of its successors are appointed, and after.
		w, m := newMove(t, 1)
		away := m.old[dismissed]
		away.node.Commit()
		away.crash()
		m.moveByHand()
		m.owner.crash()
		away.start()
		w.must(away.node.Join(m.id, []identity.DeviceID{m.next[0].id, m.next[1].id, m.next[2].id}))
		away.settle()
		w.within(time.Minute, "it is no longer needed", func() bool {
			st, _ := away.node.SpaceStatus(m.id)
			return st.Membership == authority.Former && !st.Needed
		})
	}
}
