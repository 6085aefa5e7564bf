// Package feed is one order of things to send, which many readers share. A reader is a cursor in it,
// so a slow one costs no queue. It has no clock and does no I/O, and is not safe for concurrent use.
package feed

import (
	"iter"
	"slices"
)

// Feed holds entries until every cursor has passed them. The zero value is empty.
type Feed[T any] struct {
	// first is the place of the oldest entry.
	first   uint64
	entries []entry[T]
	// bytes is the size of all that has ever been appended.
	bytes int64
	// open is set from an Append until the Trim that follows it.
	open bool
}

type entry[T any] struct {
	value T
	// offset is the size of all earlier entries, and cursors counts those that stand at this one.
	offset  int64
	cursors int
}

// Cursor is what one reader has yet to take of a feed. The zero value is owed nothing.
type Cursor struct{ next, end uint64 }

// Idle reports whether the cursor is owed nothing.
func (c Cursor) Idle() bool { return c.next == c.end }

// Append adds an entry. Unless a cursor is then extended to it, the next Trim drops it.
func (f *Feed[T]) Append(value T, bytes int) {
	f.entries = append(f.entries, entry[T]{value: value, offset: f.bytes})
	f.bytes, f.open = f.bytes+int64(bytes), true
}

// Extend makes a cursor end after the latest entry. An idle one begins there too.
func (f *Feed[T]) Extend(c *Cursor) {
	last := f.first + uint64(len(f.entries)) - 1
	if c.Idle() {
		c.next = last
		f.at(last).cursors++
	}
	c.end = last + 1
}

func (f *Feed[T]) at(place uint64) *entry[T] { return &f.entries[place-f.first] }

// Lost reports whether an entry was dropped before the cursor had taken it. It must then be stopped.
func (f *Feed[T]) Lost(c Cursor) bool { return !c.Idle() && c.next < f.first }

// Peek returns a cursor's next entry, if it has one and has lost none.
func (f *Feed[T]) Peek(c Cursor) (value T, ok bool) {
	if c.Idle() || f.Lost(c) {
		return value, false
	}
	return f.at(c.next).value, true
}

// Pass moves a cursor past the entry that Peek has returned.
func (f *Feed[T]) Pass(c *Cursor) {
	f.at(c.next).cursors--
	if c.next++; !c.Idle() {
		f.at(c.next).cursors++
	}
	f.dropPassed()
}

// Stop gives up all that a cursor is owed.
func (f *Feed[T]) Stop(c *Cursor) {
	if _, owed := f.Peek(*c); owed {
		f.at(c.next).cursors--
		f.dropPassed()
	}
	*c = Cursor{}
}

// Owed yields what a cursor has yet to take.
func (f *Feed[T]) Owed(c Cursor) iter.Seq[T] {
	return func(yield func(T) bool) {
		for place := max(c.next, f.first); place < c.end && yield(f.at(place).value); {
			place++
		}
	}
}

// All yields every entry, the oldest first.
func (f *Feed[T]) All() iter.Seq[T] { return f.Owed(Cursor{f.first, f.first + uint64(len(f.entries))}) }

// Behind returns the size of the entries from a cursor's next one on.
func (f *Feed[T]) Behind(c Cursor) int {
	if _, owed := f.Peek(c); !owed {
		return 0
	}
	return int(f.bytes - f.at(c.next).offset)
}

// Older yields, the newest first, the entries that are followed by more than so many bytes.
func (f *Feed[T]) Older(bytes int) iter.Seq[T] {
	return func(yield func(T) bool) {
		recent, _ := slices.BinarySearchFunc(f.entries, f.bytes-int64(bytes), func(e entry[T], offset int64) int { return int(min(max(e.offset-offset, -1), 1)) })
		for i := recent - 2; i >= 0 && yield(f.entries[i].value); {
			i--
		}
	}
}

// Trim drops what no cursor is owed, and the oldest entries past a number and a size.
func (f *Feed[T]) Trim(entries int, bytes int64) {
	f.open = false
	for f.dropPassed(); len(f.entries) > entries || len(f.entries) > 1 && f.bytes-f.entries[0].offset > bytes; f.dropPassed() {
		f.entries[0].cursors = 0
	}
}

func (f *Feed[T]) dropPassed() {
	for len(f.entries) > 0 && f.entries[0].cursors == 0 && (len(f.entries) > 1 || !f.open) {
		f.entries[0] = entry[T]{}
		f.first, f.entries = f.first+1, f.entries[1:]
	}
	if len(f.entries) == 0 {
		f.entries = nil
	}
}
