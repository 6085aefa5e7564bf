package wire

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/proxy"
)

// Network makes the byte streams that an Endpoint secures. Its connections must support deadlines.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

// TryWriter is a stream that can be written without waiting. Each write to any other kind takes a goroutine.
type TryWriter interface {
	// TryWrite returns how much of p the stream took. A Write of the rest finds any error.
	TryWrite(p []byte) int
}

// TryWrite writes as much as a stream takes at once, which is nothing unless it is a [TryWriter].
func TryWrite(stream net.Conn, p []byte) int {
	if w, ok := stream.(TryWriter); ok {
		return w.TryWrite(p)
	}
	return 0
}

// TCP is the operating system's network.
type TCP struct{}

// The protocols above notice dead links by themselves; the kernel's probes are only a backstop.
const keepAlive = 2 * time.Minute

// Listen listens on a host:port.
func (TCP) Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: keepAlive, Control: tuneSocket}
	config.SetMultipathTCP(false)
	ln, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return tcpListener{ln.(*net.TCPListener)}, nil
}

// CheckFree returns why nothing can listen on a host:port now, or nil.
func CheckFree(addr string) error {
	probe, err := TCP{}.Listen(addr)
	if err != nil {
		return err
	}
	return probe.Close()
}

type tcpListener struct{ *net.TCPListener }

func (l tcpListener) Accept() (net.Conn, error) {
	c, err := l.TCPListener.Accept()
	if errors.Is(err, syscall.EINVAL) { // Close has begun
		return nil, net.ErrClosed
	}
	return forBursts(c), err
}

func (l tcpListener) Close() error {
	if socket, err := l.SyscallConn(); err == nil {
		_ = socket.Control(stopListening) // it fails only if the listener is closed, which Close reports
	}
	return l.TCPListener.Close()
}

// Dial connects to a host:port.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if literal, err := netip.ParseAddrPort(addr); err == nil {
		return systemNames.dialLiteral(ctx, literal, dialIP)
	}
	host, port, _ := net.SplitHostPort(addr) // the dialer says what is wrong with it
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return dialIP(ctx, addr)
	}
	ips, err := systemNames.resolve(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, ips, headStart, func(ctx context.Context, ip string) (net.Conn, error) { return dialIP(ctx, net.JoinHostPort(ip, port)) })
}

func dialIP(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: keepAlive, Control: func(network, addr string, socket syscall.RawConn) error {
		return errors.Join(tuneSocket(network, addr, socket), socket.Control(avoidBlackHole))
	}}
	c, err := dialer.DialContext(ctx, "tcp", addr)
	return forDialling(c), err
}

// tuneSocket runs on dialling and listening sockets. Accepted sockets inherit from the listener.
func tuneSocket(_, _ string, socket syscall.RawConn) error {
	return errors.Join(socket.Control(limitUnsent), socket.Control(preferBBR), socket.Control(retransmitSooner))
}

// SOCKS5 returns a Network that makes every connection through a proxy, which it reaches by via.
// The proxy is written host:port or socks5://user:password@host:port. Targets' names are passed to
// the proxy unresolved, and listening is refused.
//
// Unless the address has credentials, each Network makes up its own. Tor then
// keeps its streams off the circuits of every other.
func SOCKS5(address string, via Network) (Network, error) {
	if !strings.Contains(address, "://") {
		address = "socks5://" + address
	}
	u, err := url.Parse(address)
	if err != nil || (u.Scheme != "socks5" && u.Scheme != "socks5h") || u.Hostname() == "" || u.Port() == "" {
		return nil, errors.New("the proxy address is not valid: write it as host:port or socks5://user:password@host:port")
	}
	if u.User == nil {
		u.User = url.UserPassword(rand.Text(), rand.Text())
	}
	if via == nil {
		via = TCP{}
	}
	dialer, err := proxy.FromURL(u, forward{via})
	if err != nil {
		return nil, fmt.Errorf("set up the SOCKS5 proxy: %w", err)
	}
	return socks{dialer.(proxy.ContextDialer)}, nil
}

type socks struct{ dialer proxy.ContextDialer }

func (socks) Listen(string) (net.Listener, error) {
	return nil, errors.New("a peer that uses a proxy cannot listen: remove the listen address or the proxy")
}

func (s socks) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := s.dialer.DialContext(ctx, "tcp", addr)
	if err != nil && strings.Contains(err.Error(), "authentication") { // Package proxy has no value for it.
		return nil, ErrProxyRefuses
	}
	return c, err
}

// forward presents a Network as the dialer that package proxy wants.
type forward struct{ via Network }

func (f forward) Dial(_, addr string) (net.Conn, error) {
	return f.DialContext(context.Background(), "tcp", addr)
}

func (f forward) DialContext(ctx context.Context, _, addr string) (net.Conn, error) {
	c, err := f.via.Dial(ctx, addr)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProxyDown, err)
	}
	return c, nil
}
