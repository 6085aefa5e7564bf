package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"harborline/internal/app/spaces/replacehosts"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
	"harborline/tools/slow"
)

// community runs a keeper on every community peer of a world, and stands in for their directories.
type community struct {
	*space
	waits   replacehosts.Waits
	keepers map[*peer]*replacehosts.Keeper
	// lostAt says since when one peer has not reached another.
	lostAt  map[[2]*peer]time.Time
	leaving map[*peer]bool
	// writtenOff is a provider that two operators have signed for.
	writtenOff mesh.Provider
	providers  map[*peer]mesh.Provider
}

var testWaits = replacehosts.Waits{Usual: 20 * time.Minute, Urgent: time.Minute}

const reviewEvery = 30 * time.Second

// grantPolicy lets some of a space's hosts replace each other, and starts the keepers.
func (s *space) grantPolicy(want int, waits replacehosts.Waits, replaceable ...*peer) *community {
	_, err := s.change(s.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		policy := authority.Policy{Hosts: want}
		for _, p := range replaceable {
			for _, grant := range g.GrantsTo(authority.Audience{Person: p.device.Person()}) {
				policy.Replaceable = append(policy.Replaceable, grant.ID)
			}
		}
		r, err := g.SetPolicy(s.owner.device, policy)
		return []*authority.Record{r}, err
	})
	s.w.must(err)
	c := &community{s, waits, map[*peer]*replacehosts.Keeper{}, map[[2]*peer]time.Time{}, map[*peer]bool{}, "", map[*peer]mesh.Provider{}}
	c.look()
	return c
}

func (c *community) look() {
	for _, p := range c.w.peers {
		if !p.community || !p.running() {
			continue
		}
		if k := c.keepers[p]; k == nil || k.Node != p.node {
			c.keepers[p] = &replacehosts.Keeper{Device: p.device, Log: slog.New(slog.DiscardHandler), Network: directory{c, p}, Node: p.node, Now: p.clock, Waits: c.waits, Every: reviewEvery}
		}
		c.keepers[p].Look(c.w.t.Context())
		if p.settle(); p.graphs[c.id] != nil {
			for _, id := range p.graphs[c.id].Hosts() {
				if !slices.Contains(c.appointed, c.w.byID[id]) {
					c.appointed = append(c.appointed, c.w.byID[id])
				}
			}
		}
	}
	c.w.after(reviewEvery/60, c.look)
}

// directory is the network as one peer sees it.
type directory struct {
	*community
	of *peer
}

func (d directory) reaches(p *peer) bool {
	return p.running() && !d.w.net.cut[[2]*peer{d.of, p}] && !d.w.net.cut[[2]*peer{p, d.of}]
}

func (d directory) Directory() (entries []mesh.Entry) {
	for _, p := range d.w.peers {
		if !p.community {
			continue
		}
		e, pair := mesh.Entry{Key: p.id, Down: !d.reaches(p), Provider: d.providers[p]}, [2]*peer{d.of, p}
		if p.node == nil { // Gossip tells everyone the same.
			pair[0] = nil
		} else {
			delete(d.lostAt, [2]*peer{nil, p})
		}
		switch {
		case !e.Down:
			delete(d.lostAt, pair)
		case d.lostAt[pair].IsZero():
			d.lostAt[pair] = d.w.now
		default:
			e.DownFor = d.w.now.Sub(d.lostAt[pair])
		}
		if e.WrittenOff = e.Down && d.writtenOff.Shares(e.Provider); d.leaving[p] {
			e.Hosting = mesh.HostNobody
		}
		entries = append(entries, e)
	}
	return entries
}

func (d directory) Willing(_ context.Context, peers []mesh.Entry, _ []identity.PersonID, n int) (cards []identity.Card) {
	for _, e := range peers {
		if p := d.w.byID[e.Key]; len(cards) < n && d.reaches(p) {
			cards = append(cards, p.device.Card())
		}
	}
	return cards
}

// office is a space with a policy whose owner is away, and two writers.
type office struct {
	*community
	peers    []*peer
	ada, ben *peer
}

// newOffice puts the space on the best-ranked of some community peers.
func newOffice(t *testing.T, peers, hosts, want int) (*world, office) {
	t.Helper()
	w := newWorld(t, 1)
	var d office
	for i := range peers {
		w.host(fmt.Sprint("peer", i))
	}
	s := w.space(w.person("owner"))
	for _, e := range mesh.RankHosts(directory{&community{space: s}, s.owner}.Directory(), s.owner.device.Person(), s.id) {
		d.peers = append(d.peers, w.byID[e.Key])
	}
	for _, p := range d.peers[:hosts] {
		w.must(s.grant(s.owner, p, s.root, authority.Hold))
	}
	d.ada, d.ben = w.person("ada"), w.person("ben")
	s.staff(d.ada, d.ben)
	for i := range 5 {
		_, err := s.tryWrite(s.owner, s.root, fmt.Sprint("doc", i), 300_000)
		w.must(err)
	}
	d.community = s.grantPolicy(want, testWaits, d.peers[:hosts]...)
	s.converge(20 * time.Second)
	s.owner.crash()
	s.watch()
	return w, d
}

