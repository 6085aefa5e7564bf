package store

import (
	"errors"
	"slices"
)

// wasteful reports whether seg is at least half waste, and that is worth a copy.
func (s *Store) wasteful(seg *segment) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := sizeOf(seg.slots)
	if seg.paged {
		held = seg.dir.size - sizeOf(seg.struck)
	}
	return held <= 0 || seg.end-held >= max(held, s.segmentSize/compactShare)
}

// compact replaces seg with its next generation, which has only the entries
// held. The old files become litter for finishErasure. It needs tidyMu.
func (s *Store) compact(seg *segment) error {
	if err := s.seal(seg); err != nil {
		return err
	}
	var replacement []*segment
	if len(seg.slots) > 0 {
		next, err := s.copySegment(seg)
		if err != nil {
			return err
		}
		replacement = append(replacement, next)
	}
	s.readMu.Lock()
	s.mu.Lock()
	at := slices.Index(s.segments, seg)
	s.segments = slices.Replace(s.segments, at, at+1, replacement...)
	s.unindexed = slices.DeleteFunc(s.unindexed, func(other *segment) bool { return other == seg })
	s.unindexed = append(s.unindexed, replacement...)
	s.mu.Unlock()
	s.readMu.Unlock()

	_ = seg.closeFile() // about to be removed
	s.litter = append(s.litter, seg.name(indexExt), seg.logName)
	s.writeIndexes()
	return nil
}

// seal ends appends to seg, and returns once it is durable.
func (s *Store) seal(seg *segment) error {
	s.mu.Lock()
	unsynced, last := slices.Contains(s.unsynced, seg), s.last
	if !seg.sealed && !unsynced {
		s.unindexed = append(s.unindexed, seg)
	}
	seg.sealed = true
	s.mu.Unlock()
	if !unsynced {
		return nil
	}
	_, err := s.syncTo(last)
	return err
}

// copySegment durably writes the next generation of seg. Entries are copied as
// they are, so a damaged one stays detectably damaged.
func (s *Store) copySegment(seg *segment) (*segment, error) {
	next := newSegment(segmentID{first: seg.first, generation: seg.generation + 1, salt: seg.salt})
	next.slots = make([]slot, 0, len(seg.slots))
	draft := next.name(draftExt)
	err := s.with(s.fs.Open, seg.logName, func(from File) error {
		return s.with(s.fs.Create, draft, func(to File) error { return next.fill(to, from, seg.slots) })
	})
	if err == nil {
		err = s.fs.Rename(s.path(draft), s.path(next.logName))
	}
	if err == nil {
		err = s.fs.SyncDir(s.dir)
	}
	if err != nil {
		// No later erasure starts until the litter is gone, so a crash cannot
		// bring back an outdated copy.
		s.litter = append(s.litter, draft, next.logName)
		_ = s.fs.Remove(s.path(draft)) // frees space for the fallback
		return nil, err
	}
	next.written, next.synced, next.sealed, next.listed = next.end, next.end, true, true
	return next, nil
}

func (seg *segment) fill(to, from File, slots []slot) error {
	var batch []byte
	for i, e := range slots {
		at := len(batch)
		batch = slices.Grow(batch, int(e.size()))[:at+int(e.size())]
		if _, err := from.ReadAt(batch[at:], e.start()); err != nil {
			return err
		}
		e.off = uint32(seg.end)
		seg.slots, seg.end = append(seg.slots, e), e.end()
		if len(batch) < largeChunk && i < len(slots)-1 {
			continue
		}
		if _, err := to.WriteAt(batch, seg.end-int64(len(batch))); err != nil {
			return err
		}
		batch = batch[:0]
	}
	return errors.Join(to.Truncate(seg.end), to.Sync())
}
