package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// acceptPause is the rest after a failed accept, as when the process is out of descriptors.
const acceptPause = 50 * time.Millisecond

// Serve accepts connections until ctx ends or the listener is closed. It calls handle in a goroutine
// for each, and closes the connection when handle returns. At the end it closes the listener and
// every connection, and waits for the handlers. On a [Knocked] listener it answers only a knock.
func (e *Endpoint) Serve(ctx context.Context, listener net.Listener, handle func(*Conn)) error {
	s := &server{
		endpoint: e,
		handle:   handle,
		open:     slots{limit: e.config.MaxConns},
		pending:  slots{limit: maxPending},
		pace:     rate.NewLimiter(rate.Limit(e.config.HandshakesPerSecond), 1+e.config.HandshakesPerSecond/4),
		turns:    turns{free: turnsPerCore * runtime.GOMAXPROCS(0)},
		tls:      tlsConfig(e.cert, Sync, Mesh, Release),
	}
	// This hook runs once the hello has arrived and before any public-key work, so a wave waits in
	// line here while silent connections use up nobody's turn.
	s.tls.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, s.awaitTurn(hello.Context(), hello.Conn)
	}
	if knocked, ok := listener.(Knocked); ok {
		requireKnock(s.tls, knocked.Knock)
	}

	defer s.running.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	// A second Close would return while the first still held the port.
	closeListener := sync.OnceFunc(func() { listener.Close() })
	defer closeListener()
	context.AfterFunc(serving, closeListener)
	for {
		stream, err := listener.Accept()
		switch {
		case err == nil:
			s.admit(serving, stream)
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			time.Sleep(acceptPause)
		}
	}
}

// server is the state of one call of Serve.
type server struct {
	endpoint      *Endpoint
	handle        func(*Conn)
	open, pending slots
	pace          *rate.Limiter
	turns         turns
	shaking       atomic.Int32 // handshakes under way
	tls           *tls.Config
	running       sync.WaitGroup
}

func (s *server) admit(ctx context.Context, stream net.Conn) {
	from := originOf(stream.RemoteAddr())
	if s.open.take(from) {
		if s.pending.take(from) {
			s.shaking.Add(1)
			s.running.Go(func() { s.establish(ctx, stream, from) })
			return
		}
		s.open.give(from)
	}
	s.endpoint.totals.refused.Add(1)
	stream.Close()
}

// awaitTurn holds a handshake back until its public-key work may start.
func (s *server) awaitTurn(ctx context.Context, c net.Conn) error {
	if s.shaking.Load() > fewHandshakes {
		if err := s.turns.take(ctx); err != nil {
			return err
		}
		defer s.turns.give()
		if err := stillWaiting(c); err != nil {
			return err
		}
	}
	return s.pace.Wait(ctx)
}

func (s *server) establish(ctx context.Context, stream net.Conn, from origin) {
	limited, cancel := context.WithTimeout(ctx, handshakeTimeout)
	c, err := s.endpoint.secure(limited, stream, "", tls.Server, s.tls)
	cancel()
	s.shaking.Add(-1)
	s.pending.give(from)
	if err != nil {
		s.open.give(from)
		s.endpoint.totals.refused.Add(1)
		return
	}
	// The handshake grew this goroutine's stack. The handler may idle for days, so it gets a new one.
	s.running.Go(func() {
		defer s.open.give(from)
		defer c.Close()
		defer context.AfterFunc(ctx, func() { c.Close() })()
		s.handle(c)
	})
}
