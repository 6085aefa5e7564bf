// Package history stores what the peers of one machine did, in files that
// survive SIGKILL and cost no system call to append to.
//
// Each process has its own log. A log starts with two native 64-bit words, the
// offset up to which it is complete and a flag that says events were lost.
// Entries follow: a header of size, kind, life and time, then three numbers
// and optional bytes.
package history

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

const (
	logHeader   = 16
	entryHeader = 40
	logPattern  = "*.log"
)

// Kind tells events apart. Its values belong to the user of the package.
type Kind uint8

// Event is one entry of a log. What A, B and C mean depends on the kind.
type Event struct {
	// At is in nanoseconds since 1970, by the machine's clock, less any step that it
	// has made since the log began.
	At   int64
	A, B uint64
	C    uint32
	Kind Kind
}

// Log is one process's history. It is safe for concurrent use.
type Log struct {
	mu        sync.Mutex
	file      *os.File
	data      []byte // nil once closed
	end, room int
	origin    time.Time

	seen []atomic.Uint64
}

// Create starts a new log in dir, beside those of other processes.
func Create(dir string) (*Log, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	seen, err := openSeen(dir)
	if err != nil {
		return nil, err
	}
	f, err := os.CreateTemp(dir, logPattern)
	if err != nil {
		return nil, err
	}
	l := &Log{file: f, end: logHeader, seen: seen, origin: time.Now()}
	if err = l.grow(); err == nil {
		l.data, err = mapFile(f, maxLog)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return l, nil
}

// openSeen maps the table that all processes of the machine share. It is never
// unmapped, because Seen takes no lock.
func openSeen(dir string) ([]atomic.Uint64, error) {
	f, err := os.OpenFile(filepath.Join(dir, "seen"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Truncate(8 * seenSlots); err != nil {
		return nil, err
	}
	b, err := mapFile(f, 8*seenSlots)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice(word(b), seenSlots), nil
}

func word(b []byte) *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&b[0])) }

// Seen reports whether some process of the machine called MarkSeen with this
// well-mixed key. It may forget, so it only saves repeated work.
func (l *Log) Seen(key uint64) bool { return l.seen[key%seenSlots].Load() == key }

// MarkSeen notes that the work for key is done and recorded.
func (l *Log) MarkSeen(key uint64) { l.seen[key%seenSlots].Store(key) }

func (l *Log) grow() error {
	if l.room+growBy > maxLog {
		return errors.New("the history is full")
	}
	if _, err := l.file.WriteAt(make([]byte, growBy), int64(l.room)); err != nil {
		return err
	}
	l.room += growBy
	return nil
}

// Now returns the time as an event would have it.
func (l *Log) Now() int64 { return l.origin.UnixNano() + int64(time.Since(l.origin)) }

// Append records an event of one life, at the present time. If there is no
// room, the log is marked as incomplete, which readers report.
func (l *Log) Append(life uint32, e Event, data []byte) {
	size := entryHeader + len(data)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.data == nil {
		return
	}
	for l.end+size > l.room {
		if l.grow() != nil {
			word(l.data[8:]).Store(1)
			return
		}
	}
	b := l.data[l.end : l.end+size]
	le := binary.LittleEndian
	le.PutUint32(b, uint32(size))
	le.PutUint32(b[4:], life)
	le.PutUint64(b[8:], uint64(l.Now()))
	le.PutUint64(b[16:], e.A)
	le.PutUint64(b[24:], e.B)
	le.PutUint32(b[32:], e.C)
	b[36] = byte(e.Kind)
	copy(b[entryHeader:], data)
	l.end += size
	word(l.data).Store(uint64(l.end))
}

// Close ends the log. Later events are ignored.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.data == nil {
		return nil
	}
	err := unmap(l.data)
	l.data = nil
	return errors.Join(err, l.file.Close())
}
