package container

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

// header says which part of which file a block holds. That of a free block is zero.
//
//	header = file(8) index(8) used(4) length(1) name padding checksum(4)
type header struct {
	// file is greater than the number of any file that existed when this one was made.
	file  uint64
	index int64
	// used is how much of the block is the file's. The rest is zeros.
	used int
	// name is in each of a file's blocks. A file that has none is not finished, or has been removed.
	name string
}

const headerFields = 8 + 8 + 4 + 1

// block is one in use. at is its place in the container.
type block struct {
	header
	at int
}

func offsetOf(at int) int64 { return int64(at) * blockSize }

// zeros is never written to.
var zeros = make([]byte, blockSize)

// encode returns all that comes before a block's content.
func (h header) encode() []byte {
	out := make([]byte, contentAt)
	if h == (header{}) {
		return out
	}
	b := binary.LittleEndian.AppendUint64(out[:0], h.file)
	b = binary.LittleEndian.AppendUint64(b, uint64(h.index))
	b = binary.LittleEndian.AppendUint32(b, uint32(h.used))
	copy(out[headerFields:], h.name)
	out[len(b)] = byte(len(h.name))
	binary.LittleEndian.PutUint32(out[headerSize-4:], crc32.ChecksumIEEE(out[:headerSize-4]))
	copy(out[headerSpace:], out[:headerSize])
	return out
}

// parseHeader returns the first sound copy of a header. With none it returns that of a free block, and false.
func parseHeader(raw []byte) (_ header, sound bool) {
	for _, b := range [][]byte{raw[:headerSize], raw[headerSpace:][:headerSize]} {
		h := header{file: binary.LittleEndian.Uint64(b), index: int64(binary.LittleEndian.Uint64(b[8:])), used: int(binary.LittleEndian.Uint32(b[16:]))}
		length := int(b[headerFields-1])
		if binary.LittleEndian.Uint32(b[headerSize-4:]) == crc32.ChecksumIEEE(b[:headerSize-4]) && h.index >= 0 && h.used >= 0 && h.used <= capacity && length <= maxName {
			h.name = string(b[headerFields:][:length])
			return h, true
		}
		sound = sound || bytes.Equal(b, zeros[:headerSize])
	}
	return header{}, sound
}
