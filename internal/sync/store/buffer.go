package store

import (
	"slices"
	"sync"
)

// Chunks are pooled across stores, so that an idle store holds none and a busy
// one allocates none.
var (
	smallChunks = sync.Pool{New: func() any { return &chunk{data: make([]byte, 0, smallChunk)} }}
	largeChunks = sync.Pool{New: func() any { return &chunk{data: make([]byte, 0, largeChunk)} }}
)

// chunk is bytes bound for one place in a segment.
type chunk struct {
	seg     *segment
	off     int64
	data    []byte
	writing bool // Flush has seen it, so it no longer grows
}

// buffer holds the appends that Flush has yet to write. Store.mu guards it.
type buffer struct {
	chunks []*chunk
	size   int
	head   [headSize]byte // scratch space for Append
}

// add copies p to the end of seg.
func (b *buffer) add(seg *segment, p []byte) {
	for len(p) > 0 {
		c := b.room(seg)
		n := min(len(p), cap(c.data)-len(c.data))
		c.data, p = append(c.data, p[:n]...), p[n:]
		seg.end += int64(n)
		b.size += n
	}
}

func (b *buffer) room(seg *segment) *chunk {
	if n := len(b.chunks); n > 0 {
		if c := b.chunks[n-1]; c.seg == seg && !c.writing && len(c.data) < cap(c.data) {
			return c
		}
	}
	pool := &smallChunks
	if b.size >= smallChunk {
		pool = &largeChunks
	}
	c, _ := pool.Get().(*chunk)
	c.seg, c.off = seg, seg.end
	b.chunks = append(b.chunks, c)
	return c
}

// release drops the first chunk, which has been written.
func (b *buffer) release() {
	c := b.chunks[0]
	c.seg.written = c.off + int64(len(c.data))
	b.size -= len(c.data)
	b.chunks = slices.Delete(b.chunks, 0, 1)
	*c = chunk{data: c.data[:0]}
	if cap(c.data) == smallChunk {
		smallChunks.Put(c)
	} else {
		largeChunks.Put(c)
	}
}

// read fills the part of p, which stands for the bytes of seg from off, that is
// buffered.
func (b *buffer) read(seg *segment, p []byte, off int64) {
	for _, c := range b.chunks {
		from := max(off, c.off)
		if c.seg == seg && from < off+int64(len(p)) && from < c.off+int64(len(c.data)) {
			copy(p[from-off:], c.data[from-c.off:])
		}
	}
}
