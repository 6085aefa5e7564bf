package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
	"harborline/tools/crashfs"
)

func (p *peer) restartProcess() {
	p.memory = new(crashfs.Memory)
	p.resetClock(p.skew)
}

func (p *peer) reboot() {
	p.memory = nil
	p.resetClock(0)
}

// strangersSavedApart is savedApart for a witness and a remover whose processes have never met.
func strangersSavedApart(t *testing.T, after func(bureau)) (n bureau, early, late *write) {
	t.Helper()
	w, n := newBureau(t, 0)
	w.net.split(n.ada, n.ben)
	n.owner.restartProcess()
	n.ben.restartProcess()
	w.run(20 * time.Second)
	early = n.save(n.ada, n.root, "early")
	w.run(15 * time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(100 * time.Millisecond)
	late = n.save(n.ada, n.root, "late")
	after(n)
	w.run(30 * time.Second)
	w.net.heal()
	w.run(2 * time.Minute)
	return n, early, late
}

func (n bureau) mustCountOnly(early, late *write) {
	n.w.t.Helper()
	if late.mustBeDisputed(n.owner, n.ben); !early.currentOn(n.owner) || !early.currentOn(n.ben) {
		n.w.t.Error("the early write does not count")
	}
	n.checkRestartChangesNothing()
}

func TestWithoutHostsASavedWriteOutlastsARestartOfTheProcess(t *testing.T) {
	for name, after := range map[string]func(bureau){
		"of the witness": func(n bureau) { n.ben.crash(); n.w.run(time.Minute); n.ben.start() },
		"of the remover": func(n bureau) { n.owner.node.Commit(); n.owner.crash(); n.w.run(time.Minute); n.owner.start() },
		"of the witness, who has heard of the removal from a colleague": func(n bureau) {
			n.ada.crash()
			n.w.run(10 * time.Second)
			n.w.net.heal()
			n.w.net.withhold = func(_ *end, frame []byte) bool { _, ok := decoded[*protocol.Evidence](frame); return ok }
			n.w.run(40 * time.Second)
			n.ben.restartProcess()
			n.owner.restartProcess()
			n.w.net.withhold = nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			n, early, late := strangersSavedApart(t, after)
			n.mustCountOnly(early, late)
		})
	}
}

func TestWithoutHostsASavedWriteCountsByTheLastMeeting(t *testing.T) {
	reboot := func(p *peer, ahead time.Duration) {
		p.node.Commit()
		p.crash()
		p.w.run(time.Minute)
		p.setClock(ahead)
	}
	for name, after := range map[string]func(bureau){
		"they meet much later": func(n bureau) { n.w.run(time.Hour) },
		"the witness reboots":  func(n bureau) { reboot(n.ben, 0) },
		"the remover reboots":  func(n bureau) { reboot(n.owner, 0) },
		"both, with new times": func(n bureau) { reboot(n.ben, year); reboot(n.owner, -year) },
	} {
		t.Run(name, func(t *testing.T) {
			n, early, late := savedApart(t, theOwner, func(bureau) {}, after)
			n.mustCountOnly(early, late)
		})
	}
}

// This is a limit: the same bytes would come if the machines had been off for long, and their clocks were then set back.
func TestWithoutHostsOrALastMeetingARebootOfTheRemoverLeavesADispute(t *testing.T) {
	n, early, late := strangersSavedApart(t, func(n bureau) { n.owner.reboot(); n.cam.reboot() })
	early.mustBeDisputed(n.owner, n.ben)
	late.mustBeDisputed(n.owner, n.ben)
}

func TestWithoutHostsAColleaguesStopwatchBridgesARebootOfTheRemover(t *testing.T) {
	n, early, late := strangersSavedApart(t, func(n bureau) { n.owner.reboot() })
	n.mustCountOnly(early, late)
}

// The remover's timer races the word of the witness. Each order is played, by holding the remover up as the versions reach it.
func TestWithoutHostsASavedWriteCountsUnderItsSaversEdit(t *testing.T) {
	for name, verdictFirst := range map[string]bool{"the word comes before the remover's verdict": false, "it comes after": true} {
		t.Run(name, func(t *testing.T) {
			w, n := newBureau(t, 0)
			n.ben.archive = nil // He would speak of an archived version only once a verdict had named it.
			n.ben.resetClock(0)
			w.run(20 * time.Second)
			w.net.split(n.ada, n.ben)
			w.run(20 * time.Second)
			hers := n.save(n.ada, n.root, "story")
			w.run(time.Second)
			his := n.save(n.ben, n.root, "story")
			w.run(30 * time.Second)
			w.must(n.remove(n.owner, n.ada, n.root))
			n.ada.crash()
			n.cam.crash()
			w.run(20 * time.Second)
			var word *protocol.Evidence
			w.net.withhold = func(_ *end, frame []byte) bool {
				m, isWord := decoded[*protocol.Evidence](frame)
				word = cmp.Or(word, m)
				return isWord
			}
			w.net.heal()
			w.within(time.Minute, "the remover has both", func() bool { return n.owner.stored[his.entry.Version] != 0 })
			w.run(200 * time.Millisecond)
			n.owner.paused = !verdictFirst
			w.within(time.Minute, "his word is on its way", func() bool { return word != nil && (!verdictFirst || hers.disputedOn(n.owner)) })
			if hers.disputedOn(n.owner) != verdictFirst || n.owner.stored[hers.entry.Version] == 0 {
				t.Fatal("the order is another")
			}
			w.net.withhold, n.owner.paused = nil, false
			for _, e := range n.owner.ends {
				if e.other.owner == n.ben {
					w.must(e.link.Receive(slices.Concat(protocol.Encode(1, word)...)))
				}
			}
			n.owner.settle()
			if w.run(2 * time.Minute); !his.currentOn(n.owner) || !his.currentOn(n.ben) || n.owner.node.Reader.Unapproved(n.id, hers.entry.Version) {
				t.Error("her edit does not count")
			}
		})
	}
}

