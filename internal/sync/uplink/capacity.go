package uplink

import "time"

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
	// The echoes so far show that proved bytes of it had left the uplink by leftAt.
	proved int
	leftAt time.Time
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
	return b.proved, b.leftAt.Sub(b.start) + routerQueue
}

// reading is what a burst says about the uplink.
type reading struct {
	start time.Time
	// So many bytes left the uplink in took.
	bytes int
	took  time.Duration
	// Meanwhile the queue grew by growth, to queue.
	growth, queue time.Duration
	// paced is set if the scheduler would have sent more, and pressed if the paths would.
	paced, pressed bool
	// shared is set if it is from so many paths that a queue on all of them is likely to be the uplink's.
	shared bool
}

// read compares the first third of the burst with the last. Of each it takes the echo that was
// least late, since a busy receiver or a slow path only ever adds delay.
func (b *burst) read() (r reading, ok bool) {
	third := (len(b.points) + 1) / 3
	early, late := b.points[:third], b.points[len(b.points)-third:]
	if len(b.points) < minMarks || 3*echoes(late) < 2*third {
		return reading{}, false
	}
	first, last := leastLate(early), leastLate(late)
	if first == nil || last == nil {
		return reading{}, false
	}
	growth := last.queue - first.queue
	return reading{start: b.start, bytes: last.offset - first.offset, took: last.at.Sub(first.at) + growth, growth: growth, queue: last.queue,
		paced: b.paced, pressed: first.pressed && last.pressed, shared: paths(b.points) >= minPaths && paths(late) >= 2}, true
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

func seconds(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}
