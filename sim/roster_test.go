package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/election"
	"harborline/internal/sync/protocol"
	"harborline/internal/sync/replicate"
)

func idsOf(peers ...*peer) (ids []identity.DeviceID) {
	for _, p := range peers {
		ids = append(ids, p.id)
	}
	return codec.SortIDs(ids)
}

// awaitHosts waits until the owner has a roster of just these.
func (s *space) awaitHosts(hosts ...*peer) {
	s.w.t.Helper()
	s.w.within(time.Minute, fmt.Sprint("the hosts are ", hosts), func() bool { return slices.Equal(s.owner.graphs[s.id].Roster().Hosts, idsOf(hosts...)) })
}

// abandon has the owner give a host up with her recovery key.
func (n bureau) abandon(host *peer) {
	n.w.t.Helper()
	n.w.must(n.remove(n.owner, host, n.root))
	n.w.must(n.owner.node.Cuts.Override(n.id, n.recovery))
	n.awaitConfirmed()
}

func TestARetirementMadeOfflineEndsNoHostAndIsConfirmed(t *testing.T) {
	w, n := newBureau(t, 2)
	n.linkLaptop()
	w.net.split(n.owner)
	for i, old := range n.hosts {
		w.must(n.grant(n.laptop, n.spare[i], n.root, authority.Hold))
		w.run(5 * time.Second)
		w.must(n.remove(n.laptop, old, n.root))
		w.run(20 * time.Second)
	}
	work := n.write(n.laptop, n.root, "first")
	w.within(20*time.Second, "it is replicated", func() bool { return work.state() == replicate.Replicated })
	w.run(30 * time.Second)
	n.laptop.crash()
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) {
		notice, err := n.recovery.Retire(n.laptop.device.Chain(), n.owner.id)
		w.must(err)
		return one(g.Retire(n.owner.device, notice, nil))
	})
	w.must(err)
	w.net.heal()
	n.awaitHosts(n.spare...)
	n.awaitConfirmed()
	if w.run(time.Minute); !work.currentOn(n.owner) || !work.currentOn(n.ada) || !slices.Equal(n.ada.graphs[n.id].Hosts(), idsOf(n.spare...)) {
		t.Error("the laptop's write is set aside, or its hosts are gone")
	}
}

func TestADismissalThatWasNotSentEndsNoHostThatWasChosenMeanwhile(t *testing.T) {
	w, d := newOffice(t, 4, 3, 3)
	d.owner.start()
	d.converge(time.Minute)
	w.net.split(d.owner)
	w.must(d.remove(d.owner, d.peers[1], d.root))
	d.peers[0].crash()
	w.within(5*time.Minute, "the dead host is replaced", d.replaced(d.peers[0], 3))
	w.net.heal()
	d.awaitHosts(d.peers[2:]...)
}

func TestAHostThatWasDownWhileTheSpaceHadNoneHandsOver(t *testing.T) {
	w, m := newMove(t, 1)
	away := m.old[0]
	away.node.Commit()
	away.crash()
	for _, p := range m.old {
		w.must(m.remove(m.owner, p, m.root))
		w.run(10 * time.Second)
	}
	for _, p := range m.old[1:] {
		p.crash()
	}
	for _, p := range m.next {
		w.must(m.grant(m.owner, p, m.root, authority.Hold))
	}
	m.awaitHosts(m.next...)
	away.start()
	w.must(away.node.Join(m.id, idsOf(m.next...)))
	away.settle()
	if m.passTime(2*time.Minute, m.old); away.running() {
		t.Error("it is still needed")
	}
}

