package bootmem

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	prefix = "harborline-note-"
	// lasts is how long a note outlives its last change. After a longer stop, its owner may have run on another machine.
	lasts = time.Hour
	// clockGap is how far the wall clock may move against the machine's own. More means a sleep, or a machine that was put back with its memory.
	clockGap = 500 * time.Millisecond
)

// Open returns the note of a name, and clears away this user's expired ones.
func Open(name string) Note { return open("/dev/shm", name, readClocks) }

func open(dir, name string, now func() stamp) *file {
	others, _ := filepath.Glob(filepath.Join(dir, prefix+"*")) // The pattern is sound.
	for _, path := range others {
		if info, err := os.Lstat(path); err == nil && time.Since(info.ModTime()) > lasts && isPrivate(info) {
			_ = os.Remove(path)
		}
	}
	return &file{path: filepath.Join(dir, prefix+name), now: now}
}

// file is a note in shared memory, after the stamp of its last change.
type file struct {
	path string
	now  func() stamp
	kept *os.File
}

// stamp is a moment, by the wall clock and by how long the machine has been awake.
type stamp struct{ Wall, Awake time.Duration }

func readClocks() stamp {
	var awake unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) // Every Linux has that clock.
	return stamp{time.Duration(time.Now().UnixNano()), time.Duration(awake.Nano())}
}

func (f *file) stamped(note []byte) []byte {
	b, _ := binary.Append(nil, binary.BigEndian, f.now()) // Its size is fixed.
	return append(b, note...)
}

// isPrivate reports whether only this user can have written a file. Anyone may make one in the directory.
func isPrivate(info os.FileInfo) bool {
	stat, known := info.Sys().(*syscall.Stat_t)
	return known && info.Mode() == 0o600 && int(stat.Uid) == os.Geteuid()
}

func (f *file) Recall() []byte {
	in, err := os.OpenFile(f.path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer in.Close()
	var then stamp
	if info, err := in.Stat(); err != nil || !isPrivate(info) || binary.Read(in, binary.BigEndian, &then) != nil {
		return nil
	}
	note, err := io.ReadAll(in)
	now := f.now()
	if age := now.Awake - then.Awake; err != nil || age < 0 || age > lasts || (now.Wall-then.Wall-age).Abs() > clockGap {
		return nil
	}
	return note
}

func (f *file) Keep(note []byte) {
	if f.kept != nil {
		_ = f.kept.Close()
	}
	if f.kept = nil; note == nil || f.replace(note) != nil {
		_ = os.Remove(f.path) // That needs no room.
	}
}

func (f *file) replace(note []byte) error {
	out, err := os.CreateTemp(filepath.Dir(f.path), prefix+"*")
	if err != nil {
		return err
	}
	if _, err = out.Write(f.stamped(note)); err == nil {
		err = os.Rename(out.Name(), f.path)
	}
	if err != nil {
		return errors.Join(err, out.Close(), os.Remove(out.Name()))
	}
	f.kept = out
	return nil
}

func (f *file) Amend(start []byte) bool {
	_, err := f.kept.WriteAt(f.stamped(start), 0)
	var stat unix.Stat_t
	if err == nil && unix.Fstat(int(f.kept.Fd()), &stat) == nil && stat.Nlink == 0 { // systemd clears a user's shared memory when they log out.
		err = os.ErrNotExist
	}
	if err != nil {
		f.Keep(nil)
	}
	return err == nil
}
