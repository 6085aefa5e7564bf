package clocks

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline/internal/identity"
)

// Device 0 removes, device 1 is the witness, and all four meet at random. A crash takes what a stopwatch has counted since it last stored a moment.
func TestNoChainPutsALaterMomentFirst(t *testing.T) {
	const devices, steps = 4, 16
	random, direct, chained := rand.New(rand.NewPCG(3, 4)), 0, 0
	name := func(device int) identity.DeviceID { return identity.DeviceID{byte(device)} }
	for range 20_000 {
		var (
			machines   [devices]machine
			stored     [devices]Stopwatch
			diaries    [devices]Diary
			held, made Moment
		)
		for i := range machines {
			machines[i].rate = 0.97 + 0.06*float64(random.IntN(2))
		}
		heldAt, madeAt := random.IntN(steps), random.IntN(steps)
		for step := range steps + 1 {
			d := time.Second << random.IntN(12)
			for i := range machines {
				if random.IntN(24) == 0 {
					machines[i].Stopwatch, machines[i].sample.Boot = stored[i], random.Uint64()
				}
				diaries[i].Now = machines[i].pass(d, random)
			}
			if step == heldAt {
				held, stored[1] = diaries[1].Now, machines[1].Stopwatch
			}
			if step == madeAt {
				made, stored[0] = diaries[0].Now, machines[0].Stopwatch
			}
			if from, to := random.IntN(devices), random.IntN(devices); from != to {
				diaries[to].Met, stored[to] = append(diaries[to].Met, Meeting{name(from), diaries[from].Now, diaries[to].Now}), machines[to].Stopwatch
			}
		}
		told := Meeting{name(1), diaries[1].Now, diaries[0].Now}
		others := map[identity.DeviceID]Diary{name(1): diaries[1], name(2): diaries[2], name(3): diaries[3]}
		switch shown := ChainsTo(made, diaries[0], others).ShowEarlier(held, told); {
		case shown && heldAt >= madeAt:
			t.Fatalf("%v is put before %v by %v", held, made, diaries)
		case ChainsTo(made, diaries[0], nil).ShowEarlier(held, told):
			direct++
		case shown:
			chained++
		}
	}
	if t.Logf("%d were shown directly, and %d by a chain", direct, chained); chained < 200 {
		t.Error("that is too few")
	}
}

func TestMeetingsAroundAnAbsenceOutlastTheRoutineOnes(t *testing.T) {
	var met []Meeting
	at := func(hour int) Meeting { return Meeting{Came: Moment{Counted: time.Duration(hour) * time.Hour}} }
	for hour := range 400 {
		if hour > 200 && hour < 300 {
			continue
		}
		met = append(met, at(hour))
		if i := LeastTelling(met, func(i int) bool { return met[i] == at(7) }); i >= 0 {
			met = slices.Delete(met, i, i+1)
		}
	}
	for _, hour := range []int{0, 7, 200, 300, 399} {
		if !slices.Contains(met, at(hour)) {
			t.Errorf("that of hour %d is forgotten", hour)
		}
	}
	if len(met) != meetingsKept+3 {
		t.Errorf("%d are kept", len(met))
	}
}
