// Package archive is the part of a peer's index that is on disk: the old versions of documents, their parts, and the erasures that thinned them.
//
// It is a cache of what the store says, in one bbolt file. Each change is atomic, and speaks only of entries that are
// durable in the store. A start passes over those entries, and reads all others, so any state of the archive is a
// right one, and so is having none. format.go describes the file.
//
// Reads are safe for concurrent use. Load, Apply, Purge, Scrub, NoteAbsent and Abandon are for one goroutine.
package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"harborline/internal/authority"
	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
	"harborline/internal/sync/digest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// ErrDamaged reports a file that does not hold what was written.
var ErrDamaged = errors.New("the index of old versions is damaged")

// Record is what the archive knows of one item.
type Record struct {
	ID item.ID
	// Seq is its place in its scope. Whatever it needs has a lower one.
	Seq, Rank uint64
	// Place counts the records below it on its shelf.
	Shelf uint64
	Place int
	// Ref is its entry in the store, and Apart that of its blobs if they have their own.
	Ref, Apart store.Ref
	// Mark is another entry that the record stands for, which says that an erasure is in force.
	Mark store.Ref
	// Signer is a position in its scope's Signers.
	Signer        uint32
	RawSize, Size uint32
	// Depth places it in its shelf's history.
	Depth uint32
	Kind  item.Kind
	// State and Extra are the caller's.
	State uint8
	Extra []byte
	// Bare is set if its blobs are not here.
	Bare bool
	// Parents are a version's nearest ancestors that are left. Signed are those that it names, if they are others.
	Parents, Signed, Needs []item.ID
	// Blobs and Names are given with a new record, so that Find can lead to it. They are not read back.
	Blobs []item.BlobID
	Names []item.ID
	// Order is given with a new erasure, and Find leads to it from each target. The method Order reads it back.
	Order  *item.Order
	prints []fingerprint
	below  below
}

// Member returns the item as its scope's digest has it.
func (r *Record) Member() digest.Member { return digest.Member{Rank: r.Rank, ID: r.ID} }

// Scope sums up the records of one scope.
type Scope struct {
	Number uint64
	Space  authority.SpaceID
	ID     authority.ScopeID
	// Signers are the caller's, and only grow.
	Signers [][]byte
	// No record is outside these seqs, or has a higher rank.
	FirstSeq, LastSeq, LastRank uint64

	// lost is set once its records are only there to be purged.
	lost bool
	// swept counts the pages of fingerprints that this process has rid of those records.
	swept uint64
	// sumPages are the pages that describe its digest's blocks.
	sumPages []uint64
}

// Block describes one of a digest's. None of its members has a seq outside the two.
type Block struct {
	digest.Block
	FirstSeq, LastSeq uint64
}

// Archive is one store's. Its file is made when there is first something to put in it.
type Archive struct {
	// NoSync leaves out fsyncs, for a simulation.
	NoSync bool

	dir   string
	state atrest.State
	key   [32]byte
	file  atomic.Pointer[file]

	readsAtTick, readsAtRest uint32

	log       *store.Store
	head      header
	absent    refSet
	abandoned bool
	// lost are the scopes that have yet to be purged.
	lost []Scope
}

// New returns the archive in a store's directory. The key is nil unless the home has a passphrase.
func New(dir string, key *atrest.Key) *Archive {
	a := &Archive{dir: dir, state: atrest.Plain, absent: refSet{}}
	if key != nil {
		a.state, a.key = atrest.Sealed, key.Derive("archive")
	}
	return a
}

func path(dir string, state atrest.State) string {
	if state == atrest.Sealed {
		return filepath.Join(dir, "archive-sealed.db")
	}
	return filepath.Join(dir, "archive.db")
}

// Convert follows the adding or removing of a passphrase. It deletes an archive that is in the other state.
func Convert(dir string, to atrest.State) error { return remove(path(dir, !to)) }

