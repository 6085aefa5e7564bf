// Package agenda keeps deadlines in order, so that finding what is due costs nothing for what is not.
package agenda

import (
	"cmp"
	"container/heap"
	"slices"
	"time"
)

// Agenda holds the deadlines of its slots. The zero value is empty. It is not safe for concurrent use.
type Agenda[T any] struct {
	booked booked[T]
	made   uint64
}

// Slot is one owner's place in an agenda. It has one deadline, or none.
type Slot[T any] struct {
	agenda *Agenda[T]
	owner  T
	serial uint64
	at     time.Time
	index  int
}

// NewSlot returns a slot with no deadline. The agenda refers to it only while it has one.
func (a *Agenda[T]) NewSlot(owner T) *Slot[T] {
	a.made++
	return &Slot[T]{agenda: a, owner: owner, serial: a.made}
}

// Next returns the earliest deadline, or zero if there is none.
func (a *Agenda[T]) Next() time.Time {
	if len(a.booked) == 0 {
		return time.Time{}
	}
	return a.booked[0].at
}

// Run calls do for the owner of each slot that is due, in the order in which the slots were made.
// A slot loses its deadline just before its call. One that becomes due meanwhile waits for the next Run.
func (a *Agenda[T]) Run(now time.Time, do func(T)) {
	var few [8]*Slot[T]
	due := a.booked.appendDue(few[:0], 0, now)
	slices.SortFunc(due, func(x, y *Slot[T]) int { return cmp.Compare(x.serial, y.serial) })
	for _, s := range due {
		if !s.at.IsZero() {
			s.Cancel()
			do(s.owner)
		}
	}
}

// Book makes the deadline no later than t. The zero time changes nothing.
func (s *Slot[T]) Book(t time.Time) {
	switch {
	case t.IsZero():
	case s.at.IsZero():
		s.at = t
		heap.Push(&s.agenda.booked, s)
	case t.Before(s.at):
		s.at = t
		heap.Fix(&s.agenda.booked, s.index)
	}
}

// Cancel takes the deadline away.
func (s *Slot[T]) Cancel() {
	if !s.at.IsZero() {
		heap.Remove(&s.agenda.booked, s.index)
		s.at = time.Time{}
	}
}

// booked is a heap of the slots that have a deadline.
type booked[T any] []*Slot[T]

// appendDue adds those that are due at an index of the heap and below it.
func (b booked[T]) appendDue(due []*Slot[T], i int, now time.Time) []*Slot[T] {
	if i >= len(b) || b[i].at.After(now) {
		return due
	}
	return b.appendDue(b.appendDue(append(due, b[i]), 2*i+1, now), 2*i+2, now)
}

func (b booked[T]) Len() int           { return len(b) }
func (b booked[T]) Less(i, j int) bool { return b[i].at.Before(b[j].at) }

func (b booked[T]) Swap(i, j int) {
	b[i], b[j] = b[j], b[i]
	b[i].index, b[j].index = i, j
}

func (b *booked[T]) Push(x any) {
	s := x.(*Slot[T])
	s.index, *b = len(*b), append(*b, s)
}

func (b *booked[T]) Pop() any {
	last := len(*b) - 1
	s := (*b)[last]
	*b = slices.Delete(*b, last, last+1)
	return s
}
