package foldersync

import (
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/google/btree"

	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// slot is a record's place in the index.
type slot struct {
	kind kind
	key  key
}

// index is a folder's records. Changes take effect in memory at once, and reach
// the log on commit. It lives outside the peer's store, which may be wiped.
//
// Only the folder's goroutine changes it, so that one reads without the lock.
type index struct {
	naming naming
	log    *store.Store

	mu      sync.RWMutex
	records [kinds]map[key]*record

	byResource map[item.ResourceID]*record
	// byLength has the records of earlier lengths, and needs the lock.
	byLength map[int64]set[*record]
	// byOutline has the records of outlines, and needs the lock.
	byOutline *btree.BTreeG[posting]
	// asked are the tracked records that have a question.
	asked   set[*record]
	dirs    tally
	unsaved int
	// generation is the marker's, and ahead is set if some record has the next one.
	generation uint64
	ahead      bool
	// behind is set if the log was missing, old or damaged when it was opened.
	behind bool
	// refs locates each committed record, and garbage is the rest of the log.
	refs    map[slot]store.Ref
	garbage []store.Ref
	// pending has the last record, or void, of each slot that has changed.
	pending map[slot]*record
}

func openIndex(fsys store.FS, dir string, n naming, expected bool) (*index, error) {
	log, err := store.OpenSole(fsys, dir, expected)
	if err != nil {
		return nil, err
	}
	x := &index{
		naming: n, log: log, byResource: map[item.ResourceID]*record{}, dirs: tally{}, byOutline: btree.NewG(32, posting.less),
		refs: map[slot]store.Ref{}, pending: map[slot]*record{}, byLength: map[int64]set[*record]{}, asked: set[*record]{},
	}
	for k := range x.records {
		x.records[k] = map[key]*record{}
	}
	err = log.Replay(func(ref store.Ref, meta []byte) error {
		r, err := decodeRecord(meta)
		if err != nil {
			return err
		}
		// A crash may have come between a file's new name and the void of its old one.
		if old := x.byResource[r.Resource]; old != nil && r.Kind == tracked && !r.Void && x.slot(old) != x.slot(r) {
			x.forget(old)
		}
		x.apply(r)
		x.logged(r, ref)
		delete(x.pending, x.slot(r))
		x.generation = max(x.generation, r.Generation)
		return nil
	})
	if err != nil {
		_ = log.Close()
		return nil, err
	}
	if found := log.Recovery(); found.Created || found.Restored || found.Lost > 0 {
		x.behind = true
		x.doubtAll()
	}
	return x, nil
}

func (x *index) slot(r *record) slot {
	switch r.Kind {
	case departed:
		return slot{departed, key(r.Sum[:])}
	case earlier, leaving, arrived, outlined, vanished, successor:
		return slot{r.Kind, key(r.Resource[:])}
	default:
		return slot{r.Kind, x.naming.key(r.Name)}
	}
}

func (x *index) at(k key) *record { return x.records[tracked][k] }

// lookup returns a document's record of a kind that has no name, or nil. Any goroutine may call it.
func (x *index) lookup(k kind, resource item.ResourceID) *record {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.records[k][key(resource[:])]
}

func (x *index) apply(r *record) {
	at := x.slot(r)
	x.mu.Lock()
	defer x.mu.Unlock()
	if old := x.records[at.kind][at.key]; old != nil {
		delete(x.records[at.kind], at.key)
		if x.count(old, at.key, -1); x.byResource[old.Resource] == old {
			delete(x.byResource, old.Resource)
		}
	}
	if !r.Void {
		x.records[at.kind][at.key] = r
		if x.count(r, at.key, 1); r.Kind == tracked {
			x.byResource[r.Resource] = r
		}
	}
}

func (x *index) count(r *record, k key, delta int) {
	if r.Kind == tracked {
		x.dirs.count(k, delta, nil)
	}
	if r.unsaved() {
		x.unsaved += delta
	}
	if r.Kind == earlier {
		x.listLengths(r, delta > 0)
	}
	if r.Kind == outlined {
		x.listOutlines(r, delta > 0)
	}
	if delete(x.asked, r); delta > 0 && r.Kind == tracked && (r.Asked != "" || r.Dropped != item.ID{}) {
		x.asked.add(r)
	}
}

// put adds a record. A document has one file, so its record under another name goes.
// A tracked or departed record with no generation gets the next.
func (x *index) put(r record) {
	if r.Generation == 0 && r.Kind != held {
		r.Generation, x.ahead = x.generation+1, true
	}
	old := x.byResource[r.Resource]
	if was := x.at(x.slot(&r).key); r.Kind == tracked && was != nil && (was.Sum != r.Sum || was != old) {
		x.keepLength(was, vault.Scope{})
	}
	x.apply(&r)
	x.pending[x.slot(&r)] = &r
	if old != nil && r.Kind == tracked && x.slot(old) != x.slot(&r) {
		x.forget(old) // last, so that another folder always finds one of the two
	}
}

func (x *index) forget(r *record) {
	if now := x.byResource[r.Resource]; now == nil || x.slot(now) == x.slot(r) || now.Sum != r.Sum { // It has not just been renamed.
		x.keepLength(r, vault.Scope{})
	}
	void := &record{Kind: r.Kind, Name: r.Name, Resource: r.Resource, Sum: r.Sum, Void: true}
	x.apply(void)
	x.pending[x.slot(r)] = void
}

// remember keeps enough of a file to recognise it again.
func (x *index) remember(r *record) {
	if r.Hold.mayBeErased() {
		return // No hash of that is kept.
	}
	gone := record{Kind: departed, Name: path.Base(r.Name), Resource: r.Resource, Sum: r.Sum, Head: r.Head, Stamp: r.Stamp, File: r.File, From: r.From}
	if r.Hold != nil && r.Hold.Back != nil {
		gone.Hold = &hold{Back: r.Hold.Back}
	}
	x.put(gone)
}

// depart forgets a file that has gone, but for what remember keeps.
func (x *index) depart(r *record) {
	x.remember(r)
	x.forget(r) // last, as in put
}

func (x *index) doubt(r *record) {
	if !r.Doubted {
		doubted := *r
		doubted.Doubted = true
		x.put(doubted)
	}
}

func (x *index) doubtAll() {
	for _, r := range x.all(tracked) {
		doubted := *r
		doubted.Doubted, doubted.Outdated = true, true
		x.put(doubted)
	}
	for _, r := range x.all(leaving) {
		x.forget(r)
	}
}

func (x *index) all(k kind) []*record { return slices.Collect(maps.Values(x.records[k])) }

func (x *index) dirty() bool { return len(x.pending) > 0 }

func (x *index) logged(r *record, ref store.Ref) {
	at := x.slot(r)
	if old, ok := x.refs[at]; ok {
		x.garbage = append(x.garbage, old)
	}
	if x.refs[at] = ref; r.Void {
		delete(x.refs, at)
		x.garbage = append(x.garbage, ref)
	}
}

// commit makes the changes durable. A crash keeps a prefix of them, so voids go
// first: a record too few is made up for by comparing content. Those of renamed,
// added and leaving files go last, so that no document loses its file. Earlier lengths go before the records that they replace.
func (x *index) commit() error {
	if _, err := x.log.Sync(); err != nil { // which also clears an earlier failure
		return err
	}
	var contents, voids, puts, renamed []*record
	for _, r := range x.pending {
		switch {
		case r.Kind == earlier:
			contents = append(contents, r)
		case !r.Void:
			puts = append(puts, r)
		case (r.Kind == tracked || r.Kind == adding) && (x.byResource[r.Resource] != nil || x.leaving(r.Resource) != nil):
			renamed = append(renamed, r)
		default:
			voids = append(voids, r)
		}
	}
	for _, records := range [][]*record{contents, voids, puts, renamed} {
		for _, r := range records {
			ref, err := x.log.Append(codec.Marshal(r))
			if err != nil {
				return err
			}
			x.logged(r, ref)
		}
	}
	if _, err := x.log.Sync(); err != nil {
		return err
	}
	x.pending = map[slot]*record{}
	if len(x.garbage) > minGarbage+len(x.refs) {
		return x.compact()
	}
	return nil
}

// compact erases from the disk all that the index no longer says.
func (x *index) compact() error {
	if len(x.garbage) == 0 {
		return nil
	}
	err := x.log.Erase(x.garbage)
	if err == nil {
		x.garbage = nil
	}
	return err
}
