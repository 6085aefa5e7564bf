// Package memnet is a network in memory, for tests in virtual time. There a real socket would stop the clock,
// since time passes only while every goroutine waits for another.
package memnet

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	// firstPort is where the ports that nobody has chosen begin.
	firstPort = 20000
	// backlog is how many connections may wait to be accepted.
	backlog = 128
	// dialTime keeps a caller that dials again at once from stopping the clock.
	dialTime = 200 * time.Microsecond
)

// Network has the ports of one machine. The zero value is ready.
type Network struct {
	mu        sync.Mutex
	listeners map[string]*listener
	used      uint16
}

// FreeAddress returns a loopback address that it has not returned before.
func (n *Network) FreeAddress() netip.AddrPort {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.used++
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), firstPort+n.used)
}

// Listen listens on an IP address and port. Port 0 means any that is free.
func (n *Network) Listen(address string) (net.Listener, error) {
	at, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	if at.Port() == 0 {
		at = netip.AddrPortFrom(at.Addr(), n.FreeAddress().Port())
	}
	l := &listener{network: n, at: net.TCPAddrFromAddrPort(at), calls: make(chan net.Conn, backlog), closed: make(chan struct{})}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[l.at.String()] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: l.at, Err: syscall.EADDRINUSE}
	}
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	n.listeners[l.at.String()] = l
	return l, nil
}

// Dial connects to whoever listens on exactly that address.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	time.Sleep(dialTime)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	from := net.TCPAddrFromAddrPort(n.FreeAddress())
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	if l == nil || len(l.calls) == backlog {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	there, back := newPipe(), newPipe()
	l.calls <- &conn{in: there, out: back, local: l.at, remote: from}
	return &conn{in: back, out: there, local: from, remote: l.at}, nil
}

type listener struct {
	network *Network
	at      *net.TCPAddr
	calls   chan net.Conn
	closed  chan struct{}
}

func (l *listener) Addr() net.Addr { return l.at }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.calls:
		return c, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	n := l.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[l.at.String()] != l {
		return net.ErrClosed
	}
	delete(n.listeners, l.at.String())
	close(l.closed)
	for {
		select {
		case c := <-l.calls:
			_ = c.Close() // It cannot fail.
		default:
			return nil
		}
	}
}
