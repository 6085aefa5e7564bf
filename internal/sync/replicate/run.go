package replicate

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/base/await"
	"harborline/internal/sync/gate"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Run drives the node in real time until the context ends. It then closes every
// connection and makes everything durable. The store stays open.
func (n *Node) Run(ctx context.Context) {
	var group sync.WaitGroup
	onRing := func(bell await.Bell, step func()) {
		group.Go(func() {
			for {
				select {
				case <-bell:
					step()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	commits := rate.NewLimiter(rate.Every(commitGap), commitBurst)
	onRing(n.disk.commitNow, func() {
		_ = commits.Wait(ctx) // It fails only as the node stops, which commits too.
		n.Commit()
	})
	onRing(n.events.ready, func() { n.Dispatch() })

	var sweeping sync.Mutex
	timer := time.NewTimer(0)
	n.lock()
	n.timer = timer
	n.unlock()
	for ctx.Err() == nil {
		n.lock()
		n.tick()
		dials, sweep, owed := n.dialer.take(), n.disk.wantsSweep(n.now), n.pumps.takeOwed()
		if n.unlock(); owed {
			n.pumps.help()
		}
		for _, d := range dials {
			group.Go(func() { n.runDial(ctx, d) })
		}
		if sweep && sweeping.TryLock() {
			group.Go(func() {
				defer sweeping.Unlock()
				for n.Sweep(); ctx.Err() == nil && n.disk.sweepWanted(); {
					n.Sweep()
				}
			})
		}
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}

	n.lock()
	n.closed = true
	for len(n.links) > 0 {
		n.links[0].detach()
	}
	n.progress.fire()
	n.unlock()
	group.Wait()
	n.Commit()
}

func (n *Node) runDial(ctx context.Context, d Dial) {
	dial := n.cfg.Dial
	if d.Direct {
		dial = n.cfg.DialDirectly
	}
	if dial == nil {
		n.DialFailed(d.Peer)
		return
	}
	port, err := dial(ctx, d.Space, d.Peer)
	if err != nil {
		n.DialFailed(d.Peer)
		return
	}
	n.Attach(port, true).run()
}

// Serve handles a connection that another peer made, until it ends.
func (n *Node) Serve(port *gate.Port) { n.Attach(port, false).run() }

func (l *Link) run() {
	open, cancel := context.WithCancel(context.Background())
	defer cancel()
	stop := l.pumpNow.serve(cancel)
	err := l.readAll(open)
	l.Close()
	stop()
	if !errors.Is(err, io.EOF) {
		l.n.cfg.Log.Debug("a connection ended", "error", err)
	}
}

// linkReader is the state of the goroutine that reads a link.
type linkReader struct {
	link *Link
	// open ends with the link.
	open context.Context
	bulk pipeline
	// Everything but an item can cost much more to answer than to ask. Such questions get a
	// quarter of a core from each connection, which the limiter counts in microseconds.
	effort *rate.Limiter
	// owesRound is set while what it has read has left links something to send, and stored while it may have added to the store.
	owesRound, stored bool
}

// readAll handles frames until the connection fails. Live writes are handled on
// the spot. Bulk items go through a pipeline, which lets live writes pass.
func (l *Link) readAll(open context.Context) error {
	r := linkReader{link: l, open: open, bulk: pipeline{link: l}, effort: rate.NewLimiter(250_000, 5_000_000)}
	defer r.bulk.close()
	defer r.pump()
	for {
		frame, err := l.port.ReadFrame()
		if err != nil {
			return err
		}
		number, m, err := protocol.Decode(frame)
		if err != nil {
			return err
		}
		for one := range protocol.Each(m) {
			bytes := len(frame)
			if it, isItem := one.(*protocol.Item); isItem {
				bytes = sizeOf(it)
			}
			if err := r.read(arrived{number, one, bytes}); err != nil {
				return err
			}
			if one == m && l.port.AtHand() {
				continue // One write can answer both.
			}
			if err := r.pause(); err != nil {
				return err
			}
		}
	}
}

// read deals with one message.
func (r *linkReader) read(a arrived) error {
	l, m := r.link, a.message
	it, isItem := m.(*protocol.Item)
	_, isPiece := m.(*protocol.Piece)
	_, isEnd := m.(*protocol.Compared)
	_, isPreview := m.(*protocol.Preview)
	var history *item.Item // taken now, since the pipeline changes the message
	if isItem && it.Flags&protocol.Repair != 0 {
		history = it.Item
	}
	var spent time.Duration
	if isEnd || isPreview || (isItem && it.Flags&protocol.Bulk != 0) {
		r.pump()
		r.bulk.add(a)
	} else {
		var err error
		if spent, err = r.receive(a); err != nil {
			return err
		}
	}
	if history != nil {
		r.pump()
		l.n.awaitArchiver(r.open, history)
	}
	if isItem || isPiece {
		r.stored = true
	} else if spent > 100*time.Microsecond {
		r.pump()
		return r.effort.WaitN(r.open, int(min(spent, time.Second).Microseconds()))
	}
	return nil
}

// receive returns the time that a message took, but for the last wait for the lock, which is others' doing.
// One that brings new records counts for nothing: like items, those are no questions, and have a ration of their own.
func (r *linkReader) receive(a arrived) (spent time.Duration, err error) {
	l, start := r.link, time.Now()
	step, err := l.prepare(a.number, a.message)
	if spent = time.Since(start); step == nil || err != nil {
		return spent, err
	}
	err = l.finish(func() error {
		start := time.Now()
		err := step()
		if spent += time.Since(start); l.broughtRecords {
			spent, l.broughtRecords = 0, false
		}
		r.owesRound = l.n.pumps.takeOwed() || r.owesRound
		return err
	})
	return spent, err
}

// pump sends what the messages so far have called for. It goes before every wait.
func (r *linkReader) pump() {
	if r.owesRound {
		r.owesRound = false
		r.link.n.pumps.help()
	}
}

// pause waits until the link may bring more.
func (r *linkReader) pause() error {
	if r.pump(); !r.stored {
		return nil
	}
	r.stored = false
	_ = r.link.n.Throttle(r.open) // A full disk refuses items by itself, so only the wait matters here.
	return r.open.Err()
}
