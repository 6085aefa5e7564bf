package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/tools/crashfs"
)

// rogue is a device that goes on signing, by the records that it had before its removal.
type rogue struct {
	*peer
	s     *space
	graph *authority.Graph
	// signed are its records since.
	signed []*authority.Record
}

func (s *space) turnRogue(p *peer) *rogue {
	g, err := p.graphs[s.id].Revised(p.graphs[s.id].IsVoid, nil)
	s.w.must(err)
	p.hostile = true
	return &rogue{peer: p, s: s, graph: g}
}

// sign adds records to the rogue's own peer, unless the builder refused.
func (r *rogue) sign(records []*authority.Record, refusal error) {
	if refusal != nil {
		return
	}
	for _, record := range records {
		r.w.must(r.graph.Add(record))
		r.w.logf("%s signs the %s %.6s", r, record.Kind(), record.ID())
	}
	r.signed = append(r.signed, records...)
	all := make([]*authority.Record, r.graph.Len()) // It may have lost some.
	for i := range all {
		all[i] = r.graph.At(i)
	}
	r.w.must(r.node.ImportRecords(all))
	r.node.Commit()
	r.settle()
}

func one(record *authority.Record, err error) ([]*authority.Record, error) {
	return []*authority.Record{record}, err
}

func (r *rogue) remove(peers ...*peer) {
	for _, p := range peers {
		r.sign(r.graph.Remove(r.device, authority.Audience{Person: p.device.Person()}, r.s.root, false))
	}
}

func (r *rogue) grant(to *peer, level authority.Level) {
	card := identity.Card{Person: to.device.Person(), Devices: []identity.Chain{to.device.Chain()}}
	_, all, err := r.graph.GrantCard(r.device, card, authority.Terms{Scope: r.s.root, Level: level})
	r.sign(all, err)
}

// takeOver makes a community peer the only host, and has its operator say that it may serve.
func (r *rogue) takeOver(host *peer, from []*peer) {
	host.hostile = true
	if r.graph.IsOwner(r.id) {
		r.forgeFirstRoster(host)
	} else {
		r.grant(host, authority.Hold)
	}
	r.remove(from...)
	r.w.run(5 * time.Second)
	if host.running() && host.node.Cuts.Release(r.s.id) == nil {
		host.settle()
	}
}

// forgeFirstRoster starts another line of rosters, as if the space had never had hosts, and ends it with one host.
// It tries keys until peers would prefer that line to the true one.
func (r *rogue) forgeFirstRoster(host *peer) {
	if r.graph.IsHost(host.id) {
		return
	}
	g, err := authority.New(r.graph.At(0))
	r.w.must(err)
	truth, helper := r.graph.RostersSince(nil)[0].Roster().ID(), host.device
	for codec.CompareIDs(g.Roster().Next([]identity.DeviceID{helper.ID()}).ID(), truth) > 0 {
		helper = identity.NewDevice(identity.NewRecovery())
	}
	if helper != host.device {
		r.w.byID[helper.ID()] = &peer{w: r.w, name: "nobody", id: helper.ID(), community: true, hostile: true}
	}
	var forged []*authority.Record
	add := func(records []*authority.Record, err error) {
		r.w.must(err)
		for _, record := range records {
			if r.w.must(g.Add(record)); !r.graph.Has(record.ID()) {
				forged = append(forged, record)
			}
		}
	}
	appoint := func(d *identity.Device) {
		_, all, err := g.GrantCard(r.device, d.Card(), authority.Terms{Scope: r.s.root, Level: authority.Hold})
		add(all, err)
	}
	add(g.Admit(r.device.Card()))
	appoint(helper)
	if add(one(g.FoundRoster(r.device))); helper != host.device {
		appoint(host.device)
		add(g.Remove(r.device, authority.Audience{Person: helper.Person()}, r.s.root, false))
		add(elected(g, []*identity.Device{helper}, host))
	}
	if host.running() { // It gets them first, as a thief's own program would see to.
		var line []*authority.Record
		for i := range g.Len() {
			line = append(line, g.At(i))
		}
		host.mustUnlessFull(host.node.ImportRecords(line))
	}
	r.sign(forged, nil)
}

