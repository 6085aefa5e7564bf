// Package proofs carries a host's proofs from one process to the next, in the machine's memory.
//
// A disk cannot show that it was rolled back, but that memory can. It has how far the store was durable whenever
// the host last relied on it. A store that still reaches so far has forgotten nothing, unless a process has run
// that kept no note there. Only other peers can tell that, so the note also has the runs that they may have met.
package proofs

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline/internal/authority"
	"harborline/internal/base/bootmem"
	"harborline/internal/base/codec"
	"harborline/internal/identity"
)

// Position is how far one store is durable.
type Position struct {
	Incarnation [16]byte
	Ref         uint64
}

// Proof says that a host has forgotten nothing of a space.
type Proof struct {
	Space authority.SpaceID
	// LeftWith is the fellow host that it parted from before it stopped, or zero.
	LeftWith identity.DeviceID
	// Ended is when the last process stopped in which it counted. It is zero if that is this one.
	Ended time.Time
}

// token stands for a proof in the note, which so names no space.
type token [sha256.Size]byte

func (p Proof) token() token { return sha256.Sum256(slices.Concat(p.Space[:], p.LeftWith[:])) }

// head is the start of the note, which is amended in place.
type head struct {
	Position
	// At is the time of that, in Unix nanoseconds.
	At int64
}

func (h head) encode() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, h) // Its size is fixed.
	return b
}

// body is the rest of the note.
type body struct {
	// Ended has each proof's, in Unix nanoseconds, or zero.
	Ended map[token]int64 `cbor:"1,keyasint"`
	Runs  notedRuns       `cbor:"2,keyasint"`
}

// Book keeps the note up to date.
type Book struct {
	note bootmem.Note
	head head
	runs runs
	// now is the latest time that it was told.
	now time.Time
	// setBack is how far the wall clock has been set back since the start.
	setBack time.Duration
	// found are the last process's proofs, with when they ended.
	found map[token]time.Time
	held  map[authority.SpaceID]Proof
	// early has those of held that rest on entries which are not durable yet, with the last such entry.
	early map[authority.SpaceID]uint64
	// due is set while the note lacks something that it may have.
	due bool
}

// Open reads the note of a store that is durable up to a position, for a process that starts now. A note that does not fit it is erased, since the store will grow.
func Open(note bootmem.Note, at Position, now time.Time) *Book {
	b := &Book{note: note, now: now, head: head{Position: at}, found: map[token]time.Time{}, held: map[authority.SpaceID]Proof{}, early: map[authority.SpaceID]uint64{}, due: true}
	raw := note.Recall()
	var was head
	var had body
	size, err := binary.Decode(raw, binary.BigEndian, &was)
	if err != nil || was.Incarnation != at.Incarnation || was.Ref > at.Ref || codec.Unmarshal(raw[size:], &had) != nil {
		note.Keep(nil)
		had = body{}
	}
	for t, ended := range had.Ended {
		b.found[t] = time.Unix(0, cmp.Or(ended, was.At))
	}
	b.runs = had.Runs.followedBy(now)
	return b
}

// Had returns when a proof of the last process's ended, if it had that one. It is handed on only if this one holds it before the next [Book.Durable].
func (b *Book) Had(p Proof) (ended time.Time, had bool) {
	if len(b.found) > 0 {
		ended, had = b.found[p.token()]
	}
	return ended, had
}

// Hold notes a proof once the store is durable up to the entry that it rests on. A change of its fellow is noted at once.
func (b *Book) Hold(p Proof, restsOn uint64) {
	old, held := b.held[p.Space]
	switch b.held[p.Space] = p; {
	case !held:
		b.early[p.Space] = restsOn
	case old.LeftWith != p.LeftWith:
		b.write()
	case !old.Ended.Equal(p.Ended):
		b.due = true
	}
}

// Holds reports whether a space has a proof here.
func (b *Book) Holds(space authority.SpaceID) bool {
	_, held := b.held[space]
	return held
}

// Drop takes a space's proof out of the note at once.
func (b *Book) Drop(space authority.SpaceID) {
	if b.Holds(space) {
		delete(b.held, space)
		delete(b.early, space)
		b.write()
	}
}

// DropAll erases the note.
func (b *Book) DropAll() {
	clear(b.held)
	clear(b.early)
	b.write()
}

// SetBack follows a step back of the wall clock, by which the next process will tell how long ago each proof ended.
func (b *Book) SetBack(by time.Duration) { b.setBack, b.due = b.setBack+by, true }

// Durable comes before anything relies on the store's being durable up to an entry. It also notes that this process still runs.
func (b *Book) Durable(ref uint64, now time.Time) {
	b.head.Ref, b.head.At, b.now = max(b.head.Ref, ref), now.UnixNano(), now
	early := len(b.early)
	maps.DeleteFunc(b.early, func(_ authority.SpaceID, restsOn uint64) bool { return restsOn <= b.head.Ref })
	if b.due || len(b.early) < early || len(b.held) > len(b.early) && !b.note.Amend(b.head.encode()) {
		b.write()
	}
}

func (b *Book) write() {
	if b.due = false; len(b.held) == len(b.early) {
		b.note.Keep(nil)
		return
	}
	rest := body{map[token]int64{}, b.notedRuns()}
	for space, p := range b.held {
		switch _, early := b.early[space]; {
		case early:
		case p.Ended.IsZero():
			rest.Ended[p.token()] = 0
		default:
			rest.Ended[p.token()] = p.Ended.Add(-b.setBack).UnixNano()
		}
	}
	b.note.Keep(append(b.head.encode(), codec.Marshal(rest)...))
}
