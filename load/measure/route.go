package measure

import (
	"slices"
	"time"
)

// Leg is a part of a write's way to its last reader.
type Leg int

// The legs, in the order in which they come. A middle peer is a host or a carrier.
const (
	// Signing runs from the scheduled start until the author has stored the version.
	Signing Leg = iota
	AuthorQueue
	Upload
	// MiddleParents is a middle peer's wait for the versions that this one builds on.
	MiddleParents
	MiddleQueue
	// MiddleAsked and ReaderAsked replace the queue where the version was not pushed, but had to be asked for.
	MiddleAsked
	MiddleWire
	ReaderQueue
	ReaderAsked
	ReaderWire
	ReaderParents
	// Opening is the wait for keys and for the chunks that the version keeps, and decrypting.
	Opening
	// Untraced is the time before the first step that was recorded.
	Untraced
	Legs
)

func (l Leg) String() string {
	return [...]string{
		"signing", "author's queue", "upload", "waiting for parents, on the way", "queue for the next host or carrier", "until a host or carrier was sent it late",
		"between hosts and carriers", "queue for the reader", "until the reader was sent it late", "to the reader", "waiting for parents, on the reader", "keys, kept chunks and opening", "not traced",
	}[l]
}

// Route is how one write's time to its last reader was spent.
type Route struct {
	Took [Legs]time.Duration
	// Hops counts the connections that it crossed.
	Hops int
}

// maxHops ends a route that two equal tags have made into a cycle.
const maxHops = 32

// RouteOf follows a version back from its last delivery to its scheduled start. The steps are all machines', in order of time.
func RouteOf(steps []Step, delivery Step, start time.Duration) (r Route) {
	now, peer := delivery.At, delivery.Peer
	spend := func(leg Leg, since time.Duration) { r.Took[leg], now = r.Took[leg]+now-since, since }
	first := func(kind Kind) (Step, bool) {
		i := slices.IndexFunc(steps, func(s Step) bool { return s.Kind == kind && s.Peer == peer })
		if i < 0 {
			return Step{}, false
		}
		return steps[i], true
	}
	for queue := Opening; r.Hops < maxHops; r.Hops++ {
		arrived, came := first(Arrived)
		stored, kept := first(Stored)
		parents, wire, next, asked := MiddleParents, MiddleWire, MiddleQueue, MiddleAsked
		if r.Hops == 0 {
			parents, wire, next, asked = ReaderParents, ReaderWire, ReaderQueue, ReaderAsked
		}
		if kept && (!came || stored.At < arrived.At) {
			spend(AuthorQueue, stored.At)
			spend(Signing, start)
			return r
		}
		if !came {
			break
		}
		if kept && stored.At <= now { // A peer may pass on what it has yet to store.
			spend(queue, stored.At)
			queue = parents
		}
		spend(queue, arrived.At)
		sent, found := lastSent(steps, arrived)
		if !found {
			break
		}
		peer, queue = sent.Peer, next
		if _, relayed := first(Arrived); !relayed {
			wire = Upload
		}
		if spend(wire, sent.At); sent.ID == Asked {
			queue = asked
		}
	}
	spend(Untraced, start)
	return r
}

// lastSent returns the send that an arrival followed.
func lastSent(steps []Step, arrived Step) (sent Step, found bool) {
	for _, s := range steps {
		if s.Kind == Sent && s.Peer == arrived.Other && s.Other == arrived.Peer && (!found || s.At <= arrived.At) {
			sent, found = s, true
		}
	}
	return sent, found
}
