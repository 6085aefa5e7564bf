package wants

import (
	"cmp"
	"slices"
	"time"

	"harborline/internal/sync/item"
)

// itemRows are the missing items, in the order that they were first named.
type itemRows[P comparable] struct {
	list []*itemRow[P]
	byID map[item.ID]*itemRow[P]
	// What overtaker hinted at before overtaken will not come by its usual way.
	overtaker P
	overtaken time.Time
}

type itemRow[P comparable] struct {
	id      item.ID
	holders []holder[P]
	// parked is set once it has come, and waits for an item that it needs.
	parked bool
	// askedAt is when anyone was first asked for it.
	askedAt time.Time
}

// holder is a peer that has shown that it has an item.
type holder[P comparable] struct {
	peer P
	// hinted is when it hinted at the item. It is zero if it only sent one that needs it.
	hinted time.Time
	// needed is set if it sent such an item. There is then no usual way to wait for.
	needed bool
	// asked is when it was last asked, and until when it is forgotten. Either may be zero.
	asked, until time.Time
	// missed is set once the usual way has had its time.
	missed, overdue bool
}

func (t *Table[P]) holder(id item.ID, peer P) *holder[P] {
	row := t.items.byID[id]
	if row == nil {
		row = &itemRow[P]{id: id}
		put(&t.items.byID, id, row)
		t.items.list = append(t.items.list, row)
	}
	i := slices.IndexFunc(row.holders, func(h holder[P]) bool { return h.peer == peer })
	if i < 0 {
		i, row.holders = len(row.holders), append(row.holders, holder[P]{peer: peer})
	}
	return &row.holders[i]
}

// Hint adds an item that should come by its usual way, and reports whether there was room. With late set, the hint itself may have waited long.
func (t *Table[P]) Hint(now time.Time, id item.ID, from P, late bool) bool {
	if t.items.byID[id] == nil && len(t.items.byID) >= MaxItems {
		return false
	}
	h := t.holder(id, from)
	if h.overdue = h.overdue || late; h.hinted.IsZero() {
		h.hinted, h.until = now, time.Time{}
	}
	t.askBy(now.Add(LookEvery))
	return true
}

// Need adds an item that another one waits for, until some time.
func (t *Table[P]) Need(now time.Time, id item.ID, from P, until time.Time) {
	h := t.holder(id, from)
	if h.needed = true; until.After(h.until) {
		h.until = until
	}
	if !h.hinted.IsZero() { // A later one has passed it, so its own parents are lost too.
		t.Overtake(from, h.hinted.Add(1))
	}
	if h.asked.IsZero() {
		t.askBy(now)
	}
}

// Parked follows an item that has come, but cannot be stored yet. It is asked for no more, and still counts as missing.
// It reports whether the item was hinted at.
func (t *Table[P]) Parked(id item.ID) (hinted bool) {
	row := t.items.byID[id]
	if row == nil {
		return false
	}
	row.parked = true
	return slices.ContainsFunc(row.holders, func(h holder[P]) bool { return !h.hinted.IsZero() })
}

// Removed is what a missing item's row said.
type Removed[P comparable] struct {
	// Asked are the peers that may have the item queued.
	Asked           []P
	Hinted, Overdue bool
}

// Remove follows an item that has been stored, or given up.
func (t *Table[P]) Remove(id item.ID) (was Removed[P]) {
	row := t.items.byID[id]
	if row == nil {
		return was
	}
	for _, h := range row.holders {
		was.Hinted, was.Overdue = was.Hinted || !h.hinted.IsZero(), was.Overdue || h.overdue
		if !h.asked.IsZero() {
			was.Asked = append(was.Asked, h.peer)
		}
	}
	row.holders = nil
	delete(t.items.byID, id)
	return was
}

func (t *Table[P]) anyHolder(test func(holder[P]) bool) bool {
	return slices.ContainsFunc(t.items.list, func(row *itemRow[P]) bool { return slices.ContainsFunc(row.holders, test) })
}

// Hinted reports whether an item that was hinted at is missing.
func (t *Table[P]) Hinted() bool {
	return t.anyHolder(func(h holder[P]) bool { return !h.hinted.IsZero() })
}

// Overdue reports whether an item that a peer hinted at is late in coming.
func (t *Table[P]) Overdue(from P) bool {
	return t.anyHolder(func(h holder[P]) bool { return h.peer == from && h.overdue })
}

// HintedBy reports whether an item is missing that a peer had hinted at by some time.
func (t *Table[P]) HintedBy(at time.Time, peer P) bool {
	return t.anyHolder(func(h holder[P]) bool { return h.peer == peer && !h.hinted.IsZero() && !h.hinted.After(at) })
}

// Overtake follows the arrival of an item that a peer named at some time. What it had named before should have come first, and so is lost.
func (t *Table[P]) Overtake(by P, named time.Time) {
	if len(t.items.list) > 0 && (by != t.items.overtaker || named.After(t.items.overtaken)) {
		t.items.overtaker, t.items.overtaken = by, named
	}
}

