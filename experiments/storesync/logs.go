//go:build linux

package main

import (
	"log"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"harborline/internal/sync/store"
)

type appendLog interface {
	write(p []byte)
	sync()
	close()
}

func open(mode, dir string) appendLog {
	if mode == "store" {
		s, err := store.Open(store.OS, dir)
		must(err)
		return storeLog{s}
	}
	must(os.Mkdir(dir, 0o700))
	f, err := os.Create(filepath.Join(dir, "log"))
	must(err)
	l := &fileLog{file: f, commit: unix.Fdatasync}
	switch mode {
	case "fsync":
		l.commit = unix.Fsync
	case "fdatasync":
	case "fallocate":
		l.reserve = func(off int64) error { return unix.Fallocate(int(f.Fd()), 0, off, reserveSize) }
	case "zeroed":
		l.reserve = func(off int64) error {
			for end := off + reserveSize; off < end; off += int64(len(page)) {
				if _, err := f.WriteAt(page[:], off); err != nil {
					return err
				}
			}
			return nil
		}
	default:
		log.Fatalf("unknown mode %q", mode)
	}
	return l
}

// reserveSize is how far at a time a file is extended ahead of its appends.
const reserveSize = 256 << 10

// Zeros are written a page at a time. One large write would make one large
// folio, all of which is written back whenever a byte of it changes.
var page [4096]byte

type fileLog struct {
	file    *os.File
	commit  func(fd int) error
	reserve func(off int64) error

	mu            sync.Mutex
	end, reserved int64

	syncMu sync.Mutex
	synced int64
}

func (l *fileLog) write(p []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for ; l.reserve != nil && l.end+int64(len(p)) > l.reserved; l.reserved += reserveSize {
		must(l.reserve(l.reserved))
	}
	_, err := l.file.WriteAt(p, l.end)
	must(err)
	l.end += int64(len(p))
}

func (l *fileLog) length() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

func (l *fileLog) sync() {
	want := l.length()
	l.syncMu.Lock()
	defer l.syncMu.Unlock()
	if l.synced < want {
		l.synced = l.length()
		must(l.commit(int(l.file.Fd())))
	}
}

func (l *fileLog) close() { must(l.file.Close()) }

type storeLog struct{ *store.Store }

func (l storeLog) write(p []byte) {
	_, err := l.Append(p[:200], p[200:])
	must(err)
	must(l.Flush())
}

func (l storeLog) sync() {
	_, err := l.Sync()
	must(err)
}

func (l storeLog) close() { must(l.Close()) }
