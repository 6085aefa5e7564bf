package archive

import (
	"bytes"
	"crypto/aes"
	"encoding/binary"
	"slices"
)

// Hashes are random, so filing each under its own would rewrite a page for every one. New ones gather in 256 recent
// pages, which take turns to be moved into the 65,536 of the main table. A search reads one page of each.

// fingerprint stands for the ID of an item or a blob. It is keyed, so that nobody can choose IDs that crowd one page.
type fingerprint uint64

// A posting is a fingerprint (8), a scope's number (3) and a seq (5).
const (
	postingSize = 16
	seqBits     = 40
)

// printPages counts those of the main table.
const printPages = 1 << 16

func (f *file) fingerprint(id [32]byte) fingerprint {
	var out [aes.BlockSize]byte
	f.prints.Encrypt(out[:], id[:])
	return fingerprint(binary.BigEndian.Uint64(out[:]))
}

func (p fingerprint) recentPage() page { return page{recentTable, 0, uint64(p >> 56)} }
func (p fingerprint) mainPage() page   { return page{printTable, 0, uint64(p >> 48)} }

func (p fingerprint) posting(b []byte, scope, seq uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, uint64(p)), scope<<seqBits|seq)
}

// Posting is where a record is.
type Posting struct{ Scope, Seq uint64 }

// Find returns the places of the records that may be of an item, or have a blob, a name or a target, with this ID.
func (a *Archive) Find(id [32]byte) (places []Posting, _ error) {
	f := a.file.Load()
	if f == nil {
		return nil, nil
	}
	p := f.fingerprint(id)
	err := f.visit(func(postings []byte) {
		for ; len(postings) > 0; postings = postings[postingSize:] {
			if fingerprint(binary.BigEndian.Uint64(postings)) == p {
				at := binary.BigEndian.Uint64(postings[8:])
				places = append(places, Posting{at >> seqBits, at & (1<<seqBits - 1)})
			}
		}
	}, p.recentPage(), p.mainPage())
	return slices.Compact(places), err
}

func (w *writer) post(p fingerprint, scope, seq uint64) {
	w.put(p.recentPage(), p.posting(w.get(p.recentPage()), scope, seq))
	w.head.unmoved++
}

func (w *writer) unpost(p fingerprint, scope, seq uint64) {
	posting := p.posting(nil, scope, seq)
	for _, in := range []page{p.recentPage(), p.mainPage()} {
		postings := w.get(in)
		for at := 0; at < len(postings); at += postingSize {
			if bytes.Equal(postings[at:at+postingSize], posting) {
				w.put(in, slices.Delete(postings, at, at+postingSize))
				return
			}
		}
	}
}

// unpostAll takes a scope out of some pages of the main table. It begins with the recent pages, so that none can bring it back.
func (w *writer) unpostAll(scope, from, end uint64) {
	sweep := func(in page) {
		var left []byte
		postings := w.get(in)
		for posting := range slices.Chunk(postings, postingSize) {
			if binary.BigEndian.Uint64(posting[8:])>>seqBits != scope {
				left = append(left, posting...)
			}
		}
		if len(left) < len(postings) {
			w.put(in, left)
			w.head.unscrubbed = 1
		}
	}
	for i := uint64(0); from == 0 && i < 256; i++ {
		sweep(page{recentTable, 0, i})
	}
	for i := from; i < end; i++ {
		sweep(page{printTable, 0, i})
	}
}

// movePrints moves as many recent pages as the new fingerprints have paid for.
func (w *writer) movePrints() {
	for range min(w.head.unmoved/printsPerMove, 256) {
		from := page{recentTable, 0, w.head.nextMove}
		for _, posting := range slices.SortedFunc(slices.Chunk(w.get(from), postingSize), bytes.Compare) {
			to := fingerprint(binary.BigEndian.Uint64(posting)).mainPage()
			w.put(to, append(w.get(to), posting...))
		}
		w.put(from, nil)
		w.head.nextMove = (w.head.nextMove + 1) % 256
	}
	w.head.unmoved %= printsPerMove
}
