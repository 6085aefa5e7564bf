// Package blame follows who typed each byte of a text that several people are typing in,
// to find the saves that hold the only copy of what one of them typed and another took out.
package blame

import (
	"slices"

	"github.com/aymanbagabas/go-udiff/lcs"
)

// Save is one version of the text.
type Save struct {
	// Parents are the indexes of earlier saves.
	Parents []int
	// Person numbers its author, from 1.
	Person int
	// AfterGap is set if saves before it are gone, so that its changes may be anyone's.
	AfterGap bool
	// Doomed is set if it is to be erased.
	Doomed bool
}

// typed is one byte, which is the same value in every save that has it.
type typed struct {
	// person is zero if it is not known.
	person int
	// spare is set once it is in a save that stays, or the person has taken it out.
	spare bool
}

// text is a save that has been read.
type text struct {
	content []byte
	bytes   []*typed
}

// Reprieve clears Doomed for the saves that must stay, so that every byte of an erased save is in one that is left, or was taken
// out by whoever typed it. It reads the doomed saves and their neighbours, in order. Around one that cannot be read, all stay.
func Reprieve(saves []Save, read func(index int) ([]byte, error)) {
	needed, lastChild := make([]bool, len(saves)), make([]int, len(saves))
	for i, s := range saves {
		needed[i] = s.Doomed || slices.ContainsFunc(s.Parents, func(p int) bool { return saves[p].Doomed })
		for _, p := range s.Parents {
			if needed[i] {
				needed[p], lastChild[p] = true, i
			}
		}
	}
	texts := map[int]*text{}
	stay := func(i int) {
		if saves[i].Doomed = false; texts[i] != nil {
			for _, b := range texts[i].bytes {
				b.spare = true
			}
		}
	}
	for i, s := range saves {
		if !needed[i] {
			continue
		}
		content, err := read(i)
		t, person := &text{content, make([]*typed, len(content))}, s.Person
		if s.AfterGap {
			person = 0
		}
		for _, p := range s.Parents {
			if texts[p] != nil && (err != nil || !t.inherit(texts[p], person)) {
				stay(p)
			}
		}
		t.attribute(person)
		if texts[i] = t; !s.Doomed || err != nil || lastChild[i] == 0 {
			stay(i)
		}
		for _, p := range append([]int{i}, s.Parents...) {
			if lastChild[p] <= i {
				delete(texts, p)
			}
		}
	}
}

// inherit takes over the bytes that a parent has too, and reports whether the rest were the person's to take out.
func (t *text) inherit(parent *text, person int) (harmless bool) {
	harmless = true
	from, to := 0, 0
	for _, d := range append(lcs.DiffBytes(parent.content, t.content), lcs.Diff{Start: len(parent.content), End: len(parent.content)}) {
		for _, b := range parent.bytes[from:d.Start] {
			if other := t.bytes[to]; other == nil || other.spare {
				t.bytes[to] = b
			} else if !b.spare && other.person != b.person { // Two people typed it, so it is neither's alone.
				other.person = 0
			}
			to++
		}
		for _, b := range parent.bytes[d.Start:d.End] {
			b.spare = b.spare || person != 0 && b.person == person
			harmless = harmless && b.spare
		}
		from, to = d.End, d.ReplEnd
	}
	return harmless
}

// attribute gives the bytes that no parent has to a person.
func (t *text) attribute(person int) {
	for i, b := range t.bytes {
		if b == nil {
			t.bytes[i] = &typed{person: person}
		}
	}
}
