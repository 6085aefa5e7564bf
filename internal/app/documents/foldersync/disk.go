package foldersync

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
)

// Op is a step of file I/O, for [Options.Intercept].
type Op string

// The steps. A download is written and synced under a temporary name, but is
// reported under the name that it will have.
const (
	OpList  Op = "list"
	OpRead  Op = "read"
	OpWrite Op = "write"
	OpSync  Op = "sync"
	OpPlace Op = "place"
	// OpSwap follows the last look at a file that is replaced. Some drives answer [errors.ErrUnsupported].
	OpSwap Op = "swap"
	// OpMove takes a file from its name, OpSend writes a version or a deletion, and OpRecord commits the index.
	OpMove   Op = "move"
	OpSend   Op = "send"
	OpRecord Op = "record"
)

// skipError says why something in a folder is left alone.
type skipError string

func (e skipError) Error() string { return string(e) }

const (
	errLink       skipError = "a symbolic link is never followed or replaced"
	errSpecial    skipError = "it is not a regular file"
	errOtherDrive skipError = "another drive is mounted there"
	errNested     skipError = "it is a synced folder of its own"
	errHome       skipError = "it is this peer's home"
)

var (
	errChanged      = errors.New("it changed while it was being synced")
	errNotDirectory = errors.New("a file has the name of one of its directories")
)

// absent reports whether an error proves that a file is not there. No other error does.
func absent(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errNotDirectory) }

// disk is a folder's directory, open for one pass: an open one would keep its drive from being unmounted.
type disk struct {
	// ctx ends long reads and writes.
	ctx       context.Context
	top       dir
	device    uint64
	home      fs.FileInfo
	intercept func(Op, string) error
	locks     *locks
	mounts    mounts
	// opened lists the files that were open when it was first called.
	opened func() (set[inodeOn], error)
}

// dir is an open directory that was reached without following a link. All I/O
// is on its direct entries, so no name can lead anywhere else.
type dir struct {
	root *os.Root
	name string
	disk *disk
}

func openDisk(ctx context.Context, location string, home fs.FileInfo, intercept func(Op, string) error) (*disk, error) {
	root, err := os.OpenRoot(location)
	if err != nil {
		return nil, err
	}
	info, err := root.Stat(top)
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	d := &disk{ctx: ctx, device: sysOf(info).device, home: home, intercept: intercept}
	d.top, d.opened = dir{root, top, d}, sync.OnceValues(func() (set[inodeOn], error) { return listOpen(ctx) })
	return d, nil
}

func (f *folder) openDisk(ctx context.Context) (*disk, error) {
	d, err := openDisk(ctx, f.location, f.homeInfo, f.Intercept)
	if err == nil {
		s, _ := f.settings.Lookup(f.location) // any goroutine may ask there
		d.locks, d.mounts = &f.locks, mounts{s.Mounts, f.IsMount}
	}
	return d, err
}

func (d *disk) close() { _ = d.top.root.Close() }

func (d *disk) step(op Op, name string) error {
	if d.intercept == nil {
		return nil
	}
	return d.intercept(op, name)
}

// open walks down to a directory, making what is missing if create is set.
func (d *disk) open(name string, create bool) (dir, error) {
	at := d.top
	if name == top {
		return at, nil
	}
	for part := range strings.SplitSeq(name, "/") {
		next, err := at.child(part, create)
		if at.close(); err != nil {
			return dir{}, err
		}
		at = next
	}
	return at, nil
}

func (in dir) close() {
	if in.name != top {
		_ = in.root.Close()
	}
}

func (in dir) join(base string) string { return path.Join(in.name, base) }

