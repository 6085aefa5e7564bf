// Package proofs carries a host's proofs from one process to the next, in the machine's memory.
//
// A disk cannot show that it was rolled back, but that memory can. It has how far the store was durable whenever
// the host last relied on it. A store that still reaches so far has forgotten nothing, and the proofs stand.
package proofs

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/base/bootmem"
	"harborline/internal/identity"
)

// Position is how far one store is durable.
type Position struct {
	Incarnation [16]byte
	Ref         uint64
}

func (p Position) encode() []byte { return binary.BigEndian.AppendUint64(p.Incarnation[:], p.Ref) }

// Proof says that a host has forgotten nothing of a space.
type Proof struct {
	Space authority.SpaceID
	// LeftWith is the fellow host that it parted from before it stopped, or zero.
	LeftWith identity.DeviceID
}

// token stands for a proof in the note, which so names no space.
type token [sha256.Size]byte

func (p Proof) token() token { return sha256.Sum256(slices.Concat(p.Space[:], p.LeftWith[:])) }

// Book keeps the note up to date.
type Book struct {
	note bootmem.Note
	at   Position
	// found are the last process's proofs.
	found map[token]bool
	held  map[authority.SpaceID]Proof
	// early has those of held that rest on entries which are not durable yet, with the last such entry.
	early map[authority.SpaceID]uint64
	// due is set while the note lacks a proof that it may have.
	due bool
}

// Open reads the note of a store that is durable up to a position. A note that does not fit it is erased, since the store will grow.
func Open(note bootmem.Note, at Position) *Book {
	b := &Book{note: note, at: at, found: map[token]bool{}, held: map[authority.SpaceID]Proof{}, early: map[authority.SpaceID]uint64{}, due: true}
	raw := note.Recall()
	var was Position
	size, err := binary.Decode(raw, binary.BigEndian, &was)
	if err != nil || was.Incarnation != at.Incarnation || was.Ref > at.Ref || (len(raw)-size)%sha256.Size != 0 {
		note.Keep(nil)
		return b
	}
	for t := range slices.Chunk(raw[size:], sha256.Size) {
		b.found[token(t)] = true
	}
	return b
}

// Had reports whether the last process had a proof. It is handed on only if this one holds it before the next [Book.Durable].
func (b *Book) Had(p Proof) bool { return len(b.found) > 0 && b.found[p.token()] }

// Hold notes a proof once the store is durable up to the entry that it rests on. A change to one that is held is noted at once.
func (b *Book) Hold(p Proof, restsOn uint64) {
	old, held := b.held[p.Space]
	if b.held[p.Space] = p; !held {
		b.early[p.Space] = restsOn
	} else if old != p {
		b.write()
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

// Durable comes before anything relies on the store's being durable up to an entry. It also keeps the note from expiring.
func (b *Book) Durable(ref uint64) {
	b.at.Ref = max(b.at.Ref, ref)
	early := len(b.early)
	maps.DeleteFunc(b.early, func(_ authority.SpaceID, restsOn uint64) bool { return restsOn <= b.at.Ref })
	if b.due || len(b.early) < early || len(b.held) > len(b.early) && !b.note.Amend(b.at.encode()) {
		b.write()
	}
}

func (b *Book) write() {
	if b.due = false; len(b.held) == len(b.early) {
		b.note.Keep(nil)
		return
	}
	note := bytes.NewBuffer(b.at.encode())
	for space, p := range b.held {
		if _, early := b.early[space]; !early {
			t := p.token()
			note.Write(t[:])
		}
	}
	b.note.Keep(note.Bytes())
}
