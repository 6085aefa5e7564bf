package uplink

import (
	"cmp"
	"slices"
	"time"
)

// burst is a run of writes with no pause. If the uplink cannot keep up with it, each echo
// comes later than the one before, whatever its path, and their spacing gives the capacity.
type burst struct {
	start time.Time
	// end is when its last write should have left the uplink.
	end   time.Time
	bytes int
	// paced is set if the scheduler held something back during it.
	paced           bool
	watched, judged bool
	points          []point
}

// point is a mark in a burst.
type point struct {
	path   *Path
	at     time.Time
	offset int
	// pressed is set if its path was sending as much as it could.
	pressed bool
	// queue is by how much its echo was late, once that has come.
	queue  time.Duration
	echoed bool
}

func (b *burst) over(now time.Time) bool {
	return b == nil || now.Sub(b.end) > burstGap || now.Sub(b.start) >= burstLength && len(b.points) >= minMarks ||
		now.Sub(b.start) >= 10*burstLength && b.bytes >= 2*minMarks*markEvery // At a crawl, fewer bytes would never give a reading.
}

// reading is what a burst says about the uplink.
type reading struct {
	// So many bytes left the uplink in took.
	bytes int
	took  time.Duration
	// Meanwhile the queue grew by growth, to queue.
	growth, queue time.Duration
	// overall is the rate from the burst's start to the best of its late echoes. Unlike the
	// growth, it means something even if TCP has mixed the writes of many paths.
	overall float64
	// pressed is set if the paths would have sent more.
	pressed bool
}

// overrun reports whether the queue grew so fast that the pace must have been well above the capacity.
func (r reading) overrun() bool { return r.growth >= max(minGrowth, r.took/4) }

// read compares the first third of the burst with the last. Of each it takes the echo that was
// least late, since a busy receiver or a slow path only ever adds delay.
func (b *burst) read() (r reading, ok bool) {
	third := (len(b.points) + 1) / 3
	early, late := b.points[:third], b.points[len(b.points)-third:]
	if len(b.points) < minMarks || 3*echoes(late) < 2*third || paths(b.points) < minPaths || paths(late) < 2 {
		return reading{}, false
	}
	first, last := leastLate(early), leastLate(late)
	if first == nil || last == nil {
		return reading{}, false
	}
	growth := last.queue - first.queue
	return reading{bytes: last.offset - first.offset, took: last.at.Sub(first.at) + growth, growth: growth, queue: last.queue,
		overall: float64(last.offset) / (last.at.Sub(b.start) + max(last.queue, minGrowth)).Seconds(),
		pressed: first.pressed && last.pressed}, true
}

// paths counts the paths that have echoed.
func paths(points []point) int {
	seen := map[*Path]bool{}
	for _, p := range points {
		if p.echoed {
			seen[p.path] = true
		}
	}
	return len(seen)
}

func echoes(points []point) (count int) {
	for _, p := range points {
		if p.echoed {
			count++
		}
	}
	return count
}

func leastLate(points []point) (best *point) {
	for i := range points {
		if p := &points[i]; p.echoed && (best == nil || p.queue < best.queue) {
			best = p
		}
	}
	return best
}

// gauge turns readings into a capacity. The zero value has never found the uplink full.
type gauge struct {
	// recent are the last few rates, in bytes a second, oldest first.
	recent   []float64
	capacity float64
	raise    float64
	// trusted is a capacity that the pace returns to. Echoes also cross queues that are not this peer's,
	// and yielding to those a little at a time would end at nothing.
	trusted float64
	// found is the pace when the uplink was last seen to be full, at foundAt.
	found   float64
	foundAt time.Time
	// doubted is set while a low capacity is being tried afresh.
	doubted bool
}

// doubt follows a pause. A crowd of busy receivers looks like a slow uplink, and
// the writes after they have gone should not wait long for the pace to climb back.
func (g *gauge) doubt(now time.Time) {
	g.doubted = g.doubted || g.capacity > 0 && g.capacity < lowRate && now.Sub(g.foundAt) >= doubtAfter
}

// restart forgets the earlier readings, so that a new capacity counts at once.
func (g *gauge) restart(capacity float64) { g.capacity, g.recent, g.raise = capacity, nil, firstRaise }