func (in dir) child(base string, create bool) (dir, error) {
	info, err := in.root.Lstat(base)
	wasMount := slices.Contains(in.disk.mounts.known, in.join(base))
	if wasMount && absent(err) {
		return dir{}, errUnmounted
	}
	if create && err == nil && info.Mode().IsRegular() && in.whyLeftOut(base) != nil && in.stepAside(base) == nil {
		err = fs.ErrNotExist
	}
	if create && errors.Is(err, fs.ErrNotExist) {
		if err = in.root.Mkdir(base, 0o777); err == nil || errors.Is(err, fs.ErrExist) {
			info, err = in.root.Lstat(base)
		}
	}
	switch {
	case err != nil:
		return dir{}, err
	case info.Mode().IsRegular():
		return dir{}, errNotDirectory
	case !info.IsDir():
		return dir{}, notRegular(info)
	case sysOf(info).device != in.disk.device:
		return dir{}, errOtherDrive
	case os.SameFile(info, in.disk.home):
		return dir{}, errHome
	}
	root, err := in.root.OpenRoot(base)
	if err != nil {
		return dir{}, err
	}
	// os.Root follows a link that stays inside it, and one may have just appeared.
	opened, err := root.Stat(top)
	if err == nil && !os.SameFile(info, opened) {
		err = errChanged
	} else if _, lacks := root.Lstat(MarkerName); lacks == nil {
		err = errNested
	} else if wasMount && !in.disk.mounts.isMount(root, in.join(base)) {
		err = errUnmounted
	}
	if err != nil {
		_ = root.Close()
		return dir{}, err
	}
	return dir{root, in.join(base), in.disk}, nil
}

func notRegular(info fs.FileInfo) error {
	if info.Mode()&fs.ModeSymlink != 0 {
		return errLink
	}
	return errSpecial
}

func (in dir) list() ([]string, error) {
	if err := in.disk.step(OpList, in.name); err != nil {
		return nil, err
	}
	file, err := in.root.Open(top)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}

// stat describes a regular file. A directory in its place counts as its absence.
func (in dir) stat(base string) (fs.FileInfo, error) {
	info, err := lstat(in.root, base)
	switch {
	case err != nil:
		return nil, err
	case info.IsDir():
		return nil, fs.ErrNotExist
	case !info.Mode().IsRegular():
		return nil, notRegular(info)
	}
	return info, nil
}

// openRegular opens a file for a look at it.
func (in dir) openRegular(base string) (*os.File, error) {
	if _, err := in.stat(base); err != nil {
		return nil, err
	}
	return in.root.OpenFile(base, os.O_RDONLY|noWait, 0)
}

func (in dir) startsWith(base, magic string) bool {
	file, err := in.openRegular(base)
	if err != nil {
		return false
	}
	defer file.Close()
	head := make([]byte, len(magic))
	_, err = io.ReadFull(file, head)
	return err == nil && string(head) == magic
}

// identify returns a file's ID, or zero.
func (in dir) identify(base string) fileID {
	file, err := in.root.OpenFile(base, os.O_RDONLY|noWait, 0)
	if err != nil {
		return fileID{}
	}
	defer file.Close()
	return identify(file)
}

func (d *disk) identify(name string) fileID {
	in, err := d.open(path.Dir(name), false)
	if err != nil {
		return fileID{}
	}
	defer in.close()
	return in.identify(path.Base(name))
}

func (in dir) id() fileID { return in.identify(top) }

func tempName() string { return tempPrefix + rand.Text()[:16] }

// discard removes a temporary file. If that fails, the next scan does it.
func (in dir) discard(temp string) { _ = in.root.Remove(temp) }

// sweep removes the downloads that were never placed, where no scan will come to do it.
func (in dir) sweep() {
	in.eachFile(func(in dir, base string) {
		if isTemp(base) {
			in.discard(base)
		}
	})
}

// eachFile visits all that is not a directory, as far as it can be listed. It leaves out the directories that are never synced.
func (in dir) eachFile(visit func(in dir, base string)) {
	bases, _ := in.list()
	for _, base := range bases {
		if below, err := in.child(base, false); err != nil {
			visit(in, base)
		} else {
			if whyNoDirectory(base) == nil {
				below.eachFile(visit)
			}
			below.close()
		}
	}
}
