package uplink

import (
	"slices"
	"time"
)

// overdue pauses the turns when the echoes stop on many paths at once. Measuring a jam takes half a second,
// and all that is written meanwhile is queued where nothing can pass it, or be sent another way.
type overdue struct {
	// awaited has the oldest mark of each of some paths, none of them written before one that came back on time.
	awaited []awaited
	// The last pause began at pausedAt. It is over once ended is set.
	pausedAt time.Time
	ended    bool
}

type awaited struct {
	path *Path
	at   time.Time
	// sent is all the bytes that had been written by then.
	sent int
}

func (a awaited) lateness(now time.Time) time.Duration { return now.Sub(a.at) - a.path.base }

func (o *overdue) await(p *Path, m *mark) {
	o.awaited = slices.DeleteFunc(o.awaited, func(a awaited) bool { return a.lateness(m.at) >= longestHold })
	if len(o.awaited) < maxMarks && p.echoes > 0 && !slices.ContainsFunc(o.awaited, func(a awaited) bool { return a.path == p }) {
		o.awaited = append(o.awaited, awaited{p, m.at, m.sent})
	}
}

func (o *overdue) echo(p *Path, m mark, queue time.Duration) {
	o.awaited = slices.DeleteFunc(o.awaited, func(a awaited) bool { return a.sent <= m.sent && (a.path == p || queue < jamQueue) })
}

// watched returns for how long a mark was seen to be overdue. The writes of one unpaced burst end together, so their
// echoes show no growth. But this machine was running meanwhile, and saw their delay grow.
func (o *overdue) watched(now time.Time, m mark) time.Duration {
	if m.at.Before(o.pausedAt) {
		return now.Sub(o.pausedAt)
	}
	return 0
}

// pause returns until when turns must wait if no echo comes, once so many bytes have been written. It is zero if they need not.
// A busy machine looks the same, so there is only one pause in a while, and only while the capacity is unsure.
func (o *overdue) pause(now time.Time, sent int, unsure bool) time.Time {
	if len(o.awaited) < minPaths || o.awaited[minPaths-1].lateness(now) < overdueAfter || sent-o.awaited[0].sent < overdueBytes {
		o.ended = true
		return time.Time{}
	}
	if unsure && now.Sub(o.pausedAt) >= mostPatience {
		o.pausedAt, o.ended = now, false
	}
	if until := o.pausedAt.Add(longestPause); !o.ended && now.Before(until) {
		return until
	}
	return time.Time{}
}
