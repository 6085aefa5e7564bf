package document

import (
	"bytes"
	"slices"
)

// People edit a text again where they last did. So a chunk that an edit replaces is
// written as three: before the edit, around it, and after it. The next edit there sends only the middle one.
const (
	// editMargin is how much unchanged text goes with an edit, on each side.
	editMargin = 128
	// smallChunk is the size up to which the chunk around an edit grows before another is begun.
	smallChunk = 512
)

// found is a chunk of the base, and where it starts in the old text and in the new.
type found struct {
	ref      *Ref
	old, now int
}

func (f found) length() int { return int(f.ref.Length) }

// recut makes pieces of a whole text by finding the base's chunks in it, wherever they were cut.
// It reports false for what is not a short text, and if any of the base cannot be read.
func (s *stream) recut(text []byte) bool {
	if n := s.Base.Chunks(); n == 0 || n > maxRecutChunks || max(s.Base.Size(), int64(len(text))) > maxRecutSize || !looksCompressible(text) {
		return false
	}
	old := make([]byte, 0, s.Base.Size())
	var chunks []found
	err := s.Base.EachRef(s.Source, func(ref *Ref) (err error) {
		chunks = append(chunks, found{ref: ref, old: len(old)})
		old, err = s.Base.open(old, s.Source, ref)
		return err
	})
	if err != nil {
		return false
	}
	if s.unchanged = bytes.Equal(old, text); s.unchanged {
		return true
	}
	s.paging = narrowPages
	at, oldAt := 0, 0
	for _, c := range absorbSmall(locate(chunks, old, text), len(text)) {
		s.cutEdited(text[at:c.now], old[oldAt:], old[:c.old])
		at, oldAt = c.now+c.length(), c.old+c.length()
		s.pieces = append(s.pieces, piece{ref: *c.ref, kept: true})
	}
	s.cutEdited(text[at:], old[oldAt:], old)
	return true
}

// locate returns the chunks that text still has whole, in its order and without overlaps.
func locate(chunks []found, old, text []byte) (kept []found) {
	from := 0
	for _, c := range chunks {
		data := old[c.old:][:c.length()]
		if i := bytes.Index(text[from:], data); i >= 0 {
			c.now = from + i
		} else if c.now = bytes.Index(text[:from], data); c.now < 0 {
			continue
		}
		kept, from = append(kept, c), c.now+len(data)
	}
	slices.SortStableFunc(kept, func(a, b found) int { return a.now - b.now })
	end := 0
	return slices.DeleteFunc(kept, func(c found) bool {
		overlaps := c.now < end
		if !overlaps {
			end = c.now + c.length()
		}
		return overlaps
	})
}

// absorbSmall drops each chunk that would still be small together with the new text beside it.
// Otherwise typing would add a chunk with every save.
func absorbSmall(chunks []found, size int) (kept []found) {
	end := 0
	for i, c := range chunks {
		next := size
		if i+1 < len(chunks) {
			next = chunks[i+1].now
		}
		if together := next - end; together == c.length() || together > smallChunk {
			kept, end = append(kept, c), c.now+c.length()
		}
	}
	return kept
}

// cutEdited cuts new text that lies between two kept chunks. In the old text, ahead
// followed the first of those and behind preceded the second.
func (s *stream) cutEdited(text, ahead, behind []byte) {
	start, end := 0, len(text)
	if len(text) > smallChunk {
		same := 0
		for same < min(len(text), len(ahead)) && text[same] == ahead[same] {
			same++
		}
		tail := 0
		for tail < min(len(text)-same, len(behind)) && text[len(text)-1-tail] == behind[len(behind)-1-tail] {
			tail++
		}
		if same >= 2*editMargin {
			start = same - editMargin
		}
		if tail >= 2*editMargin {
			end -= tail - editMargin
		}
	}
	for _, part := range [][]byte{text[:start], text[start:end], text[end:]} {
		s.cutByContent(part, true)
	}
}
