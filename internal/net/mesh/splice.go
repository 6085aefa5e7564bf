package mesh

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// A splice joins two devices that cannot dial each other. The caller asks the callee's home peer,
// which pushes a token to the callee; the callee dials back with it; and the home peer copies frames
// between the two connections while the devices run their own TLS inside.

// ErrOffline reports a device that is attached to none of its home peers, or takes no calls.
var ErrOffline = errors.New("the device is not online")

type spliceTarget struct {
	_      struct{} `cbor:",toarray"`
	Person identity.PersonID
	Device identity.DeviceID
}

type callToken [16]byte

// Splice opens a sync connection to a device through its home peer, which learns neither who called
// nor what is said. A source makes no such connection.
func (m *Mesh) Splice(ctx context.Context, person identity.PersonID, device identity.DeviceID) (*wire.Conn, error) {
	if m.config.Role == RoleSource {
		return nil, errors.New("a source connects only to hosts")
	}
	if err := m.ringing.Wait(ctx); err != nil {
		return nil, fmt.Errorf("wait to call another device: %w", err)
	}
	present := func(c *wire.Conn) bool { return c != nil }
	release := func(c *wire.Conn) {
		if present(c) {
			c.Close()
		}
	}
	carriers, err := canvass[*wire.Conn]{
		peers: m.directory.view().window(person),
		width: 1,
		try: func(ctx context.Context, home Seed) (*wire.Conn, error) {
			return m.ring(ctx, home, &spliceTarget{Person: person, Device: device})
		},
		enough:  func(cs []*wire.Conn) bool { return len(cs) >= homeCount || slices.ContainsFunc(cs, present) },
		release: release,
	}.run(ctx, m.timing.hedge)
	if err != nil {
		return nil, fmt.Errorf("reach a device through its home peers: %w", err)
	}
	i := slices.IndexFunc(carriers, present)
	if i < 0 {
		return nil, ErrOffline
	}
	return m.config.Endpoint.DialThrough(ctx, carriers[i], device)
}

// ring returns the connection that will carry the splice, or nil if the device is not at this home.
func (m *Mesh) ring(ctx context.Context, home Seed, target *spliceTarget) (*wire.Conn, error) {
	c, err := m.dialAnonymous(ctx, home)
	if err != nil {
		return nil, err
	}
	if _, err = m.over(c)(ctx, &request{Splice: target}); err == nil {
		return c, nil
	}
	c.Close()
	if errors.Is(err, errAbsent) {
		err = nil
	}
	return nil, err
}

func (m *Mesh) takesCalls() bool { return m.config.Role == RoleDevice && m.config.OnSync != nil }

// takeCall is the callee's side of a splice.
func (m *Mesh) takeCall(ctx context.Context, from *link, token callToken) {
	defer m.calls.Add(-1)
	if m.calls.Add(1) > splicesPerDevice {
		return
	}
	carrier, err := from.dialBeside(ctx)
	if err != nil {
		return
	}
	defer carrier.Close()
	defer context.AfterFunc(ctx, func() { carrier.Close() })()
	if send(carrier, &request{Answer: &token}) != nil {
		return
	}
	if c, err := m.config.Endpoint.AcceptThrough(ctx, carrier, wire.Sync); err == nil {
		m.config.OnSync(c)
	}
}

// relay is a community peer's side of its splices.
type relay struct {
	mesh      *Mesh
	bandwidth *rate.Limiter

	mu      sync.Mutex
	ringing map[callToken]*call
	busy    map[identity.DeviceID]int // splices to each callee
	total   int
}

// call is a splice that waits for the callee.
type call struct {
	caller   *wire.Conn
	answered chan *wire.Conn
}

func newRelay(m *Mesh) *relay {
	return &relay{
		mesh:      m,
		bandwidth: rate.NewLimiter(spliceBytesPerSec, wire.MaxFrame),
		ringing:   make(map[callToken]*call),
		busy:      make(map[identity.DeviceID]int),
	}
}

// connect serves the caller. It says yes before the callee has dialled back, so that the caller's
// handshake is already on its way by then.
func (r *relay) connect(ctx context.Context, caller *wire.Conn, target *spliceTarget) {
	callee := r.mesh.office.callee(target)
	if callee == nil {
		_ = send(caller, &reply{Refusal: errAbsent}) // the connection ends either way
		return
	}
	c := &call{caller: caller, answered: make(chan *wire.Conn, 1)}
	r.admit(c, target.Device, func(token callToken) {
		if send(callee, &reply{Push: &push{Call: &token}}) != nil {
			return
		}
		select {
		case other := <-c.answered:
			r.pump(ctx, other, caller)
		case <-time.After(2 * r.mesh.attempt()):
		case <-ctx.Done():
		}
	})
}

// admit tells the caller whether there is room for another splice, and if so counts it while join runs.
func (r *relay) admit(c *call, callee identity.DeviceID, join func(callToken)) {
	var token callToken
	rand.Read(token[:])
	if !r.open(token, c, callee) {
		_ = send(c.caller, &reply{Refusal: errFull}) // the connection ends either way
		return
	}
	defer r.close(token, callee)
	if send(c.caller, &reply{}) == nil {
		join(token)
	}
}

func (r *relay) open(token callToken, c *call, callee identity.DeviceID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.total >= maxSplices || r.busy[callee] >= splicesPerDevice {
		return false
	}
	r.ringing[token] = c
	r.busy[callee]++
	r.total++
	return true
}

func (r *relay) close(token callToken, callee identity.DeviceID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.ringing, token)
	if r.busy[callee]--; r.busy[callee] == 0 {
		delete(r.busy, callee)
	}
	r.total--
}

// answer serves the callee. A token works once.
func (r *relay) answer(ctx context.Context, callee *wire.Conn, token callToken) {
	r.mu.Lock()
	c := r.ringing[token]
	delete(r.ringing, token)
	r.mu.Unlock()
	if c != nil {
		c.answered <- callee
		r.pump(ctx, c.caller, callee)
	}
}

// pump copies frames one way, and ends the splice when either side fails or both fall silent.
func (r *relay) pump(ctx context.Context, to, from *wire.Conn) {
	defer to.Close()
	for {
		deadline := time.Now().Add(spliceIdle)
		if to.SetDeadline(deadline) != nil || from.SetDeadline(deadline) != nil {
			return
		}
		frame, err := from.ReadFrame()
		if err != nil || r.bandwidth.WaitN(ctx, len(frame)) != nil || to.WriteFrame(frame) != nil {
			return
		}
	}
}
