package wire

import "net"

func eagerly(c net.Conn) net.Conn {
	if tcp, ok := c.(*net.TCPConn); ok {
		return newEagerConn(tcp)
	}
	return c
}
