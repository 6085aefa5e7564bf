package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
	"harborline/tools/slow"
)

// mustBeDisputed requires that some peers give no text for a write's document, also after a restart.
func (wr *write) mustBeDisputed(peers ...*peer) {
	w := wr.author.w
	w.t.Helper()
	for _, p := range peers {
		for range 2 {
			if _, err := p.vault.Open(wr.entry.Scope, wr.entry.Resource, item.ID{}); !wr.disputedOn(p) || !errors.Is(err, vault.ErrDisputed) {
				w.t.Fatalf("on %s it is current: %t; disputed: %t; reading its document gives %v", p, wr.currentOn(p), wr.disputedOn(p), err)
			}
			p.resetClock(p.skew)
			w.run(20 * time.Second)
		}
	}
}

func TestALateEditStaysLateWhenItsAuthorsRemovalIsDamagedAndFetchedAgain(t *testing.T) {
	for name, who := range map[string]func(bureau) *peer{
		"a host":      func(n bureau) *peer { return n.hosts[0] },
		"a colleague": func(n bureau) *peer { return n.ben },
		"the remover": func(n bureau) *peer { return n.owner },
	} {
		for _, first := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " had the edit first ", first), func(t *testing.T) {
				w, n := newBureau(t, 3)
				damaged := who(n)
				if first && damaged != n.owner {
					w.net.split(n.ada, damaged)
				} else {
					w.net.split(n.ada)
				}
				n.cut(n.ada)
				removal := n.latestRecord(n.owner)
				w.run(5 * time.Second)
				late := n.write(n.ada, n.root, "first")
				w.run(15 * time.Second)
				w.net.heal()
				w.run(2 * time.Minute)
				n.save(n.cam, n.root, "other")
				n.converge(20 * time.Second)
				loseRecord(damaged, removal)
				w.run(time.Minute)
				if n.converge(time.Minute); !late.lateOn(n.cam) {
					t.Errorf("it is current: %t", late.currentOn(n.cam))
				}
			})
		}
	}
}

func TestAWriteWhoseSaverWasRemovedTooIsDisputed(t *testing.T) {
	slow.Test(t)
	for _, hosts := range []int{3, 0} {
		for _, onHost := range []bool{false, true}[:min(hosts+1, 2)] {
			for _, saverFirst := range []bool{true, false} {
				for _, gone := range []string{"nobody", "the author", "the saver"}[:min(hosts+2, 3)] {
					t.Run(fmt.Sprintf("%d hosts, on a host %t, saver removed first %t, %s stays away", hosts, onHost, saverFirst, gone), func(t *testing.T) {
						w, n := newBureau(t, hosts)
						saver := n.ben
						if onHost {
							saver = n.hosts[0]
						}
						w.net.split(saver, n.ada)
						work := n.edit()
						w.run(10 * time.Second)
						order := map[bool][]*peer{true: {saver, n.ada}, false: {n.ada, saver}}
						for _, p := range order[saverFirst] {
							n.cut(p)
						}
						if p := map[string]*peer{"the author": n.ada, "the saver": saver}[gone]; p != nil {
							p.crash()
						}
						w.net.heal()
						w.run(time.Minute)
						work.mustBeDisputed(n.owner, n.cam)
					})
				}
			}
		}
	}
}

func TestADisputeOutlivesItsJudgesAndEndsWithAPersonsChoice(t *testing.T) {
	w, n := newBureau(t, 1)
	w.net.split(n.ben, n.ada)
	work := n.edit()
	n.cut(n.ben)
	n.cut(n.ada)
	w.net.heal()
	w.run(time.Minute)
	w.must(n.grant(n.owner, n.spare[0], n.root, authority.Hold))
	n.converge(time.Minute)
	n.cut(n.hosts[0])
	newcomer := w.person("newcomer")
	w.must(n.grant(n.owner, newcomer, n.root, authority.Read))
	n.converge(time.Minute)
	work.mustBeDisputed(newcomer, n.owner)

	kept, err := n.cam.vault.Decline(t.Context(), work.entry.Scope, work.entry.Resource, work.entry.Version)
	w.must(err)
	n.cam.settle()
	n.converge(time.Minute)
	if r, err := newcomer.vault.Open(work.entry.Scope, work.entry.Resource, item.ID{}); err != nil || r.Entry.Version != kept.Version {
		t.Errorf("after the choice, reading gives %v", err)
	}
}