// hosts returns the hosts by a writer's records.
func (d office) hosts() (hosts []*peer) {
	for _, id := range d.ada.graphs[d.id].Hosts() {
		hosts = append(hosts, d.w.byID[id])
	}
	return hosts
}

func (d office) records() int { return d.ada.graphs[d.id].Len() }

// whileDelivering runs until done, and requires that writes are saved and delivered all the while.
func (d office) whileDelivering(limit time.Duration, what string, done func() bool) {
	d.w.t.Helper()
	for end := d.w.now.Add(limit); !done(); d.w.until(10*time.Second, done) {
		if d.w.now.After(end) {
			d.w.t.Fatalf("not within %v: %s; the hosts are %v", limit, what, d.hosts())
		}
		d.w.within(10*time.Second, "a write is saved and delivered", d.write(d.ada, d.root, "live").savedAndReaches(d.ben))
	}
}

func (d office) replaced(gone *peer, count int) func() bool {
	return func() bool { return len(d.hosts()) == count && !slices.Contains(d.hosts(), gone) }
}

func TestEveryHostIsDestroyedInTurnWithNoOwnerAndNothingPausesOrIsLost(t *testing.T) {
	w, d := newOffice(t, 3, 3, 3)
	checkExposure := w.onSend
	w.onSend = func(from, to *peer, m protocol.Message) {
		checkExposure(from, to, m)
		if checked, ok := m.(*protocol.Checked); ok && from.community && from.graphs[d.id].IsHost(from.id) && len(checked.Kept) > 0 && from.stored[d.writes[0].entry.Version] == 0 {
			t.Errorf("%s votes before it is filled", from)
		}
	}
	for i := range 6 {
		next := w.host(fmt.Sprint("next", i))
		gone := w.peers[slices.IndexFunc(w.peers, func(p *peer) bool { return p.community && p.running() })]
		gone.crash()
		began, records := w.now, d.records()
		d.whileDelivering(testWaits.Urgent+3*reviewEvery, "the dead host is replaced", func() bool {
			if d.records() > records && w.now.Sub(began) < testWaits.Urgent {
				t.Fatal("the hosts did not wait")
			}
			return d.replaced(gone, 3)()
		})
		w.run(5 * time.Second)
		for _, wr := range d.writes[:5] {
			if !d.holdsAll(next) || next.received[wr.entry.Version] > 1 {
				t.Fatalf("the newcomer lacks a write, or got one %d times", next.received[wr.entry.Version])
			}
		}
	}
}

func TestFiveHostsWaitLongForOneAndBrieflyForTwo(t *testing.T) {
	slow.Test(t)
	w, d := newOffice(t, 9, 5, 5)
	records := d.records()
	d.peers[0].crash()
	w.run(testWaits.Usual - time.Minute)
	if d.records() != records {
		t.Fatal("the hosts did not wait")
	}
	d.whileDelivering(time.Minute+3*reviewEvery, "the dead host is replaced", d.replaced(d.peers[0], 5))

	d.peers[1].crash()
	w.run(5 * time.Minute)
	d.peers[2].crash()
	d.whileDelivering(3*reviewEvery, "one of two dead hosts is replaced", func() bool {
		return len(d.hosts()) == 5 && (!slices.Contains(d.hosts(), d.peers[1]) || !slices.Contains(d.hosts(), d.peers[2]))
	})
}

func TestAPartitionStartsNoStormAndItsMinorityChangesNothing(t *testing.T) {
	w, d := newOffice(t, 9, 3, 3)
	apart, records := d.peers[0], d.records()
	w.net.split(apart, d.peers[4], d.peers[5])
	w.run(testWaits.Usual - time.Minute)
	if d.records() != records {
		t.Fatal("a host that went down with a third of the network was replaced early")
	}
	d.whileDelivering(time.Minute+3*reviewEvery, "the majority replaces it in the end", d.replaced(apart, 3))
	if apart.graphs[d.id].Len() != records {
		t.Fatal("the minority changed the hosts")
	}
	w.net.heal()
	w.within(2*time.Minute, "the dismissed host hands over", func() bool {
		st, _ := apart.node.SpaceStatus(d.id)
		return st.Membership == authority.Former && !st.Needed
	})
}

