package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

// The control file holds two copies of the header, each in a sector of its own,
// and then the intent of the latest erasure. It also carries the store's lock.
const (
	controlName = "control"
	magic       = "harborline store"
	// format is raised whenever an earlier release would misread the entries. The layout of the files is the same in each.
	format      = 3
	sectorSize  = 512
	atClosed    = 256 // between the copies, so that writing the header clears it
	closedMark  = "closed"
	atIntent    = 2 * sectorSize
	controlSize = 4096 // reserved, so that a full disk has room for an intent
	maxRef      = 1 << 62
)

// ErasableWhenFull is how many entries one Erase can remove without needing room for its intent.
const ErasableWhenFull = (controlSize - atIntent - 32) / (2 * binary.MaxVarintLen64)

// header is the store's state outside its log.
type header struct {
	incarnation [16]byte
	file        FileID // of the control file; another one means a copy
	durable     Ref    // the log was durable at least this far
	absent      uint64 // how many entries up to there are known to be gone
	behind      uint32 // by how much its format is earlier than this release's
}

const headerSize = len(magic) + 4 + 16 + 4*8 + 4

// put encodes the header at the start of a sector.
func (h header) put(sector []byte) {
	b := binary.LittleEndian.AppendUint32(append(sector[:0], magic...), format-h.behind)
	b = append(b, h.incarnation[:]...)
	for _, n := range [...]uint64{h.file.Number, h.file.Born, uint64(h.durable), h.absent} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	appendSum(b)
}

// parseHeader returns the first sound copy of the header in a control file.
// Having none is an error only if one names another format.
func parseHeader(control []byte) (h header, ok bool, err error) {
	for at := 0; at < atIntent && at+len(magic)+4 <= len(control); at += sectorSize {
		sector := control[at:min(at+headerSize, len(control))]
		fields, isHeader := bytes.CutPrefix(sector, []byte(magic))
		if !isHeader {
			continue
		}
		found := binary.LittleEndian.Uint32(fields)
		if found == 0 || found > format {
			err = fmt.Errorf("%w (it has format %d, and this release reads formats up to %d)", ErrFormat, found, format)
			continue
		}
		if _, sound := trimSum(sector); !sound || len(sector) < headerSize {
			continue
		}
		h.behind = format - found
		copy(h.incarnation[:], fields[4:])
		number := func(i int) uint64 { return binary.LittleEndian.Uint64(fields[4+16+8*i:]) }
		h.file, h.durable, h.absent = FileID{number(0), number(1)}, Ref(number(2)), number(3)
		if h.durable <= maxRef {
			return h, true, nil
		}
	}
	return header{}, false, err
}

// writeHeader does not sync. It needs headMu.
func (s *Store) writeHeader() error {
	s.head.put(s.headBytes[:])
	s.head.put(s.headBytes[sectorSize:])
	_, err := s.control.WriteAt(s.headBytes[:], 0)
	return err
}

// markClosed tells the next Open that nothing, not even the header, is left in the page cache only.
// The mark itself need not be durable: without it Open is only slower.
func (s *Store) markClosed() {
	if s.control.Sync() == nil {
		_, _ = s.control.WriteAt([]byte(closedMark), atClosed)
	}
}

func markedClosed(control []byte) bool {
	return bytes.HasPrefix(control[min(atClosed, len(control)):], []byte(closedMark))
}

// intent says which entries an erasure removes. Once it is durable they are
// gone, and Open finishes the job if need be.
//
//	intent = size(4) absent (gap length)... checksum
//
// The numbers after the size are varints. Each pair is a run of Refs.
type intent struct {
	absent uint64 // the header's count afterwards
	runs   []run  // in order
}

// run is the Refs from first to last.
type run struct{ first, last Ref }

// runsOf groups sorted, distinct Refs.
func runsOf(refs []Ref) []run {
	var runs []run
	for _, ref := range refs {
		if n := len(runs); n > 0 && runs[n-1].last+1 == ref {
			runs[n-1].last = ref
		} else {
			runs = append(runs, run{ref, ref})
		}
	}
	return runs
}

func (in intent) encode() []byte {
	b := binary.AppendUvarint(make([]byte, 4), in.absent)
	var after Ref
	for _, r := range in.runs {
		b = binary.AppendUvarint(b, uint64(r.first-after-1))
		b = binary.AppendUvarint(b, uint64(r.last-r.first))
		after = r.last
	}
	binary.LittleEndian.PutUint32(b, uint32(len(b)+4))
	return appendSum(b)
}

// parseIntent returns the intent in a control file. One that was cleared or
// never wholly written is empty.
func parseIntent(control []byte) intent {
	if len(control) < atIntent+4 {
		return intent{}
	}
	b := control[atIntent:]
	b, _ = trimSum(b[:min(int64(binary.LittleEndian.Uint32(b)), int64(len(b)))])
	if len(b) < 4 {
		return intent{}
	}
	var numbers []uint64
	for b = b[4:]; len(b) > 0; {
		n, size := binary.Uvarint(b)
		if size <= 0 || n > maxRef {
			return intent{}
		}
		numbers, b = append(numbers, n), b[size:]
	}
	if len(numbers)%2 == 0 {
		return intent{}
	}
	in := intent{absent: numbers[0]}
	var after Ref
	for pair := numbers[1:]; len(pair) > 0; pair = pair[2:] {
		first := after + 1 + Ref(pair[0])
		if after = first + Ref(pair[1]); after > maxRef {
			return intent{}
		}
		in.runs = append(in.runs, run{first, after})
	}
	return in
}

// clearIntent need not sync: carrying out an intent again does no harm.
func (s *Store) clearIntent() error {
	_, err := s.control.WriteAt(make([]byte, 4), atIntent)
	return err
}
