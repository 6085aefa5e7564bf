package wire

import (
	"context"
	"crypto/tls"
	"net"

	"harborline/internal/identity"
)

// DialThrough opens a Sync connection inside the frames of carrier, whose other end passes them on
// to a peer that calls AcceptThrough. The relay sees only TLS records. The new connection owns carrier.
func (e *Endpoint) DialThrough(ctx context.Context, carrier *Conn, expect identity.DeviceID) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, e.Patience(handshakeTimeout))
	defer cancel()
	return e.secure(ctx, newTunnel(carrier), "", tls.Client, e.clientConfig(Sync, expect))
}

// DialAnonymouslyThrough is DialThrough for a Mesh connection, with a key that is used for nothing else.
func (e *Endpoint) DialAnonymouslyThrough(ctx context.Context, carrier *Conn, expect identity.DeviceID) (*Conn, error) {
	config, err := e.throwawayConfig(Mesh, expect)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, e.Patience(handshakeTimeout))
	defer cancel()
	return e.secure(ctx, newTunnel(carrier), "", tls.Client, config)
}

// AcceptThrough is the other end of either.
func (e *Endpoint) AcceptThrough(ctx context.Context, carrier *Conn, protocols ...Protocol) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, e.Patience(handshakeTimeout))
	defer cancel()
	return e.secure(ctx, newTunnel(carrier), "", tls.Server, tlsConfig(e.cert, protocols...))
}

// Spliced reports whether the connection runs inside the frames of another.
func (c *Conn) Spliced() bool {
	_, spliced := c.socket.Conn.(*tunnel)
	return spliced
}

// tunnel is a byte stream made of a connection's frames.
type tunnel struct {
	net.Conn // the carrier's socket, for addresses, deadlines and Close
	carrier  *Conn
	unread   []byte
}

func newTunnel(carrier *Conn) *tunnel {
	return &tunnel{Conn: &carrier.socket, carrier: carrier}
}

func (t *tunnel) Read(p []byte) (n int, err error) {
	for len(t.unread) == 0 {
		if t.unread, err = t.carrier.ReadFrame(); err != nil {
			return 0, err
		}
	}
	n = copy(p, t.unread)
	if t.unread = t.unread[n:]; len(t.unread) == 0 {
		t.unread = nil
	}
	return n, nil
}

func (t *tunnel) Write(p []byte) (int, error) {
	if err := t.carrier.WriteFrame(p); err != nil {
		return 0, err
	}
	return len(p), nil
}