func remove(path string) error {
	if err := os.Remove(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return osfile.SyncDir(filepath.Dir(path))
}

// Contents is what a start needs.
type Contents struct {
	Scopes  []Scope
	Shelves []Shelf
	// Blocks are those of each scope's digest, by its number.
	Blocks map[uint64][]Block
	// Skip covers the store's entries that the records stand for.
	Skip store.Skip
	// LastScope and LastShelf are the highest numbers that have been used.
	LastScope, LastShelf uint64
	// Discarded is why a file was deleted, if one was.
	Discarded error
}

var errOutOfStep = errors.New("it was made for another store, key or version")

// Load opens the archive for a store. It deletes a file that is damaged, or that the store does not bear out.
func (a *Archive) Load(log *store.Store) (found Contents, err error) {
	err = a.Close()
	a.file.Store(nil)
	a.log, a.head, a.lost, a.absent = log, header{incarnation: log.Incarnation()}, nil, refSet{}
	if err := errors.Join(err, Convert(a.dir, a.state)); err != nil {
		return found, err
	}
	if _, err := os.Stat(path(a.dir, a.state)); errors.Is(err, fs.ErrNotExist) {
		return found, nil
	}
	f, err := openFile(path(a.dir, a.state), a.key, a.NoSync)
	if err == nil {
		if found, err = a.load(f, log.Last()); err == nil {
			a.file.Store(f)
			return found, nil
		}
		err = errors.Join(err, f.db.Close())
	}
	a.head, a.lost = header{incarnation: log.Incarnation()}, nil
	return Contents{Discarded: err}, remove(path(a.dir, a.state))
}

func (a *Archive) load(f *file, last store.Ref) (found Contents, err error) {
	defer f.rest()
	read := func(p page) []byte {
		var content []byte
		if err == nil {
			content, err = f.read(p)
		}
		return content
	}
	eachRow := func(p page, visit func(number uint64, row []byte)) {
		for at, row := range decodeRows(read(p)) {
			if row != nil {
				visit(p.index*rowsPerPage+uint64(at), row)
			}
		}
	}
	head, ok := decodeHeader(read(page{}))
	if !ok || head.incarnation != a.head.incarnation || head.last > last {
		return found, errors.Join(errOutOfStep, err)
	}
	a.head = head
	skip := refSet{}
	found = Contents{Blocks: map[uint64][]Block{}, Skip: skip.covers, LastScope: head.scopes, LastShelf: head.shelves}
	for number := range uint64(head.last)/refsPerPage + 1 {
		skip[number] = read(page{refTable, 0, number})
	}
	for number := uint64(1); number <= head.scopes; number++ {
		row := read(page{scopeTable, 0, number})
		if row == nil {
			continue
		}
		s := decodeScope(number, row)
		if s.lost {
			a.lost = append(a.lost, s)
			continue
		}
		found.Scopes, found.Blocks[number] = append(found.Scopes, s), []Block{}
		for _, index := range s.sumPages {
			eachRow(page{sumTable, number, index}, func(block uint64, row []byte) {
				found.Blocks[number] = append(found.Blocks[number], decodeBlock(block, row))
			})
		}
	}
	for index := range head.shelves/rowsPerPage + 1 {
		eachRow(page{shelfTable, 0, index}, func(number uint64, row []byte) {
			if s := decodeShelf(number, row); found.Blocks[s.Scope] != nil {
				found.Shelves = append(found.Shelves, s)
			}
		})
	}
	return found, err
}

// Discard deletes a file that has turned out to be damaged. It is safe for concurrent use.
func (a *Archive) Discard() error { return remove(path(a.dir, a.state)) }

// MayGrow reports whether records should be added. The last of the disk is for the store, and for removing records.
func (a *Archive) MayGrow() bool {
	free, known := osfile.Free(a.dir)
	return !a.abandoned && (!known || free >= minFreeBytes)
}

// Abandon deletes the file, so that the next start reads the whole store, and the store may now change without it.
// It can still be read. Apply does nothing from now on, and Purge only lists.
func (a *Archive) Abandon() error {
	err := a.Discard()
	a.abandoned = err == nil
	return err
}

// Abandoned reports whether Abandon has succeeded.
func (a *Archive) Abandoned() bool { return a.abandoned }

// Tick gives back the memory that reads have used, if there has been none since the last call. It is for one goroutine.
func (a *Archive) Tick() {
	f := a.file.Load()
	if f == nil {
		return
	}
	reads := f.reads.Load()
	if reads == a.readsAtTick && reads != a.readsAtRest {
		a.readsAtRest = reads
		f.rest()
	}
	a.readsAtTick = reads
}

// Reads counts the reads of the present file. It wraps around.
func (a *Archive) Reads() uint32 {
	if f := a.file.Load(); f != nil {
		return f.reads.Load()
	}
	return 0
}

// Close releases the file.
func (a *Archive) Close() error {
	if f := a.file.Load(); f != nil {
		return f.db.Close()
	}
	return nil
}
