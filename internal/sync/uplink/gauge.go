package uplink

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// gauge turns echoes into a capacity. The zero value has never found the uplink full.
//
// Until it has, the capacity is the most that has been seen to leave. From then on it is the median of
// the last few samples. A sample is the rate at which a burst left that was offered faster:
// a probe, or one that overran the uplink by far. A queue that grows slowly may be anyone's, so it gives none.
type gauge struct {
	full bool
	// estimate and samples are in bytes a second. The oldest sample is first.
	estimate float64
	samples  [sampleCount]float64
	// agreed counts the samples in a row that were near the estimate, passed the probes in a row
	// that made no queue, and calm those that met none but were too short to say more.
	agreed, passed, calm            int
	restartedAt, sampledAt, probeAt time.Time
	fall                            fall
	// checked is set once a probe has met a queue at about this estimate.
	checked bool
	// raisedFrom is the estimate before the last restart, if that raised it.
	raisedFrom float64
	// bold counts the rises in a row by probes that went through whole. Each makes the next probe faster.
	bold int
	// jitter and disorder are running averages of the readings'.
	jitter, disorder time.Duration
	// borne is set once samples have agreed on any capacity. pressedAt is when the writes last came near it.
	borne     bool
	pressedAt time.Time
	// sure is the most that has been seen to leave before it was full, beyond what a provider's limit may let through.
	sure float64
	// ceiling is the most that lost packets allow, or zero.
	ceiling float64
}

// fall is a run of samples far below the capacity, or uneven ones below it, which no reading has spoken against. Busy receivers give such samples
// too, but unevenly and not for long. So a fall is believed only once it has lasted, and only down to the best reading in it.
type fall struct {
	since   time.Time
	samples int
	best    float64
}

func (g *gauge) capacity() float64 {
	if !g.full {
		return max(g.estimate, firstPace)
	}
	return g.estimate
}

func (g *gauge) unevenness() time.Duration { return max(g.jitter-minGrowth, 0) }

// least is the lowest capacity that one step may go to. Uneven echoes say little, so they take several.
func (g *gauge) least() float64 {
	if g.unevenness() > 0 {
		return max(g.estimate/2, minCapacity)
	}
	return minCapacity
}

// gain is how much faster than the capacity a probe goes. The queue that it makes must stand out from the jitter.
func (g *gauge) gain() float64 {
	return min(probeGain+float64(max(g.bold-1, 0))*boldGain+g.unevenness().Seconds()/burstLength.Seconds(), mostGain, max(g.most()/g.estimate, 1))
}

// doubtful reports whether the capacity may be far too low: it has had no sample
// lately, or none since it was set. A crowd of busy receivers looks like a slow uplink.
func (g *gauge) doubtful(now time.Time) bool {
	return now.Sub(g.sampledAt) >= staleAfter && !g.capped()
}

// prove takes so many bytes that have left in so long, from start on. A provider's limit may let a short burst through faster.
func (g *gauge) prove(now, start time.Time, bytes int, took time.Duration) {
	rate := float64(bytes) / (took + spareQueue).Seconds()
	sure := float64(bytes) / (took + providerBurst).Seconds()
	was := g.estimate
	if start.Before(g.restartedAt) && g.raisedFrom > 0 {
		was = g.raisedFrom
	}
	switch {
	case took+spareQueue <= 0: // The clock has gone back, so this is no rate.
	case !g.full:
		if bytes >= firstWindow { // Fewer would say how little was offered.
			g.estimate, g.sure = max(g.estimate, rate), max(g.sure, sure)
		}
	case g.capped(): // The bytes on other paths may have been dropped.
	case g.doubtful(now) && float64(bytes) > mostGain*was*(took+providerBurst).Seconds(): // It was no guide at all.
		*g = gauge{estimate: rate, restartedAt: now, jitter: g.jitter, disorder: g.disorder}
	case float64(bytes) > probeGain*g.estimate*(took+providerBurst).Seconds(),
		start.Before(g.restartedAt) && min(rate, farBelow*sure) > g.estimate: // It is more of the evidence for the last restart.
		g.restart(now, min(rate, farBelow*sure))
		g.raisedFrom = was
	}
}

