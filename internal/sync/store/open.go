package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// Recovery is what Open found. Each finding gives the store a new incarnation.
type Recovery struct {
	Created  bool   // there was no store
	Restored bool   // the store is a copy, or its control file was lost; it may be old
	Lost     uint64 // entries that were durable and are newly missing
	Last     Ref    // the latest Ref at the time; not a finding
}

// Open opens the store in dir, creating it if need be, and recovers from any
// crash. All the entries that it finds are durable when it returns. It fails
// with ErrLocked if the store is open, and with ErrFormat if it is too new.
func Open(fsys FS, dir string) (*Store, error) { return open(fsys, dir, false, false) }

func open(fsys FS, dir string, sole, expected bool) (*Store, error) {
	s := &Store{fs: fsys, dir: dir, sole: sole, expected: expected, segmentSize: segmentSize, pageSize: pageSize}
	err := fsys.MkdirAll(dir)
	if err == nil {
		s.control, err = fsys.Create(s.path(controlName))
	}
	if err == nil {
		if err = s.recover(); err != nil {
			err = errors.Join(err, s.control.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the store in %s: %w", dir, err)
	}
	return s, nil
}

// recover is safe to interrupt anywhere, because the incarnation changes last.
func (s *Store) recover() error {
	if err := s.control.Lock(); err != nil {
		return err
	}
	control, err := readAll(s.control, nil)
	if err != nil {
		return err
	}
	head, known, err := parseHeader(control)
	if err != nil {
		return err
	}
	if err := s.recallLoss(known); err != nil {
		return err
	}
	ours, anchored, err := s.owns(head.file)
	if err != nil {
		return err
	}
	// The mark goes before anything changes. It can return only with a power cut, after
	// which all that is on the disk is durable too.
	closed := known && ours && markedClosed(control)
	if s.head = head; closed {
		if err := s.writeHeader(); err != nil {
			return err
		}
	}
	erasure := parseIntent(control)
	if n := len(erasure.runs); n > 0 && known {
		// The header may be older than the intent, and a killed process may have
		// left both only in the page cache.
		head.durable = max(head.durable, erasure.runs[n-1].last)
		erasure.absent = max(erasure.absent, head.absent)
		head.absent = erasure.absent
		s.head = head
		if err := s.record(erasure); err != nil {
			return err
		}
	}
	s.last = head.durable
	ld := loader{Store: s, trusted: head.durable, closed: closed}
	if !known {
		ld.trusted = maxRef
	}
	if err := ld.load(); err != nil {
		return err
	}
	s.durable = s.last
	if err := s.redo(erasure); err != nil {
		return err
	}
	s.writeIndexes()
	if closed && len(erasure.runs) == 0 && s.last == head.durable && uint64(s.last)-s.entries == head.absent && len(control) >= controlSize && anchored && head.behind == 0 {
		s.recovery.Last, s.incarnation = s.last, head.incarnation
		return nil
	}
	return s.renew(head, known, ours, anchored, len(control))
}

// renew compares the header with what was found, and brings it up to date.
func (s *Store) renew(old header, known, ours, anchored bool, size int) error {
	s.head = header{incarnation: old.incarnation, file: old.file, durable: s.last, absent: uint64(s.last) - s.entries}
	s.recovery.Created = !known && s.last == 0
	s.recovery.Restored = !s.recovery.Created && !ours
	if known && s.head.absent > old.absent {
		s.recovery.Lost = s.head.absent - old.absent
	}
	if s.sole && s.recovery.Lost > 0 || s.expected && (s.recovery.Created || s.recovery.Restored) {
		if err := s.NoteLoss(); err != nil { // The new header will no longer show it.
			return err
		}
	}
	if s.recovery != (Recovery{}) {
		rand.Read(s.head.incarnation[:])
	}
	s.recovery.Last, s.incarnation = s.last, s.head.incarnation

	if size < controlSize {
		if _, err := s.control.WriteAt(make([]byte, controlSize-size), int64(size)); err != nil {
			return err
		}
	}
	if !ours || !anchored {
		return s.reanchor()
	}
	if err := s.writeHeader(); err != nil {
		return err
	}
	return s.control.Sync()
}

// loader reads the segments. An entry up to trusted was durable, so a missing
// one is skipped. Later entries count only while they are whole and consecutive.
type loader struct {
	*Store
	trusted Ref
	closed  bool // the store was closed in good order, so what needs no repair needs no sync
	scanner scanner
	found   Ref  // the latest entry so far
	torn    bool // the surviving prefix has ended
}

func (ld *loader) load() error {
	names, err := ld.fs.List(ld.dir)
	if err != nil {
		return err
	}
	// What a killed process left must be durable before anything is removed.
	if !ld.closed {
		if err := ld.fs.SyncDir(ld.dir); err != nil {
			return err
		}
	}
	for _, name := range names {
		// A segment is indexed only once the log is durable up to its end.
		if id, ext, ok := parseName(name); ok && ext == indexExt {
			ld.trusted = max(ld.trusted, id.first-1)
		}
	}
	ids := currentSegments(names)
	keep := map[string]bool{}
	for i, id := range ids {
		seg, limit := newSegment(id), Ref(maxRef)
		if i+1 < len(ids) {
			limit = ids[i+1].first
		}
		indexed, err := ld.loadSegment(seg, limit)
		if err != nil {
			return err
		}
		if indexed || len(seg.slots) > 0 {
			ld.segments = append(ld.segments, seg)
			keep[seg.logName], keep[seg.name(indexExt)] = true, indexed
		}
	}
	litter := slices.DeleteFunc(names, func(name string) bool {
		_, _, ours := parseName(name)
		return !ours || keep[name]
	})
	if err := ld.remove(litter...); err != nil {
		return err
	}
	for i, seg := range ld.segments {
		if !seg.sealed && (i < len(ld.segments)-1 || seg.end >= ld.segmentSize) {
			seg.sealed, ld.unindexed = true, append(ld.unindexed, seg)
		}
	}
	ld.last = max(ld.last, ld.found)
	return nil
}

// currentSegments picks the newest generation of each segment from sorted names.
func currentSegments(names []string) []segmentID {
	var ids []segmentID
	for _, name := range names {
		id, ext, ok := parseName(name)
		if !ok || ext != logExt {
			continue
		}
		if n := len(ids); n > 0 && ids[n-1].first == id.first {
			ids = ids[:n-1]
		}
		ids = append(ids, id)
	}
	return ids
}

// loadSegment finds the entries of seg, which are all before limit.
func (ld *loader) loadSegment(seg *segment, limit Ref) (indexed bool, err error) {
	if ld.torn {
		return false, nil
	}
	err = ld.with(ld.fs.Open, seg.logName, func(f File) error {
		size, err := f.Size()
		if err != nil {
			return err
		}
		if indexed = ld.loadIndex(seg, limit, size); indexed {
			seg.sealed, seg.end = true, size
			return nil
		}
		return ld.loadLog(seg, f, limit)
	})
	seg.slots = slices.Clone(seg.slots) // without spare capacity
	// An older release leaves the mark while it repairs, and may be killed with a removal unsynced.
	// So the directory is synced with the first commit, if it has not been by now.
	seg.written, seg.synced, seg.listed = seg.end, seg.end, !ld.closed
	for _, e := range seg.slots {
		ld.found = e.ref
		ld.entries++
		ld.size += e.size()
	}
	return indexed, err
}

// follows reports whether e can be the next entry of seg.
func (seg *segment) follows(e slot, limit Ref) bool {
	if n := len(seg.slots); n > 0 && (e.ref <= seg.slots[n-1].ref || e.start() < seg.slots[n-1].end()) {
		return false
	}
	return seg.first <= e.ref && e.ref < limit
}

// loadIndex takes entries on trust, because only durable ones are indexed. It reads only the directory.
func (ld *loader) loadIndex(seg *segment, limit Ref, size int64) bool {
	dir := ld.readDirectory(seg)
	if dir == nil || dir.pages[0].first < seg.first || dir.last >= limit || dir.end > size {
		return false
	}
	seg.dir, seg.paged = dir, true
	ld.found, ld.entries, ld.size = dir.last, ld.entries+dir.entries(), ld.size+dir.size
	return true
}

// loadLog scans a segment and cuts off what follows its last entry. Unless the store
// was closed it syncs even with nothing to cut, because a killed process may have
// left entries, or that very cut, only in the page cache.
func (ld *loader) loadLog(seg *segment, f File, limit Ref) error {
	err := ld.scanner.scan(f, seg.salt, func(e slot, _ []byte) error {
		if ld.torn || !seg.follows(e, limit) {
			return nil
		}
		if e.ref <= ld.trusted {
			seg.synced = e.end()
		} else {
			whole, err := ld.scanner.whole(e)
			if ld.torn = !whole || e.ref != max(ld.found, ld.trusted)+1; ld.torn {
				return err
			}
		}
		seg.slots, seg.end, ld.found = append(seg.slots, e), e.end(), e.ref
		return nil
	})
	if err != nil || len(seg.slots) == 0 || ld.closed && seg.synced == ld.scanner.size {
		return err
	}
	if err := f.Truncate(seg.end); err != nil {
		return err
	}
	if err := ld.rewrite(seg, f, seg.end); err != nil {
		return err
	}
	return f.Sync()
}

// remove durably deletes files, if they exist.
func (s *Store) remove(names ...string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		if err := s.fs.Remove(s.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.fs.SyncDir(s.dir)
}