// elected returns the next roster, signed with some keys whether or not an election was held.
func elected(g *authority.Graph, by []*identity.Device, hosts ...*peer) ([]*authority.Record, error) {
	var approvals []authority.HostApproval
	next := g.Roster().Next(idsOf(hosts...))
	for _, d := range by {
		approvals = append(approvals, next.Approve(d, 1))
	}
	return one(g.Elect(by[0], next.Hosts, 1, approvals))
}

// succession makes someone the only owner, with the approval of the only owner before.
func succession(g *authority.Graph, by *peer, owner *peer) ([]*authority.Record, error) {
	proposal, err := g.Propose(by.device, authority.Charter{Owners: []identity.PersonID{owner.device.Person()}})
	if err != nil {
		return nil, err
	}
	return g.Enact(by.device, proposal, []authority.Approval{proposal.Approve(by.recovery)}, nil)
}

// relayedRetire passes on the owner's notice that a device is retired, and says nothing of its grants.
func (s *space) relayedRetire(g *authority.Graph, p *peer) ([]*authority.Record, error) {
	notice, err := s.owner.recovery.Retire(p.device.Chain())
	s.w.must(err)
	return one(authority.Draft{Kind: authority.KindRetire, Space: s.id, Seen: g.Heads(), Notice: &notice, Heritable: true}.Sign(nil))
}

// changedNothing requires that nothing which the rogue signed has an effect on a peer.
func (r *rogue) changedNothing(on *peer) {
	r.w.t.Helper()
	g := on.graphs[r.s.id]
	for _, record := range r.signed {
		if id := record.ID(); g != nil && (g.Live(id) || g.Has(id) && record.NeedsConfirming() && !g.IsVoid(id)) {
			r.w.t.Fatalf("on %s, the %s %.6s counts, which %s signed after its removal was confirmed", on, record.Kind(), id, r)
		}
	}
}

// neverHurts requires, from now on, that some peers never act on a record of the rogue's.
func (r *rogue) neverHurts(peers ...*peer) {
	for _, p := range peers {
		p.onRest = func() { r.changedNothing(p) }
	}
}

// lateActs are the ways to lose a right, each with what its holder then does.
var lateActs = map[string]struct {
	before func(n *bureau) *peer
	oust   func(n bureau)
	act    func(n bureau, r *rogue)
}{
	"a retired laptop removes everyone": {
		func(n *bureau) *peer { n.linkLaptop(); return n.laptop },
		bureau.retireLaptop,
		func(n bureau, r *rogue) {
			r.sign(one(r.graph.SetLease(r.device, authority.MinLease)))
			r.grant(n.spare[0], authority.Hold)
			r.remove(append(slices.Clone(n.hosts), n.ben, n.cam)...)
		},
	},
	"a laptop whose notice was only passed on lets someone in": {
		func(n *bureau) *peer { n.linkLaptop(); return n.laptop },
		func(n bureau) {
			_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return n.relayedRetire(g, n.laptop) })
			n.w.must(err)
			n.awaitConfirmed()
		},
		func(n bureau, r *rogue) { r.grant(n.w.person("accomplice"), authority.Admin) },
	},
	"a demoted admin removes a colleague": {
		func(n *bureau) *peer { n.w.must(n.grant(n.owner, n.ada, n.root, authority.Admin)); return n.ada },
		func(n bureau) { n.cut(n.ada); n.w.must(n.grant(n.owner, n.ada, n.root, authority.Read)) },
		func(n bureau, r *rogue) { r.remove(n.ben) },
	},
	"a replaced founder names another heir": {
		func(n *bureau) *peer { n.w.must(n.grant(n.owner, n.ada, n.root, authority.Admin)); return n.owner },
		func(n bureau) {
			founder := n.owner
			n.owner = n.ada
			_, err := n.change(n.ada, func(g *authority.Graph) ([]*authority.Record, error) {
				return succession(g, &peer{device: n.ada.device, recovery: founder.recovery}, n.ada)
			})
			n.w.must(err)
			n.awaitConfirmed()
		},
		func(n bureau, r *rogue) { r.sign(succession(r.graph, r.peer, n.cam)) },
	},
}

