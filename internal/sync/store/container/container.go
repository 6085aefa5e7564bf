// Package container keeps many files in one, whose size changes only in large steps. Over package
// sealedlog every byte of it looks the same, in use or not, so it does not show what it holds.
//
// The file is a row of blocks, each with a header that says whose it is. There is no table to commit,
// so a crash leaves each file inside as it could leave a file of the disk. Three rules make that so:
//
//  1. All that no file uses is zeros. Where a crash or a failure may have left anything else, mend blanks it.
//  2. A file exists while its first block names it, or any other if the disk has lost that. Of two with one name, the later counts.
//  3. A block is wiped only once its file is durably gone or has zeroed it, and used again only once it is durably wiped.
//
// Removing needs no free room, and overwrites. Every method is safe for concurrent use.
package container

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"harborline/internal/sync/store"
)

// The names of the file on the disk. They are those of a segment and its draft, which is what package sealedlog seals and converts.
const (
	fileName  = "all.log"
	draftName = "all.tmp"
)

// closedMark is in the first block, which holds nothing else, while the container is closed in good order.
const closedMark = "closed"

// ErrUnreadable means that not one block of the container is sound.
var ErrUnreadable = errors.New("it is damaged, or was sealed with another key")

// Config describes a container.
type Config struct {
	Disk store.FS
	// Dir has the container. The paths of the files inside start with it too.
	Dir string
	// Hiding is set if Disk seals. The container then starts large, and [Container.Tend] keeps it from showing when it was used.
	Hiding bool
	// Lineage must change when Dir may have been put back from a copy. The files inside then pass for copies.
	Lineage uint64
	// Free, if set, returns the room on the disk, so that the container does not fill it by trying to grow.
	Free func() (bytes int64, known bool)
}

// Container is a [store.FS] in one file, which is made when it is first needed.
type Container struct {
	config Config
	least  int

	mu   sync.RWMutex
	disk store.File
	born uint64
	// blocks has nil for a free one. None before firstFree is free.
	blocks    []*block
	firstFree int
	files     map[string]*node
	lastFile  uint64
	// doomed are the blocks that the next sync wipes.
	doomed []*block
	// replaced are the files among those that may still have a name.
	replaced []*node
	// unsynced is set by a write. suspect is set while the disk may differ from what memory says of it.
	unsynced, suspect bool
	// failures counts the syncs that failed, and failure is the last one's error.
	failures int
	failure  error
	closed   bool
}

// Open opens a container, and recovers from any crash. The caller sees to it that no other process has it open.
func Open(config Config) (*Container, error) {
	c := &Container{config: config, least: leastBlocks, files: map[string]*node{}, firstFree: 1}
	if config.Hiding {
		c.least = leastHiding
	}
	return c, c.open()
}

// Exists reports whether the container has its file. It makes one only when it needs to.
func (c *Container) Exists() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.disk != nil
}

func (c *Container) path() string { return filepath.Join(c.config.Dir, fileName) }

func (c *Container) open() error {
	disk, err := c.config.Disk.Open(c.path())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	c.disk = disk
	// A killed process may have left the file's name in the page cache only.
	if err := errors.Join(c.config.Disk.SyncDir(c.config.Dir), c.load()); err != nil {
		c.disk, c.blocks = nil, nil
		return errors.Join(fmt.Errorf("open the container in %s: %w", c.config.Dir, err), disk.Close())
	}
	return nil
}

// load reads every header, and takes the mark away before anything else changes.
func (c *Container) load() error {
	size, err := c.disk.Size()
	id, idErr := c.disk.Identity()
	if err = errors.Join(err, idErr); err != nil {
		return err
	}
	c.born, c.blocks = c.config.Lineage^id.Born^id.Number<<32, make([]*block, size/blockSize)
	raw, readable, nodes := make([]byte, contentAt), false, map[uint64]*node{}
	for at := range c.blocks {
		if _, err := c.disk.ReadAt(raw, offsetOf(at)); err != nil {
			return err
		}
		if at == 0 {
			c.suspect = !bytes.HasPrefix(raw, []byte(closedMark))
			continue
		}
		h, sound := parseHeader(raw)
		readable, c.suspect = readable || sound, c.suspect || !sound
		if h.file == 0 {
			continue
		}
		if nodes[h.file] == nil {
			nodes[h.file] = &node{number: h.file, blocks: map[int64]*block{}}
		}
		c.blocks[at], c.lastFile = &block{h, at}, max(c.lastFile, h.file)
		if n := nodes[h.file]; n.blocks[h.index] == nil {
			n.adopt(c.blocks[at])
		} else { // it was being moved to the earlier place
			c.doomed = append(c.doomed, c.blocks[at])
		}
	}
	if !readable {
		return ErrUnreadable
	}
	for _, n := range nodes {
		err = errors.Join(err, c.replaceFirst(n), c.label(n, n.name()))
		c.enter(n)
	}
	return errors.Join(err, c.write(zeros[:contentAt], 0), c.sync())
}