func TestALeavingOrFullHostIsReplacedAndANamedOneIsNot(t *testing.T) {
	slow.Test(t)
	w, d := newOffice(t, 6, 3, 3)
	leaving, full, fullToo := d.peers[0], d.peers[1], d.peers[3]
	fullToo.setQuota(100_000)
	d.leaving[leaving] = true
	d.whileDelivering(testWaits.Urgent+4*reviewEvery, "the leaving host is replaced by one with room", d.replaced(leaving, 3))
	w.within(time.Minute, "it is not needed", func() bool { st, _ := leaving.node.SpaceStatus(d.id); return !st.Needed })
	full.setQuota(1)
	d.whileDelivering(testWaits.Urgent+4*reviewEvery, "the full host is replaced", d.replaced(full, 3))
	if slices.Contains(d.hosts(), fullToo) {
		t.Error("a learner that could not be filled was made a host")
	}

	named := w.host("named")
	d.owner.start()
	d.converge(time.Minute)
	w.must(d.grant(d.owner, named, d.root, authority.Hold))
	w.run(time.Minute)
	named.crash()
	records := d.records()
	if w.run(2 * testWaits.Usual); d.records() != records || len(d.hosts()) != 4 {
		t.Errorf("with a named host down, the hosts became %v", d.hosts())
	}
}

func TestAHostThatComesBackInTimeStaysAndItsLearnerGoes(t *testing.T) {
	w, d := newOffice(t, 4, 3, 3)
	d.peers[3].downlink.rate = 5_000
	d.peers[0].crash()
	learners := func() int { return len(d.ada.graphs[d.id].Learners()) }
	w.within(5*time.Minute, "a learner is recruited", func() bool { return learners() == 1 })
	d.peers[0].start()
	w.within(2*time.Minute, "the learner is dismissed", func() bool { return learners() == 0 })
	if !slices.Contains(d.hosts(), d.peers[0]) || len(d.hosts()) != 3 {
		t.Errorf("the hosts are %v", d.hosts())
	}
}

func TestASpaceWithManyHostsShrinksAndNewPeersTakeTheirShare(t *testing.T) {
	slow.Test(t)
	w, d := newOffice(t, 8, 8, 5)
	d.whileDelivering(10*time.Minute, "the space shrinks", func() bool { return len(d.hosts()) == 5 })
	if slices.ContainsFunc(d.peers[:5], func(p *peer) bool { return !slices.Contains(d.hosts(), p) }) {
		t.Errorf("it kept %v, and the best ranked are %v", d.hosts(), d.peers[:5])
	}
	for i := range 12 {
		w.host(fmt.Sprint("new", i))
	}
	records := d.records()
	if w.run(testWaits.Urgent); d.records() != records {
		t.Error("the space moved at once")
	}
	best := mesh.RankHosts(directory{d.community, d.ada}.Directory(), d.owner.device.Person(), d.id)[:mesh.OwnerPool]
	d.whileDelivering(20*time.Minute, "every host is among the best ranked", func() bool {
		return len(d.hosts()) == 5 && !slices.ContainsFunc(d.hosts(), func(p *peer) bool { return !slices.Contains(best, mesh.Entry{Key: p.id}) })
	})
	if records == d.records() {
		t.Fatal("no new peer ranked well enough to matter")
	}
	records = d.records()
	if w.run(testWaits.Usual); d.records() != records {
		t.Error("the space went on moving")
	}
}

func TestOneHostCannotHaveItsOwnChoiceApproved(t *testing.T) {
	w, d := newOffice(t, 12, 3, 3)
	rogue, friend := d.peers[0], d.peers[11]
	move := func(build func(*authority.Graph) (authority.Motion, error)) {
		m, err := build(rogue.graphs[d.id])
		w.must(err)
		rogue.node.Move(m, friend.device.Card())
		rogue.settle()
		w.run(6 * time.Second)
	}
	d.peers[2].crash()
	for range 20 {
		for _, learner := range []bool{true, false} {
			move(func(g *authority.Graph) (authority.Motion, error) {
				return g.MoveGrant(rogue.device, friend.device.Person(), learner)
			})
		}
		move(func(g *authority.Graph) (authority.Motion, error) { return g.MoveRevoke(rogue.device, d.peers[1].id) })
	}
	if friend.graphs[d.id] != nil || !slices.Contains(d.hosts(), d.peers[1]) {
		t.Errorf("the hosts are %v, and the friend has the records: %v", d.hosts(), friend.graphs[d.id] != nil)
	}
}

