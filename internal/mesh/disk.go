package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"

	"harborline/internal/codec"
)

// A state file is a CRC-32 and then one CBOR value.

const tempPrefix = "."

var errDamaged = errors.New("damaged file")

// durability says whether a write must survive a power failure.
type durability bool

const (
	cached  durability = false // the network has it too
	durable durability = true
)

// turnstile bounds the writes in progress, so that a stalled disk ties up few threads.
type turnstile struct {
	slots   chan struct{}
	waiting atomic.Int32
}

func newTurnstile() *turnstile { return &turnstile{slots: make(chan struct{}, maxWriters)} }

func (t *turnstile) crowded() bool { return t.waiting.Load() >= maxWaitingWrites }

func (t *turnstile) enter() {
	t.waiting.Add(1)
	t.slots <- struct{}{}
	t.waiting.Add(-1)
}

func (t *turnstile) leave() { <-t.slots }

// writeState replaces a file atomically.
func writeState(path string, value any, d durability) (err error) {
	dir := filepath.Dir(path)
	file, err := os.CreateTemp(dir, tempPrefix)
	if errors.Is(err, fs.ErrNotExist) {
		if err = makeDir(dir, d); err == nil {
			file, err = os.CreateTemp(dir, tempPrefix)
		}
	}
	if err != nil {
		return err
	}
	body := codec.Marshal(value)
	_, err = file.Write(append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
	if err == nil && d == durable {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		discard(file.Name())
		return err
	}
	return syncDir(dir, d)
}

func makeDir(dir string, d durability) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return syncDir(filepath.Dir(dir), d)
}

func syncDir(path string, d durability) error {
	if d == cached || runtime.GOOS == "windows" { // which cannot open a directory for syncing
		return nil
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func readState[T any](path string) (value T, err error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return value, err
	}
	var decoded T
	if len(raw) < 4 || binary.BigEndian.Uint32(raw) != crc32.ChecksumIEEE(raw[4:]) || codec.Unmarshal(raw[4:], &decoded) != nil {
		return value, errDamaged
	}
	return decoded, nil
}

// readCache returns the zero value for a file that is missing or unreadable.
func readCache[T any](path string, log *slog.Logger) T {
	value, err := readState[T](path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("network state is unreadable and will be fetched again", "file", filepath.Base(path), "error", cause(err))
	}
	return value
}

// readAll visits the state files in dir, and deletes those that are damaged or half written.
func readAll[T any](dir string, log *slog.Logger, visit func(path string, value T)) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("read network state: %w", err)
	}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		value, err := readState[T](path)
		switch {
		case strings.HasPrefix(file.Name(), tempPrefix):
			discard(path)
		case errors.Is(err, errDamaged):
			log.Warn("dropped a damaged file", "folder", filepath.Base(dir))
			discard(path)
		case err != nil:
			return fmt.Errorf("read network state: %w", err)
		default:
			visit(path, value)
		}
	}
	return nil
}

// discard deletes a file that is harmless if it stays: the next start discards it again.
func discard(path string) { _ = os.Remove(path) }

// cause strips the path from a file error, for the log.
func cause(err error) error {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return pathErr.Err
	}
	if linkErr, ok := errors.AsType[*os.LinkError](err); ok { // from a rename
		return linkErr.Err
	}
	return err
}
