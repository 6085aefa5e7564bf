package handouts

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"math"
	"slices"
	"sync"

	"github.com/google/btree"

	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Record is the handouts of one identity. It is safe for concurrent use.
type Record struct {
	disk   store.FS
	dir    string
	failed func(error)
	seed   maphash.Seed
	// backlog has its own lock, which is taken first.
	backlog *backlog

	mu sync.Mutex
	// log is nil until something has left.
	log   *store.Store
	index *btree.BTreeG[key]
	// scopes are those that keys name by their place.
	scopes []vault.Scope
	places map[vault.Scope]uint32
	// waiting are those that the disk has not taken yet. Their keys have no ref.
	waiting map[key]Handout
	// unerased have been forgotten, and may still be on the disk.
	unerased []store.Ref
	closed   bool
	// anyKept is set once it has had a version that the user keeps as a file.
	anyKept bool
}

// key is what memory has of a handout: hashes of its head, its resource and its whole origin.
type key struct {
	head, origin    uint64
	scope, resource uint32
	ref             store.Ref
}

func (a key) less(b key) bool {
	return cmp.Or(cmp.Compare(a.head, b.head), cmp.Compare(a.scope, b.scope), cmp.Compare(a.origin, b.origin)) < 0
}

// Open opens the record in a directory, which is made only when it is needed. failed hears the result of each [Record.Note].
// If it is expected, one that is missing or was put back has a loss.
func Open(disk store.FS, dir string, expected bool, failed func(error)) (*Record, error) {
	r := &Record{
		disk: disk, dir: dir, failed: failed, seed: maphash.MakeSeed(),
		index: btree.NewG(32, key.less), places: map[vault.Scope]uint32{}, waiting: map[key]Handout{},
		backlog: &backlog{disk: disk, dir: dir, behind: map[*Record]bool{}},
	}
	names, err := disk.List(dir)
	if at := slices.Index(names, backlogName); at >= 0 {
		names = slices.Delete(names, at, at+1)
		r.backlog.inherit()
	}
	if expected || err == nil && store.WasOpened(names) {
		err = r.openLog(expected)
	} else if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening the record of downloads in %s: %w", dir, err), r.Close())
	}
	return r, nil
}

// Make puts the record on the disk though it may be empty, so that a copy of it can be told from it.
func (r *Record) Make() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.log != nil {
		return nil
	}
	return r.openLog(false)
}

func (r *Record) openLog(expected bool) (err error) {
	if r.log, err = store.OpenSole(r.disk, r.dir, expected); err != nil {
		return err
	}
	r.log.LimitReserve(reserve)
	err = r.log.Replay(func(ref store.Ref, _ []byte) error {
		out, err := r.read(key{ref: ref})
		if errors.Is(err, store.ErrCorrupt) {
			r.unerased = append(r.unerased, ref) // No erasure could find its head any more.
			return nil
		} else if err == nil {
			r.index.ReplaceOrInsert(r.keyOf(out, ref))
		}
		return err
	})
	if err == nil && len(r.unerased) > 0 {
		return r.log.NoteLoss()
	}
	return err
}

