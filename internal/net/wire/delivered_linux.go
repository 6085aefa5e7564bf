package wire

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

func socketDelivered(c net.Conn) (delivered bool) {
	direct, ok := c.(syscall.Conn)
	if !ok {
		return false
	}
	socket, err := direct.SyscallConn()
	return err == nil && socket.Control(func(socket uintptr) {
		unacknowledged, err := unix.IoctlGetInt(int(socket), unix.SIOCOUTQ)
		delivered = err == nil && unacknowledged == 0
	}) == nil && delivered
}
