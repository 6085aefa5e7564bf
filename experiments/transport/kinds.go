//go:build linux

package main

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sys/unix"
)

// tcpRTOMinUS is the socket option TCP_RTO_MIN_US, of Linux 6.15 and later.
const tcpRTOMinUS = 45

// A link is one connection to the receiver.
type link interface {
	io.ReadWriteCloser
	// move carries on from a new local port, as a phone does when it is told of a new network.
	move(context.Context) error
}

// A kind is one way to make a link.
type kind struct {
	name string
	dial func(ctx context.Context, address string) (link, error)
}

func kinds() []kind {
	return []kind{
		{"TCP, cubic", overTCP(congestion("cubic"))},
		{"TCP, reno", overTCP(congestion("reno"))},
		{"TCP, BBR", overTCP(congestion("bbr"))},
		{"TCP, cubic, quick retransmission", overTCP(congestion("cubic"), quickRetransmission)},
		{"TCP, BBR, quick retransmission", overTCP(congestion("bbr"), quickRetransmission)},
		{"QUIC", overQUIC},
	}
}

// tlsConfig has the product's key exchange. The receiver is not authenticated, since only zeros are sent.
func tlsConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"transport"}, CurvePreferences: []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true, InsecureSkipVerify: true,
	}
}

func quicConfig() *quic.Config { return &quic.Config{MaxIdleTimeout: 2 * time.Minute} }

// A setting changes a socket before it connects.
type setting func(socket int) error

func congestion(name string) setting {
	return func(socket int) error {
		return unix.SetsockoptString(socket, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	}
}

// quickRetransmission lowers the least retransmission timeout from 200 ms, and stops it doubling on a thin stream.
func quickRetransmission(socket int) error {
	return errors.Join(
		unix.SetsockoptInt(socket, unix.IPPROTO_TCP, tcpRTOMinUS, 50_000),
		unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1))
}

type tcpLink struct {
	net.Conn
	dialer  tls.Dialer
	address string
}

func overTCP(settings ...setting) func(context.Context, string) (link, error) {
	control := func(_, _ string, raw syscall.RawConn) error {
		var failed error
		err := raw.Control(func(socket uintptr) {
			for _, set := range settings {
				failed = errors.Join(failed, set(int(socket)))
			}
		})
		return errors.Join(err, failed)
	}
	return func(ctx context.Context, address string) (link, error) {
		l := &tcpLink{dialer: tls.Dialer{NetDialer: &net.Dialer{Control: control}, Config: tlsConfig()}, address: address}
		return l, l.connect(ctx)
	}
}

func (l *tcpLink) connect(ctx context.Context) (err error) {
	l.Conn, err = l.dialer.DialContext(ctx, "tcp4", l.address)
	return err
}

func (l *tcpLink) move(ctx context.Context) error {
	return errors.Join(l.Close(), l.connect(ctx))
}

// A quicLink leaves its UDP sockets open until the program ends.
type quicLink struct {
	*quic.Stream
	conn *quic.Conn
}

func newSocket() (*quic.Transport, error) {
	socket, err := net.ListenUDP("udp4", nil)
	return &quic.Transport{Conn: socket}, err
}

func overQUIC(ctx context.Context, address string) (link, error) {
	remote, err := net.ResolveUDPAddr("udp4", address)
	if err != nil {
		return nil, err
	}
	socket, err := newSocket()
	if err != nil {
		return nil, err
	}
	conn, err := socket.Dial(ctx, remote, tlsConfig(), quicConfig())
	if err != nil {
		return nil, err
	}
	stream, err := conn.OpenStream()
	return &quicLink{stream, conn}, err
}

func (l *quicLink) move(ctx context.Context) error {
	socket, err := newSocket()
	if err != nil {
		return err
	}
	path, err := l.conn.AddPath(socket)
	if err != nil {
		return err
	}
	if err := path.Probe(ctx); err != nil {
		return err
	}
	return path.Switch()
}

func (l *quicLink) Close() error { return l.conn.CloseWithError(0, "") }