func TestWithoutHostsASavedWriteCountsIfAGroupsAdminRemovesItsAuthor(t *testing.T) {
	w, n := newBureau(t, 0)
	desk, dan := n.group(n.owner), w.person("dan")
	w.must(n.grant(n.owner, n.cam, desk, authority.Admin))
	w.must(n.grant(n.owner, dan, desk, authority.Write))
	w.must(n.grant(n.owner, n.ben, desk, authority.Write))
	n.save(n.owner, desk, "first")
	n.converge(30 * time.Second)
	w.net.split(dan, n.ben)
	w.run(time.Minute)
	early := n.save(dan, desk, "early")
	w.run(15 * time.Second)
	w.must(n.remove(n.cam, dan, desk))
	w.run(100 * time.Millisecond)
	late := n.save(dan, desk, "late")
	w.run(10 * time.Second)
	w.net.heal()
	w.run(2 * time.Minute)
	n.mustCountOnly(early, late)
}

// retireLaptopByNotice has Cam's device relay the notice before it gets the owner's own record.
func (n bureau) retireLaptopByNotice() {
	w := n.w
	notice, err := n.recovery.Retire(n.laptop.device.Chain(), n.owner.id)
	w.must(err)
	n.owner.node.Cuts.NoteRetiring(notice)
	_, err = n.change(n.cam, func(g *authority.Graph) ([]*authority.Record, error) {
		return g.RelayNotices(identity.Card{Retirements: []identity.Retirement{notice}})
	})
	w.must(err)
	n.signRetirement()
}

func TestWithoutHostsARetiredDevicesSavedWorkCountsThoughAColleagueRelayedTheNotice(t *testing.T) {
	w, n := newBureau(t, 0)
	n.linkLaptop()
	had := n.save(n.laptop, n.root, "had")
	n.converge(20 * time.Second)
	w.net.split(n.laptop, n.ben)
	w.run(time.Minute)
	early := n.save(n.laptop, n.root, "early")
	w.run(15 * time.Second)
	n.retireLaptopByNotice()
	w.run(100 * time.Millisecond)
	late := n.save(n.laptop, n.root, "late")
	w.run(10 * time.Second)
	w.net.heal()
	if w.run(2 * time.Minute); !had.currentOn(n.owner) {
		t.Error("what the retiring device had does not count")
	}
	n.mustCountOnly(early, late)
}

func TestWithoutHostsTheWorkOfSomeoneWhomARetiredDeviceRemovedCounts(t *testing.T) {
	w, n := newBureau(t, 0)
	n.linkLaptop()
	w.net.split(n.owner)
	w.run(time.Minute)
	n.ben.crash() // He gets her work only after her removal, so it rests on the laptop's vouch.
	n.cam.crash()
	work := n.save(n.ada, n.root, "work")
	w.must(n.remove(n.laptop, n.ada, n.root))
	w.run(30 * time.Second)
	n.ben.start()
	w.run(time.Minute)
	n.laptop.crash()
	n.signRetirement()
	w.net.heal()
	if w.run(2 * time.Minute); !work.currentOn(n.owner) || !work.currentOn(n.ben) {
		t.Error("her work does not count")
	}
}

// The witness and the remover meet only hours before and after, so just Cam's meetings with each can order the two.
func TestWithoutHostsASavedWriteCountsByAChainOfMeetings(t *testing.T) {
	for name, c := range map[string]struct {
		witnessFirst bool
		after        func(bureau)
	}{
		"he meets the witness first":                {true, func(bureau) {}},
		"he meets the remover first":                {false, func(bureau) {}},
		"all three reboot before the two next meet": {true, func(n bureau) { n.owner.reboot(); n.ben.reboot(); n.cam.reboot() }},
	} {
		t.Run(name, func(t *testing.T) {
			n, early, late := savedWithGoBetween(t, authority.Write, c.witnessFirst, c.after)
			n.mustCountOnly(early, late)
		})
	}
}

func TestWithoutHostsAReadersMeetingsOrderNothing(t *testing.T) {
	n, early, _ := savedWithGoBetween(t, authority.Read, true, func(bureau) {})
	early.mustBeDisputed(n.owner, n.ben)
}

func savedWithGoBetween(t *testing.T, level authority.Level, witnessFirst bool, after func(bureau)) (n bureau, early, late *write) {
	t.Helper()
	w, n := foundBureau(t, 0)
	n.create()
	n.staff(n.ada, n.ben)
	w.must(n.grant(n.owner, n.cam, n.root, level))
	n.save(n.owner, n.root, "first")
	n.converge(20 * time.Second)
	w.net.split(n.ada, n.ben)
	n.cam.restartProcess()
	n.cam.crash()
	w.run(2 * time.Hour)
	for _, toWitness := range []bool{witnessFirst, !witnessFirst} {
		if w.net.heal(); toWitness {
			w.net.split(n.ada, n.ben, n.cam)
		} else {
			w.net.split(n.ada, n.ben)
		}
		n.cam.start()
		w.run(20 * time.Second)
		n.cam.node.Commit()
		n.cam.crash()
	}
	w.net.heal()
	w.net.split(n.ada, n.ben)
	early = n.save(n.ada, n.root, "early")
	w.run(30 * time.Second)
	w.must(n.remove(n.owner, n.ada, n.root))
	w.run(100 * time.Millisecond)
	late = n.save(n.ada, n.root, "late")
	w.run(2 * time.Hour)
	n.cam.start()
	after(n)
	w.net.heal()
	w.run(2 * time.Minute)
	return n, early, late
}