// pace is the bytes a second to send at.
func (g *gauge) pace() float64 {
	if g.capacity == 0 {
		return unlimited
	}
	return g.capacity
}

// lowest is the lowest of the recent rates.
func (g *gauge) lowest() float64 {
	if g.recent == nil {
		return unlimited
	}
	return slices.Min(g.recent)
}

// take learns from a reading, and reports whether it showed a full uplink.
func (g *gauge) take(r reading, paced bool) (full bool) {
	pace := g.pace()
	rate := float64(r.bytes) / max(r.took, time.Microsecond).Seconds()
	standing := r.queue >= 2*routerQueue
	if paced && !standing && r.growth <= 0 && g.trusted > 0 {
		g.trusted = max(g.trusted, trustedShare*pace)
	}
	switch {
	case g.capacity == 0 && standing && r.bytes >= firstEvidence && r.overall < fastRate:
		// Only a paced burst leaves in the order in which it was written, so a first pace comes quickly, and errs high.
		g.restart(max(r.overall, 2*usualRate))
		g.add(min(rate, g.capacity))
		return true
	case standing && !paced && r.took < shortestReading:
	case g.doubted && (standing || r.growth >= minGrowth):
		g.doubted = false
		g.restart(min(max(rate, g.found), pace))
		return true
	case g.doubted && paced:
		g.restart(min(max(2*rate, pace), 2*pace, usualRate))
		g.doubted = g.capacity < usualRate
	case r.overrun(), r.pressed && !paced && standing && r.took >= burstLength/4 && (pace > fastRate || g.untested()):
		g.raise = firstRaise
		g.add(min(rate, pace))
		g.retrust(r)
		return true
	case pace < trustedShare*g.trusted: // Unless it is overrun again, the fall was someone else's queue.
		g.add(min(2*pace, g.trusted))
	case r.growth >= minGrowth, paced && r.growth > r.took/32:
		g.raise = firstRaise
		g.add(min(max(rate, trustedShare*cmp.Or(g.trusted, pace)), pace))
		return true
	case paced && standing:
		g.raise = firstRaise
		g.add(min(max(rate, pace*(1+firstRaise/3)), 2*pace))
	case paced:
		g.add(min(max(rate, pace*(1+g.raise)), 2*pace))
		g.raise = min(max(2*g.raise, firstRaise), g.mostRaise())
	case seconds(r.bytes, g.lowest()) >= r.took+2*minGrowth:
		g.add(pace) // At the lowest of the recent rates, a queue would have grown.
	}
	return false
}

// mostRaise bounds a step up. Past a capacity that has been found, a large one would overflow the router.
func (g *gauge) mostRaise() float64 {
	if trustedShare*g.pace() < g.found {
		return carefulRaise
	}
	return 1
}

// retrust follows an overrun. The trusted capacity moves to the pace once several in a row have
// agreed on a rate, as they do for a real bottleneck whatever the pace.
func (g *gauge) retrust(r reading) {
	pace := g.pace()
	agrees := func(rate float64) bool { return rate >= trustedShare*pace && trustedShare*rate <= pace }
	agreeing := 0
	for _, rate := range g.recent {
		if agrees(rate) {
			agreeing++
		}
	}
	if agrees(g.recent[readings-1]) && (g.untested() || agreeing > readings/2 && r.growth >= r.took/2) {
		g.trusted = g.capacity
	}
}

// untested reports whether no limit that matters has been confirmed yet.
func (g *gauge) untested() bool { return g.trusted == 0 || g.trusted > fastRate }

func (g *gauge) add(rate float64) {
	pace := g.pace()
	if g.recent == nil {
		g.recent = slices.Repeat([]float64{pace}, readings)
	}
	g.recent = append(g.recent[1:], max(rate, minCapacity))
	sorted := slices.Sorted(slices.Values(g.recent))
	capacity := sorted[readings/2]
	if capacity < pace/2 { // A process that is starved for a moment looks the same, so a steep fall takes more evidence.
		capacity = min(sorted[readings-2], pace)
	}
	if g.capacity = capacity; capacity >= unlimited {
		g.capacity = 0
	}
}

func seconds(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}
