//go:build linux

// Command archivepebble measures three ways to keep the index of old versions: the product's pages in bbolt, one key
// for each fact in bbolt, and one key for each fact in Pebble. Run it once for each, so that memory is counted apart.
package main

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	bolt "go.etcd.io/bbolt"

	"harborline/internal/sync/archive"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

var (
	name     = flag.String("engine", "pages", "pages, bbolt or pebble")
	root     = flag.String("dir", os.TempDir(), "where to write")
	versions = flag.Uint64("versions", 1_000_000, "how many are indexed")
)

const (
	batch     = 8192
	documents = 1000
	lookUps   = 20_000
)

// What a hash is of.
const (
	ofItem byte = iota
	ofBlob
	ofNothing
)

type engine interface {
	// add makes some records durable.
	add([]archive.Record) error
	// has reads the record of an item, if there is one.
	has(item.ID) bool
	Close() error
}

func main() {
	flag.Parse()
	open := map[string]func(string) engine{"pages": openPages, "bbolt": openBolt, "pebble": openPebble}[*name]
	if open == nil {
		log.Fatalf("unknown engine %q", *name)
	}
	dir := must(os.MkdirTemp(*root, "archivepebble"))
	e := open(dir)

	start := time.Now()
	for first := uint64(1); first <= *versions; first += batch {
		var list []archive.Record
		for seq := first; seq < min(first+batch, *versions+1); seq++ {
			list = append(list, record(seq))
		}
		must(0, e.add(list))
	}
	fmt.Printf("%s: %v a version", *name, time.Since(start)/time.Duration(*versions))
	for _, of := range []byte{ofItem, ofNothing} {
		start = time.Now()
		for range lookUps {
			if e.has(hash(1+rand.Uint64N(*versions), of)) != (of == ofItem) {
				log.Fatal("a wrong answer")
			}
		}
		fmt.Printf(", %v a look-up (held: %v)", time.Since(start)/lookUps, of == ofItem)
	}
	must(0, e.Close())
	var size int64
	must(0, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error { size += info.Size(); return err }))
	fmt.Printf(", %d MB on disk, bytes written %s, peak memory %s\n", size/1e6, field("io", "wchar"), field("status", "VmHWM"))
	must(0, os.RemoveAll(dir))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func field(file, key string) string {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("/proc/self/"+file))), key+":")
	line, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(line)
}

func hash(seq uint64, of byte) [32]byte { return sha256.Sum256(binary.AppendUvarint([]byte{of}, seq)) }

func record(seq uint64) archive.Record {
	return archive.Record{ID: hash(seq, ofItem), Seq: seq, Rank: seq, Shelf: 1 + seq%documents, Ref: store.Ref(seq), RawSize: 500, Size: 600,
		Depth: uint32(seq / documents), Kind: item.Version, Parents: []item.ID{hash(seq-documents, ofItem)}, Blobs: []item.BlobID{hash(seq, ofBlob)}}
}

type pages struct{ *archive.Archive }

func openPages(dir string) engine {
	p := pages{archive.New(dir, nil)}
	must(p.Load(must(store.Open(crashfs.New(1), "store"))))
	return p
}

func (p pages) add(list []archive.Record) error {
	return p.Apply([]*archive.Change{{Scope: archive.Scope{Number: 1}, Add: list}})
}

func (p pages) has(id item.ID) bool {
	places := must(p.Find(id))
	return len(places) > 0 && must(p.Records(1, []uint64{places[0].Seq}))[0].ID == id
}

// facts gives each record five keys: by seq, by ID, by blob, by document and depth, and by rank. Nothing is encrypted.
func facts(list []archive.Record, put func(key, value []byte) error) (err error) {
	number := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
	for _, r := range list {
		seq := number(r.Seq)
		err = errors.Join(err,
			put(slices.Concat([]byte("s"), seq), slices.Concat(r.ID[:], r.Parents[0][:], r.Blobs[0][:8], number(r.Shelf), number(r.Rank), number(uint64(r.Ref)))),
			put(slices.Concat([]byte("h"), r.ID[:8]), seq),
			put(slices.Concat([]byte("h"), r.Blobs[0][:8]), seq),
			put(slices.Concat([]byte("d"), number(r.Shelf), number(uint64(r.Depth)), seq), nil),
			put(slices.Concat([]byte("r"), number(r.Rank), r.ID[:]), nil))
	}
	return err
}

func hasFact(id item.ID, get func(key []byte) []byte) bool {
	seq := get(slices.Concat([]byte("h"), id[:8]))
	return seq != nil && item.ID(get(slices.Concat([]byte("s"), seq))) == id
}

type boltKeys struct{ *bolt.DB }

func openBolt(dir string) engine {
	return boltKeys{must(bolt.Open(filepath.Join(dir, "db"), 0o600, &bolt.Options{FreelistType: bolt.FreelistMapType}))}
}

func (b boltKeys) add(list []archive.Record) error {
	return b.Update(func(tx *bolt.Tx) error { return facts(list, must(tx.CreateBucketIfNotExists([]byte("b"))).Put) })
}

func (b boltKeys) has(id item.ID) bool {
	tx := must(b.Begin(false))
	defer func() { must(0, tx.Rollback()) }()
	return hasFact(id, tx.Bucket([]byte("b")).Get)
}

type pebbleKeys struct{ *pebble.DB }

func openPebble(dir string) engine {
	options := &pebble.Options{DisableWAL: true, Logger: quiet{pebble.DefaultLogger}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return pebbleKeys{must(pebble.Open(dir, options))}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func (p pebbleKeys) add(list []archive.Record) error {
	b := p.NewBatch()
	return errors.Join(facts(list, func(key, value []byte) error { return b.Set(key, value, nil) }), b.Commit(pebble.NoSync), p.Flush())
}

func (p pebbleKeys) has(id item.ID) bool {
	return hasFact(id, func(key []byte) []byte {
		value, closer, err := p.Get(key)
		if err != nil {
			return nil
		}
		defer closer.Close()
		return slices.Clone(value)
	})
}
