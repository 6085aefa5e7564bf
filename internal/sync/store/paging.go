package store

import (
	"errors"
	"io"
	"io/fs"
	"slices"
)

// A segment with an index keeps no slots in memory, so an old log costs little of it. They are
// loaded while the segment is compacted, or if its index turns out to be damaged.

var errBadIndex = errors.New("a segment's index is damaged")

// recentPages has the slots of the pages that were read last. Store.mu guards it.
type recentPages struct {
	list []recentPage
	next int
}

type recentPage struct {
	dir   *directory
	page  int
	slots []slot
}

func (r *recentPages) get(dir *directory, page int) []slot {
	for _, p := range r.list {
		if p.dir == dir && p.page == page {
			return p.slots
		}
	}
	return nil
}

func (r *recentPages) forget(dir *directory, page int) {
	for i, p := range r.list {
		if p.dir == dir && p.page == page {
			r.list[i] = recentPage{}
		}
	}
}

func (r *recentPages) put(p recentPage) {
	if len(r.list) < keptPages {
		r.list = append(r.list, p)
	} else {
		r.list[r.next], r.next = p, (r.next+1)%keptPages
	}
}

// slotsAround returns a run of seg's slots, which has that of ref if seg holds it. It needs readMu.
func (s *Store) slotsAround(seg *segment, ref Ref) ([]slot, error) {
	s.mu.Lock()
	slots, dir, i := seg.slots, seg.dir, 0
	if seg.paged {
		i = dir.find(ref)
		slots = s.recent.get(dir, i)
	}
	known, struck := !seg.paged || slots != nil, seg.struck
	s.mu.Unlock()
	if known {
		return slots, nil
	}
	slots = make([]slot, 0, dir.pages[i].count)
	err := s.withIndex(seg, func(f File) error {
		return readPage(f, dir, i, new([]byte), func(e slot, _ []byte) error {
			if !hasSlot(struck, e.ref) {
				slots = append(slots, e)
			}
			return nil
		})
	})
	if errors.Is(err, errBadIndex) {
		if err = s.loadWithout(seg, dir); err == nil {
			return s.slotsAround(seg, ref)
		}
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent.put(recentPage{dir, i, slots})
	return slots, nil
}

func (s *Store) withIndex(seg *segment, use func(File) error) error {
	err := s.with(s.fs.Open, seg.name(indexExt), use)
	if errors.Is(err, fs.ErrNotExist) {
		return errBadIndex
	}
	return err
}

// readPage visits a page's entries. It reuses the memory of buf.
func readPage(f File, dir *directory, i int, buf *[]byte, visit visitor) error {
	at := dir.extent(i)
	*buf = resize(*buf, at.size)
	_, err := f.ReadAt(*buf, at.off)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	content, sound := parsePage(*buf, dir.pages[i].count)
	if err != nil || !sound {
		return errBadIndex
	}
	return content.each(visit)
}

// eachIndexed visits the entries in seg's index, but for the pages that are to be skipped whole.
func (s *Store) eachIndexed(seg *segment, dir *directory, skip Skip, visit visitor) error {
	return s.withIndex(seg, func(f File) error {
		var buf []byte
		for i, p := range dir.pages {
			if skip != nil && skip(p.first, dir.lastOf(i)) {
				continue
			}
			if err := readPage(f, dir, i, &buf, visit); err != nil {
				return err
			}
		}
		return nil
	})
}

// load brings seg's slots into memory. It needs tidyMu.
func (s *Store) load(seg *segment) error {
	s.mu.Lock()
	dir, paged := seg.dir, seg.paged
	s.mu.Unlock()
	if !paged {
		return nil
	}
	var slots []slot
	err := s.eachIndexed(seg, dir, nil, func(e slot, _ []byte) error {
		slots = append(slots, e)
		return nil
	})
	if errors.Is(err, errBadIndex) {
		return s.loadWithout(seg, dir)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && seg.paged {
		seg.unpage(slots)
	}
	return err
}

// unpage gives a paged segment the slots that were found on the disk. It needs mu.
func (seg *segment) unpage(found []slot) {
	seg.slots = slices.Clip(slices.DeleteFunc(found, func(e slot) bool { return hasSlot(seg.struck, e.ref) }))
	seg.paged, seg.struck = false, nil
}

// loadWithout gives up an index that is damaged, and finds seg's slots in the segment itself.
// Any that are missing there stay counted, so that the next Open finds them lost.
func (s *Store) loadWithout(seg *segment, dir *directory) error {
	var found segment
	err := s.with(s.fs.Open, seg.logName, func(f File) error {
		return new(scanner).scan(f, seg.salt, func(e slot, _ []byte) error {
			if e.ref >= seg.first && found.follows(e, dir.last+1) {
				found.slots = append(found.slots, e)
			}
			return nil
		})
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg.dir != dir {
		return nil
	}
	if seg.paged {
		seg.unpage(found.slots)
	}
	seg.dir, s.unindexed = nil, append(s.unindexed, seg)
	return nil
}

// unload lets go of seg's slots, if its index has just those. It needs tidyMu.
func (s *Store) unload(seg *segment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg.dir != nil && len(seg.stale) == 0 {
		seg.slots, seg.paged = nil, true
	}
}

func (s *Store) setDirectory(seg *segment, dir *directory) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.dir = dir
}
