package carry

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Orders are the items of one space that a relay lacks, and has been told to send to some readers. P identifies a peer. The zero value is empty.
//
// Each is asked of one host that has room, and a host may owe only as many as it has lately sent promptly.
// What is urgent, or has been refused by another, is asked of the host that named it, room or not.
// A host that keeps an item waiting far longer than another would loses it to that one, and is left alone for a while.
type Orders[P comparable] struct {
	byID map[item.ID]*order[P]
	// urgent and queue have those that await a request, in order. They may also have some that no longer do.
	urgent, queue []*order[P]
	accounts      []*account[P]
	// shortUntil is when the hosts that name items will have been enough for some time.
	shortUntil time.Time
	// lookAt is when to look for requests that are overdue, or zero.
	lookAt time.Time
}

// Waiter is a reader that is to be sent an item.
type Waiter[P comparable] struct {
	Reader P
	Soon   bool
}

// Host is one that can be asked just now.
type Host[P comparable] struct {
	Peer      P
	RoundTrip time.Duration
}

// Request says whom to ask for an item.
type Request[P comparable] struct {
	To       P
	Priority protocol.Priority
}

type order[P comparable] struct {
	id      item.ID
	waiters []Waiter[P]
	// namedBy is the last host to name it, which did so at namedAt.
	namedBy P
	namedAt time.Time
	// of is the host that was asked for it at askedAt, or nil. askedSoon is set if that knows it to be urgent.
	of              *account[P]
	askedAt         time.Time
	soon, askedSoon bool
	// refused is set once a host has said that it lacks the item.
	refused bool
}

// account is what a relay remembers of one host.
type account[P comparable] struct {
	Host[P]
	// owes has what it has been asked for, the oldest first, and window is how many that may be.
	owes   []*order[P]
	window int
	// took is how long its last item was in coming, and askedAt is when it was last asked.
	took               time.Duration
	askedAt, restUntil time.Time
}

// Add follows a host's word that a reader is to be sent an item. With [protocol.Sooner] it only hurries one that the reader awaits already.
func (os *Orders[P]) Add(now time.Time, id item.ID, host, reader P, priority protocol.Priority) {
	if priority == protocol.Sooner && !os.Awaits(id, reader) {
		return
	}
	o, soon := os.byID[id], priority != protocol.Later
	if o == nil {
		if len(os.byID) >= maxOrders {
			return
		}
		o = &order[P]{id: id}
		collect.Put(&os.byID, id, o)
		os.queue = append(os.queue, o)
	}
	if soon && !o.soon {
		o.soon, os.urgent = true, append(os.urgent, o)
	}
	o.namedBy, o.namedAt = host, now
	if i := o.placeOf(reader); i < 0 {
		o.waiters = append(o.waiters, Waiter[P]{reader, soon})
	} else if soon {
		o.waiters[i].Soon = true
	}
}

func (o *order[P]) placeOf(reader P) int {
	return slices.IndexFunc(o.waiters, func(w Waiter[P]) bool { return w.Reader == reader })
}

// Has reports whether any reader awaits an item.
func (os *Orders[P]) Has(id item.ID) bool { return os.byID[id] != nil }

// Awaits reports whether one reader does.
func (os *Orders[P]) Awaits(id item.ID, reader P) bool {
	return os.Has(id) && os.byID[id].placeOf(reader) >= 0
}

// Came follows the arrival of an item with its blobs, and returns the readers to send it to.
func (os *Orders[P]) Came(now time.Time, id item.ID, from P) []Waiter[P] {
	o := os.byID[id]
	if o == nil {
		return nil
	}
	if a := o.of; a != nil && a.Peer == from {
		a.pace(now.Sub(o.askedAt))
	}
	if now.Before(os.shortUntil) && !o.soon {
		os.shortUntil = now.Add(restFor)
	}
	os.remove(o)
	return o.waiters
}

// pace widens the window while items come promptly, which doubles it in a round trip, and otherwise narrows it.
func (a *account[P]) pace(took time.Duration) {
	if a.took = took; took > promptWithin+a.RoundTrip {
		a.window = max(1, a.window-1)
	} else if 2*len(a.owes) > a.window {
		a.window++
	}
}

// Refused follows a host's word that it will not send an item. If that host named it, the readers ask again.
func (os *Orders[P]) Refused(id item.ID, from P) {
	switch o := os.byID[id]; {
	case o == nil || o.of == nil || o.of.Peer != from:
	case o.namedBy == from || o.refused:
		os.remove(o)
	default:
		o.release()
		o.refused, os.urgent = true, append(os.urgent, o)
	}
}

func (os *Orders[P]) remove(o *order[P]) {
	o.release()
	delete(os.byID, o.id)
}

func (o *order[P]) release() {
	if a := o.of; a != nil {
		a.owes, o.of = collect.Remove(a.owes, o), nil
	}
}

// Short reports whether the relay should be in touch with all of the space's hosts.
func (os *Orders[P]) Short(now time.Time) bool { return now.Before(os.shortUntil) }

