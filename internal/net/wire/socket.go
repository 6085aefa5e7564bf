package wire

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

var errLongHandshake = errors.New("the peer sent too much before proving its key")

// socket is the stream under TLS. It counts bytes and can hold writes back to send them as one.
type socket struct {
	net.Conn
	totals   *counters
	received atomic.Uint64
	proved   atomic.Bool
	closed   atomic.Bool

	// mu guards held. Writes do not all come from WriteFrames: a TLS reader may write an alert.
	mu   sync.Mutex
	held []byte // not nil while corked
}

// counters are an endpoint's running totals.
type counters struct {
	sent, received, handshakes, refused atomic.Uint64
	open                                atomic.Int64
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.proved.Load() && s.received.Load() > maxHandshakeBytes {
		return 0, errLongHandshake
	}
	n, err := s.Conn.Read(p)
	s.received.Add(uint64(n))
	s.totals.received.Add(uint64(n))
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held != nil {
		s.held = append(s.held, p...)
		return len(p), nil
	}
	return s.send(p)
}

func (s *socket) send(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.totals.sent.Add(uint64(n))
	return n, err
}

// cork collects writes in buffer until uncork.
func (s *socket) cork(buffer []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = buffer
}

func (s *socket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.held
	s.held = nil
	_, err := s.send(held)
	if err != nil {
		s.Close() // TLS believes that these records left, so the stream cannot go on
	}
	return err
}

func (s *socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	s.totals.open.Add(-1)
	return s.Conn.Close()
}
