package archive

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// table is one of the file's buckets.
type table byte

const (
	headTable     table = iota // the salt, and the header
	scopeTable                 // summaries of scopes, by number
	shelfTable                 // summaries of shelves, by number
	recordTable                // records, by scope and seq
	historyTable               // seqs, by shelf and depth
	orderTable                 // the orders of erasures, by scope and seq
	blockTable                 // the members of digests, by scope and block
	sumTable                   // the descriptions of blocks, by scope and block
	refTable                   // the Refs that a start passes over
	recentTable                // the latest fingerprints, by their first byte
	printTable                 // the other fingerprints, by their first two
	presenceTable              // which of the other pages exist
	tables
)

// page names one value in the file.
type page struct {
	table table
	owner uint64
	index uint64
}

func (p page) compare(q page) int {
	return cmp.Or(cmp.Compare(p.table, q.table), cmp.Compare(p.owner, q.owner), cmp.Compare(p.index, q.index))
}

// keepsOrder reports whether a table's names stay plain. A fingerprint's page is random already, and neighbours are written together.
func (t table) keepsOrder() bool { return t == recentTable || t == printTable }

// file is a bbolt database of encrypted pages. Their names are encrypted too, so nothing relies on their order.
type file struct {
	db      database
	content cipher.AEAD
	names   cipher.Block
	prints  cipher.Block
	reads   atomic.Uint32
	// released is how much the process had mapped just after the last release.
	released atomic.Int64
	// readers lets scrub wait for those that began before it.
	readers sync.RWMutex
}

// openFile opens a file, or makes one. Without a passphrase the key is zero, and encryption is only a checksum.
func openFile(path string, key [32]byte, noSync bool) (_ *file, err error) {
	f := new(file)
	defer func() {
		if err != nil && f.db != nil {
			err = errors.Join(err, f.db.Close())
		}
	}()
	defer catch(&err, debug.SetPanicOnFault(true))
	f.db, err = openDatabase(path, noSync)
	if err != nil {
		return nil, err
	}
	var salt []byte
	err = f.db.View(func(tx transaction) error {
		// bbolt maps the file as it finds it. Pages beyond its end would be some other part of the process's memory.
		if info, err := os.Stat(path); err != nil {
			return err
		} else if info.Size() < tx.Size() {
			return fmt.Errorf("%w: it is cut short", ErrDamaged)
		}
		if b := tx.Bucket([]byte{byte(headTable)}); b != nil {
			salt = slices.Clone(b.Get([]byte("salt")))
		}
		return nil
	})
	isNew := salt == nil
	if err != nil {
		return nil, err
	} else if isNew {
		salt = []byte(rand.Text())
	}
	block := func(purpose string) cipher.Block {
		derived, _ := hkdf.Key(sha256.New, key[:], salt, "harborline archive "+purpose, 32) // The sizes are right.
		b, _ := aes.NewCipher(derived)
		return b
	}
	f.names, f.prints = block("names"), block("fingerprints")
	f.content, err = cipher.NewGCMWithRandomNonce(block("content"))
	if err == nil && isNew {
		err = f.db.Update(func(tx transaction) error { return f.start(tx, salt) })
	}
	return f, err
}

// start gives a new file its tables.
func (f *file) start(tx transaction, salt []byte) error {
	for t := range tables {
		if _, err := tx.CreateBucket([]byte{byte(t)}); err != nil {
			return err
		}
	}
	for i := range uint64(presencePages) {
		if err := f.put(tx, page{presenceTable, 0, i}, []byte{0}); err != nil {
			return err
		}
	}
	return tx.Bucket([]byte{byte(headTable)}).Put([]byte("salt"), salt)
}

// put removes a page that is empty.
func (f *file) put(tx transaction, p page, content []byte) error {
	name, bucket := f.name(p), tx.Bucket([]byte{byte(p.table)})
	if len(content) == 0 {
		return bucket.Delete(name)
	}
	return bucket.Put(name, f.content.Seal(nil, nil, content, name))
}

