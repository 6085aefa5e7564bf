package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/tools/crashfs"
)

// move is a space that goes from three hosts to three others, whose operators switch off as soon as they are not needed.
type move struct {
	*space
	old, next []*peer
	ownersKey *identity.Recovery
}

func newMove(t *testing.T, seed uint64) (*world, move) {
	t.Helper()
	w := newWorld(t, seed)
	m := move{ownersKey: identity.NewRecovery()}
	for i := range 3 {
		m.old, m.next = append(m.old, w.host(fmt.Sprint("old", i))), append(m.next, w.host(fmt.Sprint("next", i)))
	}
	m.space = w.space(w.addPeer("owner", m.ownersKey, false), m.old...)
	for i := range 8 {
		wr, err := m.tryWrite(m.owner, m.root, fmt.Sprint("doc", i), 100_000)
		w.must(err)
		w.within(10*time.Second, "a write is replicated", func() bool { return wr.state() == replicate.Replicated })
	}
	return w, m
}

func (p *peer) setQuota(bytes int64) {
	if p.quota = bytes; p.running() {
		p.node.SetQuota(bytes, 0)
		p.settle()
	}
}

// switchOffUnneeded destroys each of some hosts that says that it is dismissed and not needed.
func (s *space) switchOffUnneeded(hosts []*peer) {
	for _, p := range hosts {
		if !p.running() {
			continue
		}
		st, _ := p.node.SpaceStatus(s.id)
		if p.settle(); st.Membership == authority.Former && !st.Needed {
			s.w.logf("%s is switched off for good", p)
			p.crash()
		}
	}
}

func (s *space) passTime(d time.Duration, leaving []*peer) {
	for end := s.w.now.Add(d); s.w.now.Before(end); s.w.run(250 * time.Millisecond) {
		s.switchOffUnneeded(leaving)
	}
}

// holdsAll reports whether a peer has every write that was saved, with its blobs.
func (s *space) holdsAll(p *peer) bool {
	return !slices.ContainsFunc(s.writes, func(wr *write) bool { return wr.isSaved() && p.stored[wr.entry.Version] == 0 })
}

// playMove adds and dismisses the hosts in a random order. The owner may be light, and away between the steps and after
// them. Operators may dismiss their own peers, and the new hosts may lack room until the end.
func playMove(t *testing.T, seed uint64) {
	t.Helper()
	w, m := newMove(t, seed)
	if w.rand.IntN(3) > 0 {
		m.owner.setBudget(300_000)
		w.run(20 * time.Second)
	}
	steps := slices.Concat(m.old, m.next)
	w.rand.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, p := range steps {
		if slices.Contains(m.next, p) {
			p.setQuota(pick(w, []int64{0, 250_000, 250_000}))
			w.must(m.grant(m.owner, p, m.root, authority.Hold))
		} else {
			w.must(m.remove(pick(w, []*peer{m.owner, m.owner, p}), p, m.root))
		}
		if w.rand.IntN(4) == 0 {
			w.net.split(m.owner)
		}
		m.passTime(pick(w, []time.Duration{0, 0, time.Second, 15 * time.Second}), m.old)
		w.net.heal()
	}
	m.passTime(5*time.Second, m.old)
	w.net.split(m.owner)
	m.passTime(time.Minute, m.old)

	w.net.heal()
	for _, p := range m.next {
		p.setQuota(0)
	}
	m.passTime(time.Minute, m.old)
	m.mustGoOn()
	for _, p := range m.old {
		if p.running() { // This stands in for its search of the directory, which shows it nothing but whom to call.
			w.must(p.node.Join(m.id, idsOf(m.next...)))
		}
	}
	if m.passTime(time.Minute, m.old); slices.ContainsFunc(m.old, (*peer).running) {
		t.Fatal("an old host is still needed, minutes after the new ones had room")
	}
	w.within(time.Minute, "the new hosts have every write", func() bool {
		return !slices.ContainsFunc(m.next, func(p *peer) bool { return !m.holdsAll(p) })
	})
	m.owner.setBudget(0)
	m.converge(time.Minute)
}

// mustGoOn requires the new hosts to be at work, with no override.
func (m move) mustGoOn() {
	m.w.t.Helper()
	for _, p := range append([]*peer{m.owner}, m.next...) {
		st, _ := p.node.SpaceStatus(m.id)
		if p.settle(); len(st.Pending) > 0 || !p.node.RecordFreshness(m.id).State.UpToDate() {
			m.w.t.Fatalf("%s is %v, with %d changes pending", p, st.Freshness.State, len(st.Pending))
		}
	}
}

func TestASpaceGoesOnAfterAResignationHasCrossedTheOtherDismissals(t *testing.T) {
	w, m := newMove(t, 1)
	w.net.split(m.owner)
	w.must(m.remove(m.old[2], m.old[2], m.root))
	if m.passTime(5*time.Second, m.old); m.old[2].running() {
		t.Fatal("the host that resigned is still needed")
	}
	w.net.heal()
	for _, p := range m.old[:2] {
		w.must(m.remove(m.owner, p, m.root))
	}
	m.passTime(15*time.Second, m.old)
	for _, p := range m.next {
		w.must(m.grant(m.owner, p, m.root, authority.Hold))
	}
	m.passTime(time.Minute, m.old)
	m.mustGoOn()
	m.converge(time.Minute)
}

