//go:build linux || darwin

package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// openQuickly means nothing for a regular file, but saves package os four system
// calls to set it and clear it again. Every read opens its segment.
const openQuickly = unix.O_NONBLOCK

// ErrBadSector is what the system gives for a part of the disk that it cannot read.
const ErrBadSector = unix.EIO

func (f *osFile) Lock() error {
	err := f.call("flock", func(fd int) error { return unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) })
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrLocked
	}
	f.locked = err == nil
	return err
}

// Close lets go of the lock first, because a child process that is just starting shares the descriptor for a moment.
func (f *osFile) Close() error {
	if f.locked {
		_ = unix.Flock(int(f.Fd()), unix.LOCK_UN)
	}
	return f.File.Close()
}

// call makes a system call on the file, again if a signal interrupts it.
func (f *osFile) call(op string, do func(fd int) error) error {
	for {
		switch err := do(int(f.Fd())); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return &os.PathError{Op: op, Path: f.Name(), Err: err}
		}
	}
}
