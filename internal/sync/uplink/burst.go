package uplink

import (
	"slices"
	"sort"
	"time"
)

// burst is a run of writes with no pause. If the uplink cannot keep up with it, each echo
// comes later than the one before, whatever its path, and their spacing gives the capacity.
type burst struct {
	start time.Time
	// end is when its last write should have left the uplink.
	end   time.Time
	bytes int
	// probe is set if it goes faster than the capacity, to test that. held is set if the scheduler held something back.
	probe, held bool
	// spare counts the senders whose part of it could have waited.
	spare int
	// closely is set if it is marked from its start.
	closely bool
	// watched is set if it may be marked at all, beyond the marks that its paths need.
	watched bool
	points  []point
	judged  bool
	// The echoes so far show that proved bytes of it had left the uplink by leftAt.
	proved int
	leftAt time.Time
}

// point is a mark in a burst.
type point struct {
	path   *Path
	at     time.Time
	offset int
	// untried is set if its path had never carried so much at once, so that TCP's window may have held it up.
	untried bool
	// queue is by how much its echo was late, once that has come.
	queue  time.Duration
	echoed bool
}

func (b *burst) over(now time.Time) bool {
	return b == nil || now.Sub(b.end) > burstGap || now.Sub(b.start) >= burstLength && len(b.points) >= minMarks ||
		now.Sub(b.start) >= 10*burstLength && b.bytes >= 2*minMarks*minTurn // At a crawl, fewer bytes would never give a reading.
}

// unmarked counts the bytes since the last point.
func (b *burst) unmarked() int {
	if len(b.points) == 0 {
		return b.bytes
	}
	return b.bytes - b.points[len(b.points)-1].offset
}

// echo takes the answer to a mark, and returns so many bytes that are now known to have left in so long.
// Whatever else delays an echo, or mixes the writes, can only make that rate lower.
func (b *burst) echo(index int, queue time.Duration) (bytes int, took time.Duration) {
	p := &b.points[index]
	p.queue, p.echoed = queue, true
	if b.proved += p.offset; index > 0 {
		b.proved -= b.points[index-1].offset
	}
	if left := p.at.Add(queue); left.After(b.leftAt) {
		b.leftAt = left
	}
	return b.proved, b.leftAt.Sub(b.start)
}

// reading is what a burst says about the uplink.
type reading struct {
	start time.Time
	// So many bytes left the uplink in took.
	bytes int
	took  time.Duration
	// proved is the bytes a second at which all that has been echoed left.
	proved float64
	// Meanwhile the queue grew by growth, to queue.
	growth, queue time.Duration
	// jitter is by how much an echo's lateness usually differed from the one before.
	jitter time.Duration
	// disorder is by how much a mark usually seemed to leave after one that was written later. One queue for all makes none.
	disorder time.Duration
	probe    bool
	// held is set if more would have been sent but for the pace.
	held bool
	// shared is set if it is from so many paths that a queue on all of them is likely to be the uplink's.
	shared bool
	// untried is set if the queue may be TCP's, and not the router's.
	untried bool
	// warm is set if no path can still have been waiting for TCP's window to open.
	warm bool
}

// read compares the first quarter of the burst with the last. Of each it takes the echo that was
// least late, since a busy receiver or a slow path only ever adds delay.
func (b *burst) read() (r reading, ok bool) {
	points := b.points
	for b.held && len(points) > minMarks && points[0].at.Sub(b.start) < markEvery { // A provider's limit may have let these through.
		points = points[1:]
	}
	if len(points) < minMarks {
		return reading{}, false
	}
	from, to := points[0].offset, points[len(points)-1].offset
	early := points[:max(2, before(points, from+(to-from)/4))]
	late := points[min(len(points)-2, before(points, to-(to-from)/4)):]
	if 3*echoes(late) < 2*len(late) {
		return reading{}, false
	}
	first, last := leastLate(early), leastLate(late)
	if first == nil || last == nil {
		return reading{}, false
	}
	growth := last.queue - first.queue
	return reading{start: b.start, proved: float64(b.proved) / (b.leftAt.Sub(b.start) + spareQueue).Seconds(), untried: last.untried, bytes: last.offset - first.offset, took: last.at.Sub(first.at) + growth, growth: growth, queue: last.queue,
		jitter: jitter(points), disorder: disorder(points), probe: b.probe, held: b.held, shared: paths(b.points) >= minPaths && paths(late) >= 2 && (first.untried || !last.untried)}, true
}

// before counts the points that are below an offset.
func before(points []point, offset int) int {
	return sort.Search(len(points), func(i int) bool { return points[i].offset >= offset })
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

func jitter(points []point) time.Duration {
	points = slices.DeleteFunc(slices.Clone(points), func(p point) bool { return !p.echoed })
	steps := make([]time.Duration, len(points)-1)
	for i := range steps {
		steps[i] = (points[i+1].queue - points[i].queue).Abs()
	}
	slices.Sort(steps)
	return steps[len(steps)/2]
}

func disorder(points []point) time.Duration {
	var overtaken []time.Duration
	var first time.Time
	for _, p := range slices.Backward(points) {
		if !p.echoed {
			continue
		}
		left := p.at.Add(p.queue)
		if first.IsZero() || left.Before(first) {
			first = left
		}
		overtaken = append(overtaken, left.Sub(first))
	}
	slices.Sort(overtaken)
	return overtaken[len(overtaken)/2]
}

func leastLate(points []point) (best *point) {
	for i := range points {
		if p := &points[i]; p.echoed && (best == nil || p.queue < best.queue) {
			best = p
		}
	}
	return best
}

func seconds(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}
