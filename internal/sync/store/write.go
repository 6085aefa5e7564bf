package store

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
)

// This file is the whole path of a write:
//
//  1. Append copies the entry into the buffer.
//  2. flush writes the buffer to the segments, in order. What fails stays buffered.
//  3. If an earlier sync failed, the kernel may have marked pages clean that it
//     never stored. So every unsynced entry is checked and written again.
//  4. Each segment with new entries is synced, and the directory if one is new.
//  5. The control file is told how far the log is durable. That is not synced:
//     it only lets Open tell later damage from a torn write, and may lag.
//     A sole copy must always be able to tell, so there it is synced.
//  6. The caller is told.

// Append adds an entry whose body is the pieces joined. It copies its arguments
// and never waits for the disk. After a Flush or Sync has failed it returns
// ErrFull, until Sync is called again and succeeds.
func (s *Store) Append(meta []byte, body ...[]byte) (Ref, error) {
	bodySize := 0
	for _, piece := range body {
		bodySize += len(piece)
	}
	if len(meta) > MaxMeta || bodySize > MaxBody {
		return 0, fmt.Errorf("%w: %d bytes of meta and %d of body, and the limits are %d and %d",
			ErrTooLarge, len(meta), bodySize, MaxMeta, MaxBody)
	}
	bodySum := checksum(body...)

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return 0, ErrClosed
	}
	if err := cmp.Or(s.writeErr, s.syncErr); err != nil {
		return 0, err
	}
	s.last++
	seg := s.tail()
	e := slot{ref: s.last, off: uint32(seg.end), metaSize: uint32(len(meta)), bodySize: uint32(bodySize)}
	putHead(&s.buffer.head, seg.salt, e, meta, bodySum)
	s.buffer.add(seg, s.buffer.head[:])
	s.buffer.add(seg, meta)
	for _, piece := range body {
		s.buffer.add(seg, piece)
	}
	seg.slots = append(seg.slots, e)
	seg.sealed = seg.end >= s.segmentSize
	if n := len(s.unsynced); n == 0 || s.unsynced[n-1] != seg {
		s.unsynced = append(s.unsynced, seg)
	}
	s.entries++
	s.size += e.size()
	return e.ref, nil
}

// tail returns the segment for the entry s.last. Its file is made by flush.
func (s *Store) tail() *segment {
	if n := len(s.segments); n > 0 && !s.segments[n-1].sealed {
		return s.segments[n-1]
	}
	id := segmentID{first: s.last}
	rand.Read(id.salt[:])
	seg := newSegment(id)
	s.segments = append(s.segments, seg)
	return seg
}

// Flush writes what was appended to the operating system and frees its memory.
// That outlives the process, but not a power cut. It does not wait for a Sync.
func (s *Store) Flush() error {
	s.flushMu.Lock()
	defer s.flushMu.Unlock()
	if err := s.checkOpen(); err != nil {
		return err
	}
	return s.flush()
}

// flush needs flushMu.
func (s *Store) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range len(s.buffer.chunks) {
		c := s.buffer.chunks[0]
		c.writing = true
		s.mu.Unlock()
		err := s.writeChunk(c)
		s.mu.Lock()
		if s.writeErr = failing(err); err != nil {
			return s.writeErr
		}
		s.buffer.release()
	}
	return nil
}

func (s *Store) writeChunk(c *chunk) error {
	seg := c.seg
	if seg.file == nil {
		// Only a new segment is created. If an old one has vanished, appending
		// to an empty file of its name would hide that.
		open := s.fs.Open
		if c.off == 0 {
			open = s.fs.Create
		}
		f, err := open(s.path(seg.logName))
		if err != nil {
			return err
		}
		seg.file, seg.writtenBack = f, c.off
	}
	if end := c.off + int64(len(c.data)); end > seg.reserved && end < s.segmentSize {
		seg.reserved = s.segmentSize
		if seg.first == 1 { // Most stores stay small.
			seg.reserved = min(max(minReserve, reserveFactor*end), s.segmentSize)
		}
		if most := s.maxReserve.Load(); most > 0 {
			seg.reserved = min(seg.reserved, end+most)
		}
		seg.file.Reserve(c.off, seg.reserved-c.off)
	}
	if _, err := seg.file.WriteAt(c.data, c.off); err != nil {
		return err
	}
	if whole := (c.off + int64(len(c.data))) &^ (writeBackSize - 1); whole-seg.writtenBack >= writeBackSize {
		seg.file.WriteBack(seg.writtenBack, whole-seg.writtenBack)
		seg.writtenBack = whole
	}
	return nil
}

