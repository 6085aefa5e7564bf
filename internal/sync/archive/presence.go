package archive

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// bbolt has no checksums of its own, so damage can make a page look absent. Which pages exist is therefore
// written down too, in a fixed set of pages: a byte, and then for each run of 64 a name (16) and a mask (8).

const presenceSize = 24

// presence returns the page that says whether p exists, the name of its run there, and its bit.
func (p page) presence() (in page, run [16]byte, bit uint64) {
	binary.BigEndian.PutUint64(run[:], p.owner<<8|uint64(p.table))
	binary.BigEndian.PutUint64(run[8:], p.index/64)
	return page{presenceTable, 0, (p.owner*31 + p.index/64) % presencePages}, run, 1 << (p.index % 64)
}

// findRun returns where a run is in a page of them, and its mask.
func findRun(content []byte, run [16]byte) (at int, mask uint64) {
	for at = 1; at < len(content); at += presenceSize {
		if [16]byte(content[at:]) == run {
			return at, binary.BigEndian.Uint64(content[at+16:])
		}
	}
	return at, 0
}

// confirmAbsent fails if a page that was not found should have been.
func confirmAbsent(p page, get func(page) ([]byte, error)) error {
	if p.table != presenceTable {
		in, run, bit := p.presence()
		content, err := get(in)
		if _, mask := findRun(content, run); err != nil || mask&bit == 0 {
			return err
		}
	}
	return fmt.Errorf("%w: a page of table %d is missing", ErrDamaged, p.table)
}

// notePresence writes down which of the pages that have been put will exist.
func (e *edit) notePresence() {
	lists, changed := map[page][]byte{}, map[page]bool{}
	for p, content := range e.pages {
		in, run, bit := p.presence()
		if lists[in] == nil {
			if lists[in] = e.get(in); e.err != nil {
				return
			}
		}
		at, mask := findRun(lists[in], run)
		if exists := mask&bit != 0; exists == (len(content) > 0) {
			continue
		}
		var entry []byte
		if mask ^= bit; mask != 0 {
			entry = binary.BigEndian.AppendUint64(run[:], mask)
		}
		lists[in] = slices.Replace(lists[in], at, min(at+presenceSize, len(lists[in])), entry...)
		changed[in] = true
	}
	for in := range changed {
		e.put(in, lists[in])
	}
}