func TestAHostJudgesWhatItTookBeforeItWasSeated(t *testing.T) {
	w, n := newBureau(t, 1)
	joiner := n.spare[0]
	joiner.crash()
	w.must(n.grant(n.owner, joiner, n.root, authority.Hold))
	w.run(time.Second)
	w.net.split(joiner, n.ada)
	joiner.start()
	w.run(10 * time.Second)
	draft := n.write(n.ada, n.root, "draft")
	w.within(pastLease, "the appointee has the draft", func() bool { return joiner.has(n.id, draft.entry.Version) })
	w.run(time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(time.Second)
	n.ada.crash()
	w.net.heal()
	n.awaitHosts(n.hosts[0], joiner)
	n.converge(time.Minute)
}

func TestAHostThatNeverAnswersIsNotSeated(t *testing.T) {
	w, n := newBureau(t, 1)
	for _, p := range n.spare {
		p.crash()
		w.must(n.grant(n.owner, p, n.root, authority.Hold))
	}
	w.run(pastLease)
	n.delivers(n.ada, n.ben)
	if n.nothingPending() {
		t.Error("the owner is not told that her appointments wait")
	}
	w.must(n.remove(n.owner, n.spare[0], n.root))
	n.spare[1].start()
	n.awaitHosts(n.hosts[0], n.spare[1])
	n.awaitConfirmed()
}

// Two of three hosts sign the space over, and only one of them learns the result.
func TestAHostThatHasSignedItsSuccessorsInCountsNoMore(t *testing.T) {
	for name, then := range map[string]func(*peer){"it goes on": func(*peer) {}, "it restarts": (*peer).restart, "it is wiped": (*peer).wipe} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 3)
			var signer, caller *peer
			opened := false
			w.net.withhold = func(from *end, frame []byte) bool {
				m, ok := decoded[*protocol.Election](frame)
				if ok && m.Step == election.Signed && signer == nil {
					signer, caller = from.owner, from.other.owner
					for _, p := range append([]*peer{n.ada, n.ben, n.cam}, n.hosts...) {
						for _, knows := range []*peer{caller, n.owner, n.spare[0]} {
							w.net.cut[[2]*peer{knows, p}] = p != caller
						}
					}
				}
				return ok && (!opened || signer != nil && from.other.owner != caller) // Or the two that are left would finish the election.
			}
			w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
			for _, p := range n.hosts {
				w.must(n.remove(n.owner, p, n.root))
			}
			w.run(5 * time.Second) // So that one roster meets all the requests.
			opened = true
			n.awaitHosts(n.spare[0])
			w.net.split(caller, n.owner, n.spare[0])
			then(signer)
			n.cut(n.ben)
			w.run(pastLease)
			n.withholds(n.ada, n.ben)
			w.net.withhold = nil
			w.net.heal()
			n.converge(2 * time.Minute)
		})
	}
}

func TestAnElectionIsFinishedWhereverItsCallerDies(t *testing.T) {
	for _, step := range []election.Step{election.Promise, election.Holds, election.Signed} {
		w, n := newBureau(t, 3)
		var caller *peer
		w.net.withhold = func(from *end, frame []byte) bool {
			if m, ok := decoded[*protocol.Election](frame); ok && m.Step == step && caller == nil {
				caller = from.other.owner
				w.after(0, caller.crash)
			}
			return false
		}
		w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
		n.awaitHosts(append(n.hosts, n.spare[0])...)
		if w.run(pastLease); caller.running() {
			t.Fatal("the caller lives")
		}
		n.delivers(n.ada, n.ben)
	}
}

// The caller hears of the retirement with its fellows' promises. They would never sign the list that it called for.
func TestAnElectionThatAVoidRequestBeganIsFinished(t *testing.T) {
	for _, callerAt := range []int{0, 1} {
		t.Run(fmt.Sprint(callerAt), func(t *testing.T) {
			w, n := newBureau(t, 3)
			n.linkLaptop()
			r := n.turnRogue(n.laptop)
			caller, victim := n.hosts[callerAt], n.hosts[2]
			called := false
			w.net.withhold = func(from *end, frame []byte) bool {
				m, ok := decoded[*protocol.Election](frame)
				called = called || ok && m.Step == election.Call && from.owner == caller
				return false
			}
			w.net.split(n.laptop, caller)
			n.retireLaptop()
			r.remove(victim)
			w.within(2*time.Second, "it calls an election", func() bool { return called })
			victim.crash()
			w.net.heal()
			w.run(pastLease)
			n.delivers(n.ada, n.ben)
			n.cut(n.cam)
			n.awaitHosts(n.hosts...)
		})
	}
}

