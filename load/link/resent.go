package link

import "harborline/internal/net/wire"

// Resent is the socket's count.
func (c *conn) Resent() uint64 { return wire.Resent(c.Conn) }

// Resent is zero, since a link's queue drops nothing.
func (*shapedConn) Resent() uint64 { return 0 }