// replaceFirst gives a file that has lost its first block an empty one.
func (c *Container) replaceFirst(n *node) (err error) {
	if n.blocks[0] == nil && n.name() != "" {
		_, err = c.blockOf(n, 0)
		c.suspect = true
	}
	return err
}

// enter gives a file the name in its first block. It dooms the file if that has none, or the loser if two have one (rule 2).
func (c *Container) enter(n *node) {
	name := n.name()
	if rival := c.files[name]; name != "" && (rival == nil || rival.number < n.number) {
		c.files[name], n = n, rival
	}
	if n != nil {
		c.replaced = append(c.replaced, &node{blocks: n.blocks})
		c.doom(n)
	}
}

func (c *Container) doom(n *node) {
	for _, b := range n.blocks {
		c.doomed = append(c.doomed, b)
	}
	n.blocks = nil
}

// change runs a change with the lock held. Whatever a failure has left undone comes first.
func (c *Container) change(do func() error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return fs.ErrClosed
	}
	if c.suspect || len(c.doomed) > 0 {
		if err := c.sync(); err != nil {
			return err
		}
	}
	return do()
}

func (c *Container) write(p []byte, off int64) error {
	_, err := c.disk.WriteAt(p, off)
	c.unsynced, c.suspect = true, c.suspect || err != nil
	return err
}

func (c *Container) writeHeader(b *block) error { return c.write(b.encode(), offsetOf(b.at)) }

// flush waits for the disk. After a failure the system may have dropped any write since the last success.
func (c *Container) flush() error {
	if !c.unsynced {
		return nil
	}
	if err := c.disk.Sync(); err != nil {
		c.failures, c.failure, c.suspect = c.failures+1, err, true
		return err
	}
	c.unsynced = false
	return nil
}

// sync makes all writes durable, and then wipes and frees the doomed blocks (rule 3).
func (c *Container) sync() error {
	if err := c.mend(); err != nil {
		return err
	}
	if err := c.flush(); err != nil {
		return err
	}
	// A replaced file loses its name only now that its successor's is durable, and before a wipe can leave a part of it.
	for _, n := range c.replaced {
		if err := c.label(n, ""); err != nil {
			return err
		}
	}
	if err := c.flush(); err != nil {
		return err
	}
	for _, b := range c.doomed {
		if err := c.write(zeros, offsetOf(b.at)); err != nil {
			return err
		}
	}
	if err := c.flush(); err != nil {
		return err
	}
	for _, b := range c.doomed {
		c.blocks[b.at], c.firstFree = nil, min(c.firstFree, b.at)
	}
	c.doomed, c.replaced = nil, nil
	return nil
}

// mend writes again all but the files' content, if the disk is suspect (rule 1).
func (c *Container) mend() error {
	if !c.suspect {
		return nil
	}
	if err := c.disk.Truncate(offsetOf(len(c.blocks))); err != nil {
		return err
	}
	for at, b := range c.blocks {
		blank := 0
		if b != nil {
			if err := c.writeHeader(b); err != nil {
				return err
			}
			blank = contentAt + b.used
		}
		if err := c.write(zeros[blank:], offsetOf(at)+int64(blank)); err != nil {
			return err
		}
	}
	c.suspect = false
	return nil
}

// Close makes everything durable. Closing it again does nothing.
func (c *Container) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	again := c.closed
	if c.closed = true; again || c.disk == nil {
		return nil
	}
	err := c.sync()
	if err == nil {
		_ = c.write([]byte(closedMark), 0) // without it Open is only slower
	}
	return errors.Join(err, c.disk.Close())
}
