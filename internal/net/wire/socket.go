package wire

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

var (
	errLongHandshake = errors.New("the peer sent too much before proving its key")
	errUnasked       = errors.New("the peer asks too much of TLS itself")
)

// socket is the stream under TLS. It counts bytes, and holds records back to send them as one.
type socket struct {
	net.Conn
	totals   *counters
	received atomic.Uint64
	proved   atomic.Bool
	closed   atomic.Bool

	// mu guards held and corked. Records do not all come from WriteParts: a TLS reader may answer what it reads.
	mu     sync.Mutex
	held   []byte
	corked bool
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

// Write takes records from TLS. After the handshake it only keeps them, so TLS never holds its lock while the
// network is slow. Otherwise a peer could ask for a new key, read nothing, and so hold up a writer that must not wait.
func (s *socket) Write(p []byte) (int, error) {
	if !s.proved.Load() {
		return s.send(p)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.corked && len(s.held) > maxUnasked {
		return 0, errUnasked
	}
	s.held = append(s.held, p...)
	return len(p), nil
}

func (s *socket) send(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	s.totals.sent.Add(uint64(n))
	return n, err
}

// trySend sends what the stream takes at once, and returns the rest.
func (s *socket) trySend(p []byte) []byte {
	n := TryWrite(s.Conn, p)
	s.totals.sent.Add(uint64(n))
	return p[n:]
}

// cork collects records in buffer, behind any that TLS has written by itself, until uncork returns them.
func (s *socket) cork(buffer []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held, s.corked = append(buffer, s.held...), true
}

func (s *socket) uncork() (records []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	records, s.held, s.corked = s.held, nil, false
	return records
}

func (s *socket) Close() error {
	if s.closed.Swap(true) {
		return nil
	}
	s.totals.open.Add(-1)
	return s.Conn.Close()
}
