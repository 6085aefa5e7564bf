package store

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The extensions of a store's files.
const (
	logExt   = ".log"
	indexExt = ".idx"
	draftExt = ".tmp"
)

// segmentID is what a segment's file name says. Keeping it in the name leaves
// the file no header whose loss would cost all of its entries.
type segmentID struct {
	first      Ref    // no entry here is earlier, and none in an earlier segment is as late
	generation uint64 // how often it was compacted
	salt       salt
}

func (id segmentID) name(ext string) string {
	return fmt.Sprintf("%016x-%08x-%x%s", uint64(id.first), id.generation, id.salt[:], ext)
}

// parseName splits the name of a segment's file. Other names are not ok.
func parseName(name string) (id segmentID, ext string, ok bool) {
	stem, ext, _ := strings.Cut(name, ".")
	ext = "." + ext
	fields := strings.Split(stem, "-")
	if len(fields) != 3 || !slices.Contains([]string{logExt, indexExt, draftExt}, ext) {
		return id, "", false
	}
	// A field that does not parse fails the comparison at the end.
	first, _ := strconv.ParseUint(fields[0], 16, 63)
	id.first = Ref(first)
	id.generation, _ = strconv.ParseUint(fields[1], 16, 32)
	mark, _ := hex.DecodeString(fields[2])
	copy(id.salt[:], mark)
	return id, ext, id.first > 0 && id.name(ext) == name
}

// segment is one file of the log.
type segment struct {
	segmentID
	logName string

	// Under Store.mu.
	slots   []slot     // the entries held, in order, unless it is paged
	dir     *directory // of its index file, if it has one
	paged   bool       // its slots are read from the index file when they are needed
	struck  []slot     // dropped while it is paged, and perhaps still in its files
	end     int64      // where the next append goes
	written int64      // what is before this has left the buffer
	sealed  bool       // takes no more appends

	// Under Store.flushMu.
	file        File // open for appending, or nil
	writtenBack int64
	reserved    int64

	// Under Store.syncMu.
	synced int64
	listed bool // its name is durable

	// Under Store.tidyMu.
	stale []extent // erased bytes that may still be in the file
}

type extent struct{ off, size int64 }

func newSegment(id segmentID) *segment {
	return &segment{segmentID: id, logName: id.name(logExt)}
}

func (seg *segment) closeFile() error {
	f := seg.file
	if f == nil {
		return nil
	}
	seg.file = nil
	return f.Close()
}

// gaps returns the stretches of the file that no entry occupies.
func (seg *segment) gaps() []extent {
	var gaps []extent
	var at int64
	for _, e := range seg.slots {
		if e.start() > at {
			gaps = append(gaps, extent{at, e.start() - at})
		}
		at = e.end()
	}
	if seg.end > at {
		gaps = append(gaps, extent{at, seg.end - at})
	}
	return gaps
}

func findSlot(slots []slot, ref Ref) (int, bool) {
	return slices.BinarySearchFunc(slots, ref, func(e slot, ref Ref) int { return cmp.Compare(e.ref, ref) })
}

func sizeOf(slots []slot) (size int64) {
	for _, e := range slots {
		size += e.size()
	}
	return size
}

func hasSlot(slots []slot, ref Ref) bool {
	_, found := findSlot(slots, ref)
	return found
}

// segmentOf returns the only segment that can hold ref, or nil. It needs mu.
func (s *Store) segmentOf(ref Ref) *segment {
	after, _ := slices.BinarySearchFunc(s.segments, ref, func(seg *segment, ref Ref) int {
		return cmp.Or(cmp.Compare(seg.first, ref), -1)
	})
	if after == 0 {
		return nil
	}
	return s.segments[after-1]
}

// slotsOf returns the entries of a segment that is not paged. The result stays valid without the
// lock, because slots are only ever appended to or replaced as a whole.
func (s *Store) slotsOf(seg *segment) []slot {
	s.mu.Lock()
	defer s.mu.Unlock()
	return seg.slots
}
