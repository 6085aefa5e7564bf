package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/tools/slow"
)

const (
	day  = 24 * time.Hour
	year = 365 * day
)

// setClock restarts a peer with its clock so far ahead.
func (p *peer) setClock(ahead time.Duration) {
	p.w.logf("%s's clock is set %v ahead", p, ahead)
	if p.node != nil {
		p.crash()
	}
	p.skew = ahead
	p.start()
}

// expire applies a limit of 90 days by the device's own clock, and returns how many versions that erased.
func (d *desk) expire(by *peer, of *write) int {
	d.w.t.Helper()
	d.w.run(2 * time.Minute)
	thinned, _, err := by.vault.Thin(d.w.t.Context(), of.entry.Scope, of.entry.Resource, vault.Retention{Now: by.clock(), KeepFor: 90 * day})
	d.w.must(err)
	by.settle()
	return thinned
}

func (d *desk) drafts(by *peer) (last *write) {
	for range 4 {
		last = d.story(by, 100)
	}
	d.w.run(2 * time.Minute)
	return last
}

func TestOneWrongClockExpiresNoVersion(t *testing.T) {
	stories := map[string]func(*desk) *write{
		"the owner's is fast": func(d *desk) *write {
			defer d.owner.setClock(year)
			return d.drafts(d.owner)
		},
		"a writer's was slow": func(d *desk) *write {
			d.ann.setClock(-year)
			return d.drafts(d.ann)
		},
		"the owner's was slow": func(d *desk) *write {
			d.owner.setClock(-year)
			defer d.owner.setClock(0)
			return d.drafts(d.owner)
		},
		"the owner's was slow, offline": func(d *desk) *write {
			d.w.net.split(d.owner)
			d.owner.setClock(-year)
			last := d.drafts(d.owner)
			d.owner.setClock(0)
			d.w.net.heal()
			return last
		},
		"a host's is fast": func(d *desk) *write {
			defer d.hosts[0].setClock(year)
			return d.drafts(d.ann)
		},
		"a host's was slow": func(d *desk) *write {
			d.hosts[0].setClock(-year)
			defer d.hosts[0].setClock(0)
			return d.drafts(d.ann)
		},
	}
	for name, story := range stories {
		for _, hosts := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " with ", hosts), func(t *testing.T) {
				d := newDesk(t, hosts)
				last := story(d)
				if n := d.expire(d.owner, last); n != 0 {
					t.Fatalf("%d versions were erased within minutes", n)
				}
				for _, p := range d.w.peers { // Now the time has really passed.
					p.setClock(91 * day)
				}
				if n := d.expire(d.owner, last); n != 3 {
					t.Fatalf("after 91 days %d of 3 versions were erased", n)
				}
			})
		}
	}
}

func TestAFastClockThinsNoFreshTyping(t *testing.T) {
	d := newDesk(t, 3)
	y := d.newStory(d.ann, 3)
	y.types(30)
	d.w.run(2 * time.Minute)
	d.ann.setClock(year)
	if n := d.expire(d.ann, y.last); n != 0 {
		t.Fatalf("%d saves were thinned within minutes", n)
	}
	if d.w.run(10 * time.Minute); d.expire(d.ann, y.last) == 0 {
		t.Fatal("none was thinned in its time")
	}
}

func (d *desk) levelOf(p, on *peer) authority.Level { return on.graphs[d.id].DeviceLevel(p.id, d.root) }

func TestOneWrongClockNeitherEndsNorProlongsAccess(t *testing.T) {
	slow.Test(t)
	for _, hosts := range []int{0, 1, 2, 3} {
		for _, wrong := range []string{"a host", "the granter", "the guest"} {
			for _, by := range []time.Duration{year, -year} {
				if hosts == 0 && (wrong == "a host" || wrong == "the granter" && by < 0) {
					continue // With no host, it is the granter's own device that must find that the date has come.
				}
				t.Run(fmt.Sprint(hosts, " hosts, ", wrong, " off by ", by), func(t *testing.T) {
					d := newDesk(t, hosts)
					temp := d.w.person("temp")
					d.grantFor(temp, 5*time.Minute)
					d.w.run(10 * time.Second)
					switch wrong {
					case "a host":
						d.hosts[0].setClock(by)
					case "the granter":
						d.owner.setClock(by)
					default:
						temp.setClock(by)
					}
					d.w.run(2 * time.Minute)
					before := d.story(d.ann, 100)
					d.w.within(20*time.Second, "the guest still gets what is written", func() bool { return before.readBy(temp) == nil })
					if d.w.run(3*time.Minute + 10*time.Second); d.levelOf(temp, d.ann) != authority.None {
						t.Error("the grant has outlived its date")
					}
				})
			}
		}
	}
}