// catch turns a panic into an error. bbolt trusts its file, which it reads through memory, so that is how damage shows.
func catch(err *error, panicOnFault bool) {
	debug.SetPanicOnFault(panicOnFault)
	if r := recover(); r != nil {
		*err = fmt.Errorf("%w: %v", ErrDamaged, r)
	}
}

func (f *file) name(p page) []byte {
	name := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), p.owner<<8|uint64(p.table)), p.index)
	if !p.table.keepsOrder() {
		f.names.Encrypt(name, name)
	}
	return name
}

// get returns a page in the memory of a buffer, if that is large enough.
func (f *file) get(tx transaction, p page, buffer []byte) ([]byte, error) {
	name := f.name(p)
	sealed := tx.Bucket([]byte{byte(p.table)}).Get(name)
	if sealed == nil {
		return nil, confirmAbsent(p, func(in page) ([]byte, error) { return f.get(tx, in, buffer) })
	}
	content, err := f.content.Open(buffer[:0], nil, sealed, name)
	if f.touch(tx); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return content, nil
}

// buffers hold a page while it is looked at. A look-up would otherwise leave kilobytes of garbage.
var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// visit shows some pages as of one moment, each only until the call returns. One that is absent is empty.
func (f *file) visit(look func(content []byte), pages ...page) (err error) {
	f.readers.RLock()
	defer f.readers.RUnlock()
	defer catch(&err, debug.SetPanicOnFault(true))
	buffer, _ := buffers.Get().(*[bufferSize]byte)
	defer buffers.Put(buffer)
	return f.db.View(func(tx transaction) error {
		for _, p := range pages {
			content, err := f.get(tx, p, buffer[:])
			if err != nil {
				return err
			}
			look(content)
		}
		return nil
	})
}

// read returns a copy of a page.
func (f *file) read(p page) (content []byte, _ error) {
	err := f.visit(func(found []byte) { content = bytes.Clone(found) }, p)
	return content, err
}

// edit is a transaction. It encrypts each page once, at the end, and remembers the first error.
type edit struct {
	*file
	tx    transaction
	pages map[page][]byte
	err   error
}

func (e *edit) get(p page) []byte {
	if content, changed := e.pages[p]; changed || e.err != nil {
		return content
	}
	var content []byte
	content, e.err = e.file.get(e.tx, p, nil)
	return content
}

func (e *edit) put(p page, content []byte) { e.pages[p] = content }

// update makes all of a change durable, or none of it.
func (f *file) update(change func(*edit)) (err error) {
	defer catch(&err, debug.SetPanicOnFault(true))
	var resting sync.WaitGroup
	committed := make(chan struct{})
	defer resting.Wait()
	defer close(committed)
	err = f.db.Update(func(tx transaction) error {
		e := &edit{file: f, tx: tx, pages: map[page][]byte{}}
		change(e)
		if e.notePresence(); len(e.pages) > manyPages {
			defer resting.Go(func() { f.restUntil(committed) })
		}
		for _, p := range slices.SortedFunc(maps.Keys(e.pages), page.compare) {
			if e.err == nil {
				e.err = f.put(tx, p, e.pages[p])
			}
			delete(e.pages, p)
			f.touch(tx)
		}
		return e.err
	})
	f.rest()
	return err
}

// touch counts a visit to some part of the file, and keeps what is mapped of it small.
func (f *file) touch(tx transaction) {
	if f.reads.Add(1)%readsPerLook == 0 && mappedBytes()-f.released.Load() >= maxMappedBytes {
		f.release(tx)
	}
}

func (f *file) release(tx transaction) {
	unmap(tx)
	f.released.Store(mappedBytes())
}

// rest gives back all that is mapped.
func (f *file) rest() {
	_ = f.db.View(func(tx transaction) error { // It fails only once the file is closed.
		f.release(tx)
		return nil
	})
}

// restUntil rests again and again during a commit, which visits every page that it changes. The system maps the neighbours of each too.
func (f *file) restUntil(committed <-chan struct{}) {
	ticker := time.NewTicker(restEvery)
	defer ticker.Stop()
	for {
		select {
		case <-committed:
			return
		case <-ticker.C:
			f.rest()
		}
	}
}
