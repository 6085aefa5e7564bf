package link

import "harborline/internal/net/wire"

// Delivered counts what is being delayed as unacknowledged.
func (c *conn) Delivered() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.queue) == 0 && wire.Delivered(c.Conn)
}

// Delivered cannot tell, since the other end's socket takes a piece before it has crossed.
func (*shapedConn) Delivered() bool { return false }