// HasLoss reports whether the disk has lost some handouts, so that any file may be one.
func (r *Record) HasLoss() bool {
	if r.backlog.hasLoss() {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.log != nil && r.log.HasLoss()
}

// NoteLoss durably sets [Record.HasLoss], for handouts that another record had.
func (r *Record) NoteLoss() error { return r.backlog.enter(nil) }

// AcceptLoss goes on without those.
func (r *Record) AcceptLoss() error {
	if err := r.backlog.acceptLoss(); err != nil || !r.HasLoss() {
		return err
	} else if err := r.drop(nil); err != nil { // or the next start would find them again
		return err
	}
	return r.log.AcceptLoss()
}

func (r *Record) keyOf(out Handout, ref store.Ref) key {
	r.anyKept = r.anyKept || out.isOfDocument()
	place, known := r.places[out.Scope]
	if !known {
		place = uint32(len(r.scopes))
		r.places[out.Scope], r.scopes = place, append(r.scopes, out.Scope)
	}
	return key{maphash.Comparable(r.seed, out.Head), maphash.Comparable(r.seed, out.Origin), place, r.hashOf(out.Resource), ref}
}

func (r *Record) hashOf(resource item.ResourceID) uint32 {
	return uint32(maphash.Comparable(r.seed, resource))
}

func (r *Record) read(k key) (out Handout, _ error) {
	if k.ref == 0 {
		return r.waiting[k], nil
	}
	body, err := r.log.Read(k.ref)
	if err == nil {
		_, err = binary.Decode(body, binary.LittleEndian, &out)
	}
	return out, err
}

// Add durably records those that are new. If that fails they are still found, and the next call tries them again.
func (r *Record) Add(list ...Handout) error {
	r.mu.Lock()
	var due store.Ref
	for _, out := range list {
		k := r.keyOf(out, 0)
		if had, known := r.index.Get(k); known {
			due = max(due, had.ref)
		} else {
			r.index.ReplaceOrInsert(k)
			r.waiting[k] = out
		}
	}
	last, err := r.appendWaiting()
	log := r.log
	r.mu.Unlock()
	if err == nil && log != nil && log.Durable() < max(due, last) {
		_, err = log.Commit()
	}
	return cmp.Or(err, r.backlog.leave(r))
}

func (r *Record) appendWaiting() (last store.Ref, err error) {
	for k, out := range r.waiting {
		if r.closed {
			return last, store.ErrClosed
		} else if r.log == nil {
			if err := r.openLog(false); err != nil {
				return last, err
			}
		}
		body, _ := binary.Append(nil, binary.LittleEndian, out) // every field has a fixed size
		if last, err = r.log.Append(nil, body); errors.Is(err, store.ErrFull) {
			if _, err = r.log.Commit(); err == nil { // There is room again.
				last, err = r.log.Append(nil, body)
			}
		}
		if err != nil {
			return last, err
		}
		delete(r.waiting, k)
		r.index.ReplaceOrInsert(r.keyOf(out, last))
	}
	return last, nil
}

// Len returns how many there are.
func (r *Record) Len() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.index.Len()
}

// Find returns where the files with a head came from. One that cannot be read counts as from anywhere in its scope.
func (r *Record) Find(head Head) (from []Origin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	next := key{head: maphash.Comparable(r.seed, head)}
	for more := true; more; {
		alike := 0
		more = false
		r.index.AscendRange(next, key{head: next.head, scope: math.MaxUint32}, func(k key) bool {
			if k.scope != next.scope {
				next.scope, alike = k.scope, 0
			}
			alike++
			if out, err := r.read(k); err != nil || alike > maxAlike {
				from = append(from, Origin{Doc: vault.Doc{Scope: r.scopes[k.scope]}, Inexact: true})
				next.scope, more = k.scope+1, true
			} else if out.Head == head {
				from = append(from, out.Origin)
			}
			return !more
		})
	}
	return from
}

// Fate is what has become of a scope.
type Fate struct {
	// Gone is set if it was deleted, or this device has lost it.
	Gone bool
	// Touched are its documents that have had an erasure.
	Touched map[item.ResourceID]bool
}

// Forget destroys the record of what is erased or out of an erasure's reach, since a head would confirm a guess at it.
// erased is asked about handouts from touched documents. Forget also stores any that the disk had refused.
func (r *Record) Forget(fateOf func(vault.Scope) Fate, erased func(Origin) bool) error {
	r.mu.Lock()
	scopes, index := r.scopes, r.index.Clone()
	r.mu.Unlock()
	gone, touched := make([]bool, len(scopes)), map[uint32]bool{}
	for i, scope := range scopes {
		fate := fateOf(scope)
		gone[i] = fate.Gone
		for resource := range fate.Touched {
			touched[r.hashOf(resource)] = true
		}
	}
	var doomed []key
	var failed error
	if len(touched) > 0 || slices.Contains(gone, true) {
		index.Ascend(func(k key) bool {
			if !gone[k.scope] && !touched[k.resource] {
				return true
			}
			r.mu.Lock()
			out, err := r.read(k)
			r.mu.Unlock()
			if failed = cmp.Or(failed, err); err == nil && out != (Handout{}) && !out.Unsent && (gone[k.scope] || !out.isOfDocument() && erased(out.Origin)) {
				doomed = append(doomed, k)
			}
			return true
		})
	}
	return errors.Join(failed, r.drop(doomed), r.Add())
}

func (r *Record) drop(keys []key) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, k := range keys {
		if k, _ = r.index.Delete(k); k.ref != 0 {
			r.unerased = append(r.unerased, k.ref)
		}
		delete(r.waiting, k)
	}
	if r.log == nil {
		return nil
	} else if len(r.unerased) > 0 {
		if err := r.log.Erase(r.unerased); err != nil {
			return err
		}
	}
	r.unerased = nil
	_, err := r.log.Sync()
	return err
}

// Close ends the record's use of the disk.
func (r *Record) Close() error {
	r.failed(r.Add()) // There may be room by now.
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed = true; r.log == nil {
		return nil
	}
	return r.log.Close()
}
