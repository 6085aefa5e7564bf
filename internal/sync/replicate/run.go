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
		n.Tick()
		for _, d := range n.Dials() {
			group.Go(func() { n.runDial(ctx, d) })
		}
		if n.disk.sweepWanted() && sweeping.TryLock() {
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
	ctx, cancel := context.WithCancel(context.Background())
	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		for range l.pumpNow {
			for more := true; more; {
				var err error
				if more, err = l.Pump(); err != nil {
					l.Close()
					return
				}
			}
		}
	})
	err := l.readAll(ctx)
	l.Close()
	l.pumpNow.Ring()
	writer.Wait()
	if !errors.Is(err, io.EOF) {
		l.n.cfg.Log.Debug("a connection ended", "error", err)
	}
}

// readAll handles frames until the connection fails. Live writes are handled on
// the spot. Bulk items go through a pipeline, which lets live writes pass.
func (l *Link) readAll(ctx context.Context) error {
	bulk := pipeline{link: l}
	defer bulk.close()
	// Everything but an item can cost much more to answer than to ask. Such questions get a
	// quarter of a core from each connection, which the limiter counts in microseconds.
	effort := rate.NewLimiter(250_000, 5_000_000)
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
			if err := l.read(ctx, &bulk, effort, arrived{number, one, bytes}); err != nil {
				return err
			}
		}
	}
}

// read deals with one message, and waits until the link may bring the next.
func (l *Link) read(ctx context.Context, bulk *pipeline, effort *rate.Limiter, a arrived) (err error) {
	number, m := a.number, a.message
	it, isItem := m.(*protocol.Item)
	_, isEnd := m.(*protocol.Compared)
	_, isPreview := m.(*protocol.Preview)
	var history *item.Item // taken now, since the pipeline changes the message
	if isItem && it.Flags&protocol.Repair != 0 {
		history = it.Item
	}
	var spent time.Duration
	if isEnd || isPreview || (isItem && it.Flags&protocol.Bulk != 0) {
		bulk.add(a)
	} else if spent, err = l.receive(number, m); err != nil {
		return err
	}
	if history != nil {
		l.n.archiver.await(ctx, history)
	}
	if _, isPiece := m.(*protocol.Piece); isItem || isPiece {
		// A full disk refuses items by itself, so only the wait matters here.
		if l.n.Throttle(ctx) != nil && ctx.Err() != nil {
			return ctx.Err()
		}
	} else if spent > 100*time.Microsecond {
		if err := effort.WaitN(ctx, int(min(spent, time.Second).Microseconds())); err != nil {
			return err
		}
	}
	return nil
}
