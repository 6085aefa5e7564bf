package clocks

import (
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"harborline/internal/base/flat"
)

var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// clock is a model of one machine's. It is wrong by offset, and by another amount between two resets.
type clock struct {
	offset, meanwhile time.Duration
	from, until       time.Duration
	drift             float64
}

func (c clock) at(t time.Duration) time.Time {
	if c.from <= t && t < c.until {
		return epoch.Add(t + c.meanwhile)
	}
	return epoch.Add(t + c.offset + time.Duration(c.drift*float64(t)))
}

func (c clock) resetBetween(a, b time.Duration) bool {
	return c.from < c.until && (a < c.from && c.from <= b || a < c.until && c.until <= b)
}

// roundTrip is three times as long one way as the other.
const roundTrip = 40 * time.Millisecond

func compare(mine, theirs clock, times ...time.Duration) *Comparison {
	c := new(Comparison)
	for _, t := range times {
		if !mine.resetBetween(times[0], t+roundTrip) && !theirs.resetBetween(times[0], t+roundTrip) {
			c.Add(mine.at(t), theirs.at(t+roundTrip*3/4), mine.at(t+roundTrip))
		}
	}
	return c
}

// story is a partition of three hosts, from minute 1 to minute 5. Host 0 is cut off and saves a write, and the others vote for a cut.
type story struct {
	hosts          [3]clock
	author         clock
	write, removal time.Duration
	// restarted is set if host 0 has compared no clock since its start, and gone if it never comes back.
	restarted, wiped, gone, authorLies bool
	// unclaimed is set if no claim is at hand, and the date has no reading of host 2.
	unclaimed bool
}

func (s story) verdict() Verdict {
	const split, healed = time.Minute, 5 * time.Minute
	signer, judge := s.hosts[0], s.hosts[1]
	held := Held{Date: Date{Readings: []Reading{{0, signer.at(s.write).UnixNano(), 0}}, Witness: !s.wiped}}
	for i := 1; i < 3 && !s.restarted && !signer.resetBetween(0, s.write); i++ {
		held.Date.Readings = append(held.Date.Readings, Reading{Host(i), compare(signer, s.hosts[i], 0, split-time.Second).Latest(signer.at(s.write)).UnixNano(), 0})
	}
	if held.Claimed = judge.at(healed).Add(-s.author.at(healed).Sub(s.author.at(s.write))); s.authorLies {
		held.Claimed = epoch.AddDate(-50, 0, 0)
	}
	if s.unclaimed {
		if held.Claimed = (time.Time{}); len(held.Date.Readings) > 1 {
			held.Date.Readings, held.Date.Doubt = held.Date.Readings[:2], compare(signer, judge, 0, split-time.Second).Doubt(signer.at(s.write))
		}
	}
	votes := []Vote{{Host: 1, At: judge.at(s.removal)}, {Host: 2, At: s.hosts[2].at(s.removal)}}
	offsets := map[Host]Offset{1: {}, 2: compare(judge, s.hosts[2], healed).Offset()}
	if !s.gone {
		votes, offsets[0] = append(votes, Vote{Host: 0, At: signer.at(healed)}), compare(judge, signer, healed).Offset()
	}
	return Present{Now: judge.at(healed), Offsets: offsets}.Judge(held, Ballot{Hosts: []Host{0, 1, 2}, Votes: votes})
}

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)))
}

func randomStory(r *rand.Rand) story {
	s := story{write: between(r, 2*time.Minute, 4*time.Minute), restarted: r.IntN(3) == 0, gone: r.IntN(3) == 0}
	s.wiped = s.restarted && r.IntN(2) == 0
	near := []time.Duration{100 * time.Millisecond, time.Second, 50 * time.Second}[r.IntN(3)]
	s.removal = s.write + between(r, -near, near)
	return s
}

func anError(r *rand.Rand) time.Duration {
	size := []time.Duration{time.Second, time.Minute, 365 * 24 * time.Hour}[r.IntN(3)]
	return between(r, -size, size)
}

