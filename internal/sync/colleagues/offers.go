package colleagues

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/sync/item"
)

// Offers names new writes no faster than the uplink could send them. A peer that would wait in this device's queue then hears first from one that is free.
// The zero value is empty.
type Offers[P comparable] struct {
	list []*offer[P]
	byID map[item.ID]*offer[P]
	// freeAt is when the copies that have been sent will have left.
	freeAt time.Time
	// uplink is in bytes a second, or zero if it is not known.
	uplink float64
}

type offer[P comparable] struct {
	id    item.ID
	bytes int
	// The next round is for some of untold, at at or once the uplink is free.
	untold []P
	at     time.Time
}

// Round is the peers whose turn it is to hear of an item.
type Round[P comparable] struct {
	ID    item.ID
	Peers []P
}

// Add takes a new write and the peers that may lack it, and returns those to tell now: one at least.
// uplink is in bytes a second, or zero if it is not known.
func (o *Offers[P]) Add(now time.Time, id item.ID, bytes int, uplink float64, peers []P) []P {
	o.forget(now)
	f := &offer[P]{id: id, bytes: bytes, untold: peers}
	if o.uplink = uplink; o.byID == nil {
		o.byID = map[item.ID]*offer[P]{}
	}
	o.list, o.byID[id] = append(o.list, f), f
	return o.round(now, f)
}

func (o *Offers[P]) takes(bytes int) time.Duration {
	return max(time.Duration(float64(bytes)/busiest/cmp.Or(o.uplink, usualUplink)*float64(time.Second)), 1)
}

func (o *Offers[P]) round(now time.Time, f *offer[P]) (peers []P) {
	room, each := roundTime-max(0, o.freeAt.Sub(now)), o.takes(f.bytes)
	count := min(max(int(min(room/each, maxNamed)), 1), len(f.untold))
	peers, f.untold, f.at = f.untold[:count:count], f.untold[count:], now.Add(min(max(time.Duration(count)*each, roundTime/2), longestWait))
	return peers
}

// Sent counts a copy against the uplink.
func (o *Offers[P]) Sent(now time.Time, bytes int) {
	o.freeAt = sooner(later(o.freeAt, now).Add(o.takes(bytes)), now.Add(longestWait))
}

// Queued follows a look at the bytes that have yet to leave. Large writes yield to small ones, and take longer than their size says.
func (o *Offers[P]) Queued(now time.Time, bytes int) {
	o.freeAt = later(o.freeAt, now.Add(min(o.takes(bytes), longestWait)))
}

// Has follows a peer's word that it has an item.
func (o *Offers[P]) Has(id item.ID, peer P) {
	if f := o.byID[id]; f != nil {
		f.untold = slices.DeleteFunc(f.untold, func(p P) bool { return p == peer })
	}
}

// IsNew reports whether an item has lately been offered.
func (o *Offers[P]) IsNew(now time.Time, id item.ID) bool {
	f := o.byID[id]
	return f != nil && !f.over(now)
}

func (f *offer[P]) over(now time.Time) bool { return len(f.untold) == 0 && now.Sub(f.at) >= newFor }

// dueAt is when an offer's next round is. A full uplink puts it off, but not for ever.
func (o *Offers[P]) dueAt(f *offer[P]) time.Time {
	return sooner(later(f.at, o.freeAt.Add(-roundTime/2)), f.at.Add(lateAfter))
}

// Due returns the rounds whose time has come.
func (o *Offers[P]) Due(now time.Time) (rounds []Round[P]) {
	for _, f := range o.list {
		if len(f.untold) > 0 && !now.Before(o.dueAt(f)) {
			rounds = append(rounds, Round[P]{f.id, o.round(now, f)})
		}
	}
	o.forget(now)
	return rounds
}

// Next returns when to call Due, or zero.
func (o *Offers[P]) Next() (next time.Time) {
	for _, f := range o.list {
		if len(f.untold) > 0 {
			next = sooner(next, o.dueAt(f))
		}
	}
	return next
}

func (o *Offers[P]) forget(now time.Time) {
	for len(o.list) > 0 && o.list[0].over(now) {
		delete(o.byID, o.list[0].id)
		o.list[0], o.list = nil, o.list[1:]
	}
}

func sooner(a, b time.Time) time.Time {
	if a.IsZero() || b.Before(a) {
		return b
	}
	return a
}