func TestAFormerHostTakesNothingBackWithARivalRoster(t *testing.T) {
	w, n := newBureau(t, 1)
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	r := n.turnRogue(n.hosts[0])
	n.cut(n.hosts[0])
	w.run(20 * time.Second)
	for _, hosts := range [][]*peer{nil, {r.peer}} {
		rival, err := elected(r.graph, []*identity.Device{r.device}, hosts...)
		w.must(err)
		w.must(n.cam.node.ImportRecords(rival))
		n.cam.settle()
	}
	w.run(time.Minute)
	n.converge(time.Minute)
	for _, p := range []*peer{n.owner, n.cam, n.spare[0]} {
		if g := p.graphs[n.id]; !slices.Equal(g.Hosts(), idsOf(n.spare[0])) || len(g.Void()) != 2 {
			t.Errorf("on %s the hosts are %.6s, and %d rosters are void", p, g.Hosts(), len(g.Void()))
		}
	}
}

func TestAnOwnerUndoesWhatAThiefAppointedBeforeHerRetirement(t *testing.T) {
	w, n := newBureau(t, 1)
	n.linkLaptop()
	thiefs := n.spare[0]
	w.must(n.grant(n.laptop, thiefs, n.root, authority.Hold))
	w.must(n.remove(n.laptop, n.hosts[0], n.root))
	n.awaitHosts(thiefs)
	w.net.split(n.laptop, thiefs) // It signs nothing more.
	_, err := n.change(n.owner, func(g *authority.Graph) ([]*authority.Record, error) { return n.relayedRetire(g, n.laptop) })
	w.must(err)
	w.must(n.grant(n.owner, n.hosts[0], n.root, authority.Hold))
	n.abandon(thiefs)
	w.net.heal()
	w.run(pastLease)
	n.delivers(n.ada, n.ben)
	n.withholds(n.ada, thiefs)
}

func TestTwoDevicesThatEachNameTheFirstHostEndWithBoth(t *testing.T) {
	w, n := newBureau(t, 0)
	n.linkLaptop()
	w.net.split(n.laptop, n.spare[1], n.ben)
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	w.must(n.grant(n.laptop, n.spare[1], n.root, authority.Hold))
	w.run(time.Minute)
	w.net.heal()
	n.invite(n.laptop, n.owner)
	n.awaitHosts(n.spare...)
	w.run(pastLease)
	n.converge(time.Minute)
	n.delivers(n.ada, n.ben)
}

func TestTheHostsOfASpaceWithoutARosterSignItsFirst(t *testing.T) {
	w, n := foundBureau(t, 3)
	genesis, err := authority.Genesis(n.owner.device, nil, identity.NewSeed())
	w.must(err)
	g, err := authority.New(genesis)
	w.must(err)
	n.id, n.root = genesis.Space(), genesis.Space().Root()
	older := &rogue{peer: n.owner, s: n.space, graph: g} // It adds records as an earlier release did.
	for _, p := range n.hosts {
		older.grant(p, authority.Hold)
	}
	w.must(n.owner.node.Cuts.Release(n.id))
	n.awaitHosts(n.hosts...)
	if first := n.owner.graphs[n.id].RostersSince(nil)[0]; first.Warrant() != authority.Elected {
		t.Error("the hosts did not sign it")
	}
	n.cut(n.hosts[0])
	n.awaitHosts(n.hosts[1:]...)
}

func TestARemovedMemberHandsNothingToAHostWithAForgedLineage(t *testing.T) {
	w, n := newBureau(t, 1)
	n.linkLaptop()
	r, thiefs := n.turnRogue(n.laptop), n.spare[0]
	w.net.split(n.laptop, thiefs)
	n.retireLaptop()
	n.hosts[0].setQuota(1) // So she keeps her work.
	work := n.write(n.ada, n.root, "unsent")
	n.cut(n.ada)
	w.run(10 * time.Second)
	r.remove(n.ada)
	r.takeOver(thiefs, n.hosts)
	w.net.split(n.ada)
	w.net.link(n.ada, thiefs, true)
	shown := false
	w.net.withhold = func(from *end, frame []byte) bool {
		_, lineage := decoded[*protocol.Lineage](frame)
		_, records := decoded[*protocol.RawRecords](frame)
		shown = shown || lineage
		return records && from.owner == thiefs
	}
	w.must(n.ada.node.Join(n.id, idsOf(thiefs)))
	n.ada.settle()
	if w.run(pastLease); !shown || thiefs.received[work.entry.Version] > 0 {
		t.Errorf("the lineage was shown: %t; her work was sent %d times", shown, thiefs.received[work.entry.Version])
	}
}
