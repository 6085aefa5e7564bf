package store

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// directory starts an index file, and is all that memory keeps of it. It never changes.
//
//	directory = salt count(4) last(8) size(8) end(8) page... checksum
//	page      = first(8) entries(4) bytes(4)
type directory struct {
	pages []page
	last  Ref
	// size is that of the entries, and end where the last one ends in the segment. That one may have been erased since.
	size, end int64
}

// page is the place of one page in the file.
type page struct {
	first Ref
	count uint32
	// end counts from the end of the directory.
	end uint32
}

const (
	directoryHeadSize = 36
	directoryPageSize = 16
)

func directorySize(pages int) int64 { return directoryHeadSize + int64(pages)*directoryPageSize + 4 }

func (d *directory) entries() (n uint64) {
	for _, p := range d.pages {
		n += uint64(p.count)
	}
	return n
}

// extent returns where page i is in the file.
func (d *directory) extent(i int) extent {
	var start uint32
	if i > 0 {
		start = d.pages[i-1].end
	}
	return extent{directorySize(len(d.pages)) + int64(start), int64(d.pages[i].end - start)}
}

// lastOf returns the latest Ref that page i can have.
func (d *directory) lastOf(i int) Ref {
	if i+1 < len(d.pages) {
		return d.pages[i+1].first - 1
	}
	return d.last
}

// find returns the only page that can have ref.
func (d *directory) find(ref Ref) int {
	after, _ := slices.BinarySearchFunc(d.pages, ref, func(p page, ref Ref) int { return cmp.Or(cmp.Compare(p.first, ref), -1) })
	return max(after-1, 0)
}

// readDirectory returns nil unless seg has an index with a sound one.
func (s *Store) readDirectory(seg *segment) *directory {
	b := make([]byte, directoryHeadSize)
	err := s.with(s.fs.Open, seg.name(indexExt), func(f File) error {
		if _, err := f.ReadAt(b, 0); err != nil {
			return err
		}
		b = make([]byte, directorySize(int(min(binary.LittleEndian.Uint32(b[8:]), maxPages))))
		_, err := f.ReadAt(b, 0)
		return err
	})
	b, sound := trimSum(b)
	if err != nil || !sound || salt(b) != seg.salt || len(b) == directoryHeadSize {
		return nil
	}
	number := func(at int) uint64 { return binary.LittleEndian.Uint64(b[at:]) }
	d := &directory{last: Ref(number(12)), size: int64(number(20)), end: int64(number(28))}
	d.pages = make([]page, 0, (len(b)-directoryHeadSize)/directoryPageSize)
	var end uint64
	for at := directoryHeadSize; at < len(b); at += directoryPageSize {
		if end += number(at+8) >> 32; end > maxFileSize {
			return nil
		}
		d.pages = append(d.pages, page{first: Ref(number(at)), count: uint32(number(at + 8)), end: uint32(end)})
	}
	return d
}

// indexFile is an index file that is being made.
type indexFile struct {
	directory
	pageSize int
	contents []index
}

func (x *indexFile) add(e slot, meta []byte) {
	if n := len(x.pages); n == 0 || len(x.contents[n-1]) >= x.pageSize {
		x.pages, x.contents = append(x.pages, page{first: e.ref}), append(x.contents, make(index, 0, min(n, 1)*(x.pageSize+x.pageSize/32)))
	}
	n := len(x.pages) - 1
	x.contents[n] = x.contents[n].add(e, meta)
	x.pages[n].count++
	x.last, x.size, x.end = e.ref, x.size+e.size(), e.end()
}

// finish ends each page with its checksum, and returns the directory.
func (x *indexFile) finish() *directory {
	dir := x.directory
	var end uint32
	for i := range dir.pages {
		x.contents[i] = appendSum(x.contents[i])
		end += uint32(len(x.contents[i]))
		dir.pages[i].end = end
	}
	return &dir
}

func (d *directory) encode(mark salt) []byte {
	b := binary.LittleEndian.AppendUint32(append(make([]byte, 0, directorySize(len(d.pages))), mark[:]...), uint32(len(d.pages)))
	for _, n := range [...]uint64{uint64(d.last), uint64(d.size), uint64(d.end)} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	for i, p := range d.pages {
		b = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(b, uint64(p.first)), p.count)
		b = binary.LittleEndian.AppendUint32(b, uint32(d.extent(i).size))
	}
	return appendSum(b)
}
