// Package wants is a receiver's table of what it lacks of one space. It has no clock and does no I/O.
//
// A row is an item that is missing, or the blobs of an item that is here without them. Hints, missing
// parents, listings and reads only add rows or make them more urgent. [Table.Ask] alone decides whom to ask.
package wants

import (
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/sync/item"
)

// Table is the rows of one space. P identifies a peer, and its zero value is nobody. The zero Table is empty.
type Table[P comparable] struct {
	items itemRows[P]
	blobs blobRows[P]
	// abandoned has the peers that were asked for an item which is awaited from them no longer. They may still have it queued.
	abandoned map[item.ID][]P
	// next is when Ask has something to do, or zero.
	next time.Time
}

// Source is a peer as it stands at the moment of an Ask.
type Source[P comparable] struct {
	Peer P
	// Well is set while its link answers.
	Well      bool
	RoundTrip time.Duration

	// Tier is zero if it sends no blobs. A tier is asked only for what no lower one offers.
	Tier int
	// Usual is set if live writes come from it.
	Usual bool
	// Neighbour is set for a device that only helps with the backlog, whatever its tier.
	Neighbour bool
	// Holds reports whether it may hold a scope.
	Holds func(authority.ScopeID) bool
	// Received counts the bytes that have come from it, and from its relay.
	Received uint64
	// Relay sends blobs for it, if it has one. Nobody says so if that loses a request.
	Relay P
	// Placing is set while it is about to have one. Until then it is asked only for what a reader waits for.
	Placing bool

	// Patience is how long an item that it hints at may take to come by the usual way.
	Patience time.Duration
	// Binds is set if this node is in step with it only while it has all that was hinted at,
	// and Delayed while there is reason to think that such items are still on their way.
	Binds, Delayed bool
}

func (src *Source[P]) relayed() bool { return src.Relay != *new(P) }

// Request is a message to send.
type Request[P comparable] struct {
	To  P
	IDs []item.ID
	// Urgency is that of blobs. It is zero for items.
	Urgency Urgency
	// Again is set if the same peer has been asked for blobs already, and they have become more urgent.
	Again bool
}

// Ready is what follows from an Ask.
type Ready[P comparable] struct {
	Items, Blobs []Request[P]
	// Recalled are blobs that a neighbour need no longer send.
	Recalled []Request[P]
	// Missed has, for each peer, the time of its latest hint at an item that has just failed to come by the usual way.
	Missed map[P]time.Time
	// Silent are peers that have let a reader wait in vain.
	Silent []P
	// Unsupplied is set if blobs that nobody offers have left the table, and Unread if a reader was waiting for some.
	Unsupplied, Unread bool
	// Late is set if a peer in reach was asked for those of the reader, and has not refused them.
	Late bool
	// OverdueChanged is set if [Table.Overdue] may have another answer.
	OverdueChanged bool
}

// Next returns when to call Ask, or zero.
func (t *Table[P]) Next() time.Time { return t.next }

func (t *Table[P]) askBy(at time.Time) {
	if t.next.IsZero() || at.Before(t.next) {
		t.next = at
	}
}

// Ask takes back the requests that have lapsed, and makes those that there is room for. The sources are in order
// of preference, and one that is left out has gone. With connecting set, readers wait although there is none.
func (t *Table[P]) Ask(now time.Time, sources []Source[P], connecting bool) (r Ready[P]) {
	t.next = time.Time{}
	t.askItems(now, sources, &r)
	t.askBlobs(now, sources, connecting, &r)
	return r
}

// request adds an ID to the request that is like a given one.
func request[P comparable](list *[]Request[P], like Request[P], id item.ID) {
	i := slices.IndexFunc(*list, func(r Request[P]) bool { return r.To == like.To && r.Urgency == like.Urgency && r.Again == like.Again })
	if i < 0 {
		i, *list = len(*list), append(*list, like)
	}
	(*list)[i].IDs = append((*list)[i].IDs, id)
}

// put sets a key of a map that is made on first use, since most tables stay empty.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}
