// Package fanout decides how a host shares a space's readers out among other peers' uplinks.
// It is pure: it has no clock and does no I/O.
//
// A peer sends the copies of a write one after another, so its last reader waits for all of them.
// A carrier, which is a relay or another host, takes one copy and sends it to some of the readers.
// That costs them a hop, and saves everyone most of the queue.
package fanout

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Traffic is a space's live writes.
type Traffic struct {
	// Size is the bytes of a usual write, and Rate the bytes a second that one reader gets.
	Size, Rate float64
}

// Uplink is what a peer can send, in bytes a second.
type Uplink struct {
	Capacity float64
	// Free is what the live writes of other spaces leave of it.
	Free float64
}

// WithCapacity returns an uplink that carries as much, and has another capacity.
func (u Uplink) WithCapacity(capacity float64) Uplink {
	return Uplink{Capacity: capacity, Free: u.Free + capacity - u.Capacity}
}

// time returns how long the first few copies of a write take, on an uplink that sends so many of each.
// The fuller the uplink, the more other writes they have to share it with.
func (u Uplink) time(t Traffic, first, copies int) time.Duration {
	spare := u.Free - float64(copies)*t.Rate
	if knee := u.Capacity * tight; spare < knee && knee > 0 { // It never reaches zero, so that the less overloaded still wins.
		spare = knee * math.Exp(spare/knee-1)
	}
	return time.Duration(min(float64(first)*t.Size/max(spare, 1), forever.Seconds()) * float64(time.Second))
}

// Slow reports whether an uplink would take too long even to hand a write on.
func Slow(capacity float64) bool { return capacity > 0 && capacity < narrowBelow }

// Unmeasured returns the capacity to plan with for an uplink that has never been found full, from the most that it has been seen to carry.
// That may be little only because little was offered, which is no reason to take it for narrow.
func Unmeasured(seen float64) float64 {
	if seen == 0 {
		return 0
	}
	return max(seen, narrowBelow)
}

// Width decides whether a host is narrow: too slow to be a primary, where there is a choice.
// That moves all its devices, and a congested uplink reads as a slow one. So for an
// uplink that has been measured as fast, it takes long evidence.
type Width struct {
	narrow, wasFast bool
	// slowSince is set while every reading has been slow.
	slowSince time.Time
}

// Read takes the latest capacity.
func (w *Width) Read(now time.Time, capacity float64) {
	if !Slow(capacity) {
		w.slowSince, w.wasFast = time.Time{}, w.wasFast || capacity > 0
		w.narrow = w.narrow && capacity > 0 && capacity < broadAbove
		return
	}
	w.slowSince = cmp.Or(w.slowSince, now)
	w.narrow = w.narrow || !w.wasFast || now.Sub(w.slowSince) >= NarrowAfter
}

// Narrow returns the verdict.
func (w *Width) Narrow() bool { return w.narrow }

// Credit returns the capacity to count on in a carrier that claims one. It may not have found
// its limit yet, and it may be wrong or lying, so it is not believed to be far faster than the host.
func Credit(claimed, own float64) float64 {
	return min(cmp.Or(claimed, own), mostCredit*max(own, broadAbove))
}

// Carrier is a peer that could pass writes on.
type Carrier struct {
	Uplink
	// Busy counts the copies of each write that it sends for others.
	Busy int
	// StandingBy counts the readers in other spaces, which are quiet, that it is ready to send to.
	StandingBy int
	// Hop is how long a byte takes to reach it.
	Hop       time.Duration
	Readiness Readiness
}

// Readiness is how little it would cost to use a carrier.
type Readiness int

// The degrees of readiness. Each makes up for being a little slower.
const (
	// Uncalled would have to be shown the space's records.
	Uncalled Readiness = iota
	Called
	// Fed gets every write anyway: it is in use, or is a host.
	Fed
)

// Problem is one host's part of one space.
type Problem struct {
	Traffic
	Own     Uplink
	Readers int
	// Carriers that are equally quick are in order of preference.
	Carriers []Carrier
}

// Plan says how many readers each of a problem's carriers takes. The host serves the rest itself.
type Plan []int

// Used counts the carriers that have readers.
func (p Plan) Used() (n int) {
	for _, share := range p {
		n += min(share, 1)
	}
	return n
}

// Wait returns how long after the host has a write its last copy leaves for a reader.
func (p Problem) Wait(plan Plan) time.Duration {
	copies := p.left(plan) + plan.Used()
	last, place := p.Own.time(p.Traffic, copies, copies), 0
	for i, share := range plan {
		if share > 0 {
			place++
			last = max(last, p.Own.time(p.Traffic, place, copies)+p.Carriers[i].wait(p.Traffic, share))
		}
	}
	return last
}

