package tree

import (
	"cmp"
	"math"
	"slices"
)

// Load is a peer's uplink, and what everything but one host's tree takes of it.
type Load struct {
	// Capacity is in bytes a second, or zero if it is not known. Taken is how much of that other spaces use.
	Capacity, Taken float64
	// Copies counts those of each of the space's writes that it sends for other hosts, or as a host itself.
	Copies int
	// StandingBy counts the copies that it is ready to send in other spaces, which are quiet.
	StandingBy int
}

// seconds returns how long the peer takes over some more copies of each write.
func (l Load) seconds(t Traffic, copies int) float64 {
	return (float64(l.Copies+copies)*t.clump() + otherSpacesWeight*l.Taken*clumpSpan.Seconds()) / l.Capacity
}

// use returns the share of the uplink that is taken, with some more copies.
func (l Load) use(t Traffic, copies int) float64 {
	return (float64(l.Copies+copies)*t.Rate + l.Taken) / l.Capacity
}

// Flooded reports whether some copies of each write are so much more than the uplink can carry that chance does not explain it.
func (l Load) Flooded(t Traffic, copies int) bool { return float64(copies)*t.Rate > flood*l.Capacity }

// WithReserve returns the load that a peer reports which hosts a crowd of its own. When a relay or another host fails, those readers fall back on it.
func (l Load) WithReserve() Load {
	l.Taken += reserve * cmp.Or(l.Capacity, narrowBelow)
	return l
}

// Deters reports whether a load is enough to keep readers away, so that its end would be news.
func (l Load) Deters(t Traffic) bool {
	return l.Taken+float64(l.Copies)*t.Rate > newsShare*max(l.Capacity, broadAbove)
}

// Differs reports whether a host that has been told another load should hear of this one.
func (l Load) Differs(told Load) bool {
	return differ(l.Capacity, told.Capacity) || differ(float64(l.Copies), float64(told.Copies)) || differ(float64(l.StandingBy), float64(told.StandingBy)) ||
		math.Abs(l.Taken-told.Taken) > newsShare*max(l.Capacity, broadAbove)
}

func differ(a, b float64) bool { return a > b*noticeable || b > a*noticeable }

// believed returns the carriers with the loads to count on. One that has not found its limit, or has not answered, counts as a usual one.
// Every host would chase one that overrates its uplink, so a claim to be faster than most is discounted. A quiet space ignores it, since nothing would test it in time.
// Quiet spaces often wake together, so each keeps away from the carriers that stand by for more readers than the others do.
func (p Problem) believed() []Carrier {
	list := slices.Clone(p.Carriers)
	capacities, heard, least := []float64{p.Own.Capacity}, 0, math.MaxInt
	var sum Load
	for _, c := range list {
		if c.Capacity > 0 {
			capacities = append(capacities, c.Capacity)
		}
		if c.Stage == Ready && !c.Host {
			heard, least = heard+1, min(least, c.StandingBy)
			sum.Taken, sum.Copies, sum.StandingBy = sum.Taken+c.Taken, sum.Copies+c.Copies, sum.StandingBy+c.StandingBy
		}
	}
	slices.Sort(capacities)
	usual := min(max(p.Own.Capacity, capacities[len(capacities)/2]), mostCredit*max(p.Own.Capacity, broadAbove))
	for i := range list {
		c := &list[i]
		if c.Stage != Ready && heard > 0 {
			c.Load = Load{Taken: sum.Taken / float64(heard), Copies: sum.Copies / heard, StandingBy: sum.StandingBy / heard}
			if c.Taken+float64(c.Copies)*p.Rate > hopedUse*usual { // Otherwise a host that knows only full relays would never call another.
				c.Taken, c.Copies = hopedUse*usual, 0
			}
		}
		c.Capacity = min(cmp.Or(c.Capacity, usual), max(usual, c.Capacity/overrating), mostCredit*usual)
		if p.Rate == 0 {
			c.Capacity = min(c.Capacity, usual)
			c.Copies += max(0, c.StandingBy-least)
		}
	}
	return list
}
