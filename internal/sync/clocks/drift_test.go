package clocks

import (
	"math/rand/v2"
	"testing"
	"time"
)

// driftStory is a partition in which a peer saves a write, and hosts 1 and 2 vote for a cut. Host 1 judges.
type driftStory struct {
	hosts          [3]clock
	device, author clock
	// onDevice is set if the device saves it, and not host 0. byAuthor is set if the author shows the date, and the saver never returns.
	onDevice, byAuthor bool
	// wiped is set if host 0 returns all the same, with no disk.
	wiped bool
	// The saver had compared so many hosts' clocks, for so long. Each question takes out, and its answer back.
	read               int
	watched, out, back time.Duration
	// The date is shown at the heal, and heard again until it is judged.
	write, removal, healed, judged time.Duration
}

func (s driftStory) compare(mine, theirs clock, times ...time.Duration) *Comparison {
	c := new(Comparison)
	for _, t := range times {
		c.Add(mine.at(t), theirs.at(t+s.out), mine.at(t+s.out+s.back))
	}
	return c
}

func (s driftStory) verdict() Verdict {
	saver, judge, held := s.hosts[0], s.hosts[1], Held{Borrowed: s.onDevice}
	if s.onDevice {
		saver = s.device
	} else {
		held.Date = Date{Witness: true, Readings: []Reading{{At: saver.at(s.write).UnixNano()}}}
	}
	for host := 2; host > 2-s.read; host-- {
		held.Date.Add(Host(host), s.compare(saver, s.hosts[host], 0, s.watched), saver.at(s.write), s.byAuthor)
	}
	offsets := map[Host]Offset{1: {}, 2: s.compare(judge, s.hosts[2], 0, s.healed, s.judged).Offset()}
	bringer := s.author
	if !s.byAuthor {
		bringer = saver
	}
	if !s.byAuthor || s.wiped {
		offsets[0] = s.compare(judge, s.hosts[0], s.healed, s.judged).Offset()
	}
	held.Claimed = judge.at(s.healed).Add(-bringer.at(s.healed).Sub(bringer.at(s.write)))
	votes := []Vote{{Host: 1, At: judge.at(s.removal)}, {Host: 2, At: s.hosts[2].at(s.removal)}}
	return Present{Now: judge.at(s.judged), Offsets: offsets}.Judge(held, Ballot{Hosts: []Host{0, 1, 2}, Votes: votes})
}

func randomDriftStory(r *rand.Rand) driftStory {
	s := driftStory{onDevice: r.IntN(2) == 0, byAuthor: r.IntN(2) == 0, read: 1 + r.IntN(2), watched: time.Duration(r.IntN(3)) * 6 * time.Second,
		out: between(r, 0, longestPath/2), back: between(r, 0, longestPath/2), removal: between(r, time.Minute, 2*time.Minute)}
	s.wiped = r.IntN(2) == 0
	s.healed = s.removal + between(r, 10*time.Second, time.Minute)
	s.judged = s.healed + between(r, 0, 3*time.Minute)
	for _, c := range []*clock{&s.hosts[0], &s.hosts[1], &s.hosts[2], &s.device, &s.author} {
		c.drift = (r.Float64() - 0.5) * 0.06 * float64(r.IntN(2))
	}
	return s
}

func TestNoSteadyDriftOrUnevenPathMakesALateWriteEarly(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 5))
	for range 100_000 {
		s := randomDriftStory(r)
		if s.write = s.removal + time.Millisecond; s.verdict() == Before {
			t.Fatalf("a late write was taken to be early: %+v", s)
		} else if s.write = s.removal - 40*time.Second; s.verdict() != Before {
			t.Fatalf("an early write was not known to be: %+v", s)
		}
	}
}

func TestAReadingDoesNotCountOnAClockGoingOnLosing(t *testing.T) {
	c, now := compare(clock{}, clock{drift: -0.03}, 0, 10*time.Second), epoch.Add(2*time.Minute)
	if lost := now.Sub(c.Latest(now)); lost > 300*time.Millisecond {
		t.Errorf("it had lost 0.3 s, and is taken to have lost %v", lost)
	}
}

// A device dated the write by the clock of a host that has gone. The second voter's clock is an hour slow.
func TestAVotersWrongClockDisputesNoWriteThatTwoOthersPutFirst(t *testing.T) {
	const gone, judge, slow Host = 1, 2, 3
	voted := epoch.Add(5 * time.Second)
	ballot := Ballot{Hosts: []Host{judge, slow}, Votes: []Vote{{Host: judge, At: voted}, {Host: slow, At: voted.Add(-time.Hour)}}}
	present := Present{Now: voted.Add(20 * time.Second), Offsets: map[Host]Offset{judge: {}, slow: {Least: -time.Hour, Most: -time.Hour}}}
	for dated, want := range map[time.Time]bool{epoch: true, voted.Add(time.Second): false} {
		held := Held{Date: Date{Readings: []Reading{{Host: gone, At: dated.UnixNano()}}}, Claimed: epoch, Borrowed: true}
		if first := present.Judge(held, ballot) == Before; first != want {
			t.Errorf("dated %v after the votes, it is first: %t", dated.Sub(voted), first)
		}
	}
}

func TestAWriteJustBeforeTheRemovalOutlivesItsHostsDisk(t *testing.T) {
	s := driftStory{byAuthor: true, wiped: true, read: 2, write: 10 * time.Second, removal: 10100 * time.Millisecond, healed: 13 * time.Second, judged: 14 * time.Second}
	if got := s.verdict(); got != Before {
		t.Errorf("the verdict is %d", got)
	}
}
