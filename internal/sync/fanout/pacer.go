package fanout

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Pacer changes a plan by small steps. Many hosts share the same carriers, and each knows their loads
// only as of a moment ago. If each moved to its best plan at once, they would all chase the same spare uplinks.
type Pacer struct {
	// surplusSince is set while the best plan has needed fewer carriers than are in use.
	surplusSince time.Time
	// moveAt is when a reader may next be moved. It is drawn at random, or hosts would move in step.
	moveAt time.Time
	// capacity is what the host's uplink was taken to carry when it last took on a carrier.
	capacity float64
	// kept is how many readers the present plan left to the host.
	kept int
}

// Choose returns the plan that follows the present one. New readers are placed at once, and carriers are added at once
// if there are too few. Otherwise a reader is moved or a carrier swapped now and then, and a carrier is dropped after a while.
func (pc *Pacer) Choose(now time.Time, luck *rand.Rand, p Problem, present Plan) Plan {
	best, plan := p.Solve(), slices.Clone(present)
	used := plan.carriers()
	if len(used) <= best.Used() {
		pc.surplusSince = time.Time{}
	} else if pc.surplusSince.IsZero() {
		pc.surplusSince = now
	}
	var spare []int
	for _, i := range best.carriers() {
		if plan[i] == 0 {
			spare = append(spare, i)
		}
	}
	switch {
	case len(used) < best.Used() && (len(used) == 0 || float64(p.Wait(best)) < float64(p.Wait(plan))*(1-tolerance)):
		added := spare[:best.Used()-len(used)]
		plan, pc.capacity = p.deal(slices.Concat(used, added), plan, min(pc.kept, p.left(best), p.left(plan))), p.Own.Capacity
		for p.move(plan, added, 0) {
		}
	case len(used) > best.Used() && (p.Own.Capacity >= 2*pc.capacity || now.Sub(pc.surplusSince) >= ShrinkAfter):
		slices.SortStableFunc(used, p.byRank)
		for _, i := range used[best.Used():] {
			plan[i] = 0
		}
		plan = p.deal(used[:best.Used()], plan, 0)
	default:
		plan = p.deal(used, plan, min(pc.kept, p.left(plan)))
		if !now.Before(pc.moveAt) {
			pc.moveAt = now.Add(time.Duration(2 * luck.Float64() * float64(moveEvery)))
			if len(spare) == 0 || !p.swap(plan, spare[luck.IntN(len(spare))]) {
				p.move(plan, used, tolerance)
			}
		}
	}
	pc.kept = p.left(plan)
	return plan
}

// swap gives the readers of the worst carrier to one that has none, if that is clearly better.
func (p Problem) swap(plan Plan, spare int) bool {
	if plan.Used() == 0 {
		return false
	}
	worst := slices.MaxFunc(plan.carriers(), p.byRank)
	if p.rank(spare) >= p.rank(worst)*(1-tolerance) {
		return false
	}
	plan[spare], plan[worst] = plan[worst], 0
	return true
}

// move gives one reader of the busiest, be that the host or a carrier, to the least busy of some carriers.
// It reports whether that was better by a margin, and otherwise changes nothing.
func (p Problem) move(plan Plan, takers []int, margin float64) bool {
	taker, cost := p.leastBusy(takers, plan)
	if taker < 0 {
		return false
	}
	giver, worst := -1, time.Duration(0)
	if left := p.left(plan); left > 0 {
		worst = p.hostCost(left+plan.Used(), p.Carriers[taker].Hop)
	}
	for _, i := range plan.carriers() {
		if busy := p.Carriers[i].busyFor(p.Traffic, plan[i]); busy > worst {
			giver, worst = i, busy
		}
	}
	if float64(cost) >= float64(worst)*(1-margin) {
		return false
	}
	if plan[taker]++; giver >= 0 {
		plan[giver]--
	}
	return true
}