func TestWhatIsSignedAfterAConfirmedRemovalIsVoidWhoeverCarriesIt(t *testing.T) {
	for name, late := range lateActs {
		for _, carrier := range []string{"nobody", "a host", "a bystander", "its victim"} {
			t.Run(name+" through "+carrier, func(t *testing.T) {
				w, n := newBureau(t, 3)
				signer := late.before(&n)
				w.run(5 * time.Second)
				r := n.turnRogue(signer)
				via := map[string][]*peer{"a host": {n.hosts[2]}, "a bystander": {n.cam}, "its victim": {n.ben}}[carrier]
				w.net.split(append(via, signer)...)
				w.run(15 * time.Second)
				late.oust(n)
				w.run(3 * time.Second)
				late.act(n, r)
				r.neverHurts(slices.DeleteFunc([]*peer{n.owner, n.hosts[0], n.hosts[1]}, func(p *peer) bool { return p == signer })...)
				w.run(20 * time.Second)
				if len(via) > 0 {
					if !via[0].graphs[n.id].Has(r.signed[0].ID()) {
						t.Fatal("the carrier took nothing")
					}
					via[0].node.Commit()
					via[0].restart()
					signer.crash()
				}
				w.net.heal()
				w.run(30 * time.Second)
				n.converge(30 * time.Second)
				if len(n.owner.node.Cuts.ToReview(n.id)) == 0 {
					t.Error("nothing waits for review")
				}

				// Those who come later, or have forgotten, agree.
				n.hosts[1].onRest = nil
				n.hosts[1].replaceDisk(crashfs.New(1))
				n.cam.replaceDisk(crashfs.New(2))
				w.run(30 * time.Second)
				w.must(n.grant(n.owner, n.spare[1], n.root, authority.Hold))
				n.hosts[0].node.Commit()
				n.hosts[0].restart()
				w.run(30 * time.Second)
				n.converge(30 * time.Second)
				for _, p := range append(n.hosts, n.ben, n.cam, n.spare[1]) {
					r.changedNothing(p)
				}
				n.delivers(n.ben, n.cam)
			})
		}
	}
}

func TestARetiredLaptopsOwnHostIsNotBelieved(t *testing.T) {
	for _, restored := range []bool{false, true} {
		t.Run(fmt.Sprint("the colleague's disk restored ", restored), func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.linkLaptop()
			backup := n.ben.disk.Copy()
			r := n.turnRogue(n.laptop)
			w.net.split(n.laptop, n.ben, n.spare[0])
			n.retireLaptop()
			if w.run(pastLease); restored {
				n.ben.replaceDisk(backup)
			}
			r.takeOver(n.spare[0], n.hosts)
			w.run(30 * time.Second)
			secret := n.write(n.ben, n.root, "secret")
			w.run(30 * time.Second)
			if id := secret.entry.Version; n.laptop.received[id]+n.spare[0].received[id] > 0 {
				t.Error("a new write reached the laptop, or its host")
			}
			guest := w.person("guest")
			w.must(n.grant(n.ben, guest, n.root, authority.Read))
			w.must(n.remove(n.ben, guest, n.root))
			if n.ben.settle(); w.until(20*time.Second, func() bool { defer n.ben.settle(); return len(n.status(n.ben).Pending) == 0 }) {
				t.Error("the colleague's own cut is confirmed on that host's word")
			}
			w.net.heal()
			w.within(time.Minute, "the write reaches the real hosts", secret.reaches(n.cam))
		})
	}
}

func TestADeviceThatWasAwayFollowsTheVotesToHostsThatItNeverKnew(t *testing.T) {
	w, n := newBureau(t, 1)
	n.ben.crash()
	for i, old := range []*peer{n.hosts[0], n.spare[0]} {
		w.must(n.grant(n.owner, n.spare[i], n.root, authority.Hold))
		w.run(20 * time.Second)
		n.cut(old)
		w.run(30 * time.Second)
		old.crash()
	}
	n.ben.start()
	w.run(time.Minute)
	n.owner.crash()
	n.delivers(n.ben, n.cam)
	n.delivers(n.cam, n.ben)
}

func TestACutThatMostHostsHadFirstStands(t *testing.T) {
	w, n := newBureau(t, 3)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	w.run(5 * time.Second)
	w.net.split(n.owner, n.hosts[0])
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(15 * time.Second)
	w.must(n.remove(n.ada, n.ben, n.root))
	w.within(30*time.Second, "her cut is confirmed", func() bool { return len(n.status(n.ada).Pending) == 0 })
	w.net.heal()
	w.run(20 * time.Second)
	for _, gone := range n.hosts[1:] { // The host that had the removal first is then a majority.
		n.cut(gone)
	}
	w.run(pastLease)
	n.withholds(n.cam, n.ben)
}

