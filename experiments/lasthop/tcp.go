//go:build linux

package main

import (
	"context"
	"flag"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"harborline/internal/net/wire"
)

var congestion = flag.String("tcp", "", "a congestion control to use as it comes, in place of the product's settings")

func network() wire.Network {
	if *congestion == "" {
		return wire.TCP{}
	}
	return plainTCP{congestion: *congestion}
}

type plainTCP struct {
	wire.TCP
	congestion string
}

func (t plainTCP) Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) {
			check(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, t.congestion))
			check(unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, 50_000))
		})
	}}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", addr)
}
