//go:build linux || darwin

package link

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentLimit returns how many unsent bytes the product lets a socket hold.
func unsentLimit(c net.Conn) int {
	limit := 0
	if socket, err := c.(syscall.Conn).SyscallConn(); err == nil {
		// Both calls fail only on a closed socket, for which any limit will do.
		_ = socket.Control(func(fd uintptr) { limit, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT) })
	}
	if limit <= 0 {
		return defaultUnsent
	}
	return limit
}

// writeNow writes as much as a socket takes without waiting. A later write finds any error.
func writeNow(c net.Conn, data []byte) (n int) {
	if socket, err := c.(syscall.Conn).SyscallConn(); err == nil {
		_ = socket.Write(func(fd uintptr) bool {
			n, _ = unix.Write(int(fd), data)
			return true
		})
	}
	return max(n, 0)
}
