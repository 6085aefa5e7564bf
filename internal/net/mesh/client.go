package mesh

import (
	"context"
	"errors"
	"sync"
	"time"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// caller sends a request to one community peer and returns its reply. A refusal is an error.
type caller func(context.Context, *request) (*reply, error)

// slowLink is the rate, in bytes a second, that timeouts allow for on top of a round trip.
const slowLink = 16 << 10

// attempt returns how long a dial, or a request and its reply, may take.
func (m *Mesh) attempt() time.Duration { return m.config.Endpoint.Patience(m.timing.attempt) }

// DialPatience returns how long to allow for reaching a peer, which may take a request before the dial.
func (m *Mesh) DialPatience() time.Duration {
	return m.config.Endpoint.Patience(m.timing.attempt * 5 / 3)
}

// patience returns how long a request of this size may take.
func (m *Mesh) patience(size int) time.Duration {
	return m.attempt() + time.Duration(size)*time.Second/slowLink
}

// watch closes c if ctx ends, or if nothing at all arrives for a whole period, which is how frozen
// peers and one-way links are noticed. The caller ends the watch with the function returned.
func watch(ctx context.Context, c *wire.Conn, period time.Duration) (stop func()) {
	var (
		mu       sync.Mutex
		timer    *time.Timer
		stopped  bool
		received = c.Received()
	)
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(period, func() {
		mu.Lock()
		defer mu.Unlock()
		switch now := c.Received(); {
		case stopped:
		case now-received < slowLink/8: // a trickle must not hold a caller for ever
			c.Close()
		default:
			received = now
			timer.Reset(period)
		}
	})
	release := context.AfterFunc(ctx, func() { c.Close() })
	return func() {
		release()
		mu.Lock()
		defer mu.Unlock()
		stopped = true
		timer.Stop()
	}
}

// over returns a caller for a connection that nobody else reads.
func (m *Mesh) over(c *wire.Conn) caller {
	return func(ctx context.Context, q *request) (*reply, error) {
		frame := codec.Marshal(q)
		patience := m.patience(len(frame))
		if q.CallBack != "" { // The reply follows a dial, by a peer that may be more patient than this one.
			patience += 2 * m.attempt()
		}
		defer watch(ctx, c, patience)()
		if err := c.WriteFrame(frame); err != nil {
			return nil, err
		}
		r, err := receive[reply](c)
		if err != nil {
			return nil, err
		}
		return r, r.err()
	}
}

// route returns the address at which to dial a peer. A community peer can be its own home, and
// its public address may not work from inside its network.
func (m *Mesh) route(to Seed) string {
	if to.Key == m.config.Device.ID() && m.config.Listener != nil {
		return m.config.Listener.Addr().String()
	}
	return to.Address
}

// dialNamed connects with this device's key.
func (m *Mesh) dialNamed(ctx context.Context, to Seed) (*wire.Conn, error) {
	c, _, err := m.dialAsDevice(ctx, to, wire.Mesh)
	return c, err
}

// dialAnonymous connects with a throwaway key.
func (m *Mesh) dialAnonymous(ctx context.Context, to Seed) (*wire.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, m.attempt())
	defer cancel()
	return m.config.Endpoint.DialAnonymously(ctx, m.route(to), to.Key)
}

// ask makes one request with a throwaway key, and also returns the key that answered.
func (m *Mesh) ask(ctx context.Context, to Seed, q *request) (*reply, identity.DeviceID, error) {
	c, err := m.dialAnonymous(ctx, to)
	if err != nil {
		return nil, identity.DeviceID{}, err
	}
	defer c.Close()
	r, err := m.over(c)(ctx, q)
	return r, c.Peer(), err
}

var errNoPeers = errors.New("no community peer is known: start with --peer and the card or address of any one")

// canvass describes a search among peers that are tried in order of preference.
type canvass[T any] struct {
	peers []Seed
	// width is how many answers are sought at once.
	width int
	try   func(context.Context, Seed) (T, error)
	// enough ends the search. By default it takes width answers.
	enough func([]T) bool
	// release, if set, disposes of an answer that came too late.
	release func(T)
}

// run tries the next peer whenever one fails or hedge passes, so a dead or frozen peer costs little.
// It returns the answers that it got, even if too few, and an error only if there are none.
func (c canvass[T]) run(ctx context.Context, hedge time.Duration) (answers []T, err error) {
	if c.enough == nil {
		c.enough = func(answers []T) bool { return len(answers) >= c.width }
	}
	type outcome struct {
		answer T
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	outcomes := make(chan outcome)
	flying, rest := 0, c.peers
	launch := func() {
		peer := rest[0]
		flying, rest = flying+1, rest[1:]
		go func() {
			answer, err := c.try(ctx, peer)
			outcomes <- outcome{answer, err}
		}()
	}
	defer func() {
		cancel()
		for range flying {
			if late := <-outcomes; late.err == nil && c.release != nil {
				c.release(late.answer)
			}
		}
	}()

	ticker := time.NewTicker(hedge)
	defer ticker.Stop()
	err = errNoPeers
	for !c.enough(answers) {
		for len(rest) > 0 && ctx.Err() == nil && (flying == 0 || flying+len(answers) < c.width) {
			launch()
		}
		if flying == 0 {
			break
		}
		select {
		case o := <-outcomes:
			if flying--; o.err == nil {
				answers = append(answers, o.answer)
			} else {
				err = o.err
			}
		case <-ticker.C:
			if len(rest) > 0 && flying < c.width+maxHedges {
				launch()
			}
		}
	}
	if len(answers) > 0 {
		return answers, nil
	}
	if ctx.Err() != nil {
		err = ctx.Err()
	}
	return nil, err
}
