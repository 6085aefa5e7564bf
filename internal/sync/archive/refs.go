package archive

import (
	"slices"

	"harborline/internal/sync/store"
)

// refSet is a set of the store's Refs, as pages of bits.
type refSet map[uint64][]byte

func (s refSet) add(ref store.Ref) {
	number := uint64(ref) / refsPerPage
	if s[number] == nil {
		s[number] = make([]byte, refsPerPage/8)
	}
	s[number][ref%refsPerPage/8] |= 1 << (ref % 8)
}

// covers reports whether it has every Ref from one to another.
func (s refSet) covers(first, last store.Ref) bool {
	for first <= last {
		bits := s[uint64(first)/refsPerPage]
		if bits == nil {
			return false
		}
		for end := min(last, first|(refsPerPage-1)); first <= end; first++ {
			if bits[first%refsPerPage/8]&(1<<(first%8)) == 0 {
				return false
			}
		}
	}
	return true
}

// refs returns the entries of the store that a record stands for.
func (r *Record) refs() []store.Ref {
	return slices.DeleteFunc([]store.Ref{r.Ref, r.Apart, r.Mark}, func(ref store.Ref) bool { return ref == 0 })
}

// markRefs says whether a start is to pass over those.
func (w *writer) markRefs(r *Record, skip bool) {
	for _, ref := range r.refs() {
		bits, bit := w.refPage(uint64(ref)/refsPerPage), byte(1)<<(ref%8)
		if bits[ref%refsPerPage/8] &^= bit; skip {
			bits[ref%refsPerPage/8] |= bit
		}
		w.head.last = max(w.head.last, ref)
	}
}

func (w *writer) refPage(number uint64) []byte {
	p := page{refTable, 0, number}
	bits := w.get(p)
	if bits == nil {
		bits = make([]byte, refsPerPage/8)
	}
	w.put(p, bits)
	return bits
}

// NoteAbsent says that the store has no entries with some Refs, and never will. A start passes over them
// with their neighbours. Like Apply it is for one goroutine, and the next Apply stores it.
func (a *Archive) NoteAbsent(first, last store.Ref) {
	for ref := first; ref <= last; ref++ {
		a.absent.add(ref)
	}
}

func (w *writer) markAbsent(absent refSet) {
	for number, more := range absent {
		bits := w.refPage(number)
		for i, b := range more {
			bits[i] |= b
		}
	}
}
