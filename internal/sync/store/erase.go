package store

import (
	"errors"
	"io/fs"
	"slices"
)

// Erase removes entries and their bytes, all or none of them across a crash:
//
//  1. The entries are made durable, so that their Refs are never used again.
//  2. They are dropped from memory, and reads stop finding them.
//  3. The intent to erase them is synced to the control file.
//  4. Each segment has their bytes zeroed, in the log and in the index, or is compacted if mostly waste.
//
// Refs that are not held are ignored. Append, Flush, Sync and Read carry on
// meanwhile. After an error the entries may be unreadable yet return at the next
// Open; any later Erase that succeeds, even of nothing, has finished the job.
func (s *Store) Erase(refs []Ref) error {
	s.tidyMu.Lock()
	defer s.tidyMu.Unlock()
	if err := s.checkOpen(); err != nil {
		return err
	}
	if err := s.finishErasure(); err != nil || len(refs) == 0 {
		return err
	}
	refs = slices.Compact(slices.Sorted(slices.Values(refs)))
	s.mu.Lock()
	last, durable := s.last, s.durable
	s.mu.Unlock()
	refs = slices.DeleteFunc(refs, func(ref Ref) bool { return ref > last })
	if n := len(refs); n > 0 && refs[n-1] > durable {
		if _, err := s.syncTo(refs[n-1]); err != nil { // 1
			return err
		}
	}
	var err error
	if s.doomed, err = s.drop(runsOf(refs)); err != nil { // 2
		return err
	}
	return s.finishErasure()
}

// drop forgets the entries within runs, notes their bytes as stale, and returns
// their Refs.
func (s *Store) drop(runs []run) ([]Ref, error) {
	touched := s.touchedBy(runs)
	indexed := make([][]slot, len(touched))
	for i, seg := range touched {
		var err error
		if indexed[i], err = s.indexedWithin(seg, runs); err != nil {
			return nil, err
		}
	}
	s.readMu.Lock()
	defer s.readMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	var dropped []Ref
	for i, seg := range touched {
		gone := indexed[i]
		if seg.paged {
			seg.struck = gone
			for _, e := range gone {
				s.recent.forget(seg.dir, seg.dir.find(e.ref))
			}
		} else {
			seg.slots, gone = partition(seg.slots, runs)
		}
		for _, e := range gone {
			dropped = append(dropped, e.ref)
			seg.markStale(e)
			s.entries--
			s.size -= e.size()
		}
	}
	return dropped, nil
}

// partition copies the slots that are outside runs, and those within.
func partition(slots []slot, runs []run) (outside, within []slot) {
	outside = make([]slot, 0, cap(slots)) // With less room, the next append would copy them all again.
	for _, r := range runs {
		from, _ := findSlot(slots, r.first)
		to, _ := findSlot(slots, r.last+1)
		outside, within, slots = append(outside, slots[:from]...), append(within, slots[from:to]...), slots[to:]
	}
	return append(outside, slots...), within
}

func (seg *segment) markStale(e slot) {
	if n := len(seg.stale); n > 0 && seg.stale[n-1].off+seg.stale[n-1].size == e.start() {
		seg.stale[n-1].size += e.size()
	} else {
		seg.stale = append(seg.stale, extent{e.start(), e.size()})
	}
}

// touchedBy returns the segments whose share of the Refs overlaps runs.
func (s *Store) touchedBy(runs []run) []*segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	var touched []*segment
	for i, seg := range s.segments {
		for len(runs) > 0 && runs[0].last < seg.first {
			runs = runs[1:]
		}
		if len(runs) > 0 && (i+1 == len(s.segments) || runs[0].first < s.segments[i+1].first) {
			touched = append(touched, seg)
		}
	}
	return touched
}

// finishErasure does whatever is left of steps 3 and 4. It needs tidyMu.
func (s *Store) finishErasure() error {
	if len(s.doomed) > 0 {
		s.mu.Lock()
		absent := uint64(s.last) - s.entries
		s.mu.Unlock()
		if err := s.record(intent{absent, runsOf(s.doomed)}); err != nil { // 3
			return failing(err)
		}
		s.doomed, s.erasing = nil, true
	}
	if !s.erasing {
		return nil
	}
	s.mu.Lock()
	segments := slices.Clone(s.segments)
	s.mu.Unlock()
	for _, seg := range segments {
		if len(seg.stale) == 0 {
			s.unload(seg)
			continue
		}
		// A compaction that is tried again reuses the names in the litter.
		if err := s.sweep(); err != nil {
			return failing(err)
		}
		if err := s.purge(seg); err != nil { // 4
			return failing(err)
		}
	}
	if err := s.sweep(); err != nil {
		return failing(err)
	}
	s.erasing = false
	return failing(s.clearIntent())
}

func (s *Store) sweep() error {
	err := s.remove(s.litter...)
	if err == nil {
		s.litter = nil
	}
	return err
}

// record makes an intent durable, with a header that agrees with it.
func (s *Store) record(in intent) error {
	s.headMu.Lock()
	s.head.absent = in.absent
	err := s.writeHeader()
	s.headMu.Unlock()
	if err != nil {
		return err
	}
	if _, err := s.control.WriteAt(in.encode(), atIntent); err != nil {
		return err
	}
	return s.control.Sync()
}

// redo finishes an erasure that a crash interrupted. A half-zeroed entry no
// longer says where it ends, so all that lies between entries counts as stale.
func (s *Store) redo(in intent) error {
	if len(in.runs) == 0 {
		return nil
	}
	for _, seg := range s.touchedBy(in.runs) {
		if err := s.recount(seg); err != nil {
			return err
		}
	}
	if _, err := s.drop(in.runs); err != nil {
		return err
	}
	for _, seg := range s.touchedBy(in.runs) {
		seg.stale = seg.gaps()
	}
	s.erasing = true
	return s.finishErasure()
}

// recount loads seg's slots while the store opens, and counts them in place of what its index said. An index
// written during an erasure leaves out entries that are yet to be zeroed, and if it is torn they are found again.
func (s *Store) recount(seg *segment) error {
	if !seg.paged {
		return nil
	}
	counted := seg.dir
	if err := s.load(seg); err != nil {
		return err
	}
	s.entries, s.size = s.entries+uint64(len(seg.slots))-counted.entries(), s.size+sizeOf(seg.slots)-counted.size
	return nil
}

// purge gets a segment's stale bytes off the disk. Zeroing them needs no free
// space, so it is also the way out when a compaction fails.
func (s *Store) purge(seg *segment) error {
	if !s.wasteful(seg) && s.amendIndex(seg) == nil {
		return s.zeroStale(seg)
	}
	if err := s.load(seg); err != nil {
		return err
	}
	if s.wasteful(seg) && s.compact(seg) == nil {
		return nil
	}
	s.writeIndexes()
	s.mu.Lock()
	retired := seg.sealed && !slices.Contains(s.unsynced, seg)
	s.mu.Unlock()
	var content *indexFile
	if retired {
		content = s.buildIndex(seg)
		s.setDirectory(seg, nil)
		if err := s.remove(seg.name(indexExt)); err != nil {
			return err
		}
	}
	if err := s.zeroStale(seg); err != nil {
		return err
	}
	s.saveIndex(seg, content)
	return nil
}

func (s *Store) zeroStale(seg *segment) error {
	err := s.with(s.fs.Open, seg.logName, func(f File) error {
		for _, x := range seg.stale {
			if err := f.Zero(x.off, x.size); err != nil {
				return err
			}
		}
		return f.Sync()
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	seg.stale = nil
	s.forgetStruck(seg)
	return nil
}
