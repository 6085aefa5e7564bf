package replicate

import (
	"runtime"
	"sync"

	"harborline/internal/protocol"
)

// pipeline verifies one connection's bulk messages in parallel and applies them in order.
// A worker takes a run of messages at a time: with one each, small items spend
// longer handing the node's lock around than being verified.
type pipeline struct {
	link *Link
	done sync.WaitGroup

	mu      sync.Mutex
	room    sync.Cond
	queue   []bulkMessage
	weight  int // of the messages added and not yet applied
	workers int
	// previous is closed once the last run taken has been applied.
	previous chan struct{}
}

type bulkMessage struct {
	number  protocol.Channel
	message protocol.Message
	size    int
}

func (m bulkMessage) weight() int { return max(m.size, minBulkWeight) }

// add waits while too much is in flight.
func (p *pipeline) add(m bulkMessage) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.room.L = &p.mu; p.weight >= bulkInFlight; {
		p.room.Wait()
	}
	p.queue, p.weight = append(p.queue, m), p.weight+m.weight()
	if p.workers < runtime.GOMAXPROCS(0) {
		p.workers++
		p.done.Go(p.work)
	}
}

func (p *pipeline) work() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.queue) > 0 {
		count, weight := 0, 0
		for ; count < len(p.queue) && weight < batchBytes; count++ {
			weight += p.queue[count].weight()
		}
		run, previous, applied := p.queue[:count], p.previous, make(chan struct{})
		p.queue, p.previous = p.queue[count:], applied

		p.mu.Unlock()
		if err := p.handle(run, previous); err != nil {
			p.link.n.cfg.Log.Debug("a connection ended", "error", err)
			p.link.Close()
		}
		clear(run)
		close(applied)
		p.mu.Lock()

		p.weight -= weight
		p.room.Signal()
	}
	p.workers--
}

// handle applies what comes before a bad message, and always waits for the previous run.
func (p *pipeline) handle(run []bulkMessage, previous <-chan struct{}) (bad error) {
	steps := make([]func() error, len(run))
	for i := 0; i < len(run) && bad == nil; i++ {
		steps[i], bad = p.link.prepare(run[i].number, run[i].message)
	}
	if previous != nil {
		<-previous
	}
	for _, step := range steps {
		if err := p.link.finish(step); err != nil {
			return err
		}
	}
	return bad
}
