package wire

import "net"

// Acknowledged is a connection that can tell whether the other machine has acknowledged all that was written to it.
type Acknowledged interface{ Delivered() bool }

// Delivered reports whether the other end of a TCP connection has acknowledged all that was written to it.
// It reports false wherever that cannot be known, as through a tunnel or on a system other than Linux.
func Delivered(c net.Conn) bool {
	if a, ok := c.(Acknowledged); ok {
		return a.Delivered()
	}
	return socketDelivered(c)
}

// Delivered reports whether all finished writes are known to have reached the other machine. It costs no packet.
func (c *Conn) Delivered() bool { return Delivered(c.socket.Conn) }