// playRepairing is a fault schedule in which the hosts replace each other after a short wait, while the owner changes them too.
func playRepairing(t *testing.T, seed uint64) {
	t.Helper()
	r := newSchedule(t, seed, 2, long)
	w := r.w
	r.hosts = append(r.hosts, w.host("spare0"), w.host("spare1"))
	c := r.grantPolicy(2+int(seed%3), replacehosts.Waits{Usual: 30 * time.Second, Urgent: 10 * time.Second}, r.hosts[1:]...) // Devices find the rest through the first.
	r.alsoAct = func() {
		if w.rand.IntN(10) == 0 {
			host := pick(w, r.hosts[1:])
			c.leaving[host] = !c.leaving[host]
		}
	}
	r.beforeHealing = func() { clear(c.leaving) }
	r.play()
	for _, id := range r.owner.graphs[r.id].Hosts() {
		w.within(time.Minute, "every host is in sync", func() bool {
			st, _ := w.byID[id].node.SpaceStatus(r.id)
			return st.State == replicate.Synced || st.Membership == authority.Former
		})
	}
}

// A dismissal ends the appointments that it has not seen, but peers that lack it count those hosts.
func TestADismissalThatCrossesAnAppointmentNeedsAMajorityWithTheAppointedHost(t *testing.T) {
	w, d := newOffice(t, 5, 4, 4)
	senior, both, stays, dismissed, next := d.peers[0], d.peers[1], d.peers[2], d.peers[3], d.peers[4]
	d.owner.start()
	d.converge(time.Minute)
	w.net.split(senior, d.owner)
	w.must(d.remove(d.owner, dismissed, d.root))
	w.within(5*time.Minute, "the others appoint a host", func() bool { return both.graphs[d.id].IsHost(next.id) })
	w.run(200 * time.Millisecond)

	w.net.heal()
	w.net.split(senior, d.owner, both)
	w.run(2 * time.Minute)
	st, _ := d.owner.node.SpaceStatus(d.id)
	if other, _ := stays.node.SpaceStatus(d.id); len(st.Pending) == 0 && other.Serving {
		t.Error("the dismissal is confirmed, and hosts that lack it have a majority")
	}
}

func TestHostsThatAllProposeAtOnceAgree(t *testing.T) {
	w, d := newOffice(t, 4, 3, 3)
	d.leaving[d.peers[0]] = true
	for began := w.now; len(d.ada.graphs[d.id].Learners()) == 0 && len(d.hosts()) == 3 && slices.Contains(d.hosts(), d.peers[0]); w.run(100 * time.Millisecond) {
		if w.now.Sub(began) > 15*time.Second {
			t.Fatal("no motion is carried")
		}
		for _, p := range d.peers[:3] {
			m, err := p.graphs[d.id].MoveGrant(p.device, d.peers[3].device.Person(), true)
			w.must(err)
			p.node.Move(m, d.peers[3].device.Card())
			p.settle()
		}
	}
}

// The other two then cannot know that they have all that the first had, and do not call themselves current.
func TestAFirstHostThatDiesAsTheSpaceIsMadeIsReplaced(t *testing.T) {
	for ms := 60; ms <= 300; ms += 20 {
		w := newWorld(t, 1)
		hosts, spare := []*peer{w.host("first"), w.host("second"), w.host("third")}, w.host("spare")
		s := w.space(w.person("owner"))
		_, err := s.change(s.owner, func(held *authority.Graph) (all []*authority.Record, _ error) { // All at once, as a new space gets them.
			g, err := held.Revised(held.IsVoid, nil)
			w.must(err)
			for _, p := range hosts {
				_, records, err := g.GrantCard(s.owner.device, p.device.Card(), authority.Terms{Scope: s.root, Level: authority.Hold})
				w.must(err)
				for _, r := range records {
					w.must(g.Add(r))
				}
				all = append(all, records...)
			}
			return all, nil
		})
		w.must(err)
		s.grantPolicy(3, testWaits, hosts...)
		s.write(s.owner, s.root, "doc")
		w.run(time.Duration(ms) * time.Millisecond)
		hosts[0].crash()
		w.within(5*time.Minute, fmt.Sprint("a host that died after ", ms, " ms is replaced"), func() bool {
			g := s.owner.graphs[s.id]
			return g.IsHost(spare.id) && !g.IsHost(hosts[0].id)
		})
	}
}

func TestASecondDismissalOfAHostIsNotConfirmedByOneHostAlone(t *testing.T) {
	w, d := newOffice(t, 4, 3, 3)
	d.owner.start()
	d.converge(time.Minute)
	w.net.split(d.owner)
	d.peers[0].crash()
	w.within(5*time.Minute, "the dead host is replaced", d.replaced(d.peers[0], 3))
	w.run(10 * time.Second)
	w.net.heal()
	w.net.split(d.owner, d.peers[1])
	w.must(d.remove(d.owner, d.peers[0], d.root))
	w.run(time.Minute)
	if st, _ := d.owner.node.SpaceStatus(d.id); len(st.Pending) == 0 {
		t.Error("the dismissal is called confirmed, and two of the three hosts lack it")
	}
	w.net.heal()
	w.within(time.Minute, "it is confirmed", func() bool { st, _ := d.owner.node.SpaceStatus(d.id); return len(st.Pending) == 0 })
}
