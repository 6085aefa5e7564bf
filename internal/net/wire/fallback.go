package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// UseBridges lets the endpoint reach community peers through the bridges that known returns, where it cannot dial them.
// It must be called before the first dial.
func (e *Endpoint) UseBridges(known func() []string) { e.fallback.known = known }

// Bridged reports whether the latest connection to a community peer needed a bridge.
func (e *Endpoint) Bridged() bool {
	e.fallback.mu.Lock()
	defer e.fallback.mu.Unlock()
	return e.fallback.bridged
}

// fallback remembers which way to community peers works.
type fallback struct {
	known func() []string

	mu      sync.Mutex
	bridged bool
	// latest is the bridge that carried the latest connection, until it fails.
	latest string
	// down has the peers that a bridge could not reach either, and when. It is nil unless the latest connection
	// was direct. Without it, each dead host would send all its devices to the bridges, again and again.
	down map[Target]time.Time
}

// plan returns the bridges to try for a peer, in order, and the head start of the direct dial.
func (f *fallback) plan(target Target, cover Cover) (bridges []string, wait time.Duration) {
	if f.known == nil {
		return nil, 0
	}
	bridges = slices.DeleteFunc(f.known(), func(bridge string) bool { return bridge == cover.OwnBridge })
	rand.Shuffle(len(bridges), func(i, j int) { bridges[i], bridges[j] = bridges[j], bridges[i] })
	f.mu.Lock()
	defer f.mu.Unlock()
	if at, down := f.down[target]; down && time.Since(at) < downMemory {
		return nil, 0
	}
	for _, first := range []string{f.latest, target.Address} { // The last wins: a peer may be known only as a bridge.
		if i := slices.Index(bridges, first); i >= 0 {
			bridges[0], bridges[i] = bridges[i], bridges[0]
		}
	}
	if f.latest == "" {
		wait = directHeadStart
	}
	return bridges[:min(len(bridges), bridgesPerDial)], wait
}

func (f *fallback) note(target Target, a attempt) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case a.err == nil && a.bridge != "":
		f.bridged, f.latest, f.down = true, a.bridge, nil
	case a.err == nil:
		if f.bridged, f.latest = false, ""; f.down == nil {
			f.down = map[Target]time.Time{}
		}
		delete(f.down, target)
	case errors.Is(a.err, context.Canceled):
	case errors.Is(a.err, errNotJoined) && f.down != nil && len(f.down) < maxNames:
		f.down[target] = time.Now()
	case a.bridge == f.latest: // Another may do better.
		f.latest = ""
	}
}

// attempt is the outcome of one way to a peer.
type attempt struct {
	conn   *Conn
	bridge string
	err    error
}

// dialListed connects to a community peer. If that fails or is slow, it also tries a bridge.
func (e *Endpoint) dialListed(ctx context.Context, target Target, config *tls.Config, cover Cover) (_ *Conn, err error) {
	bridges, wait := e.fallback.plan(target, cover)
	defer e.dials.time()(&err)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	bridged, directFailed := make(chan attempt, 1), make(chan struct{})
	if len(bridges) > 0 {
		finishOnce(config)
		go func() {
			select {
			case <-time.After(wait):
			case <-directFailed:
			case <-ctx.Done():
			}
			a := attempt{err: ctx.Err()}
			if a.err == nil {
				a = e.cross(ctx, bridges, target, config)
				e.fallback.note(target, a)
			}
			if bridged <- a; a.err == nil {
				cancel()
			}
		}()
	}
	c, err := e.dialUnbridged(ctx, target.Address, config, cover)
	if err == nil && e.fallback.known != nil {
		e.fallback.note(target, attempt{conn: c})
	}
	if err == nil || len(bridges) == 0 || errors.Is(err, ErrVersion) {
		return c, err
	}
	close(directFailed)
	a := <-bridged
	if a.err != nil {
		return nil, fmt.Errorf("%w; through a bridge: %w", err, a.err)
	}
	return a.conn, nil
}

// finishOnce lets only one of a config's handshakes show this side's key, so that the peer never sees two connections.
func finishOnce(config *tls.Config) {
	var taken atomic.Bool
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := provedKey(state)
		if err == nil && verify != nil {
			err = verify(state)
		}
		if err == nil && taken.Swap(true) {
			err = errors.New("another way to the peer was quicker")
		}
		return err
	}
}

// cross connects through the first of some bridges to answer. Only that one learns the target.
func (e *Endpoint) cross(ctx context.Context, bridges []string, target Target, config *tls.Config) (a attempt) {
	type opened struct {
		net.Conn
		bridge string
	}
	ctx, cancel := context.WithTimeout(ctx, e.Patience(handshakeTimeout))
	defer cancel()
	stream, err := dialAny(ctx, bridges, bridgeHeadStart, func(ctx context.Context, bridge string) (net.Conn, error) {
		stream, err := e.dialWebSocket(ctx, BridgeURL(bridge))
		if err != nil {
			return nil, err
		}
		return &opened{stream, bridge}, nil
	})
	if err != nil {
		return attempt{err: err}
	}
	a.bridge = stream.(*opened).bridge
	if a.err = askBridge(ctx, stream, target); a.err == nil {
		a.conn, a.err = e.secure(ctx, stream, target.Address, tls.Client, config)
	}
	if a.err != nil && ctx.Err() != nil {
		a.err = ctx.Err()
	}
	return a
}
