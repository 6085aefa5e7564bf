package document

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"harborline/internal/content/seal"
)

func chunkRef(data []byte) Ref {
	hint := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	return Ref{Length: uint32(len(data)), Size: int64(len(data)), Chunks: 1, Hint: hint}
}

// Chunk is one piece of content that an application cut itself.
type Chunk struct {
	// Data becomes exactly one new blob. It is not compressed.
	Data []byte
	// Keep takes chunk number Index of the base in place of Data.
	Keep  bool
	Index int
}

// Commit writes content that is already cut into chunks.
func (d Draft) Commit(chunks []Chunk) (Written, error) {
	t := newTree(d)
	needed, held := 0, d.Base.Chunks()
	for i, c := range chunks {
		switch {
		case !c.Keep && (len(c.Data) == 0 || len(c.Data) > MaxChunk):
			return Written{}, fmt.Errorf("%w: chunk %d has %d bytes; a chunk is 1 to %d", ErrInvalid, i, len(c.Data), MaxChunk)
		case !c.Keep:
			t.expected += seal.BlobSize(len(c.Data))
		case c.Index < 0 || c.Index >= min(held, MaxKept):
			return Written{}, fmt.Errorf("%w: cannot keep chunk %d of a base that offers %d", ErrInvalid, c.Index, min(held, MaxKept))
		default:
			needed = max(needed, c.Index+1)
		}
	}
	kept := make([]*Ref, needed)
	for i := range kept {
		var err error
		if kept[i], err = t.base.walk.next(); err != nil {
			return Written{}, err
		}
	}
	t.levels[0] = make([]Ref, 0, min(len(chunks), maxPage))
	for _, c := range chunks {
		var ref Ref
		if c.Keep {
			ref = *kept[c.Index]
		} else {
			if err := t.makeRoom(seal.BlobSize(len(c.Data))); err != nil {
				return Written{}, err
			}
			ref = chunkRef(c.Data)
			t.encrypt(&ref, c.Data)
		}
		if err := t.add(ref); err != nil {
			return Written{}, err
		}
	}
	return t.finish()
}

// Write cuts, compresses and encrypts a stream. Its memory does not grow with the stream.
func (d Draft) Write(r io.Reader) (Written, error) {
	t := newTree(d)
	t.padder = &padder{coarse: !d.Public}
	s := stream{tree: t, buffers: writeBuffers.Get().(*buffers)}
	defer writeBuffers.Put(s.buffers)
	input := slices.Grow(s.input[:0], firstRead(r))
	for last := false; !last; {
		var err error
		if input, last, err = fill(input, r); err != nil {
			return Written{}, err
		}
		t.unread = !last
		s.base.slide(int(s.chunks))
		if last && s.chunks == 0 && d.isShortText(input) {
			if err := s.writeShort(input); err != nil {
				return Written{}, err
			}
			break
		}
		used, err := s.cut(input, last)
		if err == nil && !s.unchanged {
			err = s.write(last)
		}
		if err != nil {
			return Written{}, err
		}
		input = input[:copy(input, input[used:])]
	}
	if s.input = input; s.unchanged {
		return Written{Content: d.Base}, nil
	}
	return t.finish()
}

// firstRead sizes the input buffer, so that a small document allocates little.
func firstRead(r io.Reader) int {
	if sized, ok := r.(interface{ Len() int }); ok {
		return min(sized.Len()+1, window)
	}
	return 16 << 10
}

// fill reads until it has a window or the stream ends. Only io.EOF ends a
// stream: io.ErrUnexpectedEOF, as from a broken upload, is an error.
func fill(input []byte, r io.Reader) (_ []byte, last bool, _ error) {
	for len(input) < window {
		if len(input) == cap(input) {
			input = slices.Grow(input, min(3*len(input), window-len(input)))
		}
		n, err := r.Read(input[len(input):min(cap(input), window)])
		input = input[:len(input)+n]
		if errors.Is(err, io.EOF) {
			return input, true, nil
		} else if err != nil {
			return nil, false, fmt.Errorf("read the document: %w", err)
		}
	}
	return input, false, nil
}
