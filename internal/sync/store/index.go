package store

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// index is a page of a sealed segment's index file: some entries' places and metas. The file spares a start the
// reading of the segment, and memory its slots. It is only a cache: it is synced only by an erasure, and is made
// again if it is missing or damaged. Zeros fill the room of erased entries, so that the other pages stay where they are.
//
//	file  = directory page...
//	page  = entry... checksum zero...
//	entry = ref(8) offset(4) meta-size(4) body-size(4) meta
type index []byte

const indexHeadSize = 20

func (x index) add(e slot, meta []byte) index {
	x = binary.LittleEndian.AppendUint64(x, uint64(e.ref))
	x = binary.LittleEndian.AppendUint32(x, e.off)
	x = binary.LittleEndian.AppendUint32(x, e.metaSize)
	x = binary.LittleEndian.AppendUint32(x, e.bodySize)
	return append(x, meta...)
}

func (x index) each(visit visitor) error {
	for len(x) > 0 {
		if len(x) < indexHeadSize {
			return ErrCorrupt
		}
		e := slot{
			ref:      Ref(binary.LittleEndian.Uint64(x)),
			off:      binary.LittleEndian.Uint32(x[8:]),
			metaSize: binary.LittleEndian.Uint32(x[12:]),
			bodySize: binary.LittleEndian.Uint32(x[16:]),
		}
		x = x[indexHeadSize:]
		if int64(e.metaSize) > int64(len(x)) || e.bodySize > MaxBody {
			return ErrCorrupt
		}
		if err := visit(e, x[:e.metaSize:e.metaSize]); err != nil {
			return err
		}
		x = x[e.metaSize:]
	}
	return nil
}

// parsePage returns the entries of a page that should have so many, and whether it is sound.
func parsePage(page []byte, count uint32) (index, bool) {
	var end int64
	for range count {
		if end+indexHeadSize > int64(len(page)) {
			return nil, false
		}
		end += indexHeadSize + int64(binary.LittleEndian.Uint32(page[end+12:]))
	}
	if end += crc32.Size; end > int64(len(page)) || len(bytes.TrimLeft(page[end:], "\x00")) > 0 {
		return nil, false
	}
	return trimSum(page[:end])
}

func readAll(f File, into []byte) ([]byte, error) {
	size, err := f.Size()
	if err != nil || size == 0 {
		return into[:0], err
	}
	into = resize(into, min(size, maxFileSize))
	_, err = f.ReadAt(into, 0)
	return into, err
}

// buildIndex returns the index file for the entries that seg holds, or nil if they cannot be read now.
func (s *Store) buildIndex(seg *segment) *indexFile {
	file := &indexFile{pageSize: s.pageSize}
	err := s.walk(new(scanner), seg, nil, func(e slot, meta []byte) error {
		file.add(e, meta)
		return nil
	})
	if err != nil || len(file.pages) == 0 {
		return nil
	}
	return file
}

// saveIndex ignores failure, which only keeps the slots in memory and makes the next Open scan the segment.
func (s *Store) saveIndex(seg *segment, file *indexFile) {
	if file == nil {
		return
	}
	dir := file.finish()
	err := s.with(s.fs.Create, seg.name(indexExt), func(f File) error {
		for i, page := range file.contents {
			if _, err := f.WriteAt(page, dir.extent(i).off); err != nil {
				return err
			}
		}
		_, err := f.WriteAt(dir.encode(seg.salt), 0) // Last, so that a file which could not be finished counts for nothing.
		return err
	})
	if err == nil {
		s.setDirectory(seg, dir)
		s.unload(seg)
	}
}

// Unindexed reports whether Index has work to do.
func (s *Store) Unindexed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unindexed) > 0
}

// Index writes the indexes of the segments that have filled up, unless an erasure is
// under way. That reads each of them, and appends and commits go on meanwhile.
func (s *Store) Index() {
	if s.tidyMu.TryLock() {
		defer s.tidyMu.Unlock()
		if s.checkOpen() == nil {
			s.writeIndexes()
		}
	}
}

// writeIndexes retires the segments that are sealed and durable: it closes
// their files and writes their indexes. It needs tidyMu.
func (s *Store) writeIndexes() {
	if len(s.doomed) > 0 {
		return // an index without them would erase some of them unrecorded
	}
	s.mu.Lock()
	due := s.unindexed
	s.unindexed = nil
	s.mu.Unlock()
	for _, seg := range due {
		_ = seg.closeFile() // it is synced, and nothing appends to it any more
		s.saveIndex(seg, s.buildIndex(seg))
	}
}
