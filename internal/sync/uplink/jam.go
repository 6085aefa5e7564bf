package uplink

import (
	"slices"
	"time"
)

// jam is a time in which every echo is late, whatever its path. The zero value is none.
//
// A burst cannot measure an uplink that is far too slow for it, since TCP then mixes the writes.
// Over a whole jam their order hardly matters: the capacity is the bytes that have left, over its length.
type jam struct {
	// since is when its earliest mark was written, and first by how much that one's echo was late.
	since time.Time
	first time.Duration
	// The echoes show that so many bytes have left by until. Of those, head were written before since.
	bytes, head int
	until       time.Time
	// sent is all the bytes that had ever been written at since.
	sent int
	// growth is by how much any echo was later than the first. paths has a few of those that it has held up.
	growth time.Duration
	paths  []*Path
}

// take counts a late echo.
func (j *jam) take(from *Path, m mark, queue time.Duration) {
	if j.since.IsZero() || m.at.Before(j.since) {
		j.growth = max(j.growth+j.first-queue, 0)
		j.since, j.first, j.head, j.sent = m.at, queue, m.vouches, m.sent
	}
	if left := m.at.Add(queue); left.After(j.until) {
		j.until = left
	}
	j.bytes, j.growth = j.bytes+m.vouches, max(j.growth, queue-j.first)
	if len(j.paths) < minPaths && !slices.Contains(j.paths, from) {
		j.paths = append(j.paths, from)
	}
}

// tally is so many bytes that have left in so much time of jams.
type tally struct {
	bytes int
	took  time.Duration
}

func (t tally) rate() float64 {
	return max(float64(t.bytes)/max(t.took, jamQueue).Seconds(), minCapacity)
}

// plus adds a jam, if its queue built up. A machine that stops for a moment makes one that only falls.
func (t tally) plus(j *jam) tally {
	if j.growth < jamGrowth || len(j.paths) < minPaths || j.bytes-j.head < firstWindow {
		return t
	}
	return t.with(j)
}

func (t tally) with(j *jam) tally {
	// The first mark waited for earlier bytes. If it waited long, later ones were mixed in.
	return tally{t.bytes + j.bytes - j.head, t.took + j.until.Sub(j.since) - min(j.first, jamGrowth)}
}

// owed returns how many bytes are not known to have gone, once so many have ever been written.
func (j *jam) owed(sent int) int { return sent - j.sent - (j.bytes - j.head) }

// trial is a capacity that a jam has set, until it is known whose the queue was. Nothing takes a turn while that queue
// should be draining, and then turns are slow. If echoes are still late, the cause is a busy machine or someone else's traffic.
type trial struct {
	since time.Time
	// sent is all the bytes that marks had vouched for by then.
	sent int
	// before is what to go back to.
	before gauge
	// late counts the late echoes of later marks, since the last echo of an earlier one.
	late int
	// prompt counts those on time since the last of them.
	prompt int
}

// watch keeps enough marks on their way for a jam to show.
type watch struct {
	// unvouched counts the bytes written since vouchedAt, when a mark last vouched for those before it.
	unvouched int
	vouchedAt time.Time
	// sent counts all bytes written.
	sent int
	// promptAt is when the latest mark was written whose echo was on time, after promptSent bytes.
	promptAt   time.Time
	promptSent int
	// overtaken is the share of recent marks that were still waiting long after a later one had gone straight through. They wait at their receivers.
	overtaken float64
	jam       jam
	// past sums up the jams that ended lately, the last at pastAt.
	past   tally
	pastAt time.Time
	trial  *trial
	// measuredAt is when a trial last bore out its capacity.
	measuredAt time.Time
	// foreign is the delay that a failed trial has left unexplained. It falls with the echoes.
	foreign time.Duration
}

// wrote counts a write, and reports whether a mark must follow it.
func (w *watch) wrote(now time.Time, bytes int) bool {
	w.sent, w.unvouched = w.sent+bytes, w.unvouched+bytes
	switch {
	case bytes < minTurn/2: // It would pass what waits in other connections' sockets.
		return w.unvouched >= 2*vouchBytes
	case now.Sub(w.vouchedAt) >= vouchEvery, w.jam.growth >= jamGrowth && w.trial == nil && now.Sub(w.jam.until) < jamAfter:
		return w.unvouched >= vouchBytes/8
	}
	return w.unvouched >= vouchBytes
}

// vouch lets a mark that follows a write stand for all that any path was given since the last such mark.
func (w *watch) vouch(m *mark, bytes int) {
	if bytes >= minTurn/2 || w.unvouched >= 2*vouchBytes {
		m.vouches, w.unvouched, w.vouchedAt = w.unvouched, 0, m.at
	}
	m.sent = w.sent - w.unvouched
}

