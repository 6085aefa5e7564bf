package clocks

import (
	"reflect"
	"testing"
	"time"
)

// apart is a history in which host 0 restarts behind a partition and saves a write. Hosts 1 and 2 have the right time, and vote for a cut.
type apart struct {
	// saver returns what host 0's clock reads.
	saver func(time.Duration) time.Time
	write time.Duration
	// heldUp is how long host 1's first question to host 0 waits in a queue.
	heldUp time.Duration
}

const apartRemoval, apartHealed = time.Minute, 90 * time.Second

func right(t time.Duration) time.Time { return epoch.Add(t) }

// steered returns a clock that is behind, and gains one part in so many until it is right.
func steered(parts, until time.Duration) func(time.Duration) time.Time {
	return func(t time.Duration) time.Time { return right(t - max(0, until-t)/parts) }
}

// heard returns all that host 1 knows at some moment. It compares the saver's clock every ten seconds from the heal on.
func (a apart) heard(now time.Duration) (Present, Held, Ballot) {
	var saver, fellow Comparison
	for t := time.Duration(0); t <= now; t += 10 * time.Second {
		if fellow.Add(right(t), right(t), right(t)); t == apartHealed {
			saver.Add(right(t), a.saver(t+a.heldUp), right(t+a.heldUp))
		} else if t > apartHealed {
			saver.Add(right(t), a.saver(t), right(t))
		}
	}
	saved := a.saver(a.write) // The author's clock is the saver's.
	return Present{Now: right(now), Offsets: map[Host]Offset{0: saver.Offset(), 1: {}, 2: fellow.Offset()}},
		Held{Date: Date{Readings: []Reading{{0, saved.UnixNano(), 0}}}, Claimed: saved},
		Ballot{Hosts: []Host{0, 1, 2}, Votes: []Vote{{1, right(apartRemoval), 0}, {2, right(apartRemoval), 0}}}
}

func TestDriftIsAllowedForOnlyUntilTheClocksAreCompared(t *testing.T) {
	for _, now := range []time.Duration{apartHealed, apartHealed + 20*time.Second, time.Hour} {
		if p, held, b := (apart{saver: right, write: apartRemoval - 3*time.Second}).heard(now); p.Judge(held, b) != Before {
			t.Errorf("at %v, a write from 3 s before the removal is not in time", now)
		}
		if p, held, b := (apart{saver: right, write: apartRemoval + 3*time.Second}).heard(now); !p.After(held, b) {
			t.Errorf("at %v, an edit from 3 s after the removal is not late", now)
		}
	}
}

func TestAWriteWithinTheUnseenDriftLooksJustLikeALateEdit(t *testing.T) {
	const lateBy, seemsEarlyBy = 400 * time.Millisecond, 1080 * time.Millisecond
	p, held, b := apart{saver: right, write: apartRemoval - seemsEarlyBy}.heard(time.Hour)
	lateP, lateHeld, lateB := apart{saver: steered(20, apartHealed), write: apartRemoval + lateBy}.heard(time.Hour)
	if !reflect.DeepEqual([]any{p, held, b}, []any{lateP, lateHeld, lateB}) {
		t.Fatalf("the judge can tell them apart:\n%v %v\n%v %v", p, held, lateP, lateHeld)
	}
	if p.Judge(held, b) == Before || p.After(held, b) {
		t.Error("it is not disputed")
	}
}

func TestASlowFirstAnswerHidesNoDrift(t *testing.T) {
	late := apart{saver: steered(16, apartHealed+10*time.Second), write: apartRemoval + 10*time.Millisecond, heldUp: 3 * time.Second}
	if p, held, b := late.heard(time.Hour); p.Judge(held, b) == Before {
		t.Error("a late edit counts")
	}
}

func TestADateFromOneComparisonLooksJustLikeThatOfALateEdit(t *testing.T) {
	const roundTrip, write, removal = 40 * time.Millisecond, 14 * time.Second, 14800 * time.Millisecond
	// dated returns a device's date for a write. It compared its clock with the host's at the start, and loses one part in so many.
	dated := func(write, parts time.Duration) (d Date) {
		var c Comparison
		c.Add(right(0), right(roundTrip/2), right(roundTrip))
		d.Add(0, &c, right(write-write/parts), false)
		return d
	}
	inTime, late := dated(write, time.Hour), dated(write*16/15, 16)
	if write*16/15 <= removal || !reflect.DeepEqual(inTime, late) {
		t.Fatalf("the judge can tell them apart:\n%v\n%v", inTime, late)
	}
	p, b := Present{Now: right(time.Minute), Offsets: map[Host]Offset{0: {}}}, Ballot{Hosts: []Host{0}, Votes: []Vote{{0, right(removal), 0}}}
	if held := (Held{Date: inTime, Borrowed: true}); p.Judge(held, b) == Before || p.After(held, b) {
		t.Error("it is not disputed")
	}
}
