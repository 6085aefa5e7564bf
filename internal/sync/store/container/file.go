package container

import (
	"errors"
	"io"
	"io/fs"

	"harborline/internal/sync/store"
)

// node is a file. A block that it lacks reads as zeros. It has no blocks at all once it is removed.
type node struct {
	number uint64
	blocks map[int64]*block
	size   int64
	lock   *file
}

func (n *node) name() string {
	if first := n.blocks[0]; first != nil {
		return first.name
	}
	for _, b := range n.blocks {
		if b.name != "" {
			return b.name
		}
	}
	return ""
}

func (n *node) adopt(b *block) {
	if n.blocks[b.index] = b; b.used > 0 {
		n.size = max(n.size, b.index*capacity+int64(b.used))
	}
}

func (c *Container) blockOf(n *node, index int64) (b *block, err error) {
	if b = n.blocks[index]; b == nil {
		if b, err = c.allocate(header{file: n.number, index: index, name: n.name()}); err == nil {
			n.adopt(b)
		}
	}
	return b, err
}

func (c *Container) readAt(n *node, p []byte, off int64) (done int, err error) {
	if c.closed || n.blocks == nil {
		return 0, fs.ErrClosed
	}
	want := int(max(0, min(int64(len(p)), n.size-off)))
	for done < want {
		index, from := (off+int64(done))/capacity, int((off+int64(done))%capacity)
		piece := p[done:min(want, done+capacity-from)]
		if b := n.blocks[index]; b == nil {
			clear(piece)
		} else if _, err := c.disk.ReadAt(piece, offsetOf(b.at)+int64(contentAt+from)); err != nil {
			return done, err
		}
		done += len(piece)
	}
	if done < len(p) {
		return done, io.EOF
	}
	return done, nil
}

// writeAt writes a block's content before its header, so that a killed process leaves no length without its bytes.
func (c *Container) writeAt(n *node, p []byte, off int64) (done int, err error) {
	for done < len(p) {
		index, from := (off+int64(done))/capacity, int((off+int64(done))%capacity)
		piece := p[done:min(len(p), done+capacity-from)]
		b, err := c.blockOf(n, index)
		if err != nil {
			return done, err
		}
		if err := c.write(piece, offsetOf(b.at)+int64(contentAt+from)); err != nil {
			return done, err
		}
		if end := from + len(piece); end > b.used {
			b.used = end
			n.adopt(b)
			if err := c.writeHeader(b); err != nil {
				return done, err
			}
		}
		done += len(piece)
	}
	return done, nil
}

// truncate leaves the file its blocks, so that no two ever claim one place in it.
func (c *Container) truncate(n *node, size int64) (err error) {
	if size >= n.size {
		return nil
	}
	if size > 0 { // the new end may be in a hole, and a block must say where it is
		last := make([]byte, 1)
		if _, err = c.readAt(n, last, size-1); err == nil {
			_, err = c.writeAt(n, last, size-1)
		}
		if err != nil {
			return err
		}
	}
	for index := (n.size - 1) / capacity; index >= size/capacity; index-- {
		if b, keep := n.blocks[index], int(max(0, size-index*capacity)); b != nil && keep < b.used {
			cut := b.used - keep
			b.used = keep
			err = errors.Join(err, c.writeHeader(b), c.write(zeros[:cut], offsetOf(b.at)+int64(contentAt+keep)))
		}
	}
	n.size = size
	return err
}

// file is an open one.
type file struct {
	*Container
	node *node
	// told is how many of the container's failures this file has reported, or is too new for.
	told int
}

func (c *Container) handle(n *node) *file { return &file{Container: c, node: n, told: c.failures} }

func (f *file) change(do func() error) error {
	return f.Container.change(func() error {
		if f.node.blocks == nil {
			return fs.ErrClosed
		}
		return do()
	})
}

func (f *file) ReadAt(p []byte, off int64) (int, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.readAt(f.node, p, off)
}

func (f *file) WriteAt(p []byte, off int64) (done int, err error) {
	err = f.change(func() error {
		done, err = f.writeAt(f.node, p, off)
		return err
	})
	return done, err
}

func (f *file) Size() (int64, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.node.size, nil
}

func (f *file) Truncate(size int64) error {
	return f.change(func() error { return f.truncate(f.node, size) })
}

// Zero needs no free room. The next sync frees the blocks that it covers, but for those that hold the file's name and end.
func (f *file) Zero(off, n int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed || f.node.blocks == nil {
		return fs.ErrClosed
	}
	for end := off + n; off < end; off += capacity - off%capacity {
		b, from := f.node.blocks[off/capacity], off%capacity
		switch size := min(end-off, capacity-from); {
		case b == nil:
		case size == capacity && off > 0 && off+capacity < f.node.size:
			delete(f.node.blocks, b.index)
			f.doomed = append(f.doomed, b)
		default:
			if err := f.write(zeros[:size], offsetOf(b.at)+contentAt+from); err != nil {
				return err
			}
		}
	}
	return nil
}

// Sync also reports a failure that another file's Sync ran into, since that may have cost this one's writes.
func (f *file) Sync() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.closed {
		return fs.ErrClosed
	}
	err := f.sync()
	if err == nil && f.told != f.failures {
		err = f.failure
	}
	f.told = f.failures
	return err
}

func (*file) Reserve(_, _ int64)   {}
func (*file) WriteBack(_, _ int64) {}

func (f *file) Lock() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.node.lock != nil {
		return store.ErrLocked
	}
	f.node.lock = f
	return nil
}

func (f *file) Identity() (store.Identity, error) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return store.Identity{FileID: store.FileID{Number: f.node.number, Born: f.born}}, nil
}

func (f *file) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.node.lock == f {
		f.node.lock = nil
	}
	return nil
}
