package document

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"runtime"
	"slices"
	"sync"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

func chunkRef(data []byte) Ref {
	hint := crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	return Ref{Length: uint32(len(data)), Size: int64(len(data)), Chunks: 1, Hint: hint}
}

// Chunk is one piece of content that an application cut itself.
type Chunk struct {
	// Data becomes exactly one new blob.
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

// Write cuts and encrypts a stream. Its memory does not grow with the stream.
func (d Draft) Write(r io.Reader) (Written, error) {
	t := newTree(d)
	s := stream{tree: t, buffers: writeBuffers.Get().(*buffers)}
	defer writeBuffers.Put(s.buffers)
	input := slices.Grow(s.input[:0], firstRead(r))
	for last := false; !last; {
		var err error
		if input, last, err = fill(input, r); err != nil {
			return Written{}, err
		}
		used, err := s.write(input, last)
		if err != nil {
			return Written{}, err
		}
		input = input[:copy(input, input[used:])]
	}
	s.input = input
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
		n, err := r.Read(input[len(input):cap(input)])
		input = input[:len(input)+n]
		if errors.Is(err, io.EOF) {
			return input, true, nil
		} else if err != nil {
			return nil, false, fmt.Errorf("read the document: %w", err)
		}
	}
	return input, false, nil
}

// piece is a chunk on its way to the tree.
type piece struct {
	data []byte
	ref  Ref
	// blob is nil if ref is a chunk of the base.
	blob []byte
	id   item.BlobID
}

// stream writes content a window at a time.
type stream struct {
	*tree
	*buffers
	cutter *cutter
}

// buffers is the working memory of a write, which the next one reuses.
type buffers struct {
	input, scratch []byte
	pieces         []piece
}

var writeBuffers = sync.Pool{New: func() any { return new(buffers) }}

// write adds the whole chunks at the start of input, and returns their length.
func (s *stream) write(input []byte, last bool) (used int, err error) {
	if s.cutter == nil && len(input) > minCut {
		if s.cutter, err = newCutter(s.content.cutKey); err != nil {
			return 0, err
		}
	}
	s.pieces = s.pieces[:0]
	room := 0
	for rest := input; len(rest) >= maxCut || (last && len(rest) > 0); rest = input[used:] {
		n := len(rest)
		if n > minCut {
			n = s.cutter.next(rest)
		}
		s.pieces = append(s.pieces, piece{data: rest[:n]})
		used, room = used+n, room+seal.BlobSize(n)
	}
	s.scratch = slices.Grow(s.scratch[:0], room)
	s.base.slide(int(s.chunks))
	s.prepareAll()
	s.expected = 0
	if !last {
		s.expected = item.TargetPayload
	}
	for i := range s.pieces {
		s.expected += len(s.pieces[i].blob)
	}
	for i := range s.pieces {
		if err := s.place(&s.pieces[i]); err != nil {
			return 0, err
		}
	}
	return used, nil
}

// piecesPerWorker is enough work to be worth a goroutine.
const piecesPerWorker = 16

func (s *stream) prepareAll() {
	share := max(piecesPerWorker, len(s.pieces)/runtime.GOMAXPROCS(0)+1)
	if len(s.pieces) <= share {
		s.prepare(s.pieces, s.scratch)
		return
	}
	var workers sync.WaitGroup
	offset := 0
	for pieces := range slices.Chunk(s.pieces, share) {
		start := offset
		for i := range pieces {
			offset += seal.BlobSize(len(pieces[i].data))
		}
		room := s.scratch[start:start:offset]
		workers.Go(func() { s.prepare(pieces, room) })
	}
	workers.Wait()
}

// prepare matches each piece with a chunk of the base, or else encrypts it
// into room. A match is read and compared, so neither a lying manifest nor a
// damaged blob can change what is written.
func (s *stream) prepare(pieces []piece, room []byte) {
	for i := range pieces {
		p := &pieces[i]
		p.ref = chunkRef(p.data)
		if old, ok := s.base.chunks.get(chunkLook{p.ref.Length, p.ref.Hint}); ok {
			if plain, err := s.Base.open(room, s.Source, old); err == nil && bytes.Equal(plain, p.data) {
				p.ref = *old
				continue
			}
		}
		p.blob, p.ref.Key = seal.AppendBlob(room, p.data)
		p.id = item.HashBlob(p.blob)
		room = p.blob[len(p.blob):]
	}
}

func (s *stream) place(p *piece) error {
	if p.blob == nil {
		return s.add(p.ref)
	}
	if err := s.makeRoom(len(p.blob)); err != nil {
		return err
	}
	s.batch.Payload = append(s.batch.Payload, p.blob...)
	s.list(&p.ref, p.id)
	return s.add(p.ref)
}
