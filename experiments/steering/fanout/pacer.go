package fanout

import (
	"math/rand/v2"
	"slices"
	"time"
)

// Pacer changes a plan by small steps. Many hosts share the same carriers, and each knows their loads
// only as of a moment ago. If each moved to its best plan at once, they would all chase the same spare uplinks.
type Pacer struct {
	// surplusSince is set while the plan has had a surplus of carriers.
	surplusSince time.Time
	// capacity is what the host's uplink was taken to carry when it last took on a carrier.
	capacity float64
	// kept is how many readers the present plan left to the host.
	kept int
}

// Choose returns the plan that follows the present one. New readers are placed at once, on new carriers if they are many.
// Otherwise a few readers are moved at a time, and a carrier that is not needed is dropped after a while.
func (pc *Pacer) Choose(now time.Time, luck *rand.Rand, p Problem, present Plan) Plan {
	best, plan := p.Solve(), slices.Clone(present)
	used := plan.carriers()
	if !p.hasSurplus(plan, best) {
		pc.surplusSince = time.Time{}
	} else if pc.surplusSince.IsZero() {
		pc.surplusSince = now
	}
	spare := slices.DeleteFunc(best.carriers(), func(i int) bool { return plan[i] > 0 })
	luck.Shuffle(len(spare), func(a, b int) { spare[a], spare[b] = spare[b], spare[a] })
	kept := min(pc.kept, p.left(plan))
	switch {
	case len(used) < best.Used() && (len(used) == 0 || p.left(plan)-p.left(best) > p.Readers/best.Used()):
		plan, pc.capacity = p.deal(slices.Concat(used, spare[:best.Used()-len(used)]), plan, min(kept, p.left(best))), p.Own.Capacity
	case len(used) > best.Used() && (p.Own.Capacity >= 2*pc.capacity || !pc.surplusSince.IsZero() && now.Sub(pc.surplusSince) >= ShrinkAfter):
		slices.SortStableFunc(used, p.byRank)
		for _, i := range used[best.Used():] {
			plan[i] = 0
		}
		plan = p.deal(used[:best.Used()], plan, 0)
	default:
		plan = p.deal(used, plan, kept)
		takers := slices.Concat(used, p.worthStarting(spare, plan, best))
		for range 1 + luck.IntN(1+p.Readers/stepParts) { // By chance, or hosts would move in step.
			p.move(plan, takers)
			takers = slices.DeleteFunc(takers, func(i int) bool { return plan[i] >= present[i]+gainPerStep })
		}
		if plan.Used() > len(used) {
			pc.capacity = p.Own.Capacity
		}
	}
	pc.kept = p.left(plan)
	return plan
}

// hasSurplus reports whether a plan would do as well with fewer carriers. The best plan's number wavers with other hosts' loads,
// and dropping a carrier moves all its readers at once, which sets those hosts moving theirs.
func (p Problem) hasSurplus(plan, best Plan) bool {
	extra, wait := plan.Used()-best.Used(), p.Wait(best)
	return extra > 0 && (wait <= quickEnough || best.Used() == 0) || extra > 1 && wait <= p.Wait(plan)
}

// worthStarting picks the spare carriers that a step may give readers to. A plan may have one more than the best, while it leaves a busy one.
func (p Problem) worthStarting(spare []int, plan, best Plan) []int {
	if plan.Used() == 0 {
		return nil
	}
	if plan.Used() >= best.Used() || float64(p.Wait(best)) >= float64(p.Wait(plan))*(1-tolerance/2) {
		worst := p.rank(slices.MaxFunc(plan.carriers(), p.byRank))
		spare = slices.DeleteFunc(spare, func(i int) bool { return p.rank(i) >= worst*(1-tolerance) })
	}
	return spare[:min(len(spare), newPerStep, max(0, best.Used()+1-plan.Used()))]
}

// move gives one reader of the busiest, be that the host or a carrier, to the least busy of some carriers, if that is clearly better.
func (p Problem) move(plan Plan, takers []int) {
	taker, cost := p.leastBusy(takers, plan)
	if taker < 0 {
		return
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
	if float64(cost) >= float64(worst)*(1-tolerance) {
		return
	}
	if plan[taker]++; giver >= 0 {
		plan[giver]--
	}
}
