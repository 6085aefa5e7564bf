package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
)

// Read returns the body of an entry, checked against its checksum, in a new
// slice. The entry need not have been flushed.
func (s *Store) Read(ref Ref) ([]byte, error) {
	bodies, err := s.readAdjacent([]Ref{ref})
	if err != nil {
		return nil, err
	}
	return bodies[0], nil
}

// ReadRun is Read for the first of refs, and for as many of the next as can be had with
// the same read. Their bodies share memory. An error is about the first.
func (s *Store) ReadRun(refs []Ref) ([][]byte, error) {
	bodies, err := s.readAdjacent(refs)
	if err != nil && len(refs) > 1 {
		return s.readAdjacent(refs[:1])
	}
	return bodies, err
}

func (s *Store) readAdjacent(refs []Ref) ([][]byte, error) {
	var run []slot
	raw, err := s.fetch(refs[0], func(slots []slot) extent {
		n, start := 1, slots[0].start()
		for n < min(len(refs), len(slots)) && slots[n].ref == refs[n] && slots[n].start() == slots[n-1].end() && slots[n].end()-start <= largeChunk {
			n++
		}
		run = slots[:n]
		return extent{start, run[n-1].end() - start}
	})
	if err != nil {
		return nil, err
	}
	bodies := make([][]byte, 0, len(run))
	for _, e := range run {
		if !e.intact(raw[:e.size()]) {
			break
		}
		bodies, raw = append(bodies, raw[headSize+e.metaSize:e.size():e.size()]), raw[e.size():]
	}
	if len(bodies) == 0 {
		return nil, fmt.Errorf("%w: entry %d fails its checksum", ErrCorrupt, refs[0])
	}
	return bodies, nil
}

// ReadAt returns n bytes of an entry's body from off, in a new slice. They are
// not checked. A range outside the body is ErrNotFound.
func (s *Store) ReadAt(ref Ref, off, n int) ([]byte, error) {
	return s.fetch(ref, func(slots []slot) extent {
		e := slots[0]
		if off < 0 || n > int(e.bodySize)-off {
			return extent{size: -1}
		}
		return extent{e.body() + int64(off), int64(n)}
	})
}

// fetch reads what choose picks, given an entry and those after it in its segment; a
// negative size means that there is nothing. The file is opened for each read, which costs a few
// microseconds and keeps descriptors few.
func (s *Store) fetch(ref Ref, choose func([]slot) extent) ([]byte, error) {
	s.readMu.RLock()
	defer s.readMu.RUnlock()
	seg, slots, err := s.locate(ref)
	if err != nil {
		return nil, err
	}
	part := choose(slots)
	if part.size < 0 {
		return nil, fmt.Errorf("%w: the range is outside entry %d", ErrNotFound, ref)
	}
	raw := make([]byte, part.size)

	s.mu.Lock()
	inFile := min(seg.written-part.off, part.size)
	if inFile < part.size {
		s.buffer.read(seg, raw, part.off)
	}
	s.mu.Unlock()

	if inFile > 0 {
		err = s.with(s.fs.Open, seg.logName, func(f File) error {
			_, err := f.ReadAt(raw[:inFile], part.off)
			return err
		})
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist):
		return nil, fmt.Errorf("%w: the file of entry %d is cut short or gone", ErrCorrupt, ref)
	case err != nil:
		return nil, err
	}
	return raw, nil
}

func (s *Store) locate(ref Ref) (*segment, []slot, error) {
	s.mu.Lock()
	seg, closed := s.segmentOf(ref), s.closed
	s.mu.Unlock()
	if closed {
		return nil, nil, ErrClosed
	} else if seg == nil {
		return nil, nil, ErrNotFound
	}
	slots, err := s.slotsAround(seg, ref)
	if err != nil {
		return nil, nil, err
	}
	if i, found := findSlot(slots, ref); found {
		return seg, slots[i:], nil
	}
	return nil, nil, ErrNotFound
}

// Skip reports whether all the Refs from one to another are to be passed over.
type Skip func(first, last Ref) bool

// Replay calls visit for each entry that Open found, in order, and stops at its
// first error. meta is valid only during the call. visit may read and append,
// but must not call Erase or Close.
func (s *Store) Replay(visit func(ref Ref, meta []byte) error) error { return s.ReplayBut(nil, visit) }

// ReplayBut is Replay without some entries, of which long runs are not even read.
func (s *Store) ReplayBut(skip Skip, visit func(ref Ref, meta []byte) error) error {
	s.tidyMu.Lock()
	defer s.tidyMu.Unlock()
	if err := s.checkOpen(); err != nil {
		return err
	}
	s.mu.Lock()
	segments := slices.Clone(s.segments)
	s.mu.Unlock()

	var sc scanner
	for _, seg := range segments {
		if seg.first > s.recovery.Last {
			break
		}
		err := s.walk(&sc, seg, skip, func(e slot, meta []byte) error {
			if e.ref > s.recovery.Last {
				return nil
			}
			return visit(e.ref, meta)
		})
		if err != nil {
			return err
		}
	}
	s.writeIndexes() // any that turned out to be damaged
	return nil
}

// walk visits the entries that seg holds, by its index as far as that is sound. It needs tidyMu.
func (s *Store) walk(sc *scanner, seg *segment, skip Skip, visit visitor) error {
	s.mu.Lock()
	held, dir, paged, struck := seg.slots, seg.dir, seg.paged, seg.struck
	s.mu.Unlock()
	var next Ref
	filter := func(e slot, meta []byte) error {
		for len(held) > 0 && held[0].ref < e.ref {
			held = held[1:]
		}
		if e.ref < next || hasSlot(struck, e.ref) || !paged && (len(held) == 0 || held[0] != e) || skip != nil && skip(e.ref, e.ref) {
			return nil
		}
		next = e.ref + 1
		return visit(e, meta)
	}
	if dir != nil {
		if err := s.eachIndexed(seg, dir, skip, filter); !errors.Is(err, errBadIndex) {
			return err
		}
		if err := s.loadWithout(seg, dir); err != nil {
			return err
		}
		held, paged = s.slotsOf(seg), false
	}
	return s.with(s.fs.Open, seg.logName, func(f File) error { return sc.scan(f, seg.salt, filter) })
}
