package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline/tools/slow"
)

// quietNewsroom is a space in which nobody has written for a while, and only one device can be called.
func quietNewsroom(t *testing.T, hostCount int, quietFor time.Duration) (s *space, hosts, staff []*peer) {
	w := newWorld(t, 1)
	hosts = w.hostsNamed("host", hostCount)
	s = w.space(w.person("owner"), hosts...)
	for i := range 12 {
		staff = append(staff, w.person(fmt.Sprint("reporter", i)))
	}
	s.staff(staff...)
	s.converge(30 * time.Second)
	hub := staff[0]
	w.net.apart = func(a, b *peer) bool { return !a.community && !b.community && a != hub && b != hub }
	for _, p := range staff {
		p.lend(0, hub.id)
	}
	s.save(staff[1], s.root, "story")
	w.run(quietFor)
	return s, hosts, staff
}

// A writer notices at once. An idle reader hears from its host every 3 s, waits 1 s for an answer, and 0.7 s for the other hosts.
func TestAQuietSpaceTurnsToColleaguesSoonAfterLosingEveryHost(t *testing.T) {
	slow.Test(t)
	faults := map[string]func(*peer){"frozen": func(p *peer) { p.pause(time.Minute) }, "killed": (*peer).crash}
	for name, fail := range faults {
		for _, hostCount := range []int{3, 5} {
			for quietFor := 100 * time.Millisecond; quietFor < 6*time.Second; quietFor += 700 * time.Millisecond {
				t.Run(fmt.Sprint(hostCount, " hosts ", name, " after ", quietFor), func(t *testing.T) {
					s, hosts, staff := quietNewsroom(t, hostCount, quietFor)
					for _, host := range hosts {
						fail(host)
					}
					w, wr := s.w, s.write(staff[2], s.root, "story")
					w.within(3*time.Second, "the write is saved", wr.isSaved)
					w.within(5*time.Second-w.now.Sub(wr.madeAt), "everyone has it", wr.reaches(staff...))
				})
			}
		}
	}
}

func TestADeviceThatStartsWithEveryHostDownKeepsItsWritesUntilOneReturns(t *testing.T) {
	s, hosts, staff := quietNewsroom(t, 3, time.Second)
	w, late := s.w, staff[3]
	for _, host := range hosts {
		host.pause(16 * time.Second)
	}
	late.restart()
	unleased := s.write(late, s.root, "draft")
	w.within(5*time.Second, "a colleague's write is saved", s.write(staff[2], s.root, "story").isSaved)
	if w.until(10*time.Second, unleased.reaches(staff[0])) {
		t.Fatal("it sent a write to a colleague who may have been removed while it was off")
	}
	w.within(15*time.Second, "the hosts return, and save its write", unleased.savedAndReaches(staff...))
}