// Next returns when to call Ask if nothing else happens, or zero.
func (os *Orders[P]) Next() time.Time { return os.lookAt }

// Ask makes the requests that are due. A host that is left out has gone, and others are asked for what it owed.
func (os *Orders[P]) Ask(now time.Time, hosts []Host[P], request func(Request[P], item.ID)) {
	os.update(hosts)
	ask := func(o *order[P], a *account[P]) {
		o.release()
		o.of, o.askedAt, o.askedSoon, a.owes, a.askedAt = a, now, o.soon, append(a.owes, o), now
		request(Request[P]{a.Peer, o.priority()}, o.id)
	}
	if !now.Before(os.lookAt) {
		os.lookAt = now.Add(lookEvery)
		os.inspect(now, ask)
	}
	for _, o := range os.urgent {
		switch {
		case os.byID[o.id] != o:
		case o.of == nil:
			if a := os.forUrgent(now, o); a != nil {
				ask(o, a)
			} else {
				os.queue = append(os.queue, o)
			}
		case o.soon && !o.askedSoon:
			o.askedSoon = true
			request(Request[P]{o.of.Peer, protocol.Sooner}, o.id)
		}
	}
	for os.urgent = nil; len(os.queue) > 0; os.queue = os.queue[1:] {
		if o := os.queue[0]; os.byID[o.id] == o && o.of == nil {
			a := os.freest(now, func(a *account[P]) bool { return len(a.owes) < a.window && (a.Peer == o.namedBy || os.Short(now)) })
			if a == nil {
				os.shortUntil = now.Add(restFor)
				return
			}
			ask(o, a)
		}
	}
	if len(os.byID) == 0 && !os.Short(now) {
		*os = Orders[P]{}
	}
}

func (o *order[P]) priority() protocol.Priority {
	if o.soon {
		return protocol.Soon
	}
	return protocol.Later
}

// update brings the accounts in line with the hosts.
func (os *Orders[P]) update(hosts []Host[P]) {
	old := os.accounts
	os.accounts = nil
	for _, h := range hosts {
		a := &account[P]{window: firstWindow}
		if i := slices.IndexFunc(old, func(a *account[P]) bool { return a.Peer == h.Peer }); i >= 0 {
			a = old[i]
			old = slices.Delete(old, i, i+1)
		}
		a.Host, os.accounts = h, append(os.accounts, a)
	}
	for _, gone := range old {
		for _, o := range gone.owes {
			if o.of = nil; o.soon {
				os.urgent = append(os.urgent, o)
			}
		}
		os.queue = slices.Concat(gone.owes, os.queue)
	}
}

// inspect forgets what no reader has asked for lately, and moves or repeats the requests that are overdue.
func (os *Orders[P]) inspect(now time.Time, ask func(*order[P], *account[P])) {
	for _, o := range os.byID {
		if now.Sub(o.namedAt) >= forgetAfter {
			os.remove(o)
		}
	}
	for _, slow := range os.accounts {
		for _, o := range slices.Clone(slow.owes) {
			waited := now.Sub(o.askedAt)
			if waited < overdueAfter+2*slow.RoundTrip {
				break
			}
			os.shortUntil = now.Add(restFor)
			quicker := func(a *account[P]) bool {
				return a != slow && !now.Before(a.restUntil) && len(a.owes) < a.window && farLonger*a.took < waited && (!o.refused || a.Peer == o.namedBy)
			}
			if a := os.freest(now, quicker); a != nil {
				slow.window, slow.restUntil = 1, now.Add(restFor)
				ask(o, a)
			} else if waited >= restFor { // The request may have been lost. A host does not queue an item twice.
				ask(o, cmp.Or(os.accountOf(o.namedBy), slow))
			}
		}
	}
}

func (os *Orders[P]) accountOf(host P) *account[P] {
	if i := slices.IndexFunc(os.accounts, func(a *account[P]) bool { return a.Peer == host }); i >= 0 {
		return os.accounts[i]
	}
	return nil
}

// forUrgent returns the host that named an item, unless that is being left alone or has gone.
func (os *Orders[P]) forUrgent(now time.Time, o *order[P]) *account[P] {
	if a := os.accountOf(o.namedBy); a != nil && (o.refused || !now.Before(a.restUntil)) {
		return a
	}
	return os.freest(now, func(*account[P]) bool { return true })
}

// freest returns the suitable host that owes the least, and of equals the one whose turn it is. Those that are being left alone count only if all are.
func (os *Orders[P]) freest(now time.Time, suits func(*account[P]) bool) (best *account[P]) {
	awake := func(a *account[P]) bool { return !now.Before(a.restUntil) }
	someAwake := slices.ContainsFunc(os.accounts, awake)
	for _, a := range os.accounts {
		if awake(a) == someAwake && suits(a) && (best == nil || cmp.Or(len(a.owes)-len(best.owes), a.askedAt.Compare(best.askedAt)) < 0) {
			best = a
		}
	}
	return best
}