func TestAGuestWhoseClockIsSlowGetsNothingFromALoneHostAfterTheDate(t *testing.T) {
	d := newDesk(t, 1)
	temp := d.w.person("temp")
	d.grantFor(temp, time.Minute)
	d.w.run(10 * time.Second)
	temp.crash()
	d.w.run(10 * time.Second)
	unseen := d.story(d.ann, 100)
	d.w.within(10*time.Second, "it is saved", unseen.isSaved)
	for _, p := range []*peer{d.owner, d.admin, d.ann, d.bert} {
		p.crash()
	}
	d.w.run(2 * time.Minute)
	clear(temp.received)
	temp.setClock(-year)
	if d.w.run(time.Minute); temp.received[unseen.entry.Version] > 0 {
		t.Fatal("it was served after its date")
	}
	d.ann.start()
	d.w.within(20*time.Second, "the grant ends", func() bool { return d.levelOf(temp, d.hosts[0]) == authority.None })
}

func TestALoneHostWithASlowClockHeedsAWriterWhoSaysThatTheDateHasCome(t *testing.T) {
	for name, then := range map[string]func(*desk){
		"while she is there": func(*desk) {},
		"once she has gone":  func(d *desk) { d.ann.crash() },
		"after a restart":    func(d *desk) { d.ann.crash(); d.hosts[0].restart(); d.releaseIfWaiting(d.hosts[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newDesk(t, 1)
			temp := d.w.person("temp")
			d.grantFor(temp, time.Minute)
			d.w.run(10 * time.Second)
			for _, p := range []*peer{d.owner, d.admin, d.bert, temp} {
				p.crash()
			}
			d.hosts[0].setClock(-year)
			d.releaseIfWaiting(d.hosts[0])
			d.w.run(2 * time.Minute)
			unseen := d.story(d.ann, 100)
			d.w.within(10*time.Second, "it is saved", unseen.isSaved)
			then(d)
			temp.setClock(-year)
			if d.w.run(time.Minute); temp.received[unseen.entry.Version] > 0 {
				t.Fatal("it was served after its date")
			}
			d.bert.start()
			d.w.within(20*time.Second, "a colleague is still served", func() bool { return unseen.readBy(d.bert) == nil })
		})
	}
}

// Bert drops off just before the date, so the slow host still has his word against it when Ann says that it has come.
func TestADenialOfADateEndsWithItsConnection(t *testing.T) {
	d := newDesk(t, 1)
	temp := d.w.person("temp")
	d.hosts[0].setClock(-year)
	d.w.run(30 * time.Second)
	d.grantFor(temp, 5*time.Minute)
	d.w.run(10 * time.Second)
	d.owner.crash()
	d.admin.crash()
	temp.setClock(-year)
	d.w.run(4*time.Minute + 48*time.Second)
	d.w.net.split(d.bert)
	d.w.run(10 * time.Minute)
	unseen := d.story(d.ann, 100)
	if d.w.run(time.Minute); temp.received[unseen.entry.Version] > 0 {
		t.Error("it was served after its date")
	}
}

func TestOneFastClockHoldsAGuestUpOnlyUntilAColleagueDeniesIt(t *testing.T) {
	d := newDesk(t, 1)
	temp := d.w.person("temp")
	d.grantFor(temp, time.Hour)
	d.w.run(10 * time.Second)
	for _, p := range []*peer{d.owner, d.admin, d.bert} {
		p.crash()
	}
	d.ann.setClock(year)
	d.w.run(time.Minute)
	story := d.story(d.ann, 100)
	d.w.run(time.Minute)
	d.bert.start()
	d.w.within(20*time.Second, "the guest gets it", func() bool { return story.readBy(temp) == nil })
}

// The host hears the same as if its own clock were slow and the guest lied, so the guest must wait until the clock is set right.
func TestOneFastClockHoldsUpAGuestWhoHasNoOtherColleague(t *testing.T) {
	d := newDesk(t, 1)
	temp := d.w.person("temp")
	d.grantFor(temp, time.Hour)
	d.w.run(10 * time.Second)
	for _, p := range []*peer{d.ann, d.admin, d.bert} {
		p.crash()
	}
	d.owner.setClock(year)
	d.w.run(2 * time.Minute) // Until the host has given the others up.
	story := d.story(d.owner, 100)
	arrived := func() bool { return story.readBy(temp) == nil }
	if d.w.until(2*time.Minute, arrived) {
		t.Fatal("the guest was served, though the owner says that the date has come and nobody denies it")
	}
	if report := temp.node.Freshness(d.id, d.root); !report.DateAlleged {
		t.Errorf("the guest is not told why: %+v", report)
	}
	d.owner.setClock(0)
	d.w.within(time.Minute, "the guest gets it", arrived)
	if d.w.run(time.Second); temp.node.Freshness(d.id, d.root).DateAlleged {
		t.Error("the guest is still told so")
	}
}

// playWrongClocks is a fault schedule in which one machine's clock is set back and forth. Meanwhile
// devices apply a limit of 90 days, and a guest has a grant for a month. Neither may take effect.
func playWrongClocks(t *testing.T, seed uint64) {
	t.Helper()
	r := newSchedule(t, seed, 0, pace(seed%2))
	w, guest := r.w, r.w.person("guest")
	r.grantFor(guest, 30*day)
	w.run(5 * time.Second)
	wrong := pick(w, w.peers)
	r.alsoAct = func() {
		if w.rand.IntN(8) == 0 {
			wrong.setClock(pick(w, []time.Duration{year, -year, 100 * day, -time.Hour, 0}))
		}
		if by := pick(w, r.people); by.running() && len(r.writes) > 0 {
			of := pick(w, r.writes).entry
			if n, _, _ := by.vault.Thin(t.Context(), of.Scope, of.Resource, vault.Retention{Now: by.clock(), KeepFor: 90 * day}); n > 0 {
				t.Fatalf("%s expired %d versions", by, n)
			}
			by.settle()
		}
	}
	r.endHoldUp = func() bool { return r.endHoldUpOf(guest) }
	if r.play(); r.owner.graphs[r.id].DeviceLevel(guest.id, r.root) == authority.None {
		t.Error("the guest's grant was ended early")
	}
	if r.holdsUp(guest) {
		t.Error("the guest was served, though the owner says that the date has come and nobody denies it")
	}
}

// holdsUp reports whether the owner's clock is past a guest's last day, and the only other member is a host.
func (r *schedule) holdsUp(guest *peer) bool {
	g := r.owner.graphs[r.id]
	return g != nil && len(g.Hosts()) == 1 && len(g.Members()) == 3 && g.Overstays(guest.id, authority.EndDate(r.owner.clock().Unix()))
}

// endHoldUpOf reports whether that is so. If it is, all others must have converged and the guest must get nothing new. It then sets the clock right.
func (r *schedule) endHoldUpOf(guest *peer) bool {
	if r.heldUp != nil || !r.holdsUp(guest) {
		return false
	}
	r.heldUp = guest
	r.converge(0)
	unseen := r.write(r.owner, r.root, "held up")
	if r.w.run(time.Minute); !unseen.isSaved() || guest.received[unseen.entry.Version] > 0 {
		r.w.t.Fatalf("a write from after the guest's alleged last day is saved: %v, and was sent to the guest %d times", unseen.isSaved(), guest.received[unseen.entry.Version])
	}
	r.heldUp = nil
	r.owner.setClock(0)
	return true
}
