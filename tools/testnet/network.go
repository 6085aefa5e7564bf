package testnet

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"harborline/internal/net/wire"
)

const packetSize = 1500

// Network is one peer's way out to the others, which can fall silent or be slow. Set it as the peer's Config.Network.
type Network struct {
	TCP
	// silences has, for a protocol, a channel that is closed when it is answered again.
	silences sync.Map
	// perByte is how long each byte that the peer reads takes.
	perByte atomic.Int64
}

// Throttle limits what the peer reads from each connection that it dials, until lift is called.
func (n *Network) Throttle(bytesPerSecond int) (lift func()) {
	n.perByte.Store(int64(time.Second) / int64(bytesPerSecond))
	return func() { n.perByte.Store(0) }
}

// Silence holds up every answer on the connections that the peer dials for a protocol, open or
// new, as if the other machines had stalled. Calling resume delivers it all.
func (n *Network) Silence(protocol wire.Protocol) (resume func()) {
	over := make(chan struct{})
	n.silences.Store(protocol, over)
	return sync.OnceFunc(func() { close(over) })
}

// Dial implements wire.Network.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.TCP.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	return &heldConn{Conn: conn, network: n, closed: closed, end: sync.OnceFunc(func() { close(closed) })}, nil
}

// heldConn keeps back what it has read while its protocol is silenced.
type heldConn struct {
	net.Conn
	network *Network
	// protocol is read from the TLS hello, which is written before anything is read.
	protocol wire.Protocol
	hello    sync.Once
	closed   <-chan struct{}
	end      func()
}

func (c *heldConn) Write(b []byte) (int, error) {
	c.hello.Do(func() {
		if c.protocol = wire.Mesh; bytes.Contains(b, []byte(wire.Sync)) || bytes.Contains(b, []byte("peer.invalid")) { // or a knock
			c.protocol = wire.Sync
		}
	})
	return c.Conn.Write(b)
}

func (c *heldConn) TryWrite(b []byte) int { return wire.TryWrite(c.Conn, b) }

func (c *heldConn) Read(b []byte) (int, error) {
	perByte := time.Duration(c.network.perByte.Load())
	if perByte > 0 {
		b = b[:min(len(b), packetSize)]
	}
	n, err := c.Conn.Read(b)
	time.Sleep(time.Duration(n) * perByte)
	if over, ok := c.network.silences.Load(c.protocol); ok {
		select {
		case <-over.(chan struct{}):
		case <-c.closed:
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (c *heldConn) Close() error {
	c.end()
	return c.Conn.Close()
}
