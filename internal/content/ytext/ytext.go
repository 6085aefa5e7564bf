// Package ytext works out the text that Yjs updates of one Y.Text come to, as an editor would.
//
// It only reads updates. Crafted ones can take very long, so call it in a sandbox.
package ytext

import (
	"errors"
	"slices"
	"unicode/utf16"
)

// ErrInvalid is an update that is malformed, holds anything but plain text, or needs one that is missing.
var ErrInvalid = errors.New("the edits are malformed or incomplete")

// id names a UTF-16 unit by its author, and by how many that author had typed before it.
type id struct{ client, clock uint64 }

// unit is one UTF-16 unit. A deleted one keeps its place.
type unit struct {
	id
	value   uint16
	deleted bool
	// after and before were its neighbours when it was typed. next follows it now.
	after, before, next *unit
}

// Text is an editing state. The zero value is empty, and it must not be copied.
type Text struct {
	start unit
	// units has each author's, by clock.
	units map[uint64][]*unit
}

// Apply takes in updates, in any order. They may repeat what is here.
func (t *Text) Apply(updates ...Update) error {
	var all Update
	for _, u := range updates {
		all.runs, all.cuts = append(all.runs, u.runs...), append(all.cuts, u.cuts...)
	}
	for len(all.runs) > 0 {
		waiting := len(all.runs)
		if all.runs = slices.DeleteFunc(all.runs, t.takeRun); len(all.runs) == waiting {
			return ErrInvalid
		}
	}
	for _, cut := range all.cuts {
		units := t.units[cut.client]
		if cut.clock+cut.length > uint64(len(units)) {
			return ErrInvalid
		}
		for _, u := range units[cut.clock:][:cut.length] {
			u.deleted = true
		}
	}
	return nil
}

// takeRun reports false if the run needs units that are not here yet.
func (t *Text) takeRun(r run) bool {
	known := uint64(len(t.units[r.client]))
	after, hasAfter := t.find(r.after, &t.start)
	before, hasBefore := t.find(r.before, nil)
	if known < r.clock || !hasAfter || !hasBefore {
		return false
	}
	for i := known - r.clock; i < r.length; i++ {
		u := &unit{id: id{r.client, r.clock + i}, deleted: r.text == nil, after: after, before: before}
		if i > 0 {
			u.after = t.units[r.client][r.clock+i-1]
		}
		if !u.deleted {
			u.value = r.text[i]
		}
		t.place(u)
	}
	return true
}

func (t *Text) find(at *id, otherwise *unit) (*unit, bool) {
	if at == nil {
		return otherwise, true
	} else if units := t.units[at.client]; at.clock < uint64(len(units)) {
		return units[at.clock], true
	}
	return nil, false
}

// place puts a unit among those that others have typed between its neighbours. Of two that were typed
// after the same unit, the lower author's goes first, along with all that was typed on from it.
func (t *Text) place(u *unit) {
	left, leftAt := u.after, 0
	passed := map[*unit]int{}
	for other := left.next; other != nil && other != u.before; other = other.next {
		at := len(passed) + 1
		passed[other] = at
		if other.after == u.after {
			if other.client < u.client {
				left, leftAt = other, at
			} else if other.before == u.before {
				break
			}
		} else if from, within := passed[other.after]; !within {
			break
		} else if from <= leftAt {
			left, leftAt = other, at
		}
	}
	if u.next, left.next = left.next, u; t.units == nil {
		t.units = map[uint64][]*unit{}
	}
	t.units[u.client] = append(t.units[u.client], u)
}

// Replace deletes the UTF-16 units from start to end, and then has an author type a text there. It adds that to made.
func (t *Text) Replace(made *Update, client uint64, start, end int, text string) {
	left := &t.start
	for at := 0; left.next != nil && (at < end || left.next.deleted); left = left.next {
		if !left.next.deleted {
			if left.next.deleted = at >= start; at >= start {
				made.cuts = append(made.cuts, span{left.next.id, 1})
			}
			at++
		}
	}
	r := run{text: utf16.Encode([]rune(text))}
	if r.span = (span{id{client, uint64(len(t.units[client]))}, uint64(len(r.text))}); left != &t.start {
		r.after = &left.id
	}
	if left.next != nil {
		r.before = &left.next.id
	}
	t.takeRun(r)
	made.runs = append(made.runs, r)
}

func (t *Text) String() string {
	var text []uint16
	for u := t.start.next; u != nil; u = u.next {
		if !u.deleted {
			text = append(text, u.value)
		}
	}
	return string(utf16.Decode(text))
}
