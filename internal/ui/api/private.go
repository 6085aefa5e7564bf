package api

import (
	"context"
	"net"
	"net/http"
	"sync"

	"harborline/client"
	"harborline/internal/peer"
)

// Private returns a client of p that needs no socket, and so no directory. stop ends its requests.
func Private(p *peer.Peer) (c *client.Client, stop func()) {
	ends := &pipes{accepted: make(chan net.Conn), closed: make(chan struct{})}
	server := &http.Server{Handler: Handler(p), ReadHeaderTimeout: headerTimeout}
	go func() { _ = server.Serve(ends) }() // ends with Close
	return client.Over(&http.Transport{DialContext: ends.dial, DisableCompression: true}), func() { _ = server.Close() }
}

// pipes is a listener that only its own process can dial.
type pipes struct {
	accepted chan net.Conn
	closed   chan struct{}
	closing  sync.Once
}

func (p *pipes) dial(context.Context, string, string) (net.Conn, error) {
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