func TestWithoutHostsAnEditThatAColleagueGotBeforeTheRemovalIsDisputed(t *testing.T) {
	w, n := newBureau(t, 0)
	old := n.save(n.ada, n.root, "old")
	n.converge(20 * time.Second)
	w.net.split(n.ada, n.ben)
	n.cut(n.ada)
	w.run(10 * time.Second)
	late := n.edit()
	w.net.heal()
	w.run(time.Minute)
	if late.mustBeDisputed(n.owner, n.ben, n.cam); !old.currentOn(n.ben) {
		t.Error("what the remover had is not current")
	}
}

// The edit is saved after one host has the removal, and before that is confirmed. Once that host has gone, its vote can no longer be ordered.
func TestAVerdictIsNotHeardAgainAfterARestart(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.hosts[1], n.owner)
	n.hosts[0].resetClock(0)
	n.hosts[2].resetClock(0)
	w.run(20 * time.Second)
	w.net.split(n.hosts[0], n.ada)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(10 * time.Second)
	edit := n.edit()
	w.run(30 * time.Second)
	w.net.heal()
	w.run(time.Minute)
	n.cut(n.hosts[1])
	n.hosts[1].crash()
	for range 2 {
		if w.run(time.Minute); !edit.lateOn(n.owner) {
			t.Fatalf("it is current: %t; disputed: %t", edit.currentOn(n.owner), edit.disputedOn(n.owner))
		}
		n.hosts[0].resetClock(0)
	}
}

func TestADeviceThatShowedAVersionGivesNoOlderTextBeforeItsVerdict(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.ada, n.ben)
	work := n.edit()
	w.run(5 * time.Second)
	n.cut(n.ada)
	w.net.withhold = func(_ *end, frame []byte) bool {
		_, ok := decoded[*protocol.Evidence](frame)
		return ok
	}
	w.net.heal()
	w.run(time.Minute)
	w.net.withhold = nil
	if !work.disputedOn(n.ben) {
		t.Error("it is not disputed there")
	}
	if n.ben.resetClock(0); !work.disputedOn(n.ben) {
		t.Error("it is not disputed after a restart")
	}
	w.within(time.Minute, "it is the document", func() bool { return work.currentOn(n.ben) })
}

func TestADisputeThatOnlyAReaderKnowsOfReachesEveryone(t *testing.T) {
	w, n := newBureau(t, 3)
	reader := w.person("reader")
	w.must(n.grant(n.owner, reader, n.root, authority.Read))
	n.converge(20 * time.Second)
	w.net.split(n.hosts[0], n.ada, reader)
	work := n.edit()
	w.within(20*time.Second, "the reader has it", work.reaches(reader))
	n.hosts[0].crash()
	n.ada.crash()
	n.cut(n.ada)
	w.net.heal()
	w.run(time.Minute)
	work.mustBeDisputed(n.owner, reader)
}

func TestASavedWriteIsDisputedIfItsReceiptAndItsSaversDiskAreLost(t *testing.T) {
	w, n := newBureau(t, 3)
	w.net.split(n.hosts[0], n.ada)
	w.run(20 * time.Second)
	work := n.write(n.ada, n.root, "first")
	n.ada.node.Commit()
	beforeTheReceipt := n.ada.disk.Copy()
	w.within(20*time.Second, "it is saved", work.isSaved)
	w.net.split(n.ada)
	n.ada.restoreInPlace(beforeTheReceipt)
	n.hosts[0].wipe()
	n.cut(n.ada)
	w.net.heal()
	w.net.split(n.ada)
	w.run(time.Minute)
	w.net.heal()
	w.run(time.Minute)
	work.mustBeDisputed(n.owner)
}
