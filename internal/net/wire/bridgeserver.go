package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/coder/websocket"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

// Bridge describes a community peer's side of its WebSockets.
type Bridge struct {
	Listener net.Listener
	// Certificate is what browsers are shown. Without one the bridge speaks plain HTTP, to a
	// reverse proxy, and believes that proxy's X-Forwarded-For.
	Certificate *Certificate
	// IsOwn reports whether a caller wants this peer. Handle then serves the connection, which is closed when it returns.
	IsOwn  func(Target) bool
	Handle func(*Conn)
	// Reach returns a connection whose other end calls AcceptThrough, or refuses.
	// So a caller's bytes only ever go to somebody who has proved a listed key.
	Reach func(context.Context, Target) (*Conn, error)
}

// ServeBridge runs a bridge until ctx ends or its listener fails. Then it closes every connection, and waits for the handlers.
func (e *Endpoint) ServeBridge(ctx context.Context, bridge Bridge) error {
	serving, stop := context.WithCancel(ctx)
	s := &bridgeServer{
		Bridge: bridge, endpoint: e, ctx: serving, open: slots{limit: min(maxBridged, e.config.MaxConns)},
		pace:      rate.NewLimiter(bridgedPerSecond, bridgedPerSecond),
		bandwidth: rate.NewLimiter(bridgeBytesPerSecond, MaxFrame),
	}
	s.paces, _ = lru.New[origin, *rate.Limiter](maxBridged) // the size is positive
	routes := http.NewServeMux()
	routes.Handle("GET "+BridgePath, s)
	// Its own log would have callers' addresses.
	server := &http.Server{Handler: routes, ReadTimeout: handshakeTimeout, WriteTimeout: handshakeTimeout, MaxHeaderBytes: maxHandshakeBytes,
		ConnState: limitPending(), ErrorLog: log.New(io.Discard, "", 0)}
	listener := bridge.Listener
	if bridge.Certificate != nil {
		listener = tls.NewListener(listener, &tls.Config{GetCertificate: bridge.Certificate.current, NextProtos: []string{"http/1.1"}})
	}
	closeServer := sync.OnceFunc(func() { _ = server.Close() }) // Serve reports a listener's failure
	context.AfterFunc(serving, closeServer)
	err := server.Serve(listener)
	stop()
	closeServer()
	s.running.Lock()
	defer s.running.Unlock()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// limitPending returns a hook that caps the connections that have yet to become WebSockets.
func limitPending() func(net.Conn, http.ConnState) {
	var admitted sync.Map
	pending := &slots{limit: maxPending}
	return func(c net.Conn, state http.ConnState) {
		switch from := originOf(c.RemoteAddr()); {
		case state == http.StateNew && pending.take(from):
			admitted.Store(c, true)
		case state == http.StateNew:
			c.Close()
		case state == http.StateHijacked || state == http.StateClosed:
			if _, was := admitted.LoadAndDelete(c); was {
				pending.give(from)
			}
		}
	}
}

// bridgeServer is the state of one call of ServeBridge.
type bridgeServer struct {
	Bridge
	endpoint        *Endpoint
	ctx             context.Context
	open            slots
	pace, bandwidth *rate.Limiter
	paces           *lru.Cache[origin, *rate.Limiter]
	running         sync.RWMutex // each handler holds it for reading
}

func (s *bridgeServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.running.RLock()
	defer s.running.RUnlock()
	from := s.caller(r)
	if s.ctx.Err() != nil || !s.paceOf(from).Allow() || !s.pace.Allow() || !s.open.take(from) {
		s.endpoint.totals.refused.Add(1)
		http.Error(w, "too many connections", http.StatusTooManyRequests)
		return
	}
	defer s.open.give(from)
	// Any page may call: a bridge has no cookies, and goes only by the key that is proved inside.
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return
	}
	stream := newWebStream(socket)
	defer stream.Close()
	defer context.AfterFunc(s.ctx, func() { stream.Close() })()
	s.join(stream)
}

func (s *bridgeServer) caller(r *http.Request) origin {
	remote, _ := netip.ParseAddrPort(r.RemoteAddr) // all that have none count as one
	if s.Certificate == nil {
		hops := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
		if ip, err := netip.ParseAddr(strings.TrimSpace(hops[len(hops)-1])); err == nil { // The caller wrote the others.
			remote = netip.AddrPortFrom(ip, 0)
		}
	}
	return originOf(net.TCPAddrFromAddrPort(remote))
}

func (s *bridgeServer) paceOf(from origin) *rate.Limiter {
	pace, known := s.paces.Get(from)
	if !known {
		pace = rate.NewLimiter(bridgedPerOrigin, bridgedBurst)
		s.paces.Add(from, pace)
	}
	return pace
}

func (s *bridgeServer) join(stream net.Conn) {
	opening, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
	defer cancel()
	opened := context.AfterFunc(opening, func() { stream.Close() })
	answer := func(b byte) bool {
		_, err := stream.Write([]byte{b})
		return err == nil
	}
	target, err := readTarget(stream)
	if err != nil {
		return
	}
	if s.IsOwn(target) {
		answer(joined) // a failure shows in the handshake
		if c, err := s.endpoint.secure(opening, stream, "", tls.Server, tlsConfig(s.endpoint.cert, Sync, Mesh, Release)); err == nil {
			defer c.Close()
			opened()
			s.Handle(c)
		}
		return
	}
	carrier, err := s.Reach(opening, target)
	if err != nil {
		answer(notJoined)
		return
	}
	defer carrier.Close()
	if answer(joined) && opened() {
		var back sync.WaitGroup
		far := newTunnel(carrier)
		back.Go(func() { s.pump(stream, far) })
		s.pump(far, stream)
		back.Wait()
	}
}

// pump copies one way, and closes both sides when either fails or both fall silent.
func (s *bridgeServer) pump(to, from net.Conn) {
	defer to.Close()
	defer from.Close()
	defer context.AfterFunc(s.ctx, func() { to.Close() })()
	own, buffer := rate.NewLimiter(bridgedBytesPerSecond, MaxFrame), make([]byte, recordSize)
	for {
		deadline := time.Now().Add(bridgedIdle)
		if to.SetDeadline(deadline) != nil || from.SetDeadline(deadline) != nil {
			return
		}
		n, err := from.Read(buffer)
		if err != nil || own.WaitN(s.ctx, n) != nil || s.bandwidth.WaitN(s.ctx, n) != nil {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}
