package peer

import (
	"time"

	"harborline/client"
)

// mismatch is a dial that reached a peer with no protocol version in common.
type mismatch struct {
	address string
	at      time.Time
}

func (p *Peer) noteMismatch(address string) {
	if p.versionProblem() == nil {
		p.log.Warn("a peer speaks another version of the protocol: upgrade harborline on the older side")
	}
	p.mismatch.Store(&mismatch{address, time.Now()})
}

// versionProblem describes the latest mismatch, if it is recent.
func (p *Peer) versionProblem() *client.Error {
	last := p.mismatch.Load()
	if last == nil || time.Since(last.at) > mismatchMemory {
		return nil
	}
	return client.Errorf(client.CodeUnavailable, "the peer at %s speaks another version of the protocol", last.address).
		WithHint("upgrade harborline on the older side")
}