// sober bounds a first capacity. A short burst may have left at several times the real one.
func (g *gauge) sober(capacity float64) float64 {
	return min(capacity, cmp.Or(farBelow*g.sure, capacity))
}

// begin takes the first capacity, and leaves time for the queue that showed it to clear.
func (g *gauge) begin(now time.Time, capacity float64) {
	g.restart(now, capacity)
	g.probeAt = now.Add(drainTime)
}

// forget drops a low first guess that nothing has tested since. A crowd of starting devices looks like
// a slow uplink, and nobody hands readers to one, so it would never be found out.
func (g *gauge) forget(now time.Time) {
	if g.full && !g.borne && g.estimate < swiftRate && now.Sub(g.pressedAt) >= mostPatience {
		*g = gauge{}
	}
}

// Guessing reports whether the capacity in Load has yet to be borne out.
func (s *Scheduler) Guessing() bool { return s.gauge.full && !s.gauge.borne }

// limit takes a new ceiling.
func (g *gauge) limit(now time.Time, ceiling float64) {
	if g.ceiling = ceiling; g.full && ceiling < g.estimate {
		g.begin(now, ceiling)
		g.passed, g.bold, g.sampledAt = 0, 0, now
	}
}

func (g *gauge) most() float64 { return cmp.Or(g.ceiling, math.Inf(1)) }

// capped reports whether packets have lately been lost at a pace that a probe would reach.
func (g *gauge) capped() bool { return g.most() < probeGain*g.estimate }

func (g *gauge) restart(now time.Time, capacity float64) {
	capacity = min(capacity, g.most())
	*g = gauge{full: true, estimate: capacity, passed: g.passed, bold: g.bold, restartedAt: now, jitter: g.jitter, disorder: g.disorder,
		ceiling: g.ceiling, borne: g.borne, pressedAt: now}
	for i := range g.samples {
		g.samples[i] = capacity
	}
}

// take learns from a reading. A queue of up to foreign is not this peer's.
func (g *gauge) take(now time.Time, r reading, foreign time.Duration) {
	g.jitter += (r.jitter - g.jitter) / 4
	g.disorder += (r.disorder - g.disorder) / 4
	rate, offeredFor := float64(r.bytes)/max(r.took, time.Microsecond).Seconds(), r.took-r.growth
	// Only a reading that is long whatever its echoes do is heard on a small queue, or only the late ones would be.
	paced := r.held && offeredFor >= shortestReading
	ours := r.shared && r.queue > foreign && max(r.growth, offeredFor) >= shortestReading
	overrun := ours && r.growth >= max(overrunGrowth, r.took/4, foreign/2)
	queued := ours && paced && r.growth >= minGrowth
	// Of many uneven readings, some are high by chance.
	sure := float64(r.bytes) / (max(r.took, offeredFor, time.Microsecond) + g.unevenness()/2).Seconds()
	// A fast probe is soon over, and is long enough if a usual one would have been.
	long := paced || r.held && g.doubtful(now) && seconds(r.bytes, probeGain*g.capacity()) >= shortestReading
	passed := long && r.probe && r.queue < foreign+jamQueue && (sure > agreement*g.estimate || sure > g.estimate && r.growth < minGrowth)
	if g.fall.best = max(g.fall.best, min(sure, float64(r.bytes)/shortestReading.Seconds())); agreement*g.fall.best >= g.estimate {
		g.fall = fall{}
	}
	switch {
	case r.start.Before(g.restartedAt):
	case !g.full && !g.restartedAt.IsZero() && r.shared && r.growth >= overrunGrowth && r.disorder == 0:
		// It has erred low before, perhaps from a delay on all paths. That lowers a proof, but not the spacing of orderly echoes.
		g.begin(now, max(rate, g.estimate))
	case !g.full && overrun:
		g.begin(now, g.sober(max(min(rate, agreement*g.estimate), r.proved, g.least())))
	case !g.full && g.estimate > 0 && r.shared && r.warm && r.queue >= foreign+shortestReading:
		// TCP mixes the writes of an unpaced burst, which then end together and show no rate.
		g.begin(now, g.sober(g.estimate))
	case !g.full:
	case g.disorder >= overrunGrowth && rate < g.estimate: // The queues are the receivers' own, and a lower pace would not shorten them.
	case (overrun || queued && r.probe) && !passed:
		g.add(now, rate)
	case passed:
		// The first of them may only have used up a provider's allowance.
		if g.passed, g.probeAt = g.passed+1, now; g.doubtful(now) || g.jitter >= overrunGrowth/2 || float64(g.passed)*(probeGain-1) > providerBurst.Seconds()/burstLength.Seconds() {
			was, offered := g.estimate, g.gain()*g.estimate
			g.restart(now, min(sure, offered))
			if g.bold, g.raisedFrom = g.bold+1, was; agreement*sure < offered {
				g.bold = 0
			}
		}
	case paced && r.probe && r.growth >= minGrowth && !g.doubtful(now): // It made a queue, though it cannot tell where.
		g.probeAt = now.Add(mostPatience / 4)
	case r.probe && r.queue < minGrowth && g.doubtful(now): // It is too short to raise the capacity, but shows no need for a pace.
		g.calm++
		g.full = g.calm <= sampleCount
	case paced || r.held && r.queue < minGrowth: // It speaks against any sample that was lower.
		for i, sample := range g.samples {
			g.samples[i] = max(sample, min(rate, spareGain*g.estimate))
		}
	}
	if g.full && r.probe && r.held && !long && (g.doubtful(now) || g.agreed < borneAfter) && !r.start.Before(g.restartedAt) { // It has settled nothing.
		g.probeAt = now
	}
	if r.shared && r.queue >= minGrowth {
		g.calm = 0
	}
}