func TestNoSingleClockMakesALateWriteEarly(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 300_000 {
		s := randomStory(r)
		var wrong clock
		switch r.IntN(4) {
		case 0:
			wrong.offset = anError(r)
		case 1:
			wrong.drift = (r.Float64() - 0.5) * 0.06
		case 2: // It is reset once.
			wrong.meanwhile, wrong.from, wrong.until = anError(r), between(r, time.Minute, 5*time.Minute), time.Hour
		default: // And put right again.
			wrong.meanwhile, wrong.from = anError(r), between(r, time.Minute, 3*time.Minute)
			wrong.until = wrong.from + between(r, 0, 2*time.Minute)
		}
		switch i := r.IntN(5); i {
		case 3:
			s.author = wrong
		case 4:
			s.authorLies = true
		default:
			s.hosts[i] = wrong
		}
		for _, s.unclaimed = range []bool{false, true} {
			if s.write >= s.removal+roundTrip && s.verdict() == Before {
				t.Fatalf("a late write was taken to be early: %+v", s)
			}
		}
	}
}

func TestClocksThatAllDriftMakeNoLateWriteEarly(t *testing.T) {
	r := rand.New(rand.NewPCG(4, 4))
	for range 100_000 {
		s := randomStory(r)
		s.gone = s.gone && !s.restarted // Its clock must have been compared once, before or after.
		for _, c := range []*clock{&s.hosts[0], &s.hosts[1], &s.hosts[2], &s.author} {
			c.drift = (r.Float64() - 0.5) * 0.06
		}
		for _, s.unclaimed = range []bool{false, true} {
			if s.write >= s.removal+4*roundTrip && s.verdict() == Before {
				t.Fatalf("a late write was taken to be early: %+v", s)
			}
		}
	}
}

func TestAnEarlyWriteIsKnownToBeThoughClocksDisagree(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 2))
	for range 100_000 {
		s := randomStory(r)
		if s.author.offset = anError(r); !s.restarted || !s.gone { // Otherwise the signer's clock was never compared with any.
			for i := range s.hosts {
				s.hosts[i].offset = anError(r)
			}
		}
		margin := roundTrip + (s.write-time.Minute)/quartzError
		if s.restarted { // Its clock is first compared minutes later.
			margin += 4 * time.Minute / worstDrift
		}
		if s.write+margin < s.removal && s.verdict() != Before {
			t.Fatalf("an early write was not known to be: %+v", s)
		}
	}
}

func TestAnEarlyWriteIsKnownToBeThoughAHostsClockIsReset(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for range 100_000 {
		s := story{write: 2 * time.Minute, removal: 2*time.Minute + time.Second}
		by := anError(r)
		if by.Abs() < 4*time.Minute/worstDrift { // That may be drift, and the write goes to review.
			continue
		}
		s.hosts[r.IntN(3)] = clock{meanwhile: by, from: between(r, s.write+1, 5*time.Minute), until: time.Hour}
		if s.verdict() != Before {
			t.Fatalf("an early write was not known to be: %+v", s)
		}
	}
}

func TestOneEarlierVoteOutweighsTheOthers(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{0, epoch.UnixNano(), 0}, {1, epoch.UnixNano(), 0}, {2, epoch.UnixNano(), 0}}}}
	votes := []Vote{{0, epoch.Add(-time.Second), 0}, {1, epoch.Add(time.Hour), 0}, {2, epoch.Add(time.Hour), 0}}
	if (Present{Now: epoch.Add(time.Hour), Offsets: map[Host]Offset{0: {}, 1: {}, 2: {}}}).Judge(held, Ballot{Hosts: []Host{0, 1, 2}, Votes: votes}) == Before {
		t.Error("a host had the cut first")
	}
}

func TestTheVotesThatAreUnknownMustBeNoMajority(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{0, epoch.UnixNano(), 0}, {1, epoch.UnixNano(), 0}, {2, epoch.UnixNano(), 0}}}, Claimed: epoch}
	votes := []Vote{{0, epoch.Add(time.Second), 0}, {1, epoch.Add(time.Second), 0}}
	for known, want := range []Verdict{Open, Open, Before} {
		if got := (Present{Now: epoch, Offsets: map[Host]Offset{0: {}, 1: {}}}).Judge(held, Ballot{Hosts: []Host{0, 1, 2}, Votes: votes[:known]}); got != want {
			t.Errorf("with %d votes of 3: %v", known, got)
		}
	}
}

