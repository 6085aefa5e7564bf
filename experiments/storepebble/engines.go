//go:build linux

package main

import (
	"encoding/binary"
	"log"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"harborline/internal/sync/store"
)

// engine is what a peer needs of a store.
type engine interface {
	append(meta, body []byte)
	sync()
	replay() (entries int)
	close()
}

func open(name, dir string) engine {
	switch name {
	case "log":
		s, err := store.Open(store.OS, dir)
		must(err)
		return logEngine{s}
	case "pebble", "pebble-separated":
		return openPebble(dir, name == "pebble-separated")
	}
	log.Fatalf("unknown engine %q", name)
	return nil
}

type logEngine struct{ *store.Store }

func (e logEngine) append(meta, body []byte) {
	_, err := e.Append(meta, body)
	must(err)
	must(e.Flush())
}

func (e logEngine) sync() {
	_, err := e.Sync()
	must(err)
}

func (e logEngine) replay() (entries int) {
	must(e.Replay(func(store.Ref, []byte) error {
		entries++
		return nil
	}))
	return entries
}

func (e logEngine) close() { must(e.Close()) }

// pebbleEngine keeps metas and bodies under separate prefixes, so that a replay
// reads no body, and under ascending keys, which is an LSM tree's best case.
type pebbleEngine struct {
	db   *pebble.DB
	last uint64
}

const (
	bodyPrefix = 'b'
	metaPrefix = 'm'
)

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func openPebble(dir string, separated bool) engine {
	opts := &pebble.Options{
		FormatMajorVersion:    pebble.FormatNewest,
		MemTableSize:          *memtable << 20,
		L0StopWritesThreshold: 1000,
		Logger:                quiet{pebble.DefaultLogger},
	}
	// Bodies are ciphertext, so compressing them only costs time.
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	if separated {
		opts.Experimental.EnableColumnarBlocks = func() bool { return true }
		opts.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{
				Enabled: true, MinimumSize: 1024, MaxBlobReferenceDepth: 100,
				RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.5,
			}
		}
	}
	db, err := pebble.Open(dir, opts)
	must(err)
	return &pebbleEngine{db: db}
}

func (e *pebbleEngine) append(meta, body []byte) {
	e.last++
	batch := e.db.NewBatch()
	must(batch.Set(binary.BigEndian.AppendUint64([]byte{metaPrefix}, e.last), meta, nil))
	must(batch.Set(binary.BigEndian.AppendUint64([]byte{bodyPrefix}, e.last), body, nil))
	must(batch.Commit(pebble.NoSync))
	must(batch.Close())
}

func (e *pebbleEngine) sync() { must(e.db.LogData(nil, pebble.Sync)) }

func (e *pebbleEngine) replay() (entries int) {
	iter, err := e.db.NewIter(&pebble.IterOptions{LowerBound: []byte{metaPrefix}})
	must(err)
	for iter.First(); iter.Valid(); iter.Next() {
		_, err := iter.ValueAndErr()
		must(err)
		entries++
	}
	must(iter.Close())
	return entries
}

func (e *pebbleEngine) close() { must(e.db.Close()) }
