package wordindex

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

// Builder gathers the texts of a segment, which are numbered from zero. The zero value is empty.
type Builder struct {
	places map[string]int32
	words  []word
	// letters counts the bytes of the words.
	letters int
	// ends has the position after each text, and noteEnds the place after its note.
	ends, noteEnds []uint32
	next           uint32
	notes          []byte
}

type word struct {
	letters string
	list    []byte
	last    uint32
}

func (w *word) add(position uint32) {
	w.list, w.last = binary.AppendUvarint(w.list, uint64(position-w.last)), position
}

func (b *Builder) word(letters []byte) *word {
	place, known := b.places[string(letters)]
	if !known {
		if b.places == nil {
			b.places = map[string]int32{}
		}
		place, b.words = int32(len(b.words)), append(b.words, word{letters: string(letters)})
		b.places[b.words[place].letters] = place
		b.letters += len(letters)
	}
	return &b.words[place]
}

// Len returns how many texts there are.
func (b *Builder) Len() int { return len(b.ends) }

// Fullness is 1 or more once no further text should be added.
func (b *Builder) Fullness() float64 {
	return fullness(b.Len(), int(b.next), len(b.words), b.letters, len(b.notes))
}

func fullness(texts, positions, words, letters, notes int) float64 {
	return max(float64(texts)/fullTexts, float64(positions)/fullPositions, float64(words)/fullWords, float64(letters)/fullLetters, float64(notes)/fullNotes)
}

// Add takes in a text, and a note that is kept with it.
func (b *Builder) Add(text string, note []byte) {
	for _, reading := range readings(text) {
		b.next++ // No word is here, so no phrase runs on from what came before.
		for letters := range words(reading) {
			b.word(letters).add(b.next)
			b.next++
		}
	}
	b.endText(note)
}

func (b *Builder) endText(note []byte) {
	b.notes = append(b.notes, note...)
	b.ends, b.noteEnds = append(b.ends, b.next), append(b.noteEnds, uint32(len(b.notes)))
}

// AddFrom takes in those texts of a segment that are marked, in order. After a failure the builder is of no use.
func (b *Builder) AddFrom(s *Segment, encoded io.ReaderAt, keep Found) error {
	blocks, lists, where := s.window(encoded), s.window(encoded), s.locator(nil)
	shifts := make([]uint32, s.texts())
	for text := range shifts {
		if keep.Has(text) {
			note, err := lists.read(s.dir.Notes[text], s.dir.Notes[text+1])
			if err != nil {
				return err
			}
			shifts[text] = b.next - s.dir.Starts[text]
			b.next = s.dir.Starts[text+1] + shifts[text]
			b.endText(note)
		}
	}
	for block := range s.dir.Firsts {
		all, lengths, err := s.block(blocks, block)
		if err != nil {
			return err
		}
		rest, err := lists.read(s.dir.Lists[block], s.dir.Lists[block+1])
		if err != nil {
			return err
		}
		for letters := range bytes.SplitSeq(all[1:len(all)-1], []byte(separator)) {
			length, n := binary.Uvarint(lengths)
			var w *word
			for position := range positions(rest[:length]) {
				if text := where.textAt(position); keep.Has(int(text)) {
					if w == nil {
						w = b.word(letters)
					}
					w.add(position + shifts[text])
				}
			}
			rest, lengths = rest[length:], lengths[n:]
		}
	}
	return nil
}

// separator is in no word.
const separator = "\n"

// Encode returns the segment, and leaves the builder empty.
func (b *Builder) Encode(label []byte) []byte {
	slices.SortFunc(b.words, func(x, y word) int { return strings.Compare(x.letters, y.letters) })
	dir := directory{Starts: append([]uint32{0}, b.ends...), Words: uint32(len(b.words)), Slices: uint32(min(len(b.words)+1, maxSlices))}
	var out, blocks []byte
	sliceSize := sliceSize((len(b.words) + blockWords - 1) / blockWords)
	bits := make([]byte, dir.Slices*sliceSize)
	for some := range slices.Chunk(b.words, blockWords) {
		block := uint32(len(dir.Firsts))
		dir.Firsts, dir.Blocks, dir.Lists = append(dir.Firsts, []byte(some[0].letters)), append(dir.Blocks, uint32(len(blocks))), append(dir.Lists, uint32(len(out)))
		letters, lengths := []byte(separator), []byte(nil)
		for _, w := range some {
			out, letters, lengths = append(out, w.list...), append(append(letters, w.letters...), separator...), binary.AppendUvarint(lengths, uint64(len(w.list)))
			for slice := range slicesOf(w.letters, dir.Slices) {
				bits[slice*sliceSize+block/8] |= 1 << (block % 8)
			}
		}
		blocks = append(append(binary.AppendUvarint(blocks, uint64(len(letters))), letters...), lengths...)
	}
	dir.Lists, dir.Blocks = append(dir.Lists, uint32(len(out))), shifted(append(dir.Blocks, uint32(len(blocks))), len(out))
	dir.Notes = shifted(append([]uint32{0}, b.noteEnds...), len(out)+len(blocks)+len(bits))
	encoded, _ := cbor.Marshal(dir) // It has only numbers and bytes.
	out = slices.Concat(out, blocks, bits, b.notes, label, encoded, binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))))
	*b = Builder{}
	return out
}

func sliceSize(blocks int) uint32 { return uint32(blocks+7) / 8 }

func shifted(places []uint32, by int) []uint32 {
	for i := range places {
		places[i] += uint32(by)
	}
	return places
}
