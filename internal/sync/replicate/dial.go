package replicate

import (
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/internal/base/collect"
	"harborline/internal/identity"
	"harborline/internal/sync/pace"
)

// Dial is a connection that the node wants. Answer it with Attach or DialFailed.
type Dial struct {
	Space authority.SpaceID
	Peer  identity.DeviceID
	// Direct is set if it must not go through a community peer.
	Direct bool
}

// dialer keeps the connections that a node's spaces want.
type dialer struct {
	node    *Node
	remotes map[identity.DeviceID]*remote
	// wanted are the dials that nobody has been handed yet.
	wanted []Dial
	// nextProbe is the next free moment to retry a peer that keeps failing, for each ceiling of the backoff.
	nextProbe map[time.Duration]time.Time
}

// remote is this node's attempts to keep a connection to one peer.
type remote struct {
	link    *Link
	dialing bool
	// direct is set if the last attempt was for a neighbour.
	direct bool
	// overtaken counts the attempts under way that a later one has replaced.
	overtaken int
	// failures counts the attempts since a connection last lasted.
	failures int
	// at is when the last attempt began or failed.
	at time.Time
	// spread is the share of the backoff that the next attempt waits.
	spread float64
	// probeAt is its place among those retries, or zero.
	probeAt time.Time
	// unreached is set if the last attempt made no connection, and timedOut if it was long in failing.
	unreached, timedOut bool
	// waiting are the spaces to tell when the attempt ends.
	waiting []*space
}

func (dl *dialer) remote(peer identity.DeviceID) *remote {
	if dl.remotes[peer] == nil {
		dl.remotes[peer] = &remote{}
	}
	return dl.remotes[peer]
}

// retryAt returns when to dial a peer that has failed. Attempts back off to a ceiling, or longer for a peer that stays away.
// Peers that have reached it take turns, so that a node which is cut off does not dial the more for knowing more of them.
func (dl *dialer) retryAt(r *remote, ceiling time.Duration) time.Time {
	wait := minBackoff<<min(r.failures, 16) + dl.node.slack()
	if wait < ceiling {
		return r.at.Add(time.Duration(r.spread * float64(wait)))
	}
	longest := awayBackoffs * ceiling
	if r.probeAt.IsZero() {
		r.probeAt = pace.Earlier(pace.Later(dl.nextProbe[ceiling], dl.node.now), r.at.Add(longest))
		collect.Put(&dl.nextProbe, ceiling, r.probeAt.Add(probeEvery))
	}
	if wait = ceiling; r.failures > awayAfter {
		wait = longest
	}
	return pace.Later(r.at.Add(time.Duration(r.spread*float64(wait))), r.probeAt)
}

// retryAll follows the return of a peer that was long out of reach. What cut it off may have cut off the others.
// An attempt that began before then may hang for seconds more, so it is not waited for once it has taken longer than a connection just did.
func (dl *dialer) retryAll(took time.Duration) {
	for _, peer := range slices.SortedFunc(maps.Keys(dl.remotes), codec.CompareIDs) {
		r := dl.remotes[peer]
		if r.dialing && r.unreached && r.overtaken == 0 && dl.node.now.Sub(r.at) > min(took, grace)+dl.node.slack() && len(r.waiting) > 0 {
			r.overtaken++
			dl.dial(r, Dial{Space: r.waiting[0].id, Peer: peer, Direct: r.direct})
		}
		if !r.probeAt.IsZero() || r.longUnreached() {
			r.probeAt, r.spread = r.at, 0
			for _, s := range r.waiting {
				s.reroute()
			}
		}
	}
	clear(dl.nextProbe)
}

func (dl *dialer) dial(r *remote, d Dial) {
	n := dl.node
	r.dialing, r.direct, r.at = true, d.Direct, n.now
	dl.wanted = append(dl.wanted, d)
	n.wakeAt(n.now)
}

// Dials returns the connections that the node has come to want since the last call.
func (n *Node) Dials() []Dial {
	n.lock()
	defer n.unlock()
	return n.dialer.take()
}

func (dl *dialer) take() (dials []Dial) {
	dials, dl.wanted = dl.wanted, nil
	return dials
}

// DialFailed reports that a peer could not be reached.
func (n *Node) DialFailed(peer identity.DeviceID) {
	n.lock()
	defer n.unlock()
	r := n.dialer.remote(peer)
	if r.overtaken > 0 {
		r.overtaken--
		return
	}
	if r.direct { // There may be another way to it.
		n.dialer.settle(r, nil)
		return
	}
	r.unreached, r.timedOut = true, n.now.Sub(r.at) >= hostBackoff
	n.dialer.failed(r)
}

// calledBy follows a connection that a host has made to this node.
func (dl *dialer) calledBy(peer identity.DeviceID) {
	if r := dl.remotes[peer]; r != nil && r.longUnreached() {
		r.unreached = false
		dl.retryAll(grace)
	}
}

func (r *remote) longUnreached() bool { return r.unreached && (!r.probeAt.IsZero() || r.timedOut) }

func (dl *dialer) failed(r *remote) {
	r.failures, r.probeAt = r.failures+1, time.Time{}
	r.at, r.spread = dl.node.now, 0.25+0.75*dl.node.jitter.Float64()
	dl.settle(r, nil)
}

func (dl *dialer) connected(l *Link) {
	r := dl.remote(l.peer)
	if r.link != nil && r.overtaken > 0 {
		r.overtaken--
		l.detach()
		return
	}
	returned := r.longUnreached()
	r.unreached, r.probeAt = false, time.Time{}
	if dl.settle(r, l); returned {
		dl.retryAll(dl.node.now.Sub(r.at))
	}
}

func (dl *dialer) disconnected(l *Link) {
	n := dl.node
	r := dl.remote(l.peer)
	if r.link != l {
		return
	}
	if n.now.Sub(l.since) > 2*deadAfter {
		r.failures = 0
	}
	if n.now.Sub(l.usedAt) >= unusedAfter || n.now.Sub(n.wokeAt) < deadAfter && l.since.Before(n.wokeAt) {
		dl.settle(r, nil) // Nothing went wrong.
	} else {
		dl.failed(r)
	}
}

func (dl *dialer) settle(r *remote, l *Link) {
	r.link, r.dialing = l, false
	for _, s := range r.waiting {
		s.reroute()
	}
	r.waiting = nil
	dl.node.fetches.changed.fire()
}

func (dl *dialer) forgetRemotes() {
	maps.DeleteFunc(dl.remotes, func(_ identity.DeviceID, r *remote) bool {
		return r.link == nil && !r.dialing && dl.node.now.Sub(r.at) > 10*otherBackoff
	})
}
