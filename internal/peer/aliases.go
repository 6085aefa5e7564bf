package peer

import (
	"sync/atomic"

	"harborline/internal/authority"
)

// cover is what makes a Peer an alias. It is zero in any other.
type cover struct {
	everyday *Peer
	// space is the only one that the alias is in.
	space authority.SpaceID
}

// aliases are the peers nested in an everyday one.
type aliases struct {
	peers atomic.Pointer[[]*Peer]
	// due counts the reasons to expect that more will start.
	due atomic.Int32
}

// running returns a slice that is never modified.
func (a *aliases) running() []*Peer {
	if peers := a.peers.Load(); peers != nil {
		return *peers
	}
	return nil
}

func (a *aliases) changing() bool { return a.due.Load() > 0 }
