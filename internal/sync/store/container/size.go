package container

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"harborline/internal/sync/store"
)

// sizeFor returns the least size that a container may have with n blocks in use.
func (c *Container) sizeFor(n int) int {
	size := c.least
	for size < n {
		size += min(size, stepBlocks)
	}
	return size
}

func (c *Container) inUse() int {
	n := 1
	for _, b := range c.blocks {
		if b != nil {
			n++
		}
	}
	return n
}

// free returns how many blocks the disk has room for.
func (c *Container) free() (blocks int64, known bool) {
	if c.config.Free == nil {
		return 0, false
	}
	bytes, known := c.config.Free()
	return bytes / blockOnDisk, known
}

// Room returns how many more bytes the container can take, if the room on the disk is known.
func (c *Container) Room() (bytes int64, known bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	free, known := c.free()
	return (free - free%leastStep + int64(max(0, len(c.blocks)-c.inUse()))) * capacity, known
}

// nextSize takes a small step if a whole one would take most of the room on the disk.
func (c *Container) nextSize() int {
	size := c.sizeFor(len(c.blocks) + 1)
	if free, known := c.free(); known && int64(size-len(c.blocks)) > free/2 {
		return min(size, len(c.blocks)+leastStep)
	}
	return size
}

// allocate takes the first free block. Its header is for the caller to write.
func (c *Container) allocate(h header) (*block, error) {
	for c.firstFree < len(c.blocks) && c.blocks[c.firstFree] != nil {
		c.firstFree++
	}
	if c.firstFree >= len(c.blocks) {
		if err := c.grow(c.nextSize()); err != nil {
			return nil, err
		}
	}
	c.blocks[c.firstFree] = &block{h, c.firstFree}
	return c.blocks[c.firstFree], nil
}

// grow goes all the way or not at all, since a size in between would show how much is in use.
func (c *Container) grow(size int) error {
	if free, known := c.free(); known && int64(size-len(c.blocks)) > free {
		return fmt.Errorf("%w: %d MiB more is needed", syscall.ENOSPC, int64(size-len(c.blocks))*blockOnDisk>>20)
	}
	if c.disk == nil {
		return c.create(size)
	}
	err := blank(c.disk, len(c.blocks), size)
	if c.unsynced = true; err == nil {
		err = c.flush()
	}
	if err != nil {
		return errors.Join(err, c.cut())
	}
	c.blocks = append(c.blocks, make([]*block, size-len(c.blocks))...)
	return nil
}

// cut ends the file after its last block.
func (c *Container) cut() error {
	err := c.disk.Truncate(offsetOf(len(c.blocks)))
	c.unsynced, c.suspect = true, c.suspect || err != nil
	return err
}

func blank(f store.File, from, to int) error {
	for at := from; at < to; at++ {
		if _, err := f.WriteAt(zeros, offsetOf(at)); err != nil {
			return err
		}
	}
	return nil
}

// create makes the file, which has its name only once it is whole.
func (c *Container) create(size int) error {
	if err := c.open(); err != nil || c.disk != nil { // an earlier try may have got that far
		return err
	}
	disk, draft := c.config.Disk, filepath.Join(c.config.Dir, draftName)
	if err := disk.MkdirAll(c.config.Dir); err != nil {
		return err
	}
	f, err := disk.Create(draft)
	if err != nil {
		return err
	}
	if err = blank(f, 0, size); err == nil {
		_, err = f.WriteAt([]byte(closedMark), 0)
	}
	if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
		err = disk.Rename(draft, c.path())
	}
	if err != nil {
		_ = disk.Remove(draft) // the next try writes over it
		return err
	}
	return c.open()
}

// Tend gives back to the disk the room that the container no longer needs. If it is hiding, it
// also makes it if there is none, and changes it, so that its time of change says nothing of its files.
func (c *Container) Tend() error {
	for shrunk := true; shrunk; { // others get the lock between steps
		if err := c.change(func() error {
			used := c.inUse()
			size := c.sizeFor(max(used+used/spareShare, len(c.blocks)-stepBlocks))
			if shrunk = size < len(c.blocks); shrunk {
				return c.shrink(size)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return c.change(func() error {
		switch {
		case !c.config.Hiding:
			return nil
		case len(c.blocks) < c.least:
			return c.grow(c.least)
		}
		return c.write(zeros[:contentAt], 0)
	})
}

// shrink moves the blocks after size to the free ones before it. A copy gets its header only once its content is durable.
func (c *Container) shrink(size int) error {
	nodes := map[uint64]*node{}
	for _, n := range c.files {
		nodes[n.number] = n
	}
	var copies []*block
	content, to := make([]byte, capacity), 0
	for _, b := range c.blocks[size:] {
		if b == nil {
			continue
		}
		to += 1 + slices.Index(c.blocks[to+1:], nil)
		if _, err := c.disk.ReadAt(content[:b.used], offsetOf(b.at)+contentAt); err != nil {
			c.suspect = true // free blocks have the copies made so far
			return err
		}
		if err := c.write(content[:b.used], offsetOf(to)+contentAt); err != nil {
			return err
		}
		copies = append(copies, &block{b.header, to})
	}
	err := c.flush()
	if err != nil {
		return err
	}
	for _, b := range copies {
		c.blocks[b.at], c.doomed = b, append(c.doomed, nodes[b.file].blocks[b.index])
		nodes[b.file].adopt(b)
		err = errors.Join(err, c.writeHeader(b))
	}
	if err = errors.Join(err, c.sync()); err != nil {
		return err
	}
	c.blocks, c.firstFree = c.blocks[:size], min(c.firstFree, size)
	return errors.Join(c.cut(), c.flush())
}
