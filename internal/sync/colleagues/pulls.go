package colleagues

import (
	"slices"
	"time"

	"harborline/internal/sync/item"
)

// Peer is a link on which items are named and asked for.
type Peer interface {
	comparable
	// Answers reports whether the link is known to work, and how long an answer takes on it with no queue.
	Answers() (well bool, roundTrip time.Duration)
}

// Pulls asks one peer for each item that several have named. Each is asked in the order of its own names, which has parents first,
// and owes only a few items at a time, so a backlog comes from all of them at once. The zero value is empty.
type Pulls[P Peer] struct {
	rows map[item.ID]*row[P]
	// busy are the sources that have named something since they were last found idle, in the order in which they did.
	sources map[P]*source[P]
	busy    []*source[P]
	// stranded are the rows that every holder has been asked for, oldest first.
	stranded []*row[P]
}

type row[P Peer] struct {
	id item.ID
	// holders have named it. asked have been asked for it, and owing is the one that is still relied on, or nil.
	holders, asked []*source[P]
	owing          *source[P]
	askedAt        time.Time
	// lostAt is set while it is stranded.
	lostAt time.Time
	done   bool
}

type source[P Peer] struct {
	peer P
	// named has its names from the first that is missing on, and before counts the earlier ones. Those from next on have yet to be looked at.
	named  []*row[P]
	before uint64
	next   int
	// owed are the items that it has been asked for, in order. The first has been so since since.
	owed   []*row[P]
	since  time.Time
	tested bool
	window int
	busy   bool
}

// Request is items to ask one peer for.
type Request[P Peer] struct {
	To  P
	IDs []item.ID
}

// Steps is what there is to do.
type Steps[P Peer] struct {
	Requests []Request[P]
	// Slow are links to test. Failed have named an item that has been given up, and so are not in step with this node.
	Slow, Failed []P
	// Next is when to call Step again, or zero.
	Next time.Time
}

// Missing counts the items that have been named and have not come.
func (p *Pulls[P]) Missing() int { return len(p.rows) }

// Name adds a missing item that a peer has, and reports whether there was room.
func (p *Pulls[P]) Name(peer P, id item.ID) bool {
	src, r := p.sources[peer], p.rows[id]
	switch {
	case src == nil:
		src = &source[P]{peer: peer, window: firstWindow}
		if p.sources == nil {
			p.sources = map[P]*source[P]{}
		}
		p.sources[peer] = src
	case r != nil && slices.Contains(r.holders, src):
		return true
	case len(src.named) >= maxNamed:
		return false
	}
	if !src.busy {
		src.busy, p.busy = true, append(p.busy, src)
	}
	if r == nil {
		if r = (&row[P]{id: id}); p.rows == nil {
			p.rows = map[item.ID]*row[P]{}
		}
		p.rows[id] = r
	}
	r.holders, r.lostAt, src.named = append(r.holders, src), time.Time{}, append(src.named, r)
	return true
}

// Awaits reports whether an item has been named, and has not come.
func (p *Pulls[P]) Awaits(id item.ID) bool { return p.rows[id] != nil }

// OwedUntil returns when a peer would be late with what it owes, counting from some time, or zero if it owes nothing.
func (p *Pulls[P]) OwedUntil(peer P, from time.Time) time.Time {
	if src := p.sources[peer]; src == nil || len(src.owed) == 0 {
		return time.Time{}
	}
	_, trip := peer.Answers()
	return from.Add(lateAfter + trip)
}

// HasNamed reports whether a peer has named a missing item.
func (p *Pulls[P]) HasNamed(peer P, id item.ID) bool {
	r := p.rows[id]
	return r != nil && slices.ContainsFunc(r.holders, func(src *source[P]) bool { return src.peer == peer })
}

// Progress counts the missing items that a peer has ever named, and how many of those, from the first on, are missing no longer.
func (p *Pulls[P]) Progress(peer P) (named, done uint64) {
	if src := p.sources[peer]; src != nil {
		src.trim()
		return src.before + uint64(len(src.named)), src.before
	}
	return 0, 0
}

func (src *source[P]) trim() {
	for len(src.named) > 0 && src.named[0].done {
		src.named[0], src.named = nil, src.named[1:]
		src.before, src.next = src.before+1, max(0, src.next-1)
	}
}

// Came follows an item's arrival from any peer. It returns the others that may be about to send it.
func (p *Pulls[P]) Came(now time.Time, id item.ID, from P) (others []P) {
	r := p.rows[id]
	if r == nil {
		return nil
	}
	if src := r.owing; src != nil && src.peer == from {
		if _, trip := from.Answers(); now.Sub(r.askedAt) > trip+queueTime {
			src.window = max(firstWindow, src.window-1)
		} else if len(src.owed) >= src.window {
			src.window = min(maxWindow, src.window+1)
		}
	}
	for _, src := range r.asked {
		if src.peer != from {
			others = append(others, src.peer)
		}
	}
	p.end(now, r)
	return others
}