func TestTheRemoverCarriesTheVotesBetweenHostsThatCannotMeet(t *testing.T) {
	w, n := newBureau(t, 3)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	w.run(5 * time.Second)
	r := n.turnRogue(n.ada)
	n.hosts[2].crash()
	w.net.cut[[2]*peer{n.hosts[0], n.hosts[1]}], w.net.cut[[2]*peer{n.hosts[1], n.hosts[0]}] = true, true
	w.run(15 * time.Second)
	n.cut(n.ada)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Read))
	w.run(5 * time.Second)
	r.remove(n.ben)
	r.neverHurts(n.owner, n.hosts[0], n.hosts[1])
	w.within(30*time.Second, "a host has the late cut", func() bool { return n.hosts[0].graphs[n.id].Has(r.signed[0].ID()) })
	w.run(5 * time.Second)
}

func TestAWriteThatCitesAVoidCutIsKept(t *testing.T) {
	w, n := newBureau(t, 3)
	w.must(n.grant(n.owner, n.ada, n.root, authority.Admin))
	w.run(5 * time.Second)
	w.net.split(n.ada, n.cam, n.hosts[2])
	n.cut(n.ada)
	w.run(15 * time.Second)
	w.must(n.remove(n.ada, n.ben, n.root))
	w.run(5 * time.Second)
	work := n.save(n.cam, n.root, "interview")
	n.cam.crash()
	w.net.heal()
	w.within(time.Minute, "the colleague whom it cut reads the write", work.reaches(n.ben))
}

func TestAnOwnersDeviceVoidsALateSettingWhereThereAreNoHosts(t *testing.T) {
	w, n := newBureau(t, 0)
	n.linkLaptop()
	r := n.turnRogue(n.laptop)
	w.net.split(n.laptop, n.cam)
	w.run(15 * time.Second)
	n.retireLaptop()
	r.sign(one(r.graph.SetLease(r.device, authority.NoLease)))
	r.neverHurts(n.owner)
	w.run(15 * time.Second)
	w.net.heal()
	n.converge(time.Minute)
	r.changedNothing(n.cam)
}

func TestARemovalIsNotConfirmedWhileADeviceMayServeByOlderTerms(t *testing.T) {
	addHosts := func(n bureau) {
		for _, host := range n.spare {
			n.w.must(n.grant(n.owner, host, n.root, authority.Hold))
		}
	}
	for name, c := range map[string]struct {
		hosts   int
		before  authority.LeaseSeconds
		tighten func(bureau)
		// ends is set if the old terms run out.
		ends bool
	}{
		"no hosts":       {0, authority.DefaultLease, addHosts, false},
		"no lease":       {3, authority.NoLease, func(n bureau) { n.setLease(n.owner, 60) }, false},
		"a longer lease": {3, 600, func(n bureau) { n.setLease(n.owner, 60) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, c.hosts)
			n.setLease(n.owner, c.before)
			w.run(30 * time.Second)
			w.net.split(n.ada, n.ben)
			c.tighten(n)
			w.run(30 * time.Second)

			newcomer := w.person("newcomer") // Those who are cut off have never heard of her.
			w.must(n.grant(n.owner, newcomer, n.root, authority.Read))
			n.cut(newcomer)

			w.must(n.remove(n.owner, n.ben, n.root))
			if w.until(5*time.Minute, n.nothingPending) {
				t.Fatal("it is confirmed")
			}
			if !c.ends {
				w.net.heal()
				w.net.split(n.ben)
			}
			w.within(10*time.Minute, "it is confirmed", n.nothingPending)
		})
	}
}

func TestOldCutsAreNotPendingAgainAfterTheStoreIsLost(t *testing.T) {
	w, n := newBureau(t, 3)
	for range 20 {
		w.must(n.grant(n.owner, n.spare[0], n.root, authority.Read))
		w.must(n.remove(n.owner, n.spare[0], n.root))
	}
	n.awaitConfirmed()
	n.hosts[1].crash()
	n.hosts[2].crash()
	n.owner.replaceDisk(crashfs.New(1))
	w.run(30 * time.Second)
	if pending := n.status(n.owner).Pending; len(pending) != 1 {
		t.Errorf("%d cuts are pending, and the latest would do", len(pending))
	}
}

