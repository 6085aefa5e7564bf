package store

import (
	"cmp"
	"errors"
	"slices"
)

// Erasing from a paged segment reads and writes only those pages of its index that list the entries.
// The intent is durable by then. After a crash, Open therefore makes the whole index again, whichever pages were written.

var errNotPaged = errors.New("the segment's slots are in memory")

// overlaps reports whether any of the Refs from first to last is in runs.
func overlaps(runs []run, first, last Ref) bool {
	i, _ := slices.BinarySearchFunc(runs, first, func(r run, ref Ref) int { return cmp.Compare(r.last, ref) })
	return i < len(runs) && runs[i].first <= last
}

// indexedWithin returns a paged segment's entries within runs. If the index is damaged, the segment ceases to be paged.
func (s *Store) indexedWithin(seg *segment, runs []run) (found []slot, err error) {
	s.mu.Lock()
	dir, paged := seg.dir, seg.paged
	s.mu.Unlock()
	if !paged {
		return nil, nil
	}
	err = s.eachIndexed(seg, dir, func(first, last Ref) bool { return !overlaps(runs, first, last) }, func(e slot, _ []byte) error {
		if overlaps(runs, e.ref, e.ref) {
			found = append(found, e)
		}
		return nil
	})
	if errors.Is(err, errBadIndex) {
		return nil, s.loadWithout(seg, dir)
	}
	return found, err
}

// amendIndex durably takes a paged segment's struck entries out of its index. It needs tidyMu.
func (s *Store) amendIndex(seg *segment) error {
	s.mu.Lock()
	dir, paged, struck := seg.dir, seg.paged, seg.struck
	s.mu.Unlock()
	if !paged {
		return errNotPaged
	}
	return s.withIndex(seg, func(f File) error {
		// An index that was written over a longer one leaves that one's end in the file, metas and all.
		last := dir.extent(len(dir.pages) - 1)
		if size, err := f.Size(); err != nil || size != last.off+last.size {
			return cmp.Or(err, errBadIndex)
		}
		next, pages, err := pagesWithout(f, dir, struck)
		if err != nil {
			return err
		}
		if err := s.replacePages(f, seg, dir, next, pages); err != nil {
			return err
		}
		return f.Sync()
	})
}

// forgetStruck follows the zeroing. It waits for any reader that began to scan the segment before, and may have seen them.
func (s *Store) forgetStruck(seg *segment) {
	s.readMu.Lock()
	defer s.readMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.struck = nil
}

// amendedPage is what is to replace a page of an index.
type amendedPage struct {
	off     int64
	content []byte
}

// pagesWithout returns an index's directory, and the pages that change, once some entries are left out.
func pagesWithout(f File, dir *directory, struck []slot) (*directory, []amendedPage, error) {
	next := *dir
	next.pages = slices.Clone(dir.pages)
	var pages []amendedPage
	var buf []byte
	for len(struck) > 0 {
		i := dir.find(struck[0].ref)
		at := dir.extent(i)
		kept := make(index, 0, at.size)
		err := readPage(f, dir, i, &buf, func(e slot, meta []byte) error {
			if hasSlot(struck, e.ref) {
				next.pages[i].count--
				next.size -= e.size()
			} else {
				kept = kept.add(e, meta)
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		pages = append(pages, amendedPage{at.off, appendSum(kept)[:at.size]})
		after, _ := findSlot(struck, dir.lastOf(i)+1)
		struck = struck[after:]
	}
	return &next, pages, nil
}

// replacePages keeps readers out, since a page is sound only together with its directory.
func (s *Store) replacePages(f File, seg *segment, old, next *directory, pages []amendedPage) error {
	s.readMu.Lock()
	defer s.readMu.Unlock()
	s.mu.Lock()
	current := seg.dir
	s.mu.Unlock()
	if current != old { // A reader has found it damaged.
		return errBadIndex
	}
	for _, p := range append(pages, amendedPage{0, next.encode(seg.salt)}) {
		if _, err := f.WriteAt(p.content, p.off); err != nil {
			return err
		}
	}
	s.setDirectory(seg, next)
	return nil
}