// playRetiring is a fault schedule with many changes of hosts. Operators dismiss their own peers too,
// and wipe a dismissed one as soon as it says that it is not needed.
func playRetiring(t *testing.T, seed uint64) {
	t.Helper()
	r := newSchedule(t, seed, 1, pace(seed%3/2))
	w := r.w
	r.alsoAct = func() {
		host := pick(w, r.hosts[1:])
		switch n := w.rand.IntN(12); {
		case n < 2:
			r.changeHosts()
		case n == 2 && host.running():
			_ = r.remove(host, host, r.root) // It may be no host just now.
		case host.running():
			st, _ := host.node.SpaceStatus(r.id)
			if host.settle(); st.Membership == authority.Former && !st.Needed && r.mayLoseDisk(host) {
				delete(r.backups, host)
				host.replaceDisk(crashfs.New(w.rand.Uint64()))
			}
		}
	}
	r.play()
}

func TestADismissedHostIsNeededUntilMostHostsHaveEverything(t *testing.T) {
	w, m := newMove(t, 1)
	ada, away := w.person("ada"), w.person("away")
	m.staff(ada)
	away.crash()
	w.must(m.grant(m.owner, away, m.root, authority.Read))
	w.run(time.Second)
	envelopes := m.old[0].node.Reader.Items(m.id, m.root, item.Envelope)
	for i, p := range m.next {
		p.setQuota(250_000)
		w.must(m.grant(m.owner, p, m.root, authority.Hold))
		w.must(m.remove(m.owner, m.old[i], m.root))
	}
	m.passTime(2*time.Minute, m.old)
	last := m.old[2]
	if !last.running() {
		t.Fatal("the last old host was not needed, though only devices had the documents")
	}
	if st, _ := last.node.SpaceStatus(m.id); st.State == replicate.Synced || !m.holdsAll(last) {
		t.Errorf("the last old host is %v, and holds everything: %v", st.State, m.holdsAll(last))
	}
	if st, _ := m.owner.node.SpaceStatus(m.id); !slices.Contains(st.Leaving, last.id) {
		t.Error("the owner is not told that the host is still needed")
	}

	m.owner.crash()
	ada.crash()
	for _, p := range m.next {
		p.setQuota(0)
	}
	m.passTime(2*time.Minute, m.old)
	if slices.ContainsFunc(m.old, (*peer).running) {
		t.Error("an old host is still needed")
	}
	for _, p := range m.next {
		if !m.holdsAll(p) || slices.ContainsFunc(envelopes, func(id item.ID) bool { return p.stored[id] == 0 }) {
			t.Errorf("%s lacks a write or a key", p)
		}
	}
}

func TestAReleaseLastsUntilMostHostsAnswerAgain(t *testing.T) {
	w, n := newNewsroom(t, 3)
	last := n.hosts[2]
	n.owner.crash()
	n.hosts[0].crash()
	n.hosts[1].crash()
	w.run(pastLease)
	w.must(last.node.Cuts.Release(n.id))
	last.settle()
	w.run(5 * time.Minute)
	w.within(10*time.Second, "a write is delivered", n.write(n.ada, n.root, "later").reaches(n.ben))
	last.restart()
	w.run(5 * time.Minute)
	w.within(10*time.Second, "a write is delivered after a restart", n.write(n.ada, n.root, "later").reaches(n.ben))

	n.hosts[0].start()
	w.within(time.Minute, "the release ends", func() bool { return !n.status(last).Released })
	w.run(time.Second)
	n.hosts[0].crash()
	last.restart()
	w.run(pastLease)
	if n.status(last).Serving {
		t.Error("the host serves alone again, on a release that had ended")
	}
}

func TestAHostAtItsQuotaIsNotDamaged(t *testing.T) {
	w, n := newNewsroom(t, 3)
	n.hosts[0].setQuota(600_000)
	n.hosts[1].setQuota(600_000)
	for i := range 3 {
		_, err := n.tryWrite(n.owner, n.root, fmt.Sprint("scan", i), 1_500_000)
		w.must(err)
	}
	for range 60 {
		w.run(time.Second)
		for _, p := range n.hosts {
			if st := n.status(p); len(st.Incomplete) > 0 {
				t.Fatalf("%s calls a document damaged", p)
			}
		}
	}
	if n.status(n.hosts[0]).Problem == nil {
		t.Error("the host never reached its quota")
	}
}

func TestAHostThatLostItsDiskHasNoVoteOnItsDismissal(t *testing.T) {
	w, n := newNewsroom(t, 3)
	w.run(time.Minute)
	away, wiped := n.hosts[0], n.hosts[2]
	away.crash()
	wiped.crash()
	w.must(n.remove(n.owner, wiped, n.root))
	w.run(time.Second)
	wiped.replaceDisk(crashfs.New(1))
	confirmed := func() bool {
		st, _ := n.owner.node.SpaceStatus(n.id)
		n.owner.settle()
		return len(st.Pending) == 0
	}
	w.run(2 * time.Minute)
	if confirmed() {
		t.Fatal("the dismissal was confirmed without the only host that may remember what the wiped one confirmed")
	}
	away.restart()
	w.within(time.Minute, "the dismissal is confirmed", confirmed)
}

func TestAWipedSeniorOfTwoHostsCanBeDismissed(t *testing.T) {
	w, n := newNewsroom(t, 2)
	g := n.owner.graphs[n.id]
	wiped := w.byID[g.Senior(g.Hosts())]
	wiped.crash()
	w.must(n.remove(n.owner, wiped, n.root))
	w.run(time.Second)
	wiped.replaceDisk(crashfs.New(1))
	w.within(2*time.Minute, "the dismissal is confirmed", func() bool {
		defer n.owner.settle()
		st, _ := n.owner.node.SpaceStatus(n.id)
		return len(st.Pending) == 0
	})
	n.converge(time.Minute)
}