// GiveUpOn has all that a peer has named so far asked for now, since its usual way has failed.
func (t *Table[P]) GiveUpOn(now time.Time, by P) {
	t.Overtake(by, now.Add(1))
	t.askBy(now)
}

// Pass is Overtake for an item in the table, which has come by its usual way.
func (t *Table[P]) Pass(id item.ID, by P) {
	if row := t.items.byID[id]; row != nil {
		for _, h := range row.holders {
			if h.peer == by {
				t.Overtake(by, h.hinted)
			}
		}
	}
}

// Holders returns the peers that missing items could be asked of.
func (t *Table[P]) Holders() (peers map[P]bool) {
	for _, row := range t.items.list {
		for _, h := range row.holders {
			put(&peers, h.peer, true)
		}
	}
	return peers
}

func (t *Table[P]) askItems(now time.Time, sources []Source[P], r *Ready[P]) {
	if len(t.items.list) == 0 {
		return
	}
	byPeer := make(map[P]*Source[P], len(sources))
	var relayed *Source[P]
	for i := range sources {
		if byPeer[sources[i].Peer] = &sources[i]; sources[i].Well && sources[i].relayed() {
			relayed = &sources[i]
		}
	}
	t.items.list = slices.DeleteFunc(t.items.list, func(row *itemRow[P]) bool {
		if t.age(now, row, byPeer, r); len(row.holders) > 0 {
			row.ask(now, byPeer, relayed, r)
		} else if t.items.byID[row.id] == row {
			delete(t.items.byID, row.id)
		}
		return len(row.holders) == 0
	})
	if len(t.items.list) == 0 {
		t.items = itemRows[P]{}
	} else {
		t.askBy(now.Add(LookEvery))
	}
}

// age finds the hints that have been missed or become overdue, and forgets the holders that have gone or were asked in vain.
func (t *Table[P]) age(now time.Time, row *itemRow[P], sources map[P]*Source[P], r *Ready[P]) {
	kept := row.holders[:0]
	for _, h := range row.holders {
		src := sources[h.peer]
		binds := src != nil && src.Binds && !h.hinted.IsZero()
		if binds && !h.overdue && now.Sub(h.hinted) >= OverdueAfter {
			h.overdue, r.OverdueChanged = true, true
		}
		lost := h.peer == t.items.overtaker && h.hinted.Before(t.items.overtaken)
		if src != nil && !h.missed && !h.needed && !row.parked && (lost || now.Sub(h.hinted) >= src.Patience) {
			if h.missed = true; h.hinted.After(r.Missed[h.peer]) {
				put(&r.Missed, h.peer, h.hinted)
			}
		}
		if binds && src.Delayed && !h.until.IsZero() {
			h.until = now.Add(hintLasts)
		}
		if src != nil && (row.parked && binds || !row.parked && (h.until.IsZero() || now.Before(h.until))) {
			kept = append(kept, h)
			continue
		}
		if r.OverdueChanged = r.OverdueChanged || h.overdue; src != nil && !h.asked.IsZero() {
			t.abandon(row.id, h.peer)
		}
	}
	row.holders = kept
}

func (t *Table[P]) abandon(id item.ID, peer P) {
	if len(t.abandoned) >= MaxItems {
		clear(t.abandoned)
	}
	if !slices.Contains(t.abandoned[id], peer) {
		put(&t.abandoned, id, append(t.abandoned[id], peer))
	}
}

// TakeAbandoned follows an item that has been stored. It returns the peers that were asked for it in vain, and may yet send it.
func (t *Table[P]) TakeAbandoned(id item.ID) []P {
	peers := t.abandoned[id]
	delete(t.abandoned, id)
	return peers
}

// ask turns to the holder that was asked longest ago, once the last has had time to answer. For a while a source
// that has a relay is asked in its place: that will soon have the item too, and a crowd that asked the others would each be sent a copy.
func (row *itemRow[P]) ask(now time.Time, sources map[P]*Source[P], relayed *Source[P], r *Ready[P]) {
	var next *holder[P]
	for i := range row.holders {
		h, src := &row.holders[i], sources[row.holders[i].peer]
		switch waiting := !h.asked.IsZero() && now.Sub(h.asked) < max(askAgainAfter, 2*src.RoundTrip); {
		case row.parked, waiting && src.Well:
			return
		case waiting, !h.needed && !h.missed:
		case next == nil || h.asked.Before(next.asked):
			next = h
		}
	}
	if next == nil {
		return
	}
	to := next.peer
	if row.askedAt = cmp.Or(row.askedAt, now); relayed != nil && now.Sub(row.askedAt) < relayFirstFor {
		to = relayed.Peer
	}
	request(&r.Items, Request[P]{To: to}, row.id)
	if next.asked = now; next.until.IsZero() && to == next.peer {
		next.until = now.Add(hintLasts)
	}
}