// draining reports whether a jam has lately begun. At the full pace its queue would stay, and no probe can be read behind it.
func (w *watch) draining(now time.Time) bool {
	return len(w.jam.paths) == minPaths && now.Sub(w.jam.until) < jamAfter && now.Sub(w.jam.since) < longestHold && w.overtaken < mostOvertaken
}

// end closes the present jam.
func (w *watch) end() {
	if sum := w.past.plus(&w.jam); sum != w.past {
		w.past, w.pastAt = sum, w.jam.until
	}
	w.jam = jam{}
}

// prove takes a rate at which some bytes are known to have left, which may speak against the jams so far.
func (w *watch) prove(rate float64) {
	if rate > searchGain*w.past.rate() {
		w.past = tally{}
	}
}

// fallen reports whether the jams overrule the gauge.
func (w *watch) fallen(now time.Time, g *gauge) bool {
	apart := w.overtaken >= mostOvertaken
	if apart || now.Sub(w.pastAt) >= mostPatience || g.full && steepFall*w.past.rate() >= g.estimate {
		w.past = tally{}
	}
	sum, least := w.past.plus(&w.jam), jamAfter
	if now.Sub(w.measuredAt) < mostPatience { // The probes that follow a trial make short jams of their own.
		least = longJam
	} else if g.agreed > 0 && !g.doubtful(now) {
		least *= 2
	}
	switch {
	case apart || sum == w.past || sum.took < least:
		return false
	case w.jam.growth >= drainTime && w.jam.until.Sub(w.jam.since)-w.jam.first >= longJam:
		return !g.full || sum.rate() < g.estimate
	}
	return !g.full || steepFall*sum.rate() < g.estimate
}

// watchEcho takes any echo from beyond the router.
func (s *Scheduler) watchEcho(now time.Time, from *Path, m mark, queue time.Duration) {
	w, t := &s.watch, s.watch.trial
	w.foreign = min(w.foreign, queue)
	queue -= w.foreign
	if w.overtaken -= w.overtaken / overtakenEchoes; m.at.Before(w.promptAt) && m.at.Add(queue).Sub(w.promptAt) >= jamGrowth {
		w.overtaken += 1.0 / overtakenEchoes
	}
	switch {
	case m.sent < w.promptSent || m.at.Before(w.promptAt):
	case queue < jamQueue+seconds(2*minTurn, s.gauge.capacity()):
		if t != nil {
			s.ahead, s.gauge.probeAt = 0, now
			if t.prompt++; t.prompt < 2 { // Even a busy crowd has one now and then.
				return
			}
			w.jam, w.past, w.trial = jam{}, tally{}, nil
			w.measuredAt, s.gauge.bold = now, boldest
		}
		w.promptAt, w.promptSent = m.at, m.sent
		w.end()
	case t == nil:
		if m.at.After(w.jam.until) { // The uplink may have been idle in between.
			w.end()
		}
		w.jam.take(from, m, queue)
		if w.jam.growth = max(w.jam.growth, s.overdue.watched(now, m)); w.fallen(now, &s.gauge) {
			w.trial = &trial{since: now, before: s.gauge, sent: w.sent - w.unvouched}
			s.gauge, s.brake = gauge{}, brake{}
			s.hold(now)
		}
	case !m.at.After(t.since):
		w.jam.take(from, m, queue)
		t.late = 0
		s.hold(now)
	case m.at.Sub(w.jam.until) >= max(jamAfter, w.jam.until.Sub(w.jam.since)/2) && (w.jam.owed(t.sent) < w.jam.bytes/8 || m.at.Sub(w.jam.until) >= longestHold):
		if t.late, t.prompt = t.late+1, 0; t.late >= trialEchoes {
			s.gauge, s.ahead = t.before, 0
			w.jam, w.past, w.trial, w.foreign = jam{}, tally{}, nil, w.foreign+queue
		}
	}
}

// hold takes the jam's rate for the capacity, and makes turns wait for what is still in it.
func (s *Scheduler) hold(now time.Time) {
	w := &s.watch
	rate := w.past.with(&w.jam).rate()
	if w.jam.owed(w.trial.sent) < w.jam.bytes/8 { // The last echoes may be those of slow receivers.
		rate = max(rate, min(s.gauge.estimate, agreement*rate))
	}
	s.gauge.restart(now, rate)
	s.ahead = max(min(float64(w.jam.owed(w.sent)), s.gauge.estimate*longestHold.Seconds()), 0)
}
