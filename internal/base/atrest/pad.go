package atrest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/bits"
)

// What is sealed is padded first, so that a file's size says little of what it holds.
//
//	padded = content zeros length(8)
const (
	lengthSize = 8
	// leastPadded is a block of most disks, so a smaller file would save no room.
	leastPadded = 4 << 10
	// A size is a power of two up to coarseUpTo. Above that there are 1<<fineBits sizes to a doubling.
	coarseUpTo = 1 << 20
	fineBits   = 2
)

// PaddedTo returns the same key, which pads what it seals to at least so many bytes.
func (k *Key) PaddedTo(least int64) *Key {
	if k == nil {
		return nil
	}
	padding := *k
	padding.least = least
	return &padding
}

func paddedSize(content, least int64) int64 {
	size := max(content+lengthSize, least, leastPadded)
	step := int64(1) << bits.Len64(uint64(size-1))
	if size > coarseUpTo {
		step >>= fineBits + 1
	}
	return (size + step - 1) / step * step
}

// padder reads content, and then its padding.
type padder struct {
	content io.Reader
	least   int64
	read    int64
	padding io.Reader
}

func (p *padder) Read(b []byte) (int, error) {
	if p.padding != nil {
		return p.padding.Read(b)
	}
	n, err := p.content.Read(b)
	if p.read += int64(n); !errors.Is(err, io.EOF) {
		return n, err
	}
	length := binary.LittleEndian.AppendUint64(nil, uint64(p.read))
	p.padding = io.MultiReader(io.LimitReader(zeros{}, paddedSize(p.read, p.least)-p.read-lengthSize), bytes.NewReader(length))
	return n, nil
}

type zeros struct{}

func (zeros) Read(b []byte) (int, error) {
	clear(b)
	return len(b), nil
}

// unpad returns the content of what a padder gave.
func unpad(padded io.ReaderAt, size int64) (*io.SectionReader, error) {
	var trailer [lengthSize]byte
	if size < lengthSize {
		return nil, ErrNotSealed
	} else if n, err := padded.ReadAt(trailer[:], size-lengthSize); n < lengthSize {
		return nil, err
	}
	length := binary.LittleEndian.Uint64(trailer[:])
	if length > uint64(size-lengthSize) {
		return nil, ErrNotSealed
	}
	return io.NewSectionReader(padded, 0, int64(length)), nil
}