// add takes a sample, and probes again the sooner, the fewer have agreed.
func (g *gauge) add(now time.Time, rate float64) {
	if g.sampledAt.IsZero() && g.raisedFrom > 0 && rate < g.estimate && g.jitter < overrunGrowth/2 { // The last rise went too far.
		g.restart(now, max(rate, g.raisedFrom))
	}
	if g.doubtful(now) && !g.checked && spareGain*g.estimate < rate { // One such sample may be jitter.
		g.checked, g.probeAt = true, now
		return
	}
	g.passed, g.calm, g.bold, g.sampledAt = 0, 0, 0, now
	low := agreement*rate < g.estimate
	if low && (farBelow*rate < g.estimate || g.unevenness() > minGrowth) {
		g.addLow(now, rate)
		return
	}
	if g.agreed++; rate > agreement*g.estimate || low {
		g.agreed = 0
	}
	g.borne = g.borne || g.agreed >= borneAfter
	g.probeAt = now.Add(min(time.Duration(g.agreed)*probeEvery, mostPatience))
	copy(g.samples[:], g.samples[1:])
	if low { // Too high a pace loses packets, so it counts twice.
		g.samples[sampleCount-2] = rate
	}
	g.samples[sampleCount-1] = max(min(rate, probeGain*g.estimate, g.most()), minCapacity)
	sorted := slices.Sorted(slices.Values(g.samples[:]))
	// Only a probe that seems to make a queue gives a sample, so jitter leaves out the high ones.
	if g.estimate = sorted[sampleCount/2]; g.jitter >= minGrowth/2 {
		g.estimate = (g.estimate + sorted[sampleCount/2+1]) / 2
	}
}

func (g *gauge) addLow(now time.Time, rate float64) {
	if g.fall.samples == 0 || now.Sub(g.fall.since) >= staleAfter {
		g.fall = fall{since: now, best: rate}
	}
	g.agreed, g.probeAt = 0, now
	if g.fall.samples++; g.fall.samples > sampleCount/2 && now.Sub(g.fall.since) >= fallAfter {
		g.begin(now, max(g.fall.best, g.least()))
		g.sampledAt = now
	}
}
