package api

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"harborline/client"
	"harborline/internal/peer"
)

// Private returns a client of p that needs no socket, and so no directory. stop ends its requests.
func Private(p *peer.Peer) (c *client.Client, stop func()) {
	pipe := new(Pipe)
	return pipe.Client(), pipe.Serve(p)
}

// Pipe takes the place of a home's socket, within one process. Its clients outlast the peer's restarts.
type Pipe struct{ open atomic.Pointer[pipes] }

// Serve answers the pipe's clients for p, until stop.
func (s *Pipe) Serve(p *peer.Peer) (stop func()) {
	ends := &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
	server := &http.Server{Handler: Handler(p), ReadHeaderTimeout: headerTimeout}
	go func() { _ = server.Serve(ends) }() // ends with Close
	s.open.Store(ends)
	return func() {
		s.open.Store(nil)
		_ = server.Close()
	}
}

// Client returns a client of whichever peer is being served.
func (s *Pipe) Client() *client.Client {
	return client.Over(&http.Transport{DisableCompression: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
		if ends := s.open.Load(); ends != nil {
			return ends.dial()
		}
		return nil, client.Errorf(client.CodeNotRunning, "no peer is running")
	}})
}

// pipes is a listener that only its own process can dial.
type pipes struct {
	accepted chan net.Conn
	closed   chan struct{}
	closing  sync.Once
}

func (p *pipes) dial() (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p.accepted <- far:
		return near, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Accept() (net.Conn, error) {
	select {
	case conn := <-p.accepted:
		return conn, nil
	case <-p.closed:
		return nil, net.ErrClosed
	}
}

func (p *pipes) Close() error {
	p.closing.Do(func() { close(p.closed) })
	return nil
}

func (*pipes) Addr() net.Addr { return new(net.UnixAddr) }