func TestHalfOfTheHostsAreEnoughUnlessTheRestCouldChangeThem(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{1, epoch.UnixNano(), 0}}, Witness: true}}
	for senior, want := range []Verdict{Before, Before, Open} {
		if got := (Present{}).Judge(held, Ballot{Hosts: []Host{1, 2}, Senior: Host(senior)}); got != want {
			t.Errorf("with the senior %d: %v", senior, got)
		}
	}
}

func TestAWitnessWhoseVoteWasNeededNeedsNoClock(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{1, epoch.UnixNano(), 0}, {2, epoch.UnixNano(), 0}}, Witness: true}}
	votes := []Vote{{2, epoch.AddDate(-1, 0, 0), 0}}
	if got := (Present{Now: epoch.Add(time.Hour), Offsets: map[Host]Offset{1: {}, 2: {}}}).Judge(held, Ballot{Hosts: []Host{1, 2}, Votes: votes}); got != Before {
		t.Errorf("got %v", got)
	}
}

func TestAVoteThatCannotBeOrderedDoesNotOutweighEnoughThatCan(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{1, epoch.UnixNano(), 0}}}, Claimed: epoch}
	votes := []Vote{{1, epoch.Add(time.Second), 0}, {2, epoch.Add(time.Hour), 0}}
	if got := (Present{Now: epoch.Add(time.Hour), Offsets: map[Host]Offset{1: {}}}).Judge(held, Ballot{Hosts: []Host{1, 2}, Votes: votes, Senior: 1}); got != Before {
		t.Errorf("got %v", got)
	}
}

func TestAHostThatWasAppointedMeanwhileMakesNoWriteEarly(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{1, epoch.UnixNano(), 0}, {4, epoch.UnixNano(), 0}}, Witness: true}}
	b := Ballot{Hosts: []Host{1, 2, 3, 4}, Unseen: []Host{4}, Votes: []Vote{{4, epoch.Add(time.Hour), 0}}}
	if got := (Present{}).Judge(held, b); got != Open {
		t.Errorf("got %v, and the two other hosts may have confirmed the cut", got)
	}
}

func TestAnAnswerThatWasHeldUpDoesNotSpoilADate(t *testing.T) {
	c := compare(clock{}, clock{}, 0)
	c.Add(epoch.Add(6*time.Second), epoch.Add(10*time.Second), epoch.Add(10*time.Second))
	if now := epoch.Add(11 * time.Second); c.Latest(now).Sub(now) > roundTrip {
		t.Errorf("it is %v late", c.Latest(now).Sub(now))
	}
}

func TestAVoteThatMayBeASecondCountsOnlyIfAllCanBeOrdered(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{1, epoch.UnixNano(), 0}, {2, epoch.UnixNano(), 0}, {3, epoch.UnixNano(), 0}}, Witness: true}}
	b := Ballot{Hosts: []Host{1, 2, 3}, Unsure: []Host{3}, Votes: []Vote{{2, epoch.Add(-time.Second), 0}, {3, epoch.Add(time.Minute), 0}}}
	setAhead := Offset{Least: time.Hour, Most: time.Hour}
	if got := (Present{Now: epoch.Add(time.Minute), Offsets: map[Host]Offset{1: setAhead, 2: {}, 3: {}}}).Judge(held, b); got != Open {
		t.Errorf("got %v", got)
	}
}

func TestAClockThatIsAYearBehindBearsOutNoClaim(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{1, epoch.AddDate(-1, 0, 0).UnixNano(), 0}}, Witness: true}, Claimed: epoch.Add(-time.Second)}
	b := Ballot{Hosts: []Host{1, 2, 3}, Votes: []Vote{{2, epoch, 0}, {3, epoch, 0}}}
	if (Present{Now: epoch.Add(5 * time.Minute), Offsets: map[Host]Offset{2: {}, 3: {}}}).Judge(held, b) == Before {
		t.Error("the author's clock alone, which may have drifted, made the write early")
	}
}