// playLate is a fault schedule in which a device loses its right, and then signs what it likes.
func playLate(t *testing.T, seed uint64) {
	t.Helper()
	s := newSchedule(t, seed, int(seed/3%2), pace(seed/6%2))
	w := s.w
	signer, own := w.person("rogue"), w.host("rogue's host")
	oust := func(g *authority.Graph) ([]*authority.Record, error) {
		return g.Remove(s.owner.device, authority.Audience{Person: signer.device.Person()}, s.root, false)
	}
	if seed%3 == 0 {
		w.must(s.grant(s.owner, signer, s.root, authority.Admin))
	} else {
		signer = w.addPeer("rogue laptop", s.owner.recovery, false)
		s.invite(s.owner, signer)
		oust = func(g *authority.Graph) ([]*authority.Record, error) {
			notice, err := s.owner.recovery.Retire(signer.device.Chain(), s.owner.id)
			w.must(err)
			records, err := succession(g, s.owner, s.owner) // The rogue has the recovery key too, and can sign a rival.
			w.must(err)
			if seed%5 == 0 {
				retire, err := s.relayedRetire(g, signer)
				return append(records, retire...), err
			}
			retire, err := g.Retire(s.owner.device, notice, nil)
			return append(records, retire), err
		}
	}
	w.run(15 * time.Second)
	r := s.turnRogue(signer)
	own.hostile = true

	var removal []*authority.Record
	confirmed := false
	// A peer with an empty disk has to believe its first copy. So none is emptied while the rogue's could be taken for the real one.
	everyoneHas := func(records ...*authority.Record) bool {
		return !slices.ContainsFunc(w.peers, func(p *peer) bool {
			g := p.graphs[s.id]
			return p.disks > 0 && g == nil || g != nil && slices.ContainsFunc(records, func(r *authority.Record) bool { return !g.Has(r.ID()) })
		}) && s.owner.graphs[s.id] != nil
	}
	s.alsoAct = func() {
		s.lostDisk = !everyoneHas(removal...) || slices.ContainsFunc(w.peers, func(p *peer) bool { return p.disks > 0 })
		switch {
		case removal == nil && s.owner.running() && everyoneHas() && w.rand.IntN(6) == 0:
			w.net.heal()
			w.net.split(signer, own, pick(w, s.hosts), pick(w, s.people[1:]))
			removal, _ = s.change(s.owner, oust)
			s.lostDisk = true
		case removal == nil:
		case !confirmed:
			confirmed = !slices.ContainsFunc(removal, func(r *authority.Record) bool { return s.watched.confirmedAt[r.ID()].IsZero() })
			if confirmed && seed%2 == 0 && signer.recovery != s.owner.recovery && s.owner.running() {
				_ = s.grant(s.owner, signer, s.root, authority.Read)
			}
		case signer.running():
			r.act(s, own)
		}
	}
	s.beforeHealing = func() { // A newcomer's notice may have named only the rogue's host.
		w.after(2*time.Second, func() {
			for _, p := range s.people {
				if len(p.invitations) > 0 && p.graphs[s.id] == nil && s.owner.graphs[s.id] != nil {
					s.invite(s.owner, p)
				}
			}
		})
	}
	s.play()
	r.changedNothing(s.owner)
}

// act does one random thing, or nothing.
func (r *rogue) act(s *schedule, own *peer) {
	w := r.w
	switch n := w.rand.IntN(16); {
	case n < 2:
		r.remove(pick(w, s.people[1:]))
	case n < 4:
		r.remove(pick(w, s.hosts))
	case n < 5:
		r.grant(pick(w, s.people[1:]), authority.Admin)
	case n < 6:
		r.sign(one(r.graph.SetLease(r.device, pick(w, []authority.LeaseSeconds{authority.MinLease, authority.NoLease}))))
	case n < 7:
		r.takeOver(own, s.hosts)
	case n < 8 && r.graph.IsOwner(r.id):
		r.sign(succession(r.graph, r.peer, pick(w, s.people[1:])))
	}
}
