package replacehosts

import (
	"slices"
	"testing"
	"time"

	"harborline/internal/identity"
)

func TestSteps(t *testing.T) {
	const hour = time.Hour
	var (
		well     = Host{}
		learner  = Host{Learner: true}
		filling  = Host{Learner: true, Condition: Filling}
		recruit  = []Step{{Action: Recruit}}
		downFor  = func(d time.Duration) Host { return Host{Condition: Silent, For: d} }
		firstHas = func(a Action) []Step { return []Step{{a, identity.DeviceID{1}}} }
	)
	for name, c := range map[string]struct {
		want  int
		hosts []Host
		steps []Step
	}{
		"all is well":                          {3, []Host{well, well, well}, nil},
		"one of three has just gone":           {3, []Host{downFor(time.Minute), well, well}, nil},
		"one of three stays down":              {3, []Host{downFor(hour), well, well}, recruit},
		"it went with many":                    {3, []Host{{Condition: Silent, For: hour, WithMany: true}, well, well}, nil},
		"it went with many a day ago":          {3, []Host{{Condition: Silent, For: 25 * hour, WithMany: true}, well, well}, recruit},
		"one of five stays down":               {5, []Host{downFor(hour), well, well, well, well}, nil},
		"a second of five has just gone":       {5, []Host{downFor(hour), downFor(0), well, well, well}, recruit},
		"one of five stays full":               {5, []Host{{Condition: Full, For: hour}, well, well, well, well}, recruit},
		"a named host is dead":                 {2, []Host{{Named: true, Condition: Silent, For: 99 * hour}, well, well}, nil},
		"the learner is being filled":          {3, []Host{filling, downFor(hour), well, well}, nil},
		"the learner is filled":                {3, []Host{learner, downFor(hour), well, well}, firstHas(Promote)},
		"the learner is never filled":          {3, []Host{{Learner: true, Condition: Filling, For: 25 * hour}, downFor(hour), well, well}, firstHas(Dismiss)},
		"the learner is not needed":            {3, []Host{learner, well, well, well}, firstHas(Dismiss)},
		"the dead host has been replaced":      {3, []Host{downFor(hour), well, well, well}, firstHas(Dismiss)},
		"a leaving host has no successor":      {3, []Host{{Leaving: true}, well, well}, recruit},
		"its successors have not caught up":    {3, []Host{{Leaving: true}, well, {Condition: Filling}, {Condition: Full}}, nil},
		"an expelled host waits for nobody":    {3, []Host{{Expelled: true}, well, well}, append(firstHas(Dismiss), recruit...)},
		"but leaves no host alone":             {2, []Host{{Expelled: true}, well}, recruit},
		"there are too many":                   {3, []Host{{Rank: 4}, {Rank: Unranked}, {Rank: 1}, well}, firstHas(Dismiss)},
		"a misplaced host has a better one":    {3, []Host{learner, {Rank: 7, Misplaced: true}, well, well}, firstHas(Promote)},
		"a misplaced host has a misplaced one": {3, []Host{{Learner: true, Rank: 8, Misplaced: true}, {Rank: 7, Misplaced: true}, well, well}, firstHas(Dismiss)},
	} {
		for i := range c.hosts {
			c.hosts[i].ID[0] = byte(i + 1)
		}
		if got := (Space{Want: c.want, Hosts: c.hosts}).Steps(DefaultWaits); !slices.Equal(got, c.steps) {
			t.Errorf("%s: %.2v, want %.2v", name, got, c.steps)
		}
	}
}

func TestBalancingWaitsForAGoodTimeAndForEveryHost(t *testing.T) {
	s := Space{Want: 3, Hosts: []Host{{Rank: 7, Misplaced: true}, {ID: identity.DeviceID{1}}, {ID: identity.DeviceID{2}}}}
	if steps := s.Steps(DefaultWaits); len(steps) > 0 {
		t.Errorf("on a busy uplink: %v", steps)
	}
	if s.MayBalance = true; !slices.Equal(s.Steps(DefaultWaits), []Step{{Action: Rebalance}}) {
		t.Error("an idle space does not move")
	}
	if s.Hosts[1].Condition = Silent; len(s.Steps(DefaultWaits)) > 0 {
		t.Error("a space with a host down moves")
	}
}

func TestAfterAWriteOffTheFewestCopiesGoFirst(t *testing.T) {
	gone := Host{Condition: Silent, WithMany: true, WrittenOff: true}
	three, four := Space{Want: 5, Hosts: []Host{gone, gone, {}, {}, {}}}, Space{Want: 5, Hosts: []Host{gone, {}, {}, {}, {}}}
	if steps := four.Steps(DefaultWaits); !slices.Equal(steps, []Step{{Action: Recruit}}) {
		t.Errorf("it waits: %v", steps)
	}
	threes, fours := slices.Repeat([]int{3}, maxFilling), slices.Repeat([]int{4}, maxFilling)
	if !four.yields(threes) || !three.yields(threes) || three.yields(fours) || four.yields(threes[1:]) {
		t.Error("the wrong space gives way")
	}
}

func TestALearnerThatIsDownHasNoLongerThanAHost(t *testing.T) {
	for _, down := range []bool{false, true} {
		s := Space{Want: 3, Hosts: []Host{{}, {}, {Learner: true, Condition: Silent, For: 10 * time.Second, Down: down}}}
		if steps := s.Steps(WaitsOf(5 * time.Second)); len(steps) > 0 != down {
			t.Errorf("it is down: %t, and the steps are %v", down, steps)
		}
	}
}
