package wire

import "net"

// Lossy is a connection that can tell how many bytes it has had to send again.
type Lossy interface{ Resent() uint64 }

// Resent returns the bytes that TCP has sent again on a connection.
// It is zero wherever that cannot be known, as through a tunnel or on a system other than Linux.
func Resent(c net.Conn) uint64 {
	if l, ok := c.(Lossy); ok {
		return l.Resent()
	}
	return 0
}

// Resent returns the bytes that are known to have been sent again. It costs no packet.
func (c *Conn) Resent() uint64 { return Resent(c.socket.Conn) }