// Commit makes every earlier append durable. It returns the Ref up to which the
// log is durable, also along with an error. Concurrent callers share one fsync.
// A failure wraps ErrFull and loses nothing: a later Commit tries it all again.
func (s *Store) Commit() (Ref, error) { return s.syncTo(s.Last()) }

// Sync is Commit and then Index, for a caller that nobody waits for.
func (s *Store) Sync() (Ref, error) {
	durable, err := s.Commit()
	if err == nil {
		s.Index()
	}
	return durable, err
}

func (s *Store) syncTo(want Ref) (Ref, error) {
	s.syncMu.Lock()
	defer s.syncMu.Unlock()
	err := s.checkOpen()
	if err == nil && s.durable < want {
		err = s.commit()
	}
	return s.durable, err
}

// pending is the part of a segment that a commit covers.
type pending struct {
	seg *segment
	end int64
}

// commit needs syncMu.
func (s *Store) commit() error {
	s.flushMu.Lock()
	s.mu.Lock()
	upTo, suspect := s.last, s.syncErr != nil
	batch := make([]pending, 0, 2)
	for _, seg := range s.unsynced {
		batch = append(batch, pending{seg, seg.end})
	}
	s.mu.Unlock()
	err := s.flush() // 2
	s.flushMu.Unlock()
	if err != nil || len(batch) == 0 {
		return err
	}
	for _, p := range batch {
		if err = s.syncSegment(p, suspect); err != nil { // 3, 4
			break
		}
	}
	if err == nil {
		s.headMu.Lock()
		s.head.durable = upTo
		if failed := s.writeHeader(); s.sole { // 5
			err = cmp.Or(failed, s.control.Sync())
		}
		s.headMu.Unlock()
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.syncErr = failing(err); err != nil {
		return s.syncErr
	}
	s.durable = upTo // 6
	s.unsynced = slices.DeleteFunc(s.unsynced, func(seg *segment) bool {
		if seg.synced == seg.end && seg.sealed {
			s.unindexed = append(s.unindexed, seg)
		}
		return seg.synced == seg.end
	})
	return nil
}

func (s *Store) syncSegment(p pending, suspect bool) error {
	seg := p.seg
	if suspect {
		if err := s.rewrite(seg, seg.file, p.end); err != nil { // 3
			return err
		}
	}
	if err := seg.file.Sync(); err != nil { // 4
		return err
	}
	if !seg.listed {
		if err := s.fs.SyncDir(s.dir); err != nil {
			return err
		}
	}
	seg.synced, seg.listed = p.end, true
	return nil
}

// rewrite checks the unsynced entries of seg before end and writes them again.
// If the kernel has dropped one, no Sync succeeds until the store is reopened.
func (s *Store) rewrite(seg *segment, f File, end int64) error {
	var raw []byte
	for _, e := range s.slotsOf(seg) {
		if e.start() < seg.synced || e.end() > end {
			continue
		}
		raw = resize(raw, e.size())
		if _, err := f.ReadAt(raw, e.start()); err != nil {
			return err
		}
		if !e.intact(raw) {
			return fmt.Errorf("%w: the disk dropped entry %d; restart to recover", ErrCorrupt, e.ref)
		}
		if _, err := f.WriteAt(raw, e.start()); err != nil {
			return err
		}
	}
	return nil
}

func resize(b []byte, n int64) []byte { return slices.Grow(b[:0], int(n))[:n] }

// LimitReserve bounds the room that the store takes on the disk ahead of what it has written. Zero is no bound.
func (s *Store) LimitReserve(bytes int64) { s.maxReserve.Store(bytes) }
