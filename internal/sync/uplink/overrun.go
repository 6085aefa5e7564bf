package uplink

import (
	"cmp"
	"math"
	"time"
)

// overruns finds from lost packets that the capacity is too high. Probes may take a minute to, and once the
// router's queue is full they seem to pass: it grows no more, and each lost packet looks like one busy receiver.
//
// A link may lose packets at any pace. So it compares what was written near the capacity with the
// rest. If far more of that was lost, on several paths, it puts a ceiling on the capacity.
type overruns struct {
	// recent is the bytes written, which fade over burstLength. They were last added to at.
	recent float64
	at     time.Time
	// pressed counts what was written near the capacity, and easy the rest.
	pressed, easy stretch
	// usual is a running average of the share that is lost, mostly of the easy stretches.
	usual float64
	// heedFrom is when the losses of an earlier pace will have passed.
	heedFrom time.Time
	// cut is the ceiling as it was set at cutAt, or zero.
	cut   float64
	cutAt time.Time
}

// stretch sums up some echoes. Of those, lossy followed a loss.
type stretch struct {
	bytes, lost, echoes, lossy int
	// since is when the earliest of its bytes were written, and paced the sum of each one's pace.
	since time.Time
	paced float64
}

func (s *stretch) add(m mark, lost int) {
	s.bytes, s.lost, s.echoes, s.lossy = s.bytes+m.follows, s.lost+lost, s.echoes+1, s.lossy+min(lost, 1)
	s.since, s.paced = sooner(s.since, m.pressure.at), s.paced+m.pressure.pace*float64(m.follows)
}

func (s stretch) share() float64 { return float64(s.lost) / float64(s.bytes) }

// pressure is the fastest that the uplink was written to during some of a path's writes, and when that was. It is zero if none was near the capacity.
type pressure struct {
	pace float64
	at   time.Time
}

// Resent takes the bytes that TCP has ever sent again on the path. It goes before each echo, where the system tells.
func (p *Path) Resent(bytes uint64) { p.resent = max(p.resent, bytes) }

// wrote counts a write.
func (o *overruns) wrote(now time.Time, from *Path, bytes int, g *gauge) {
	o.recent, o.at = o.recent*math.Exp(-max(now.Sub(o.at), 0).Seconds()/burstLength.Seconds())+float64(bytes), now
	if !g.full {
		o.heedFrom = now.Add(2 * harmLasts)
	}
	if pace := o.recent / burstLength.Seconds(); bytes >= minTurn/2 && pace >= nearCapacity*g.estimate {
		if g.pressedAt = now; pace > from.pressure.pace {
			from.pressure = pressure{pace, now}
		}
	}
}

// echo counts the bytes that a mark follows, and lowers the capacity once enough of them show that it is too high.
func (o *overruns) echo(now time.Time, from *Path, m mark, queue time.Duration, g *gauge) {
	if o.cut > 0 {
		g.limit(now, o.ceiling(now))
	}
	lost := max(int(min(from.resent-from.counted, uint64(m.follows)))-strayBytes, 0) // No path counts for more than it was sent.
	// A path that is so late was out of reach.
	if from.counted = from.resent; m.follows < minTurn/2 || queue >= longestHold {
		return
	}
	s := &o.pressed
	if m.pressure == (pressure{}) {
		s = &o.easy
	}
	if s.add(m, lost); s.bytes < stretchBytes || s.echoes < 2*minPaths {
		return
	}
	if s == &o.easy {
		o.usual += (s.share() - o.usual) / 2
	} else {
		o.judge(now, *s, g)
		o.usual += (s.share() - o.usual) / 8 // An uplink that is always full has nothing else to compare with.
	}
	*s = stretch{}
}

func (o *overruns) judge(now time.Time, s stretch, g *gauge) {
	if !g.full || s.since.Before(o.heedFrom) || s.lossy < minPaths || s.share() < unusual*o.usual+overrunLoss {
		return
	}
	if cut := max(s.paced/float64(s.bytes), g.estimate) * (1 - min(max(s.share()/2, leastCut), mostCut)); cut < o.ceiling(now) {
		o.cut, o.cutAt, o.heedFrom = max(cut, minCapacity), now, now.Add(harmLasts)
		g.limit(now, o.cut)
	}
}

// ceiling returns the most that the capacity may be. It lifts slowly after a cut, and then ever faster.
func (o *overruns) ceiling(now time.Time) float64 {
	age := now.Sub(o.cutAt).Seconds() / ceilingDoubles.Seconds()
	return min(cmp.Or(o.cut, unlimited)*(1+age*age), unlimited)
}
