package replicate

import (
	"runtime"
	"sync"
	"time"
)

// Waking a thread costs more than a small write, so no link has a goroutine that writes for it.
//
//  1. A link that has something to send joins its node's one queue.
//  2. A round collects for several links in one hold of the lock, and writes to each without waiting.
//  3. A link's reader, and the node's clock, do the round that they have caused before they sleep.
//     They then rest for as long as it took. So a busy node keeps reading, and its writes gather.
//  4. Any other round has a goroutine, and a long queue one for each core.
//  5. A link that must wait, for its socket or for the disk, gets a goroutine until it has caught up.

const (
	// A round ends at roundLinks links, or once it has roundBytes to write.
	roundLinks = 16
	roundBytes = 128 << 10
)

// pumps is the queue of rule 1.
type pumps struct {
	node *Node
	// owed is set if a link has joined during this hold of the node's lock, which guards it.
	owed bool

	// mu guards the rest, and each link's pumpBell. It is taken after the node's lock.
	mu  sync.Mutex
	due []*Link
	// running counts the goroutines that do rounds.
	running   int
	restUntil time.Time
}

// pumpBell is a link's wish for a Pump.
type pumpBell struct {
	link *Link
	rung bool
	// served is set while the node pumps the link, and not a caller that drives it.
	served bool
	closed func()
	// busy is set, and pumping counts one, from when the link joins the queue until its write has ended.
	busy    bool
	pumping sync.WaitGroup
}

// Ring asks for a Pump. The node's lock is held.
func (b *pumpBell) Ring() {
	p := &b.link.n.pumps
	p.mu.Lock()
	defer p.mu.Unlock()
	if b.rung = true; b.served && !b.busy {
		b.busy, p.owed, p.due = true, true, append(p.due, b.link)
		b.pumping.Add(1)
	}
}

// Take reports, once, whether it has rung.
func (b *pumpBell) Take() (rung bool) {
	p := &b.link.n.pumps
	p.mu.Lock()
	defer p.mu.Unlock()
	rung, b.rung = b.rung, false
	return rung
}

// serve has the node pump a link until stop, which waits for the last write. It calls closed once it finds the link so.
func (b *pumpBell) serve(closed func()) (stop func()) {
	n := b.link.n
	set := func(served bool) {
		n.pumps.mu.Lock()
		defer n.pumps.mu.Unlock()
		b.served = served
	}
	b.closed = closed
	set(true)
	n.lock()
	defer n.unlock()
	b.Ring()
	return func() {
		set(false)
		b.pumping.Wait()
	}
}

// takeOwed makes the holder of the node's lock answer for the links that have joined.
// If there are any, it must release the lock and call start or help before it waits for anything.
func (p *pumps) takeOwed() (owed bool) {
	owed, p.owed = p.owed, false
	return owed
}

// start sees to it that a goroutine is doing rounds.
func (p *pumps) start() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.hire(1)
}

// hire applies rule 4.
func (p *pumps) hire(most int) {
	if len(p.due) == 0 || p.running >= most {
		return
	}
	p.running++
	go func() {
		for !p.retire() {
			p.round(roundLinks)
		}
	}()
}

// retire counts a goroutine out, unless there is another round to do.
func (p *pumps) retire() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.due) > 0 {
		return false
	}
	p.running--
	return true
}

// help applies rule 3.
func (p *pumps) help() {
	began := time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == 0 && !began.Before(p.restUntil) {
		p.running++
		for left := roundLinks; left > 0 && len(p.due) > 0; {
			p.mu.Unlock()
			left -= max(p.round(left), 1)
			p.mu.Lock()
		}
		p.running--
		p.restUntil = began.Add(2 * time.Since(began))
	}
	p.hire(1)
}

// next takes a link from the queue, or returns nil.
func (p *pumps) next() *Link {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.due) == 0 {
		return nil
	}
	l := p.due[0]
	p.due[0], p.due, l.pumpNow.rung = nil, p.due[1:], false
	return l
}

// round applies rule 2 to so many links at most, and returns how many there were.
func (p *pumps) round(most int) int {
	n := p.node
	writes, bytes := make([]collected, 0, roundLinks), 0
	n.lock()
	for len(writes) < most && bytes < roundBytes {
		l := p.next()
		if l == nil {
			break
		}
		writes = append(writes, l.collect())
		bytes += l.port.Pending()
	}
	n.unlock()

	p.mu.Lock()
	if len(p.due) > roundLinks/2 || len(p.due) > 0 && bytes >= roundBytes {
		p.hire(runtime.GOMAXPROCS(0))
	}
	p.mu.Unlock()
	for _, w := range writes {
		if w.err != nil {
			w.link.pumpNow.closed()
			p.release(w.link, false)
		} else if len(w.loads) > 0 {
			go p.catchUp(w, w.link.port.Flush)
		} else if rest := w.link.port.BeginFlush(); rest != nil {
			go p.catchUp(w, rest)
		} else {
			p.release(w.link, w.more)
		}
	}
	return len(writes)
}

// catchUp applies rule 5.
func (p *pumps) catchUp(w collected, flush func() error) {
	l := w.link
	more, err := w.complete(flush)
	for err == nil && (l.pumpNow.Take() || more) {
		more, err = l.Pump()
	}
	if err != nil {
		l.Close()
		l.pumpNow.closed()
	}
	p.release(l, false)
	p.start()
}

// release ends a link's write. If it has more to send, it goes to the back of the queue.
func (p *pumps) release(l *Link, more bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b := &l.pumpNow; b.served && (more || b.rung) {
		p.due = append(p.due, l)
	} else {
		b.busy = false
		b.pumping.Done()
	}
}
