package tree

import (
	"cmp"
	"math"
	"slices"
)

// Shape says how many readers each of a problem's carriers has. The host serves the others itself.
type Shape []int

func (p Problem) bare() Shape { return make(Shape, len(p.Carriers)) }

func (s Shape) carried() (readers int) {
	for _, share := range s {
		readers += share
	}
	return readers
}

// used lists the carriers that have readers.
func (s Shape) used() (carriers []int) {
	for i, share := range s {
		if share > 0 {
			carriers = append(carriers, i)
		}
	}
	return carriers
}

// relays counts those among some carriers. Each costs the host a copy.
func (p Problem) relays(carriers []int) (count int) {
	for _, i := range carriers {
		if !p.Carriers[i].Host {
			count++
		}
	}
	return count
}

// cost returns how many seconds after the host has a write its last copy leaves, and the share of the fullest uplink that is taken.
func (p Problem) cost(s Shape) (wait, use float64) {
	used := s.used()
	relays := p.relays(used)
	own := relays + p.Readers - s.carried()
	wait, use = p.Own.seconds(p.Traffic, own), p.Own.use(p.Traffic, own)
	first := Load{Capacity: p.Own.Capacity, Copies: p.Own.Copies} // The carriers' copies pass those for other spaces' readers.
	for _, i := range used {
		wait = max(wait, feedShare*first.seconds(p.Traffic, relays)+p.Carriers[i].passOn(p.Traffic, s[i]))
		use = max(use, p.Carriers[i].use(p.Traffic, s[i]))
	}
	return wait, use
}

func (c Carrier) passOn(t Traffic, copies int) float64 {
	return (c.Hop + hopCost).Seconds() + c.seconds(t, copies)
}

// best returns the quickest shape that uses only the carriers which have reached a stage.
// It is no larger than it needs to be, since each carrier costs connections, and sees the space's records.
func (p Problem) best(least Stage) Shape {
	best, order := p.bare(), p.ranked(least)
	wait, _ := p.cost(best)
	for count := 1; wait > quickEnough.Seconds() && count <= len(order) && count*count <= 4*p.Readers; count++ {
		s := p.fill(p.bare(), order[:count], 0)
		if shorter, _ := p.cost(s); shorter < wait*(1-leastGain) {
			best, wait = s, shorter
		}
	}
	if !p.beats(best, p.bare(), tolerance) {
		return p.bare()
	}
	return best
}

// beats reports whether a shape saves some share of another's wait, or relieves an uplink that is full.
func (p Problem) beats(s, other Shape, gain float64) bool {
	wait, use := p.cost(s)
	otherWait, otherUse := p.cost(other)
	if max(use, otherUse) > full && math.Abs(use-otherUse) > newsShare*max(use, otherUse) {
		return use < otherUse
	}
	return wait < otherWait*(1-gain)
}

// ranked lists the carriers that have reached a stage, the best for a usual share of the readers first.
func (p Problem) ranked(least Stage) (order []int) {
	rank := make([]float64, len(p.Carriers))
	for i, c := range p.Carriers {
		readiness := float64(c.Stage)
		if c.Host || c.Readers > 0 { // It gets every write anyway.
			readiness = float64(Ready + 1)
		}
		if rank[i] = c.passOn(p.Traffic, int(math.Sqrt(float64(p.Readers)))) * (1 - readinessGain*readiness); c.Stage >= least && (!c.Doubted || c.Readers > 0) {
			order = append(order, i)
		}
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(rank[a], rank[b]) })
	return order
}

// fill deals out the readers that have no place in a shape, nor among those that the host keeps.
// Each goes to the one of some carriers that would reach it first, or to the host.
func (p Problem) fill(s Shape, carriers []int, kept int) Shape {
	relays := p.relays(carriers)
	for range p.Readers - s.carried() - kept {
		own := p.Own.seconds(p.Traffic, relays+kept+1)
		taker, soonest := -1, HostWeight*own
		for _, i := range carriers {
			if at := p.Carriers[i].seconds(p.Traffic, s[i]+1); at < soonest && (!p.Carriers[i].Doubted || s[i] < p.Carriers[i].Readers) {
				taker, soonest = i, at
			}
		}
		if taker < 0 || own <= min(quickEnough.Seconds(), soonest+p.Carriers[taker].Hop.Seconds()) {
			kept++
		} else {
			s[taker]++
		}
	}
	return s
}