func (p *Pulls[P]) end(now time.Time, r *row[P]) {
	r.excuse(now)
	r.done = true
	if delete(p.rows, r.id); len(p.rows) == 0 {
		p.rows, p.stranded = nil, nil
	}
}

// excuse stops relying on the peer that owes an item.
func (r *row[P]) excuse(now time.Time) {
	if src := r.owing; src != nil {
		i := slices.Index(src.owed, r)
		if src.owed, r.owing = slices.Delete(src.owed, i, i+1), nil; i == 0 {
			src.since, src.tested = now, false
		}
	}
}

// release has the other holders look at an item again.
func (p *Pulls[P]) release(now time.Time, r *row[P]) {
	r.excuse(now)
	stranded := true
	for _, src := range r.holders {
		if !slices.Contains(r.asked, src) {
			src.next, stranded = 0, false
		}
	}
	if stranded && r.lostAt.IsZero() {
		r.lostAt, p.stranded = now.Add(lostAfter), append(p.stranded, r)
	}
}

// Forget follows the end of a peer's link. An item that nobody else has named is forgotten too.
func (p *Pulls[P]) Forget(now time.Time, peer P) {
	src := p.sources[peer]
	if src == nil {
		return
	}
	isIt := func(other *source[P]) bool { return other == src }
	delete(p.sources, peer)
	p.busy = slices.DeleteFunc(p.busy, isIt)
	for _, r := range src.named {
		r.holders, r.asked = slices.DeleteFunc(r.holders, isIt), slices.DeleteFunc(r.asked, isIt)
		switch {
		case r.done:
		case len(r.holders) == 0:
			p.end(now, r)
		case r.owing == src || r.owing == nil:
			p.release(now, r)
		}
	}
}

// Step returns what is due. slack is how much longer than usual anything may take just now.
func (p *Pulls[P]) Step(now time.Time, slack time.Duration) (steps Steps[P]) {
	p.giveUp(now, &steps)
	p.busy = slices.DeleteFunc(p.busy, func(src *source[P]) bool {
		src.trim()
		src.busy = len(src.named) > 0
		return !src.busy
	})
	for _, src := range p.busy {
		well, trip := src.peer.Answers()
		for len(src.owed) > 0 && (!well || now.Sub(src.since) >= lateAfter+trip+slack) {
			p.release(now, src.owed[0])
		}
	}
	for _, src := range p.busy {
		well, trip := src.peer.Answers()
		if well {
			src.ask(now, &steps)
		}
		if len(src.owed) == 0 {
			continue
		}
		if slow := src.since.Add(slowAfter + trip + slack); now.Before(slow) {
			steps.Next = sooner(steps.Next, slow)
			continue
		}
		if !src.tested {
			src.tested, steps.Slow = true, append(steps.Slow, src.peer)
		}
		steps.Next = sooner(steps.Next, src.since.Add(lateAfter+trip+slack))
	}
	if len(p.stranded) > 0 {
		steps.Next = sooner(steps.Next, later(p.stranded[0].lostAt, now.Add(slowAfter)))
	}
	return steps
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func (src *source[P]) ask(now time.Time, steps *Steps[P]) {
	var ids []item.ID
	for ; src.next < len(src.named) && len(src.owed) < src.window; src.next++ {
		r := src.named[src.next]
		if r.done || r.owing != nil || slices.Contains(r.asked, src) {
			continue
		}
		if len(src.owed) == 0 {
			src.since, src.tested = now, false
		}
		r.owing, r.asked, r.askedAt = src, append(r.asked, src), now
		src.owed, ids = append(src.owed, r), append(ids, r.id)
	}
	if len(ids) > 0 {
		steps.Requests = append(steps.Requests, Request[P]{src.peer, ids})
	}
}

// giveUp drops the items that no holder has sent, and all else that only those holders have named. Names alone then hold nothing up for long.
func (p *Pulls[P]) giveUp(now time.Time, steps *Steps[P]) {
	for len(p.stranded) > 0 {
		r := p.stranded[0]
		lost := !r.done && !r.lostAt.IsZero()
		if lost && now.Before(r.lostAt) {
			return
		}
		if p.stranded = p.stranded[1:]; !lost {
			continue
		}
		for _, src := range slices.Clone(r.holders) {
			steps.Failed = append(steps.Failed, src.peer)
			p.Forget(now, src.peer)
		}
	}
}
