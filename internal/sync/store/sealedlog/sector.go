package sealedlog

import (
	"cmp"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"harborline/internal/sync/store"
)

// A sector is what a disk writes whole or not at all, so a crash leaves each one authentic,
// as it was or as it was to be. Its number is authenticated with it.
//
//	sector = nonce(12) encrypted(content(482) length(2)) tag(16)
const (
	sectorSize = 512
	capacity   = sectorSize - 12 - 2 - 16
)

// page is a sector in the clear. Only a file's last one is meant to be less than full.
type page [capacity + 2]byte

func (p *page) length() int     { return int(binary.LittleEndian.Uint16(p[capacity:])) }
func (p *page) setLength(n int) { binary.LittleEndian.PutUint16(p[capacity:], uint16(n)) }

// sectorsFor returns how many sectors hold n bytes.
func sectorsFor(n int64) int64 { return (n + capacity - 1) / capacity }

// codec seals and opens sectors. It is pooled for its buffers.
type codec struct {
	aead    cipher.AEAD
	page    page
	number  [8]byte
	sectors []byte
}

var codecs = sync.Pool{New: func() any { return new(codec) }}

func newCodec(aead cipher.AEAD) *codec {
	c, _ := codecs.Get().(*codec)
	c.aead, c.sectors = aead, c.sectors[:0]
	return c
}

// seal adds the page to the sectors, under a nonce that is never used again.
func (c *codec) seal(number int64) {
	binary.LittleEndian.PutUint64(c.number[:], uint64(number))
	c.sectors = c.aead.Seal(slices.Grow(c.sectors, sectorSize), nil, c.page[:], c.number[:]) // Seal would copy them all each time
}

// open fills the page from a sector, and reports whether that is authentic. Any other gives a page
// full of noise, which fails the store's checksums. A forger who knew the content could predict zeros.
func (c *codec) open(sector []byte, number int64) bool {
	binary.LittleEndian.PutUint64(c.number[:], uint64(number))
	_, err := c.aead.Open(c.page[:0], nil, sector, c.number[:])
	if err != nil {
		rand.Read(c.page[:])
		c.page.setLength(capacity)
	}
	return err == nil
}

// sealedFile is the content of a file of sectors.
type sealedFile struct {
	store.File
	aead cipher.AEAD
	// changing is shared by all who have the file open, since a change rewrites its neighbours' bytes too.
	changing *sync.RWMutex
}

// load fills the page from the disk. Past the file's end it is empty.
func (f sealedFile) load(c *codec, number int64) error {
	had := len(c.sectors)
	c.sectors = slices.Grow(c.sectors, sectorSize)
	sector := c.sectors[had : had+sectorSize]
	switch n, err := f.File.ReadAt(sector, number*sectorSize); {
	case n == sectorSize:
		c.open(sector, number)
	case errors.Is(err, io.EOF):
		clear(c.page[:])
	default:
		return err
	}
	return nil
}

// ReadAt waits for a writer only if it meets a sector that is not authentic, which may be one half written.
func (f sealedFile) ReadAt(b []byte, off int64) (int, error) {
	n, authentic, err := f.read(b, off)
	if !authentic {
		f.changing.RLock()
		defer f.changing.RUnlock()
		n, _, err = f.read(b, off)
	}
	return n, err
}

func (f sealedFile) read(b []byte, off int64) (n int, authentic bool, err error) {
	c := newCodec(f.aead)
	defer codecs.Put(c)
	for authentic = true; n < len(b); {
		number := (off + int64(n)) / capacity
		size := int(min(sectorsFor(off+int64(len(b)))-number, batchSectors)) * sectorSize
		c.sectors = slices.Grow(c.sectors[:0], size)[:size]
		got, err := f.File.ReadAt(c.sectors, number*sectorSize)
		for sector := range slices.Chunk(c.sectors[:got-got%sectorSize], sectorSize) {
			authentic = c.open(sector, number) && authentic
			from := int((off + int64(n)) % capacity)
			if number++; c.page.length() < min(capacity, from+len(b)-n) {
				// If the file goes on, a crash kept later sectors and not this one's growth. The rest reads as zeros.
				if onDisk, err := f.File.Size(); err != nil || number >= onDisk/sectorSize {
					return n + copy(b[n:], c.page[from:max(from, c.page.length())]), authentic, cmp.Or(err, io.EOF)
				}
			}
			n += copy(b[n:], c.page[from:capacity])
		}
		if got < size {
			return n, authentic, err
		}
	}
	return n, authentic, nil
}

func (f sealedFile) WriteAt(b []byte, off int64) (int, error) {
	f.changing.Lock()
	defer f.changing.Unlock()
	return f.write(b, off)
}

func (f sealedFile) write(b []byte, off int64) (written int, err error) {
	c := newCodec(f.aead)
	defer codecs.Put(c)
	for n := 0; n < len(b); {
		number, from := (off+int64(n))/capacity, int((off+int64(n))%capacity)
		length := min(capacity, from+len(b)-n)
		if from > 0 || length < capacity {
			if err := f.load(c, number); err != nil {
				return written, err
			}
			length = max(length, c.page.length())
		}
		n += copy(c.page[from:capacity], b[n:])
		c.page.setLength(length)
		if c.seal(number); n < len(b) && len(c.sectors) < batchSectors*sectorSize {
			continue
		}
		if _, err := f.File.WriteAt(c.sectors, (number+1)*sectorSize-int64(len(c.sectors))); err != nil {
			return written, err
		}
		written, c.sectors = n, c.sectors[:0]
	}
	return written, nil
}

func (f sealedFile) Size() (int64, error) {
	f.changing.RLock()
	defer f.changing.RUnlock()
	onDisk, err := f.File.Size()
	if err != nil || onDisk < sectorSize {
		return 0, err
	}
	c, last := newCodec(f.aead), onDisk/sectorSize-1
	defer codecs.Put(c)
	err = f.load(c, last)
	return last*capacity + int64(c.page.length()), err
}

func (f sealedFile) Truncate(size int64) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	last, length := size/capacity, int(size%capacity)
	if err := f.File.Truncate(sectorsFor(size) * sectorSize); err != nil || length == 0 {
		return err
	}
	c := newCodec(f.aead)
	defer codecs.Put(c)
	if err := f.load(c, last); err != nil {
		return err
	}
	clear(c.page[length:])
	c.page.setLength(length)
	c.seal(last)
	_, err := f.File.WriteAt(c.sectors, last*sectorSize)
	return err
}

// Zero blanks the whole sectors of the range on the disk, so that their room can be freed.
// They read back as noise, which the store skips as it does zeros.
func (f sealedFile) Zero(off, n int64) error {
	f.changing.Lock()
	defer f.changing.Unlock()
	first, after := sectorsFor(off), (off+n)/capacity
	if first >= after {
		_, err := f.write(make([]byte, n), off)
		return err
	}
	_, head := f.write(make([]byte, first*capacity-off), off)
	_, tail := f.write(make([]byte, off+n-after*capacity), after*capacity)
	return errors.Join(head, tail, f.File.Zero(first*sectorSize, (after-first)*sectorSize))
}

func (f sealedFile) Reserve(off, n int64)   { f.File.Reserve(stored(off, n)) }
func (f sealedFile) WriteBack(off, n int64) { f.File.WriteBack(stored(off, n)) }

// stored returns the range of the disk that holds a range of the content.
func stored(off, n int64) (start, size int64) {
	start = off / capacity * sectorSize
	return start, sectorsFor(off+n)*sectorSize - start
}
