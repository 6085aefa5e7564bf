package document

import (
	"bytes"
	"slices"
)

// People edit a text again where they last did. So a chunk that an edit replaces is
// written as three: before the edit, around it, and after it. The next edit there sends only the middle one.
// A short text's chunks are small already, so there this is worth its cost only to an editor, which saves every few words.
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
	kept := absorbSmall(locate(chunks, old, text), len(text))
	if s.short && len(kept) == 0 && !s.Typing {
		return false
	}
	s.paging = narrowPages
	at, oldAt := 0, 0
	for _, c := range kept {
		s.cutEdited(text[at:c.now], old[oldAt:], old[:c.old])
		at, oldAt = c.now+c.length(), c.old+c.length()
		s.pieces = append(s.pieces, piece{ref: *c.ref, kept: true})
	}
	s.cutEdited(text[at:], old[oldAt:], old)
	return true
}

// locate returns the chunks that text still has whole, in its order and without overlaps. Each is first
// sought where it is due, or a passage that the text has twice would be taken for one that has moved.
func locate(chunks []found, old, text []byte) (kept []found) {
	var missing []found
	end, shift, growth := 0, 0, max(0, len(text)-len(old))
	for _, c := range chunks {
		data := old[c.old:][:c.length()]
		if c.now = min(c.old+shift, len(text)); !bytes.HasPrefix(text[c.now:], data) {
			i := bytes.Index(text[end:min(c.now+len(data)+growth+smallChunk, len(text))], data)
			if c.now = end + i; i < 0 {
				missing = append(missing, c)
				continue
			}
		}
		kept, end, shift = append(kept, c), c.now+len(data), c.now-c.old
	}
	for _, c := range missing {
		for gap, from := 0, 0; gap <= len(kept); gap++ {
			next := found{ref: new(Ref), now: len(text)}
			if gap < len(kept) {
				next = kept[gap]
			}
			if i := bytes.Index(text[from:next.now], old[c.old:][:c.length()]); i >= 0 {
				c.now = from + i
				kept = slices.Insert(kept, gap, c)
				break
			}
			from = next.now + next.length()
		}
	}
	return kept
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
	if len(text) > smallChunk && (s.Typing || !s.short) {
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
		if !s.short {
			s.cutByContent(part, true)
		} else if len(part) > 0 {
			w := weigh(part)
			s.pieces = append(s.pieces, w.cut(min(1+w.total()/heavyWeight, maxSplit))...)
		}
	}
}
