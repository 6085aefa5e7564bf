package ytext

import (
	"encoding/binary"
	"unicode/utf16"
)

// span is some units of one author, in a row.
type span struct {
	id
	length uint64
}

// run is a span that was typed between two units, or at an end of the text where one is nil. A deleted one has no text.
type run struct {
	span
	after, before *id
	text          []uint16
}

// Update is some edits.
type Update struct {
	runs []run
	cuts []span
}

// The first byte of a run has its kind, and says which neighbours follow.
const (
	kindDeleted, kindString = 1, 4
	hasBefore, hasAfter     = 0x40, 0x80
)

// maxNumber is the largest whole number of JavaScript.
const maxNumber = 1<<53 - 1

// Parse reads an update of Yjs's first format.
func Parse(encoded []byte) (u Update, _ error) {
	r := &reader{rest: encoded}
	for authors := r.number(); authors > 0 && !r.failed; authors-- {
		runs := r.number()
		for at := r.id(); runs > 0 && !r.failed; runs-- {
			next := r.run(at)
			u.runs, at.clock = append(u.runs, next), at.clock+next.length
		}
	}
	for authors := r.number(); authors > 0 && !r.failed; authors-- {
		client := r.number()
		for cuts := r.number(); cuts > 0 && !r.failed; cuts-- {
			u.cuts = append(u.cuts, span{id{client, r.number()}, r.number()})
		}
	}
	if r.failed || len(r.rest) > 0 {
		return Update{}, ErrInvalid
	}
	return u, nil
}

type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || n > maxNumber {
		r.failed = true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) take(n uint64) (taken []byte) {
	if r.failed = r.failed || n > uint64(len(r.rest)); !r.failed {
		taken, r.rest = r.rest[:n], r.rest[n:]
	}
	return taken
}

func (r *reader) id() id { return id{r.number(), r.number()} }

func (r *reader) run(at id) (out run) {
	info := r.take(1)
	if out.id = at; r.failed {
		return out
	}
	if info[0]&hasAfter != 0 {
		out.after = new(r.id())
	}
	if info[0]&hasBefore != 0 {
		out.before = new(r.id())
	}
	if out.after == nil && out.before == nil && (r.number() != 1 || string(r.take(r.number())) != "text") { // It names what it is in.
		r.failed = true
	}
	switch info[0] &^ (hasAfter | hasBefore) {
	case kindDeleted:
		out.length = r.number()
	case kindString:
		out.text = utf16.Encode([]rune(string(r.take(r.number()))))
		out.length = uint64(len(out.text))
	default:
		r.failed = true
	}
	return out
}
