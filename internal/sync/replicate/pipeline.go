package replicate

import (
	"sync"

	"harborline/internal/sync/protocol"
)

// pipeline verifies a link's bulk messages in parallel and applies them in order. Small ones that are
// waiting go in runs, since handing over from one to the next costs as much as checking a signature.
type pipeline struct {
	link *Link
	// slots has an element for each run that has yet to be applied.
	slots chan struct{}
	// previous is closed once the last run has been applied.
	previous chan struct{}
	done     sync.WaitGroup

	mu sync.Mutex
	// open is the last run, until it is full or its verifier has caught up with it.
	open *run
}

// arrived is a decoded frame.
type arrived struct {
	number  protocol.Channel
	message protocol.Message
	bytes   int
}

// run is messages that are verified by one goroutine, and applied in one hold of the lock.
type run struct {
	list  []arrived
	bytes int
}

func (p *pipeline) add(m arrived) {
	if p.join(m) {
		return
	}
	if p.slots == nil {
		p.slots = make(chan struct{}, bulkInFlight)
	}
	p.slots <- struct{}{}
	r, previous, applied := &run{[]arrived{m}, m.bytes}, p.previous, make(chan struct{})
	p.mu.Lock()
	p.open, p.previous = r, applied
	p.mu.Unlock()
	p.done.Go(func() {
		if err := p.handle(r, previous); err != nil {
			p.link.n.cfg.Log.Debug("a connection ended", "error", err)
			p.link.Close()
		}
		close(applied)
		<-p.slots
	})
}

// join adds a message to the open run, if there is one with room for it.
func (p *pipeline) join(m arrived) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.open
	if r == nil || len(r.list) == maxRun || r.bytes+m.bytes > maxRunBytes {
		return false
	}
	r.list, r.bytes = append(r.list, m), r.bytes+m.bytes
	return true
}

// next returns one of a run's messages. If there is none yet, the run ends there.
func (p *pipeline) next(r *run, i int) (arrived, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if i < len(r.list) {
		return r.list[i], true
	} else if p.open == r {
		p.open = nil
	}
	return arrived{}, false
}

// handle applies a run after the one before it, up to the first message that is bad.
func (p *pipeline) handle(r *run, previous <-chan struct{}) error {
	var steps []func() error
	var bad error
	for i := 0; bad == nil; i++ {
		m, more := p.next(r, i)
		if !more {
			break
		}
		var step func() error
		if step, bad = p.link.prepare(m.number, m.message); bad == nil && step != nil {
			steps = append(steps, step)
		}
	}
	if previous != nil {
		<-previous
	}
	return p.link.finish(func() error {
		for _, step := range steps {
			if err := step(); err != nil {
				return err
			}
		}
		return bad
	})
}

func (p *pipeline) close() { p.done.Wait() }
