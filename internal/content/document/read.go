package document

import (
	"errors"
	"io"
	"io/fs"
	"sync"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// cursor walks the chunks of a tree in order, with one page of each level in memory.
type cursor struct {
	src    Source
	layout layout
	// stack has the unvisited Refs of the root, and of each open page below it.
	stack [][]Ref
	// offset and index count the content that has been passed.
	offset int64
	index  int
	// skip, if set, passes over a chunk or a whole page without reading it.
	skip func(*Ref) bool
	// opened, if set, is told of each page that is read.
	opened func(page *Ref, refs []Ref)
}

func (c Content) cursor(src Source) *cursor {
	return &cursor{src: src, layout: c.layout, stack: [][]Ref{c.root}}
}

// next returns the next chunk, or io.EOF. After another error it can be called again.
func (c *cursor) next() (*Ref, error) {
	for len(c.stack) > 0 {
		top := len(c.stack) - 1
		if len(c.stack[top]) == 0 {
			c.stack = c.stack[:top]
			continue
		}
		ref := &c.stack[top][0]
		level := layout{c.layout.depth - top, c.layout.public}
		skipped := c.skip != nil && c.skip(ref)
		if !skipped && level.depth > 0 {
			refs, err := level.page(c.src, ref)
			if err != nil {
				return nil, err
			}
			if c.opened != nil {
				c.opened(ref, refs)
			}
			c.stack[top] = c.stack[top][1:]
			c.stack = append(c.stack, refs)
			continue
		}
		c.stack[top] = c.stack[top][1:]
		c.offset, c.index = c.offset+ref.Size, c.index+int(ref.Chunks)
		if !skipped {
			return ref, nil
		}
	}
	return nil, io.EOF
}

func (c *cursor) each(fn func(*Ref) error) error {
	for {
		ref, err := c.next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := fn(ref); err != nil {
			return err
		}
	}
}

// EachChunk calls fn with each chunk and its position, in order. If within is
// not nil, it reads only the chunks that are carried by the items it accepts.
// The data is valid only during the call.
func (c Content) EachChunk(src Source, within func(item.ID) bool, fn func(index int, data []byte) error) error {
	walk := c.cursor(src)
	if within != nil {
		// A page cannot list a blob that was written after it.
		walk.skip = func(ref *Ref) bool { return !within(ref.Item) }
	}
	scratch := chunkBuffers.Get().(*[]byte)
	defer chunkBuffers.Put(scratch)
	return walk.each(func(ref *Ref) error {
		data, err := c.open((*scratch)[:0], src, ref)
		if err != nil {
			return err
		}
		*scratch = data
		return fn(walk.index-1, data)
	})
}

var chunkBuffers = sync.Pool{New: func() any { return new([]byte) }}

// EachRef calls fn with the Ref of each chunk, in order. It reads only pages.
func (c Content) EachRef(src Source, fn func(*Ref) error) error { return c.cursor(src).each(fn) }

// Reader streams content, holding one chunk at a time. It is not goroutine-safe.
type Reader struct {
	content Content
	src     Source
	walk    *cursor
	offset  int64
	chunk   []byte
	unread  []byte
}

// NewReader reads the content from its start.
func (c Content) NewReader(src Source) *Reader { return &Reader{content: c, src: src} }

// fill loads the chunk at the reader's offset. It decrypts into room if that can
// take all of it, and then unread is valid only until room is next written.
func (r *Reader) fill(room []byte) error {
	if r.walk == nil {
		walk := r.content.cursor(r.src)
		walk.skip = func(ref *Ref) bool { return walk.offset+ref.Size <= r.offset }
		r.walk = walk
	}
	ref, err := r.walk.next()
	if err == nil {
		if passed := ref.Size - (r.walk.offset - r.offset); passed == 0 && seal.Padded(int(ref.Length)) <= len(room) {
			r.unread, err = r.content.open(room[:0:len(room)], r.src, ref)
		} else if r.chunk, err = r.content.open(r.chunk[:0], r.src, ref); err == nil {
			r.unread = r.chunk[passed:]
		}
	}
	if err != nil {
		r.walk = nil // a retry must not pass over the chunk that failed
	}
	return err
}

// Read implements io.Reader.
func (r *Reader) Read(p []byte) (int, error) {
	n := 0
	for n < len(p) {
		if len(r.unread) == 0 {
			if err := r.fill(p[n:]); err != nil {
				if n > 0 {
					break
				}
				return 0, err
			}
		}
		copied := copy(p[n:], r.unread)
		r.unread, r.offset, n = r.unread[copied:], r.offset+int64(copied), n+copied
	}
	return n, nil
}

// WriteTo implements io.WriterTo. It gathers chunks into large writes.
func (r *Reader) WriteTo(w io.Writer) (int64, error) {
	buffer := make([]byte, max(1, min(r.content.Size()-r.offset, item.TargetPayload)))
	return io.CopyBuffer(struct{ io.Writer }{w}, struct{ io.Reader }{r}, buffer)
}

// Seek implements io.Seeker. The next read opens one page of each level.
func (r *Reader) Seek(offset int64, whence int) (int64, error) {
	switch whence {
	case io.SeekCurrent:
		offset += r.offset
	case io.SeekEnd:
		offset += r.content.Size()
	}
	if offset < 0 || whence < io.SeekStart || whence > io.SeekEnd {
		return r.offset, fs.ErrInvalid
	}
	if offset != r.offset {
		r.offset, r.walk, r.unread = offset, nil, nil
	}
	return offset, nil
}
