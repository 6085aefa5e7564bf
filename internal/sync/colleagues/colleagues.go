// Package colleagues shapes the tree in which the devices of a busy space pass writes on while no host is in reach. It has no clock and does no I/O.
//
// All put a scope's holders in the same order. Each device takes one parent from among those before it, so there is no cycle, and a write
// crosses each link once. A device has as many children as its uplink can feed, and turns further ones away. See journal/overload.md.
package colleagues

import (
	"cmp"
	"math"
	"time"
)

const (
	// usualUplink, in bytes a second, stands in for one that has not been measured. A device gives busiest of it to the space.
	usualUplink = 10e6 / 8
	busiest     = 0.65
	// With fewer than leastChildren the tree would be a chain. mostChildren is as good as no limit.
	leastChildren = 2
	mostChildren  = 1 << 16
	// The limit is worked out every reviewEvery while writes come, from those of about the last span. One counts for largestWrite at most.
	reviewEvery  = 500 * time.Millisecond
	span         = 2 * time.Second
	largestWrite = 64 << 10
	// riseAfter is how long there must have been room for twice the children. Fewer writes come through a tree that is overfull, too.
	riseAfter = 20 * time.Second
	// slack is how many places for children there are for each that is needed. Some parents are offline, and some cannot be called.
	slack = 1.5
	// maxCandidates is how many parents a device tries. They lie one part in stride of its own place apart.
	maxCandidates = 12
	stride        = 24
)

// Limit is how many children a device can feed. The zero value has seen no writes.
type Limit struct {
	// bytes fades with time, and was last added to at.
	bytes float64
	at    time.Time
	// tightAt is the last review that found no room for twice the children.
	reviewedAt, tightAt time.Time
	children            int
}

// Children returns the limit.
func (l *Limit) Children() int { return cmp.Or(l.children, mostChildren) }

// Add counts a live write, and reports whether the limit has changed. It falls at once, and rises only once it could long have doubled.
// capacity returns that of the uplink, or zero if it is not known.
func (l *Limit) Add(now time.Time, bytes int, capacity func() float64) (changed bool) {
	l.bytes, l.at = l.bytes*math.Exp(-now.Sub(l.at).Abs().Seconds()/span.Seconds())+float64(min(bytes, largestWrite)), now
	if now.Sub(l.reviewedAt) < reviewEvery {
		return false
	}
	l.reviewedAt = now
	was := l.Children()
	fits := int(min(max(busiest*cmp.Or(capacity(), usualUplink)*span.Seconds()/l.bytes, leastChildren), mostChildren))
	if fits < was || fits >= 2*was && now.Sub(l.tightAt) >= riseAfter {
		l.children = fits
	}
	if fits < 2*l.Children() {
		l.tightAt = now
	}
	return l.Children() != was
}

// Parents returns the places of the devices that the one at some place should try, best first. Places count from zero.
// The first is its parent if everyone is online. The next lie lower in the tree, where there is more room, and the last higher.
func Parents(place, children int) (places []int) {
	if place == 0 {
		return nil
	}
	first, step := int(slack*float64(place-1))/children, max(1, place/stride)
	for at := first; at < place && len(places) < maxCandidates; at += step {
		places = append(places, at)
	}
	for at := first - 1; at >= 0 && len(places) < maxCandidates; at-- {
		places = append(places, at)
	}
	return places
}
