package carry

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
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
	// Received counts the bytes that have come from it.
	Received uint64
}

// Request says whom to ask for an item.
type Request[P comparable] struct {
	To       P
	Priority protocol.Priority
	// Recall is set if that host need no longer send it.
	Recall bool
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
	// refused is set once a host has said that it lacks the item, and moved once a host has been too slow with it.
	refused, moved bool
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
	// cameAt is when it last brought an item, and heardAt when it was last found to have sent more than a trickle. It had then sent heard.
	cameAt, heardAt time.Time
	heard           uint64
}

// Add follows a host's word that a reader is to be sent an item. With [protocol.Sooner] it only hurries one that the reader awaits already.
func (t *Orders[P]) Add(now time.Time, id item.ID, host, reader P, priority protocol.Priority) {
	if priority == protocol.Sooner && !t.Awaits(id, reader) {
		return
	}
	o, soon := t.byID[id], priority != protocol.Later
	if o == nil {
		if len(t.byID) >= maxOrders {
			return
		}
		o = &order[P]{id: id}
		collect.Put(&t.byID, id, o)
		t.queue = append(t.queue, o)
	}
	if soon && !o.soon {
		o.soon, t.urgent = true, append(t.urgent, o)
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
func (t *Orders[P]) Has(id item.ID) bool { return t.byID[id] != nil }

// Awaits reports whether one reader does.
func (t *Orders[P]) Awaits(id item.ID, reader P) bool {
	return t.Has(id) && t.byID[id].placeOf(reader) >= 0
}

// Came follows the arrival of an item with its blobs, and returns the readers to send it to.
func (t *Orders[P]) Came(now time.Time, id item.ID, from P) []Waiter[P] {
	o := t.byID[id]
	if o == nil {
		return nil
	}
	if a := o.of; a != nil && a.Peer == from {
		a.pace(now, now.Sub(o.askedAt))
	}
	if now.Before(t.shortUntil) && !o.soon {
		t.shortUntil = now.Add(linger)
	}
	t.remove(o)
	return o.waiters
}

// pace widens the window while items come promptly, which doubles it in a round trip, and otherwise narrows it.
func (a *account[P]) pace(now time.Time, took time.Duration) {
	if a.cameAt, a.took = now, took; took > promptWithin+a.RoundTrip {
		a.window = max(1, a.window-1)
	} else if 2*len(a.owes) > a.window {
		a.window++
	}
}

// Refused follows a host's word that it will not send an item. If that host named it, the readers ask again.
func (t *Orders[P]) Refused(id item.ID, from P) {
	switch o := t.byID[id]; {
	case o == nil || o.of == nil || o.of.Peer != from:
	case o.namedBy == from || o.refused:
		t.remove(o)
	default:
		o.release()
		o.refused, t.urgent = true, append(t.urgent, o)
	}
}

func (t *Orders[P]) remove(o *order[P]) {
	o.release()
	delete(t.byID, o.id)
}

func (o *order[P]) release() {
	if a := o.of; a != nil {
		a.owes, o.of = collect.Remove(a.owes, o), nil
	}
}

// Short reports whether the relay should be in touch with all of the space's hosts.
func (t *Orders[P]) Short(now time.Time) bool { return now.Before(t.shortUntil) }

// Next returns when to call Ask if nothing else happens, or zero.
func (t *Orders[P]) Next() time.Time { return t.lookAt }

// Ask makes the requests that are due. A host that is left out has gone, and others are asked for what it owed.
func (t *Orders[P]) Ask(now time.Time, hosts []Host[P], request func(Request[P], item.ID)) {
	t.update(hosts)
	ask := func(o *order[P], a *account[P]) {
		if o.of != nil && o.of != a && !o.soon { // An urgent one may be a live write, which the other readers are to get by the feed.
			request(Request[P]{To: o.of.Peer, Recall: true}, o.id)
		}
		o.release()
		o.of, o.askedAt, o.askedSoon, a.owes, a.askedAt = a, now, o.soon, append(a.owes, o), now
		request(Request[P]{To: a.Peer, Priority: o.priority()}, o.id)
	}
	if !now.Before(t.lookAt) {
		t.lookAt = now.Add(lookEvery)
		t.inspect(now, ask)
	}
	for _, o := range t.urgent {
		switch {
		case t.byID[o.id] != o:
		case o.of == nil:
			if a := t.forUrgent(now, o); a != nil {
				ask(o, a)
			} else {
				t.queue = append(t.queue, o)
			}
		case o.soon && !o.askedSoon:
			o.askedSoon = true
			request(Request[P]{To: o.of.Peer, Priority: protocol.Sooner}, o.id)
		}
	}
	for t.urgent = nil; len(t.queue) > 0; t.queue = t.queue[1:] {
		if o := t.queue[0]; t.byID[o.id] == o && o.of == nil {
			a := t.freest(now, func(a *account[P]) bool { return len(a.owes) < a.window && (a.Peer == o.namedBy || t.Short(now)) })
			if a == nil {
				t.shortUntil = now.Add(linger)
				return
			}
			ask(o, a)
		}
	}
	if len(t.byID) == 0 && !t.Short(now) {
		*t = Orders[P]{}
	}
}

func (o *order[P]) priority() protocol.Priority {
	if o.soon {
		return protocol.Soon
	}
	return protocol.Later
}

// update brings the accounts in line with the hosts.
func (t *Orders[P]) update(hosts []Host[P]) {
	old := t.accounts
	t.accounts = nil
	for _, h := range hosts {
		a := &account[P]{window: firstWindow}
		if i := slices.IndexFunc(old, func(a *account[P]) bool { return a.Peer == h.Peer }); i >= 0 {
			a = old[i]
			old = slices.Delete(old, i, i+1)
		}
		a.Host, t.accounts = h, append(t.accounts, a)
	}
	for _, gone := range old {
		for _, o := range gone.owes {
			if o.of = nil; o.soon {
				t.urgent = append(t.urgent, o)
			}
		}
		t.queue = slices.Concat(gone.owes, t.queue)
	}
}

// inspect forgets what no reader has asked for lately, and moves or repeats the requests that are overdue.
func (t *Orders[P]) inspect(now time.Time, ask func(*order[P], *account[P])) {
	for _, o := range t.byID {
		if now.Sub(o.namedAt) >= forgetAfter {
			t.remove(o)
		}
	}
	for _, slow := range t.accounts {
		if slow.Received-slow.heard >= trickleBytes {
			slow.heard, slow.heardAt = slow.Received, now
		}
		silent := now.Sub(slow.heardAt) >= overdueAfter
		for _, o := range slices.Clone(slow.owes) {
			waited := now.Sub(pace.Later(o.askedAt, slow.cameAt))
			if waited < overdueAfter+2*slow.RoundTrip {
				break
			}
			t.shortUntil = now.Add(linger)
			quicker := func(a *account[P]) bool {
				return a != slow && !now.Before(a.restUntil) && len(a.owes) < a.window && farLonger*a.took < waited && (!o.refused || a.Peer == o.namedBy)
			}
			// Only silence moves it again. A large item would otherwise be begun by every host and finished by none.
			if a := t.freest(now, quicker); a != nil && (silent || !o.moved) {
				o.moved = true
				slow.window, slow.restUntil = 1, now.Add(farLonger*waited)
				ask(o, a)
			} else if waited >= repeatAfter { // The request may have been lost. A host does not queue an item twice.
				ask(o, cmp.Or(t.accountOf(o.namedBy), slow))
			}
		}
	}
}

func (t *Orders[P]) accountOf(host P) *account[P] {
	if i := slices.IndexFunc(t.accounts, func(a *account[P]) bool { return a.Peer == host }); i >= 0 {
		return t.accounts[i]
	}
	return nil
}

// forUrgent returns the host that named an item, unless that is being left alone or has gone.
func (t *Orders[P]) forUrgent(now time.Time, o *order[P]) *account[P] {
	if a := t.accountOf(o.namedBy); a != nil && (o.refused || !now.Before(a.restUntil)) {
		return a
	}
	return t.freest(now, func(*account[P]) bool { return true })
}

// freest returns the suitable host that owes the least, and of equals the one whose turn it is. Those that are being left alone count only if all are.
func (t *Orders[P]) freest(now time.Time, suits func(*account[P]) bool) (best *account[P]) {
	awake := func(a *account[P]) bool { return !now.Before(a.restUntil) }
	someAwake := slices.ContainsFunc(t.accounts, awake)
	for _, a := range t.accounts {
		if awake(a) == someAwake && suits(a) && (best == nil || cmp.Or(len(a.owes)-len(best.owes), a.askedAt.Compare(best.askedAt)) < 0) {
			best = a
		}
	}
	return best
}
