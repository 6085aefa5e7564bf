package document

import (
	"bytes"
	"runtime"
	"slices"
	"sync"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// piece is a chunk on its way to the tree.
type piece struct {
	data []byte
	ref  Ref
	// kept is set if ref is a chunk of the base. The rest is then unused.
	kept bool
	// packed is data, or data compressed. It is encrypted with zeros up to padded.
	packed  []byte
	padded  int
	blob    []byte
	account item.Blob
}

// stream writes content a window at a time.
type stream struct {
	*tree
	*buffers
	cutter *cutter
	// unchanged is set if the content is known to be exactly the base.
	unchanged bool
	// short is set if it is a short text.
	short bool
}

// buffers is the working memory of a write, which the next one reuses.
type buffers struct {
	input, packed, sealed []byte
	pieces                []piece
}

var writeBuffers = sync.Pool{New: func() any { return new(buffers) }}

// cut makes pieces of the whole chunks at the start of input, and returns their length.
func (s *stream) cut(input []byte, last bool) (used int, err error) {
	if s.cutter == nil && len(input) > minCut {
		if s.cutter, err = newCutter(s.content.cutKey); err != nil {
			return 0, err
		}
	}
	s.pieces = s.pieces[:0]
	if last && s.chunks == 0 && s.recut(input) {
		return len(input), nil
	}
	return s.cutByContent(input, last), nil
}

func (s *stream) cutByContent(input []byte, last bool) (used int) {
	for rest := input; len(rest) >= maxCut || (last && len(rest) > 0); rest = input[used:] {
		n := len(rest)
		if n > minCut {
			n = s.cutter.next(rest)
		}
		s.pieces, used = append(s.pieces, piece{data: rest[:n]}), used+n
	}
	return used
}

// write adds the pieces to the tree.
func (s *stream) write(last bool) error {
	s.packed = lend(s.packed, s.pieces, func(p *piece) (*[]byte, int) { return &p.packed, seal.Padded(len(p.data)) })
	s.each(piecesPerWorker, s.pack)
	for i := range s.pieces {
		if p := &s.pieces[i]; !p.kept {
			p.ref.Key = seal.NewKey()
		}
	}
	return s.store(s.padder.pad(s.pieces, last, (len(s.levels[0])+len(s.pieces))*layout{public: s.Public}.refSize()), last)
}

// store encrypts the new pieces, which are packed and have their keys, and adds all to the tree.
func (s *stream) store(fillers []int, last bool) error {
	s.sealed = lend(s.sealed, s.pieces, func(p *piece) (*[]byte, int) { return &p.blob, p.padded + seal.BlobOverhead })
	s.each(piecesPerWorker, encryptPiece)

	if s.expected = len(s.sealed); !last {
		s.expected += item.TargetPayload
	}
	for i := range s.pieces {
		if i == len(s.pieces)-1 { // A short last chunk would show where the fillers begin.
			if err := s.fill(fillers); err != nil {
				return err
			}
		}
		if err := s.place(&s.pieces[i]); err != nil {
			return err
		}
	}
	return nil
}

// lend gives each new piece an empty slice of buffer, with the room that it asks for.
func lend(buffer []byte, pieces []piece, ask func(*piece) (*[]byte, int)) []byte {
	total := 0
	for i := range pieces {
		if _, n := ask(&pieces[i]); !pieces[i].kept {
			total += n
		}
	}
	buffer = slices.Grow(buffer[:0], total)[:total]
	rest := buffer
	for i := range pieces {
		if room, n := ask(&pieces[i]); !pieces[i].kept {
			*room, rest = rest[:0:n], rest[n:]
		}
	}
	return buffer
}

// piecesPerWorker is enough work to be worth a goroutine.
const piecesPerWorker = 16

// each calls do with every new piece, on several cores if each gets so many.
func (s *stream) each(least int, do func(*piece)) {
	work := func(pieces []piece) {
		for i := range pieces {
			if !pieces[i].kept {
				do(&pieces[i])
			}
		}
	}
	share := max(least, len(s.pieces)/runtime.GOMAXPROCS(0)+1)
	if len(s.pieces) <= share {
		work(s.pieces)
		return
	}
	var workers sync.WaitGroup
	for pieces := range slices.Chunk(s.pieces, share) {
		workers.Go(func() { work(pieces) })
	}
	workers.Wait()
}

// pack matches a piece with a chunk of the base, or else compresses it if that helps. A match
// is read and compared, so neither a lying manifest nor a damaged blob can change what is written.
func (s *stream) pack(p *piece) {
	p.ref = chunkRef(p.data)
	if old, ok := s.base.chunks.get(chunkLook{p.ref.Length, p.ref.Hint}); ok {
		if plain, err := s.Base.open(p.packed, s.Source, old); err == nil && bytes.Equal(plain, p.data) {
			p.ref, p.kept = *old, true
			return
		}
	}
	p.packed, p.ref.Packing = Deflate.compress(p.packed, p.data)
}

func encryptPiece(p *piece) {
	p.blob = p.ref.Key.AppendBlob(p.blob, p.packed, p.padded)
	p.account = account(p.blob)
}

func (s *stream) place(p *piece) error {
	if !p.kept {
		if err := s.carry(p); err != nil {
			return err
		}
	}
	return s.add(p.ref)
}

func (s *stream) carry(p *piece) error {
	if err := s.makeRoom(len(p.blob)); err != nil {
		return err
	}
	s.batch.Payload = append(s.batch.Payload, p.blob...)
	s.list(&p.ref, p.account)
	return nil
}

// fill adds blobs of these padded lengths that hold nothing, and whose keys are not kept.
func (s *stream) fill(lengths []int) error {
	for _, n := range lengths {
		s.expected += n + seal.BlobOverhead
	}
	var filler piece
	for _, filler.padded = range lengths {
		filler.blob, filler.ref.Key = filler.blob[:0], seal.NewKey()
		encryptPiece(&filler)
		if err := s.carry(&filler); err != nil {
			return err
		}
	}
	return nil
}
