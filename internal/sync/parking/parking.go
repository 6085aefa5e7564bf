// Package parking holds verified items that came before one that they need, which happens
// when the two take different ways. They are in memory only, and nobody can see them.
package parking

import (
	"slices"
	"time"

	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
	"harborline/internal/sync/protocol"
)

// Item is one that waits. From is where it came from.
type Item[From any] struct {
	Message *protocol.Item
	From    From
	// Missing is what it lacked when it came, and must not be empty.
	Missing []item.ID
	Until   time.Time
	// SparedUntil keeps it past that, while a large write of its document is arriving.
	SparedUntil time.Time
	// Listed is set while what it needs is left to a comparison. To ask would bring that twice.
	Listed bool
	// Live is set if a hint or another copy has shown it to be a new write.
	Live bool
	// Long is set once what it needs has been asked for, and has not come.
	Long bool
	gone bool
}

// Gone reports whether the item has been released.
func (pi *Item[From]) Gone() bool { return pi.gone }

// Lot has one space's items. The zero value is empty.
type Lot[From any] struct {
	list []*Item[From]
	byID map[item.ID]*Item[From]
	// waitingFor finds them by the first thing that they lack.
	waitingFor map[item.ID][]*Item[From]
	// freed lack that no longer.
	freed []*Item[From]
}

// Add parks an item that is not here.
func (l *Lot[From]) Add(pi *Item[From]) {
	l.list = append(l.list, pi)
	collect.Put(&l.byID, pi.Message.Item.ID, pi)
	collect.Put(&l.waitingFor, pi.Missing[0], append(l.waitingFor[pi.Missing[0]], pi))
}

// Spare keeps the items of a document until some time.
func (l *Lot[From]) Spare(resource item.ResourceID, until time.Time) {
	for _, pi := range l.list {
		if !pi.gone && pi.Message.Item.Resource == resource {
			pi.SparedUntil = until
		}
	}
}

// Find returns a parked item, or nil.
func (l *Lot[From]) Find(id item.ID) *Item[From] { return l.byID[id] }

// Len counts the parked items.
func (l *Lot[From]) Len() int { return len(l.byID) }

// All returns them in the order that they came, with those that are gone since the last Tidy. So a caller may release while it walks.
func (l *Lot[From]) All() []*Item[From] { return l.list }

// Tidy forgets those that are gone.
func (l *Lot[From]) Tidy() { l.list = slices.DeleteFunc(l.list, (*Item[From]).Gone) }

// Arrived frees the items that waited for one.
func (l *Lot[From]) Arrived(id item.ID) {
	if list := l.waitingFor[id]; list != nil {
		l.freed = append(l.freed, list...)
		delete(l.waitingFor, id)
	}
}

// NextFreed returns the next item to try again, or nil. It stays parked until it is released.
func (l *Lot[From]) NextFreed() *Item[From] {
	for len(l.freed) > 0 {
		pi := l.freed[0]
		if l.freed = l.freed[1:]; !pi.gone {
			return pi
		}
	}
	l.freed = nil
	return nil
}

// WaitsLongFor reports whether an item that is marked Long waits for one.
func (l *Lot[From]) WaitsLongFor(id item.ID) bool {
	return slices.ContainsFunc(l.waitingFor[id], func(pi *Item[From]) bool { return pi.Long })
}

// Release takes an item out.
func (l *Lot[From]) Release(pi *Item[From]) {
	lacked := pi.Missing[0]
	pi.gone = true
	delete(l.byID, pi.Message.Item.ID)
	if list := collect.Remove(l.waitingFor[lacked], pi); len(list) > 0 {
		l.waitingFor[lacked] = list
	} else {
		delete(l.waitingFor, lacked)
	}
}
