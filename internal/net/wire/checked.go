package wire

import (
	"context"
	"net"
)

// Checked is a network that dials nothing while Check fails.
type Checked struct {
	Network
	Check func() error
}

// Dial implements [Network].
func (n Checked) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := n.Check(); err != nil {
		return nil, err
	}
	return n.Network.Dial(ctx, address)
}
