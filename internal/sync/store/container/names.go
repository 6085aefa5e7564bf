package container

import (
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"harborline/internal/base/osfile"
	"harborline/internal/sync/store"
)

// nameOf returns what a path is called inside the container, so that the directory can move.
func (c *Container) nameOf(file string) (string, error) {
	name, err := filepath.Rel(c.config.Dir, file)
	if err != nil || !filepath.IsLocal(name) || len(name) > maxName {
		return "", &fs.PathError{Op: "open", Path: file, Err: fs.ErrInvalid}
	}
	return filepath.ToSlash(name), nil
}

func (c *Container) find(file string) (*node, error) {
	name, err := c.nameOf(file)
	if err == nil && c.files[name] == nil {
		err = &fs.PathError{Op: "open", Path: file, Err: fs.ErrNotExist}
	}
	return c.files[name], err
}

// newNode makes a file that has no name yet.
func (c *Container) newNode() (*node, error) {
	if c.disk == nil { // opening it tells which numbers are taken
		if err := c.grow(c.least); err != nil {
			return nil, err
		}
	}
	c.lastFile++
	n := &node{number: c.lastFile, blocks: map[int64]*block{}}
	_, err := c.blockOf(n, 0)
	return n, err
}

// setName gives a file another name, or with "" dooms it.
func (c *Container) setName(n *node, name string) error {
	delete(c.files, n.name())
	err := c.label(n, name)
	c.enter(n)
	return err
}

// label puts a name in each of a file's blocks.
func (c *Container) label(n *node, name string) (err error) {
	for _, index := range slices.Sorted(maps.Keys(n.blocks)) {
		if b := n.blocks[index]; b.name != name {
			b.name = name
			err = errors.Join(err, c.writeHeader(b))
		}
	}
	return err
}

// MkdirAll implements [store.FS]. A directory exists while it has a file.
func (*Container) MkdirAll(string) error { return nil }

// SyncDir implements [store.FS].
func (c *Container) SyncDir(string) error { return c.change(c.sync) }

// List implements [store.FS]. It has the directories in dir too.
func (c *Container) List(dir string) (names []string, err error) {
	prefix, err := c.nameOf(dir)
	if err != nil {
		return nil, err
	}
	prefix = strings.TrimPrefix(prefix+"/", "./")
	c.mu.RLock()
	defer c.mu.RUnlock()
	for name := range c.files {
		if rest, inside := strings.CutPrefix(name, prefix); inside {
			first, _, _ := strings.Cut(rest, "/")
			names = append(names, first)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// Open implements [store.FS].
func (c *Container) Open(file string) (store.File, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	n, err := c.find(file)
	if err != nil {
		return nil, err
	}
	return c.handle(n), nil
}

// Create implements [store.FS].
func (c *Container) Create(file string) (f store.File, err error) {
	name, err := c.nameOf(file)
	if err != nil {
		return nil, err
	}
	err = c.change(func() error {
		if c.files[name] == nil {
			n, err := c.newNode()
			if err == nil {
				err = c.setName(n, name)
			}
			if err != nil {
				return err
			}
		}
		f = c.handle(c.files[name])
		return nil
	})
	return f, err
}

// Rename implements [store.FS].
func (c *Container) Rename(from, to string) error {
	return c.change(func() error {
		n, err := c.find(from)
		name, invalid := c.nameOf(to)
		if err = errors.Join(err, invalid); err != nil {
			return err
		} else if c.files[name] != nil {
			return &fs.PathError{Op: "rename", Path: to, Err: fs.ErrExist}
		}
		return c.setName(n, name)
	})
}

// Remove implements [store.FS]. When it returns, the file has been overwritten on the disk.
func (c *Container) Remove(file string) error {
	return c.change(func() error {
		n, err := c.find(file)
		if err != nil {
			return err
		}
		return errors.Join(c.setName(n, ""), c.sync())
	})
}

// RemoveAll is Remove for a directory with all that is in it. A crash may leave any of the files.
func (c *Container) RemoveAll(dir string) error {
	prefix, err := c.nameOf(dir)
	if err != nil {
		return err
	}
	return c.change(func() (err error) {
		for name, n := range c.files {
			if strings.HasPrefix(name, prefix+"/") {
				err = errors.Join(err, c.setName(n, ""))
			}
		}
		return errors.Join(err, c.sync())
	})
}

// ReadFile returns all of a file.
func (c *Container) ReadFile(file string) ([]byte, error) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	n, err := c.find(file)
	if err != nil {
		return nil, err
	}
	content := make([]byte, n.size)
	_, err = c.readAt(n, content, 0)
	return content, err
}

// WriteFile replaces a file, always durably, and overwrites what it held. A failure or a crash leaves the old content or the new.
func (c *Container) WriteFile(file string, content []byte, _ osfile.Durability) error {
	name, err := c.nameOf(file)
	if err != nil {
		return err
	}
	return c.change(func() error {
		n, err := c.newNode()
		if err != nil {
			return err
		}
		if _, err = c.writeAt(n, content, 0); err == nil {
			err = c.flush()
		}
		if err != nil {
			c.doom(n)
			return err
		}
		return errors.Join(c.setName(n, name), c.sync())
	})
}