func TestADevicesDriftShowsInItsClaim(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{1, epoch.UnixNano(), 0}}}, Claimed: epoch.Add(time.Second)}
	b := Ballot{Hosts: []Host{1}, Votes: []Vote{{1, epoch.Add(time.Second / 2), 0}}}
	if (Present{Now: epoch.Add(time.Minute), Offsets: map[Host]Offset{1: {}}}).Judge(held, b) == Before {
		t.Error("its slow clock made a late write early")
	}
}

func TestADateSurvivesItsEncoding(t *testing.T) {
	date := Date{Readings: []Reading{{7, -1, 0}, {1 << 63, epoch.UnixNano(), 0}}, Witness: true}
	r := flat.NewReader(date.AppendTo(nil))
	if got := ReadDate(&r); !r.Done() || !reflect.DeepEqual(got, date) {
		t.Errorf("got %v", got)
	}
}

func TestALoneVoteCountsOnlyIfItsClockWasComparedInThatRun(t *testing.T) {
	const dated, unseen, present Run = 1, 2, 3
	held := Held{Date: Date{Readings: []Reading{{1, epoch.UnixNano(), dated}}}, Claimed: epoch}
	for run, want := range map[Run]Verdict{dated: Before, unseen: Open, present: Before} {
		b := Ballot{Hosts: []Host{1}, Votes: []Vote{{1, epoch.Add(5 * time.Second), run}}}
		if got := (Present{Now: epoch.Add(time.Minute), Offsets: map[Host]Offset{1: {Run: present}}}).Judge(held, b); got != want {
			t.Errorf("with a vote of run %d: %v", run, got)
		}
	}
}

func TestAnAuthorsClaimDoesNotOutweighADriftThatTheHostsHaveSeenSince(t *testing.T) {
	held := Held{Date: Date{Readings: []Reading{{1, epoch.UnixNano(), 0}, {2, epoch.UnixNano(), 0}}, Witness: true}, Claimed: epoch}
	b := Ballot{Hosts: []Host{1, 2, 3}, Votes: []Vote{{2, epoch.Add(time.Second), 0}}}
	slow := Offset{Least: -2 * time.Second, Most: -2 * time.Second}
	if (Present{Now: epoch.Add(time.Minute), Offsets: map[Host]Offset{1: slow, 2: {}}}).Judge(held, b) == Before {
		t.Error("the saver's slow clock and the author's word made a late write early")
	}
}

func TestADismissedHostsUncheckedClockDoesNotLetAWipedHostsVoteCount(t *testing.T) {
	const saver, wiped, dismissed Host = 1, 2, 3
	held := Held{Claimed: epoch, Date: Date{Readings: []Reading{{saver, epoch.UnixNano(), 0}, {dismissed, epoch.UnixNano(), 0}}, Witness: true}}
	b := Ballot{Hosts: []Host{saver, wiped, dismissed}, Unsure: []Host{wiped}, Senior: saver,
		Votes: []Vote{{wiped, epoch.Add(20 * time.Second), 0}, {dismissed, epoch.Add(10 * time.Second), 1}}}
	if (Present{Now: epoch.Add(time.Minute), Offsets: map[Host]Offset{saver: {}, wiped: {}}}).Judge(held, b) == Before {
		t.Error("both may have confirmed the cut before the write")
	}
}

// The signer had not compared its clock with the voter's, and the judge's question to the voter waited a second in a queue.
func TestASlowAnswerDoesNotSettleThatAVoteCameFirst(t *testing.T) {
	written, voted := epoch, epoch.Add(500*time.Millisecond)
	held := Held{Date: Date{Readings: []Reading{{Host: 1, At: written.UnixNano()}}, Witness: true}, Claimed: written}
	ballot := Ballot{Hosts: []Host{1, 2, 3}, Votes: []Vote{{Host: 2, At: voted}}}
	for _, c := range []struct {
		offset Offset
		want   Verdict
	}{
		{Offset{Most: time.Second}, Open},
		{Offset{}, Before},
		{Offset{Least: time.Second, Most: time.Second}, NotBefore},
	} {
		if got := (Present{Now: epoch.Add(5 * time.Second), Offsets: map[Host]Offset{1: {}, 2: c.offset}}).Judge(held, ballot); got != c.want {
			t.Errorf("with an offset of %+v the verdict is %d, want %d", c.offset, got, c.want)
		}
	}
}
