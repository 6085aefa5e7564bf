package foldersync

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// unsynced maps what must be made durable, files and directories, to the names
// that they go by. Only a download's two names differ.
type unsynced map[string]string

// entry notes that a file has appeared or gone.
func (u unsynced) entry(name string) {
	for dir := range parents(name) {
		u[dir] = dir
	}
	u[top] = top
}

// sync makes files and directories durable. Those that have gone need nothing.
// Each is synced by itself, since a sync of the filesystem would wait for every other program's writes.
func (d *disk) sync(list unsynced) error {
	for _, name := range list {
		if err := d.step(OpSync, name); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(syncers)
	for name := range list {
		group.Go(func() error { return d.syncOne(name) })
	}
	if err := group.Wait(); err != nil || len(list) == 0 {
		return err
	}
	return flushDrive(d.top.root)
}

func (d *disk) syncOne(name string) error {
	info, err := d.top.root.Lstat(name)
	if err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return nil // the next scan reports what is wrong with it
	}
	flag := os.O_RDONLY | noWait
	if runtime.GOOS == "windows" {
		// Windows syncs only a file that is open for writing, and no directory.
		if flag = os.O_WRONLY; info.IsDir() {
			return nil
		}
	}
	file, err := d.top.root.OpenFile(name, flag, 0)
	if absent(err) || err != nil && !isTemp(name) {
		return nil // an editor may hold the user's own file
	} else if err != nil {
		return err
	}
	return cmp.Or(unlessUnsupported(syncFile(file)), file.Close())
}

// unlessUnsupported drops the error of a filesystem that has no way to sync.
func unlessUnsupported(err error) error {
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}

// flush makes durable every change to the folder so far, and the staged
// downloads if there are any. Only then may the index speak of those changes:
// if it did sooner, a power failure could undo one and leave what looks like an
// edit or a deletion. The versions that were staged become durable too, since
// a file whose version a crash took from the store would also look like an edit.
func (f *folder) flush(staged unsynced) error {
	downloading := len(staged) > 0
	if staged == nil {
		staged = unsynced{}
	}
	if f.index.ahead && f.restore == nil {
		// The marker is never behind the index unless it has been put back, and then it must stay so.
		if original, err := f.isOriginal(); err != nil {
			return err
		} else if original {
			if err := f.advanceMarker(); err != nil {
				return err
			}
		}
	}
	for name := range f.unsynced {
		staged[name] = name
	}
	var store errgroup.Group // Neither has to be durable before the other.
	if downloading || f.index.dirty() {
		store.Go(func() error { return f.node().Sync(f.ctx) })
	}
	err := f.disk.sync(staged)
	if err == nil {
		clear(f.unsynced)
	}
	if err = cmp.Or(err, store.Wait()); err != nil || !f.index.dirty() {
		return err
	}
	if err := f.disk.step(OpRecord, top); err != nil {
		return err
	}
	return f.index.commit()
}
