package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
)

// ErrIncomplete means that a process had no room for some of its events.
var ErrIncomplete = errors.New("a history lost events for lack of room")

// Life names one run of one peer: a log, and a number that its writer chose.
type Life struct {
	Log    string
	Number uint32
}

// Reader follows the logs of a directory, which may still be growing.
type Reader struct {
	dir     string
	offsets map[string]int64
}

// NewReader returns a reader that has read nothing yet.
func NewReader(dir string) *Reader { return &Reader{dir: dir, offsets: map[string]int64{}} }

// Read passes on every event that it has not passed on before, each log's in
// order. The data is valid only during the call.
func (r *Reader) Read(each func(life Life, e Event, data []byte) error) error {
	entries, err := os.ReadDir(r.dir)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), logPattern[1:]) {
			err = errors.Join(err, r.readLog(entry.Name(), each))
		}
	}
	return err
}

func (r *Reader) readLog(name string, each func(Life, Event, []byte) error) error {
	f, err := os.Open(filepath.Join(r.dir, name))
	if err != nil {
		return err
	}
	defer f.Close()
	var header [entryHeader]byte
	if _, err := f.ReadAt(header[:logHeader], 0); errors.Is(err, io.EOF) {
		return nil // just created
	} else if err != nil {
		return err
	}
	end, lost := int64(binary.NativeEndian.Uint64(header[:])), binary.NativeEndian.Uint64(header[8:]) != 0
	if info, err := f.Stat(); err != nil || end > info.Size() || end < 0 {
		return errors.Join(err, fmt.Errorf("history %s is cut short", name))
	}
	offset := max(r.offsets[name], logHeader)
	defer func() { r.offsets[name] = offset }()
	in := bufio.NewReaderSize(io.NewSectionReader(f, offset, max(0, end-offset)), 256<<10)
	var data []byte
	for le := binary.LittleEndian; offset < end; {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return fmt.Errorf("history %s is cut short: %w", name, err)
		}
		size := int64(le.Uint32(header[:]))
		if size < entryHeader || size > end-offset {
			return fmt.Errorf("history %s is damaged at byte %d", name, offset)
		}
		if n := int(size - entryHeader); n <= cap(data) {
			data = data[:n]
		} else {
			data = make([]byte, n)
		}
		if _, err := io.ReadFull(in, data); err != nil {
			return fmt.Errorf("history %s is cut short: %w", name, err)
		}
		offset += size
		e := Event{At: int64(le.Uint64(header[8:])), A: le.Uint64(header[16:]), B: le.Uint64(header[24:]), C: le.Uint32(header[32:]), Kind: Kind(header[36])}
		if err := each(Life{name, le.Uint32(header[4:])}, e, data); err != nil {
			return err
		}
	}
	if lost {
		return ErrIncomplete
	}
	return nil
}
