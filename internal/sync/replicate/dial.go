package replicate

import (
	"maps"
	"time"

	"harborline/internal/authority"
	"harborline/internal/identity"
)

// Dial is a connection that the node wants. Answer it with Attach or DialFailed.
type Dial struct {
	Space authority.SpaceID
	Peer  identity.DeviceID
}

// remote is this node's attempts to keep a connection to one peer.
type remote struct {
	link    *Link
	dialing bool
	// failures counts the attempts since a connection last lasted.
	failures int
	// at is when the last attempt began or failed.
	at time.Time
	// spread is the share of the backoff that the next attempt waits.
	spread float64
	// waiting are the spaces to tell when the attempt ends.
	waiting []*space
}

// connect returns the attempts to reach a peer, and starts one if it is time to.
// Attempts are at most ceiling apart, or longer for a peer that stays away.
func (s *space) connect(peer identity.DeviceID, ceiling time.Duration) *remote {
	n := s.n
	r := n.remote(peer)
	if r.link != nil {
		return r
	}
	if r.waiting = append(remove(r.waiting, s), s); r.dialing {
		return r
	}
	if r.failures > 64 {
		ceiling *= 3
	}
	retryAt := r.at.Add(time.Duration(r.spread * float64(min(minBackoff<<min(r.failures, 16), ceiling))))
	if r.failures > 0 && n.now.Before(retryAt) {
		s.rerouteAt(retryAt)
		return r
	}
	n.dial(r, Dial{s.id, peer})
	return r
}

func (n *Node) remote(peer identity.DeviceID) *remote {
	if n.remotes[peer] == nil {
		n.remotes[peer] = &remote{}
	}
	return n.remotes[peer]
}

func (n *Node) dial(r *remote, d Dial) {
	r.dialing, r.at = true, n.now
	n.dials = append(n.dials, d)
	n.wakeAt(n.now)
}

// Dials returns the connections that the node has come to want since the last call.
func (n *Node) Dials() []Dial {
	n.lock()
	defer n.unlock()
	dials := n.dials
	n.dials = nil
	return dials
}

// DialFailed reports that a peer could not be reached.
func (n *Node) DialFailed(peer identity.DeviceID) {
	n.lock()
	defer n.unlock()
	n.failed(n.remote(peer))
}

func (n *Node) failed(r *remote) {
	r.failures++
	r.at, r.spread = n.now, 0.25+0.75*n.jitter.Float64()
	n.settle(r, nil)
}

func (n *Node) connected(l *Link) { n.settle(n.remote(l.peer), l) }

func (n *Node) disconnected(l *Link) {
	r := n.remote(l.peer)
	if r.link != l {
		return
	}
	if n.now.Sub(l.since) > 2*deadAfter {
		r.failures = 0
	}
	if n.now.Sub(l.usedAt) >= unusedAfter || n.now.Sub(n.wokeAt) < deadAfter && l.since.Before(n.wokeAt) {
		n.settle(r, nil) // Nothing went wrong.
	} else {
		n.failed(r)
	}
}

func (n *Node) settle(r *remote, l *Link) {
	r.link, r.dialing = l, false
	for _, s := range r.waiting {
		s.reroute()
	}
	r.waiting = nil
	n.fetches.changed.fire()
}

func (n *Node) forgetRemotes() {
	maps.DeleteFunc(n.remotes, func(_ identity.DeviceID, r *remote) bool {
		return r.link == nil && !r.dialing && n.now.Sub(r.at) > 10*otherBackoff
	})
}
