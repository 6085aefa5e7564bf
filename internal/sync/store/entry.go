package store

import (
	"encoding/binary"
	"hash/crc32"
)

// An entry on disk is a header, the meta and the body. The header's fields are
// little-endian, at these offsets.
const (
	atSalt     = 0
	atRef      = 8
	atMetaSize = 16
	atBodySize = 20
	atBodySum  = 24
	atHeadSum  = 28 // covers the fields before it and the meta
	headSize   = 32
)

// salt is the random start of every entry in a segment. It never leaves the
// disk, so nobody can make a body that passes for an entry when a scan looks for
// the next one after a damaged or erased stretch.
type salt [8]byte

// slot is all that memory holds about an entry.
type slot struct {
	ref      Ref
	off      uint32
	metaSize uint32
	bodySize uint32
}

func (e slot) size() int64  { return headSize + int64(e.metaSize) + int64(e.bodySize) }
func (e slot) start() int64 { return int64(e.off) }
func (e slot) body() int64  { return e.start() + headSize + int64(e.metaSize) }
func (e slot) end() int64   { return e.start() + e.size() }

// checksum is the CRC-32C of the pieces joined.
func checksum(pieces ...[]byte) uint32 {
	table := crc32.MakeTable(crc32.Castagnoli) // returns a shared table
	var sum uint32
	for _, piece := range pieces {
		sum = crc32.Update(sum, table, piece)
	}
	return sum
}

func putHead(head *[headSize]byte, mark salt, e slot, meta []byte, bodySum uint32) {
	copy(head[atSalt:], mark[:])
	binary.LittleEndian.PutUint64(head[atRef:], uint64(e.ref))
	binary.LittleEndian.PutUint32(head[atMetaSize:], e.metaSize)
	binary.LittleEndian.PutUint32(head[atBodySize:], e.bodySize)
	binary.LittleEndian.PutUint32(head[atBodySum:], bodySum)
	binary.LittleEndian.PutUint32(head[atHeadSum:], checksum(head[:atHeadSum], meta))
}

// parseHead decodes a header, which headIntact has yet to check.
func parseHead(head []byte) slot {
	return slot{
		ref:      Ref(binary.LittleEndian.Uint64(head[atRef:])),
		metaSize: binary.LittleEndian.Uint32(head[atMetaSize:]),
		bodySize: binary.LittleEndian.Uint32(head[atBodySize:]),
	}
}

// headIntact checks a header followed by exactly its meta.
func headIntact(front []byte) bool {
	return binary.LittleEndian.Uint32(front[atHeadSum:]) == checksum(front[:atHeadSum], front[headSize:])
}

// intact checks that raw, of the slot's size, is the slot's entry.
func (e slot) intact(raw []byte) bool {
	found := parseHead(raw)
	found.off = e.off
	front := headSize + e.metaSize
	return found == e && headIntact(raw[:front]) &&
		binary.LittleEndian.Uint32(raw[atBodySum:]) == checksum(raw[front:])
}

// appendSum ends a small record with its checksum.
func appendSum(record []byte) []byte {
	return binary.LittleEndian.AppendUint32(record, checksum(record))
}

// trimSum undoes appendSum, and reports whether the checksum matched.
func trimSum(record []byte) ([]byte, bool) {
	n := len(record) - crc32.Size
	if n < 0 || binary.LittleEndian.Uint32(record[n:]) != checksum(record[:n]) {
		return nil, false
	}
	return record[:n], true
}