func (c Carrier) wait(t Traffic, readers int) time.Duration {
	return c.Hop + hopCost + c.busyFor(t, readers)
}

func (c Carrier) busyFor(t Traffic, readers int) time.Duration {
	return c.time(t, c.Busy+readers, c.Busy+readers)
}

// Crowded reports whether the host would be too slow by itself.
func (p Problem) Crowded() bool { return p.Wait(nil) > quickEnough }

// Expecting gives a quiet space a write to plan for, if its audience is so large that the next one would be late.
func (p Problem) Expecting() Problem {
	expected := p
	if expected.Size = urgentWrite; p.Traffic == (Traffic{}) && p.Own.Capacity > 0 && expected.Wait(nil) > standByAbove {
		return expected
	}
	return p
}

// With returns the problem with its carriers. Every host would chase one that overrates its uplink, so a claim to be faster than
// most is discounted. A quiet space ignores it, since nothing would test it in time. Quiet spaces also often wake together,
// so each keeps away from the carriers that stand by for more readers than the others do.
func (p Problem) With(carriers []Carrier) Problem {
	if p.Carriers = slices.Clone(carriers); len(carriers) == 0 {
		return p
	}
	least := slices.MinFunc(carriers, func(a, b Carrier) int { return a.StandingBy - b.StandingBy }).StandingBy
	usual := slices.SortedFunc(slices.Values(carriers), func(a, b Carrier) int { return cmp.Compare(a.Capacity, b.Capacity) })[len(carriers)/2].Capacity
	for i, c := range carriers {
		most := max(usual, c.Capacity/overrating)
		if p.Rate == 0 {
			most, p.Carriers[i].Busy = usual, c.Busy+c.StandingBy-least
		}
		p.Carriers[i].Uplink = c.WithCapacity(min(c.Capacity, most))
	}
	return p
}

// Solve takes on carriers, those with most to spare first, until the wait is short enough
// or one more would not help. Each costs connections, and sees the space's records.
func (p Problem) Solve() Plan {
	order := make([]int, len(p.Carriers))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, p.byRank)
	best := make(Plan, len(p.Carriers))
	for wait := p.Wait(best); wait > quickEnough && best.Used() < min(len(order), MaxCarriers); {
		plan := p.deal(order[:best.Used()+1], make(Plan, len(order)), 0)
		shorter := p.Wait(plan)
		if plan.Used() <= best.Used() || float64(shorter) > float64(wait)*(1-leastGain) {
			break
		}
		best, wait = plan, shorter
	}
	return best
}

// rank is the lower, the better a carrier would be for a usual share of the readers.
func (p Problem) rank(carrier int) float64 {
	c := p.Carriers[carrier]
	return float64(c.wait(p.Traffic, int(math.Sqrt(float64(p.Readers))))) * (1 - readinessGain*float64(c.Readiness))
}

func (p Problem) byRank(a, b int) int { return cmp.Compare(p.rank(a), p.rank(b)) }

// deal adds to a plan the readers that it leaves to the host, but for some that the host keeps.
// Each goes to the least busy of some carriers, or to the host if that is better.
func (p Problem) deal(carriers []int, plan Plan, kept int) Plan {
	copies := len(carriers) + kept
	for range p.left(plan) - kept {
		if taker, cost := p.leastBusy(carriers, plan); taker < 0 || p.hostCost(copies+1, p.Carriers[taker].Hop) <= cost {
			copies++
		} else {
			plan[taker]++
		}
	}
	return plan
}

// leastBusy returns the carrier that would be quickest over its copies with one more reader, and how quick. With none it returns -1.
func (p Problem) leastBusy(carriers []int, plan Plan) (taker int, cost time.Duration) {
	taker = -1
	for _, i := range carriers {
		if busy := p.Carriers[i].busyFor(p.Traffic, plan[i]+1); taker < 0 || busy < cost {
			taker, cost = i, busy
		}
	}
	return taker, cost
}

// hostCost is what the host's time over so many copies counts for, against a carrier's. While it is quick,
// it saves a hop. Past that it counts for more, since receipts, keys and catch-up all need its uplink too.
func (p Problem) hostCost(copies int, hop time.Duration) time.Duration {
	own := p.Own.time(p.Traffic, copies, copies)
	if own <= quickEnough {
		return own - hop - hopCost
	}
	return time.Duration(HostWeight * float64(own))
}

// left counts the readers that a plan leaves to the host.
func (p Problem) left(plan Plan) int {
	left := p.Readers
	for _, share := range plan {
		left -= share
	}
	return left
}

// carriers lists those that have readers.
func (p Plan) carriers() (used []int) {
	for i, share := range p {
		if share > 0 {
			used = append(used, i)
		}
	}
	return used
}
