// Package wordindex finds words and phrases in many texts, regardless of case, accents and punctuation.
//
// A [Builder] lays some texts end to end, and lists the positions of each word. It encodes that as a [Segment],
// which never changes and is searched where it lies. To take a text out, build another segment without it.
//
//	segment = lists blocks slices notes label directory length(4)
//	list    = the distances between a word's positions, as varints
//	block   = length(varint) "\n" (word "\n")... the length of each word's list, as varints
//	slice   = a bit for each block, set if a word of it has three bytes in a row that hash to this slice
package wordindex

import (
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// Segment is the directory of an encoded segment. It is safe for concurrent use.
// Its methods take the encoding, which they trust, so whoever stores that must authenticate it.
type Segment struct {
	dir  directory
	size int64
}

// directory says where things are. Each list of places has one more for the end.
type directory struct {
	// Starts has the first position of each text, and Notes the place of its note.
	Starts, Notes []uint32
	// Firsts has the first word of each block, Blocks its place, and Lists that of its first list.
	Firsts        [][]byte
	Blocks, Lists []uint32
	// Slices is how many there are, and Words how many different words.
	Slices, Words uint32
}

const trailerSize = 4

// Open reads a segment's directory, and the label that it was encoded with.
func Open(encoded io.ReaderAt, size int64) (_ *Segment, label []byte, _ error) {
	s := &Segment{size: size}
	w, end := s.window(encoded), uint32(size-trailerSize)
	trailer, err := w.read(end, end+trailerSize)
	if err != nil {
		return nil, nil, err
	}
	start := end - binary.LittleEndian.Uint32(trailer)
	dir, err := w.read(start, end)
	if err == nil {
		err = cbor.Unmarshal(dir, &s.dir)
	}
	if err != nil {
		return nil, nil, err
	}
	label, err = w.read(s.dir.Notes[s.texts()], start)
	return s, label, err
}

func (s *Segment) texts() int { return len(s.dir.Starts) - 1 }

// Fullness is [Builder.Fullness].
func (s *Segment) Fullness() float64 {
	letters := int(s.dir.Blocks[len(s.dir.Firsts)] - s.dir.Blocks[0])
	return fullness(s.texts(), int(s.dir.Starts[s.texts()]), int(s.dir.Words), letters, int(s.dir.Notes[s.texts()]-s.dir.Notes[0]))
}

// Note returns what a text was added with.
func (s *Segment) Note(encoded io.ReaderAt, text int) ([]byte, error) {
	return s.window(encoded).read(s.dir.Notes[text], s.dir.Notes[text+1])
}

// window reads whole pages, and keeps the last that it read.
type window struct {
	encoded  io.ReaderAt
	size, at int64
	held     []byte
}

func (s *Segment) window(encoded io.ReaderAt) *window { return &window{encoded: encoded, size: s.size} }

// read returns bytes that are valid until the next call.
func (w *window) read(start, end uint32) ([]byte, error) {
	from, to := int64(start), int64(end)
	if from == to {
		return nil, nil
	} else if from > to || to > w.size {
		return nil, io.ErrUnexpectedEOF
	}
	if from < w.at || to > w.at+int64(len(w.held)) {
		w.at = from / PageSize * PageSize
		size := int(min((to+PageSize-1)/PageSize*PageSize, w.size) - w.at)
		w.held = slices.Grow(w.held[:0], size)[:size]
		if n, err := w.encoded.ReadAt(w.held, w.at); n < size {
			w.held = nil
			return nil, err
		}
	}
	return w.held[from-w.at : to-w.at], nil
}

// block returns the words of a block, and the lengths of their lists.
func (s *Segment) block(w *window, number int) (letters, lengths []byte, _ error) {
	block, err := w.read(s.dir.Blocks[number], s.dir.Blocks[number+1])
	size, n := binary.Uvarint(block)
	return block[n:][:size], block[n:][size:], err
}

func positions(list []byte) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		var at, shift uint32
		for _, b := range list {
			at += uint32(b&0x7f) << (shift % 32)
			if shift += 7; b < 0x80 {
				if shift = 0; !yield(at) {
					return
				}
			}
		}
	}
}

// locator finds the text that has a position.
type locator struct {
	starts []uint32
	// near has the text at every locatorStep positions.
	near []int32
}

func (s *Segment) locator(room []int32) locator {
	l := locator{s.dir.Starts, room[:0]}
	for text, end := range l.starts[1:] {
		for len(l.near)*locatorStep < int(end) {
			l.near = append(l.near, int32(text))
		}
	}
	return l
}

func (l locator) textAt(position uint32) int32 {
	text := l.near[position/locatorStep]
	for l.starts[text+1] <= position {
		text++
	}
	return text
}

// slicesOf yields the slice of every three bytes in a row. A word has all those of any part of it.
func slicesOf(word string, count uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		const golden = 0x9e3779b1
		for i := 2; i < len(word); i++ {
			hash := (uint32(word[i-2])<<16 | uint32(word[i-1])<<8 | uint32(word[i])) * golden
			if !yield(uint32(uint64(hash) * uint64(count) >> 32)) {
				return
			}
		}
	}
}
