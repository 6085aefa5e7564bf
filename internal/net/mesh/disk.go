package mesh

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strings"
	"sync/atomic"

	"harborline/internal/base/atrest"
	"harborline/internal/base/codec"
	"harborline/internal/base/osfile"
)

// A state file is a CRC-32 and then one CBOR value.

var errDamaged = errors.New("damaged file")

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
func (m *Mesh) writeState(path string, value any, d osfile.Durability) error {
	body := codec.Marshal(value)
	raw := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
	return m.config.Files.WriteFile(path, raw, d)
}

func readState[T any](m *Mesh, path string) (value T, err error) {
	raw, err := m.config.Files.ReadFile(path)
	if errors.Is(err, atrest.ErrNotSealed) {
		return value, errDamaged
	} else if err != nil {
		return value, err
	}
	var decoded T
	if len(raw) < 4 || binary.BigEndian.Uint32(raw) != crc32.ChecksumIEEE(raw[4:]) || codec.Unmarshal(raw[4:], &decoded) != nil {
		return value, errDamaged
	}
	return decoded, nil
}

// readCache returns the zero value for a file that is missing or unreadable.
func readCache[T any](m *Mesh, path string) T {
	value, err := readState[T](m, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("network state is unreadable and will be fetched again", "file", filepath.Base(path), "error", osfile.Cause(err))
	}
	return value
}

// readAll visits the state files in dir, hands over those that are damaged, and deletes those that are half written.
func readAll[T any](m *Mesh, dir string, damaged func(path string), visit func(path string, value T)) error {
	names, err := m.config.Files.List(dir)
	if err != nil {
		return fmt.Errorf("read network state: %w", err)
	}
	for _, name := range names {
		path := filepath.Join(dir, name)
		value, err := readState[T](m, path)
		switch {
		case errors.Is(err, errDamaged) && strings.HasPrefix(name, "."):
			m.discard(path)
		case errors.Is(err, errDamaged):
			m.log.Warn("found a damaged file", "folder", filepath.Base(dir))
			damaged(path)
		case err != nil:
			return fmt.Errorf("read network state: %w", err)
		default:
			visit(path, value)
		}
	}
	return nil
}

// discard deletes a file that is harmless if it stays: the next start discards it again.
func (m *Mesh) discard(path string) { _ = m.config.Files.Remove(path) }
