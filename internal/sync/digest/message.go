package digest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

// ErrMalformed reports a message that no correct peer sends.
var ErrMalformed = errors.New("malformed digest message")

// A message is its round number followed by spans. Each span says something
// about the keys above the previous span's bound, up to its own:
//
//	message = round span...
//	span    = claim rank-step prefix-length prefix detail
//	detail  = nothing | count sum | count (rank-step id)...
//
// Numbers are unsigned varints. A rank is a step up from the previous bound or
// listed key. A bound's ID is its prefix padded with ones.
type span struct {
	claim claim
	bound key
	count uint64   // of claimSum
	sum   [32]byte // of claimSum
	keys  []key    // of claimList and claimWant
}

type claim uint64

const (
	claimSettled claim = iota // nothing is left to do here
	claimSum                  // the sender's members here have this count and sum
	claimList                 // these are all of the sender's members here
	claimWant                 // the sender lacks these, which the receiver listed
)

// writer builds a message. It merges settled spans and omits trailing ones.
type writer struct {
	msg     []byte
	spans   int
	rank    uint64 // of the last bound written
	settled *key   // the bound of settled spans not yet written
}

func newWriter(round uint64) *writer {
	return &writer{msg: binary.AppendUvarint(nil, round)}
}

func (w *writer) settle(bound key) { w.settled = &bound }

func (w *writer) add(sp span) {
	if bound := w.settled; bound != nil {
		w.settled = nil
		w.add(span{claim: claimSettled, bound: *bound})
	}
	prefix := sp.bound.id[:]
	for len(prefix) > 0 && prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	w.number(uint64(sp.claim))
	w.number(sp.bound.rank - w.rank)
	w.number(uint64(len(prefix)))
	w.msg = append(w.msg, prefix...)
	switch sp.claim {
	case claimSettled:
	case claimSum:
		w.number(sp.count)
		w.msg = append(w.msg, sp.sum[:]...)
	case claimList, claimWant:
		w.number(uint64(len(sp.keys)))
		for _, k := range sp.keys {
			w.number(k.rank - w.rank)
			w.msg = append(w.msg, k.id[:]...)
			w.rank = k.rank
		}
	}
	w.rank = sp.bound.rank
	w.spans++
}

func (w *writer) number(n uint64) { w.msg = binary.AppendUvarint(w.msg, n) }

// full reports that the answer to another span might not fit.
func (w *writer) full() bool {
	return len(w.msg) > MaxMessage-answerBytes || w.spans > maxSpans-answerSpans
}

// reader decodes a message. After the first fault it yields only zeros.
type reader struct {
	rest  []byte
	fault string
}

func parse(msg []byte) (round uint64, spans []span, err error) {
	if len(msg) > MaxMessage {
		return 0, nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrMalformed, len(msg), MaxMessage)
	}
	r := reader{rest: msg}
	round = r.number(MaxRounds - 1)
	var floor *key
	for len(r.rest) > 0 {
		sp := r.span(floor)
		spans, floor = append(spans, sp), &sp.bound
		r.require(len(spans) <= maxSpans, "too many spans")
	}
	r.require(len(spans) > 0, "no spans")
	if r.fault != "" {
		return 0, nil, fmt.Errorf("%w: %s", ErrMalformed, r.fault)
	}
	return round, spans, nil
}

// span decodes the span above floor, which is nil for the first.
func (r *reader) span(floor *key) span {
	sp := span{claim: claim(r.number(uint64(claimWant)))}
	rank := r.rank(floor)
	prefix := r.take(r.number(uint64(len(sp.bound.id))))
	r.require(!bytes.HasSuffix(prefix, []byte{0xff}), "a bound is not in its shortest form")
	sp.bound = ceiling(rank, prefix)
	r.require(floor == nil || floor.compare(sp.bound) < 0, "spans are out of order")
	switch sp.claim {
	case claimSettled:
	case claimSum:
		sp.count = r.number(math.MaxUint64)
		copy(sp.sum[:], r.take(uint64(len(sp.sum))))
	case claimList, claimWant:
		sp.keys = make([]key, r.number(maxListed))
		for i := range sp.keys {
			k := &sp.keys[i]
			k.rank = r.rank(floor)
			copy(k.id[:], r.take(uint64(len(k.id))))
			r.require(floor == nil || floor.compare(*k) < 0, "members are out of order")
			r.require(k.compare(sp.bound) <= 0, "a member is outside its span")
			floor = k
		}
	}
	return sp
}

func (r *reader) rank(floor *key) uint64 {
	var base uint64
	if floor != nil {
		base = floor.rank
	}
	return base + r.number(math.MaxUint64-base)
}

func (r *reader) number(limit uint64) uint64 {
	n, size := binary.Uvarint(r.rest)
	shortest := size == 1 || size > 1 && r.rest[size-1] != 0
	if !r.require(shortest && n <= limit, "a number is cut short, padded or too large") {
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) take(n uint64) []byte {
	if !r.require(n <= uint64(len(r.rest)), "cut short") {
		return nil
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) require(ok bool, fault string) bool {
	if !ok && r.fault == "" {
		r.fault, r.rest = fault, nil
	}
	return ok
}
