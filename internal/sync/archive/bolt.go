//go:build !wasm

package archive

import (
	"bytes"
	"errors"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
)

// Available says that this system can have an archive.
const Available = true

type (
	database    = *bolt.DB
	transaction = *bolt.Tx
)

func openDatabase(path string, noSync bool) (database, error) {
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second, NoSync: noSync, NoGrowSync: noSync, FreelistType: bolt.FreelistMapType, NoStatistics: true})
	if err == nil {
		db.AllocSize = 1 << 20
	}
	return db, err
}

// scrub overwrites the free pages, in which bbolt leaves what was deleted. A commit must have followed
// the deletion, since the state before the latest one is what bbolt falls back on.
func (f *file) scrub() (err error) {
	defer catch(&err, debug.SetPanicOnFault(true))
	f.readers.Lock()
	f.readers.Unlock() //nolint:staticcheck // Later readers cannot reach a page that is free now.
	raw, err := os.OpenFile(f.db.Path(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, raw.Close()) }()
	tx, err := f.db.Begin(true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tx.Rollback()) }()
	size := f.db.Info().PageSize
	found, zeros := make([]byte, size), make([]byte, size)
	for id := 2; ; id++ {
		info, err := tx.Page(id)
		if info == nil || err != nil {
			if f.release(tx); err == nil && !f.db.NoSync {
				err = raw.Sync()
			}
			return err
		}
		if f.touch(tx); info.Type != "free" {
			id += info.OverflowCount
			continue
		}
		if _, err = raw.ReadAt(found, int64(id*size)); err == nil && !bytes.Equal(found, zeros) {
			_, err = raw.WriteAt(zeros, int64(id*size))
		}
		if err != nil {
			return err
		}
	}
}
