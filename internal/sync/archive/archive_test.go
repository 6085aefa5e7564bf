package archive

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"

	"harborline/internal/base/atrest"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
	"harborline/tools/slow"
)

// rig is an archive of one scope, with a model of its records.
type rig struct {
	*Archive
	t       *testing.T
	disk    *crashfs.Mem
	log     *store.Store
	homeKey *atrest.Key
	found   Contents
	records map[uint64]Record
	heads   map[uint64]Record
	seq     uint64
}

func newRig(t *testing.T, key *atrest.Key) *rig {
	r := &rig{Archive: New(t.TempDir(), key), t: t, homeKey: key, records: map[uint64]Record{}, heads: map[uint64]Record{}}
	r.newStore()
	r.reopen()
	t.Cleanup(func() { r.must(r.Close()) })
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) newStore() { r.openStore(crashfs.New(1)) }

func (r *rig) openStore(disk *crashfs.Mem) {
	log, err := store.Open(disk, "store")
	r.must(err)
	r.disk, r.log = disk, log
}

// storeEntry makes one durable that no record stands for.
func (r *rig) storeEntry() store.Ref {
	_, err := r.log.Append(nil)
	r.must(err)
	ref, err := r.log.Commit()
	r.must(err)
	return ref
}

func (r *rig) reopen() {
	r.t.Helper()
	r.must(r.Close())
	r.Archive = New(r.dir, r.homeKey)
	r.NoSync = true
	var err error
	r.found, err = r.Load(r.log)
	r.must(err)
}

func hashOf(what string, n uint64) [32]byte { return sha256.Sum256(fmt.Append(nil, what, n)) }

// add gives some documents so many versions each, in turns.
func (r *rig) add(versions int, docs ...uint64) {
	c := &Change{Scope: Scope{Number: 1}}
	for range versions {
		for _, doc := range docs {
			r.seq++
			ref, err := r.log.Append(nil)
			r.must(err)
			rec := Record{ID: hashOf("item", r.seq), Seq: r.seq, Rank: r.seq, Shelf: doc, Ref: ref, RawSize: 300, Size: 400, Kind: item.Version,
				Blobs: []item.BlobID{hashOf("blob", r.seq)}}
			if head, found := r.heads[doc]; found {
				rec.Parents, rec.Depth = []item.ID{head.ID}, head.Depth+1
			}
			c.Add, r.records[r.seq], r.heads[doc] = append(c.Add, rec), rec, rec
		}
	}
	r.must(r.Apply([]*Change{c}))
}

func (r *rig) drop(doc uint64) {
	r.must(r.Apply([]*Change{{Scope: Scope{Number: 1}, Cuts: []Cut{{Shelf: doc}}}}))
	maps.DeleteFunc(r.records, func(_ uint64, rec Record) bool { return rec.Shelf == doc })
	delete(r.heads, doc)
}

// verify compares every way of finding a record with the model.
func (r *rig) verify() error {
	all, err := r.Range(1, 1, int(r.seq))
	if err != nil {
		return err
	}
	got, members := map[uint64]Record{}, 0
	for _, rec := range all {
		got[rec.Seq] = rec
	}
	for seq := uint64(1); seq <= r.seq; seq++ {
		want, held := r.records[seq]
		if rec := got[seq]; rec.ID != want.ID || rec.Ref != want.Ref || rec.Bare != want.Bare || !slices.Equal(rec.Parents, want.Parents) {
			return fmt.Errorf("record %d is %+v", seq, rec)
		}
		for _, what := range []string{"item", "blob"} {
			if places, err := r.Find(hashOf(what, seq)); err != nil {
				return err
			} else if held != slices.Equal(places, []Posting{{1, seq}}) {
				return fmt.Errorf("%s %d is at %v", what, seq, places)
			}
		}
	}
	for doc, head := range r.heads {
		if lines, err := r.History(doc, head.Depth, math.MaxInt); err != nil {
			return err
		} else if len(lines) != int(head.Depth)+1 || lines[0].Seq != head.Seq {
			return fmt.Errorf("document %d has %d lines", doc, len(lines))
		}
	}
	for block := range r.seq>>10 + 1 {
		list, err := r.Members(1, block)
		if members += len(list); err != nil {
			return err
		}
	}
	if members != len(r.records) {
		return fmt.Errorf("the digest has %d members for %d records", members, len(r.records))
	}
	return nil
}

func (r *rig) bytes() []byte {
	content, err := os.ReadFile(path(r.dir, r.state))
	r.must(err)
	return content
}

// values returns the file's pages as they are on the disk.
func (r *rig) values() map[string]bool {
	found := map[string]bool{}
	r.must(r.file.Load().db.View(func(tx *bolt.Tx) error {
		return tx.ForEach(func(_ []byte, b *bolt.Bucket) error {
			return b.ForEach(func(_, v []byte) error { found[string(v[:min(len(v), 28)])] = true; return nil })
		})
	}))
	return found
}

func TestRecordsAreFoundEveryWayAfterARestart(t *testing.T) {
	r := newRig(t, nil)
	for range 4 {
		r.add(250, 1, 2, 3)
	}
	r.drop(2)
	stripped := r.records[1]
	stripped.Bare = true
	stripped.Ref, _ = r.log.Append(nil)
	r.must(r.Apply([]*Change{{Scope: Scope{Number: 1}, Amend: []Record{stripped}}}))
	r.records[1] = stripped
	r.reopen()
	r.must(r.verify())

	want := Shelf{Number: 1, Scope: 1, Top: r.heads[1].Seq, Newest: r.heads[1].Ref, Items: 1000, Versions: 1000, Bytes: 400_000, BlobBytes: 100_000, AbsentBytes: 100, Depth: 999, Frontier: []Tip{{r.heads[1].ID, r.heads[1].Seq}}}
	if docs := r.found.Shelves; len(docs) != 2 || fmt.Sprint(docs[0]) != fmt.Sprint(want) {
		t.Errorf("the summaries are %+v", docs)
	}
	for ref := store.Ref(1); ref <= r.log.Last(); ref++ {
		if skipped := r.found.Skip(ref, ref); skipped != (ref == stripped.Ref || r.records[uint64(ref)].Ref == ref) {
			t.Fatalf("entry %d is skipped: %v", ref, skipped)
		}
	}
	if lines, _ := r.History(3, 500, 10); len(lines) != 10 || lines[0].Depth != 500 || lines[9].Depth != 491 {
		t.Errorf("a page of history is %v", lines)
	}
}

func TestNoFileIsMadeUntilItIsNeeded(t *testing.T) {
	r := newRig(t, nil)
	r.NoteAbsent(1, 10)
	if places, err := r.Find([32]byte{1}); len(places) > 0 || err != nil {
		t.Fatal(places, err)
	}
	if names, _ := os.ReadDir(r.dir); len(names) > 0 {
		t.Errorf("it made %v", names)
	}
}

func TestWhatIsRemovedLeavesTheFile(t *testing.T) {
	for name, remove := range map[string]func(*rig){
		"a document": func(r *rig) { r.drop(1) },
		"a scope": func(r *rig) {
			r.must(r.Apply([]*Change{{Scope: Scope{Number: 1}, Lost: true}}))
			var refs []store.Ref
			for r.reopen(); r.Purging(); r.reopen() {
				if len(r.found.Scopes)+len(r.found.Shelves) > 0 {
					t.Fatal("a lost scope came back")
				}
				more, err := r.Purge(500)
				r.must(err)
				refs = append(refs, more...)
			}
			if len(refs) != len(r.records) || len(r.values()) > 3+presencePages {
				t.Errorf("it gave up %d entries of %d, and keeps %d pages", len(refs), len(r.records), len(r.values()))
			}
			clear(r.records)
			clear(r.heads)
		},
	} {
		r, ever := newRig(t, nil), map[string]bool{}
		for range 3 {
			r.add(200, 1, 2)
			maps.Copy(ever, r.values())
		}
		remove(r)
		if r.reopen(); !r.Unscrubbed() {
			t.Fatalf("%s: a start forgets to scrub", name)
		}
		r.must(r.Scrub())
		r.must(r.verify())
		now, content := r.values(), r.bytes()
		for value := range ever {
			if !now[value] && bytes.Contains(content, []byte(value)) {
				t.Fatalf("%s: a page that was replaced is still in the file", name)
			}
		}
	}
}

func TestASealedArchiveShowsNothing(t *testing.T) {
	r := newRig(t, atrest.NewKey())
	r.add(100, 1, 2)
	content := r.bytes()
	for _, rec := range r.records {
		if bytes.Contains(content, rec.ID[:8]) || bytes.Contains(content, rec.Blobs[0][:8]) {
			t.Fatal("an ID is in the file")
		}
	}
	r.must(r.Close())
	r.must(os.WriteFile(path(r.dir, atrest.Plain), content, 0o600))
	r.homeKey = nil
	if r.reopen(); r.found.Discarded == nil || len(r.found.Scopes) > 0 {
		t.Error("it was read without the key")
	}
	if names, _ := os.ReadDir(r.dir); len(names) > 0 {
		t.Errorf("%v stayed", names)
	}
}

func TestALargeScopeLeavesNoFingerprintAndSparesOtherScopes(t *testing.T) {
	slow.Test(t)
	r := newRig(t, nil)
	other := Record{ID: hashOf("other", 1), Seq: 1, Shelf: 9, Ref: 1, Kind: item.Version}
	r.must(r.Apply([]*Change{{Scope: Scope{Number: 2}, Add: []Record{other}}}))
	for range 10 {
		r.add(printPages/16, 1, 2)
	}
	r.must(r.Apply([]*Change{{Scope: Scope{Number: 1}, Lost: true}}))
	purged := 0
	for calls := 1; r.Purging(); calls++ {
		refs, err := r.Purge(printPages / 4)
		if r.must(err); calls == 2 || calls == 8 { // During the sweep, and after it.
			r.reopen()
		}
		purged += len(refs)
	}
	if purged != len(r.records) {
		t.Errorf("it gave up %d entries of %d", purged, len(r.records))
	}
	clear(r.records)
	clear(r.heads)
	r.must(r.verify())
	if places, err := r.Find(other.ID); err != nil || !slices.Equal(places, []Posting{{2, 1}}) {
		t.Errorf("another scope's record is at %v: %v", places, err)
	}
}

func TestAnArchiveOfAnotherStoreIsDiscarded(t *testing.T) {
	r := newRig(t, nil)
	r.add(10, 1)
	r.newStore()
	for range 20 {
		_, err := r.log.Append(nil)
		r.must(err)
	}
	if r.reopen(); r.found.Discarded == nil || r.found.Skip != nil {
		t.Error("it was kept")
	}
}

func TestAnArchiveThatIsNewerThanItsStoreHidesNoEntry(t *testing.T) {
	for name, afterSnapshot := range map[string]func(*rig){
		"an entry was erased": func(r *rig) {
			ref := r.storeEntry()
			r.must(r.log.Erase([]store.Ref{ref}))
			r.NoteAbsent(ref, ref)
			r.drop(1)
		},
		"a scope was lost": func(r *rig) {
			r.storeEntry()
			r.must(r.Apply([]*Change{{Scope: Scope{Number: 1}, Lost: true}}))
		},
	} {
		r := newRig(t, nil)
		r.add(10, 1)
		r.storeEntry()
		snapshot, incarnation := r.disk.Snapshot(), r.log.Incarnation()
		afterSnapshot(r)
		if r.openStore(snapshot); r.log.Incarnation() != incarnation {
			t.Fatalf("%s: the store has noticed by itself", name)
		}
		r.reopen()
		r.storeEntry()
		r.disk.Crash()
		r.openStore(r.disk)
		r.reopen()
		read := store.Ref(0)
		r.must(r.log.ReplayBut(r.found.Skip, func(store.Ref, []byte) error { read++; return nil }))
		if read != r.log.Last() || r.Purging() {
			t.Errorf("%s: a start reads %d entries of %d, and goes on to erase some: %t", name, read, r.log.Last(), r.Purging())
		}
	}
}

func TestAnArchiveOutlastsACrashThatTakesUnsyncedEntries(t *testing.T) {
	r := newRig(t, nil)
	r.add(10, 1, 2)
	r.storeEntry()
	_, err := r.log.Append(nil)
	r.must(err)
	r.drop(2)
	r.disk.Crash()
	r.openStore(r.disk)
	r.reopen()
	r.must(errors.Join(r.found.Discarded, r.verify()))
}

func TestAnAbandonedArchiveStillListsALostScope(t *testing.T) {
	r := newRig(t, nil)
	r.add(100, 1)
	r.reopen()
	r.must(r.Abandon())
	r.must(r.verify())
	r.must(r.Apply([]*Change{{Scope: r.found.Scopes[0], Lost: true}}))
	if refs, err := r.Purge(1000); len(refs) != 100 || err != nil || r.Purging() {
		t.Errorf("got %d entries, %v", len(refs), err)
	}
	if r.reopen(); r.found.Skip != nil {
		t.Error("it came back")
	}
}

func TestACommitThatHappenedUnknownIsNotRepeated(t *testing.T) {
	r := newRig(t, nil)
	r.add(5, 1)
	before := r.head
	r.add(5, 1)
	r.head = before
	if err := r.Apply([]*Change{{Scope: Scope{Number: 1}}}); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestDamageIsNeverAWrongAnswer(t *testing.T) {
	r := newRig(t, nil)
	r.add(60, 1, 2)
	r.must(r.Close())
	sound, random, noticed := r.bytes(), rand.New(rand.NewPCG(1, 1)), 0
	used := len(bytes.TrimRight(sound, "\x00"))
	for trial := range 150 {
		content := slices.Clone(sound)
		switch at := random.IntN(used); trial % 3 {
		case 0:
			content = content[:at]
		case 1:
			clear(content[at&^511:][:512])
		default:
			content[at&^4095+random.IntN(200)] ^= 1 << random.IntN(8)
		}
		r.must(r.Close())
		r.must(os.WriteFile(path(r.dir, r.state), content, 0o600))
		if r.reopen(); r.found.Skip == nil {
			noticed++
		} else if err := r.verify(); errors.Is(err, ErrDamaged) {
			noticed++
		} else if err != nil {
			t.Errorf("trial %d: %v", trial, err)
		}
	}
	if noticed < 50 {
		t.Errorf("only %d were noticed", noticed)
	}
}

func TestACutLeavesAShelfAsItWasBefore(t *testing.T) {
	r := newRig(t, nil)
	r.add(100, 1, 2)
	r.reopen()
	before, records, head := r.found.Shelves[0], maps.Clone(r.records), r.heads[1]
	r.add(70, 1)
	r.must(r.Apply([]*Change{{Scope: Scope{Number: 1}, Cuts: []Cut{{Shelf: 1, Keep: 100}}}}))
	r.records, r.heads[1] = records, head
	r.reopen()
	r.must(r.verify())
	before.Depth = 169 // It is only a bound.
	if got := r.found.Shelves[0]; fmt.Sprint(got) != fmt.Sprint(before) {
		t.Errorf("the summary is %+v, and was %+v", got, before)
	}
	if !r.found.Skip(1, 200) || r.found.Skip(201, 201) {
		t.Error("a start would pass over the wrong entries")
	}
}

func TestAnOrderIsFoundByEachTargetUntilItIsCut(t *testing.T) {
	r := newRig(t, nil)
	order := item.Order{Extent: item.Thinned}
	for i := range uint64(3000) {
		order.Targets = append(order.Targets, item.Target{ID: hashOf("save", i), Parents: []item.ID{hashOf("save", i-1)}})
	}
	ref, _ := r.log.Append(nil)
	mark, _ := r.log.Append(nil)
	notes := Notes{Seen: ref, Placed: []Placement{{hashOf("head", 0), 3000, []item.ID{hashOf("first", 0)}}}}
	r.must(r.Apply([]*Change{{Scope: Scope{Number: 1}, Shelves: map[uint64]Shelf{1: {Holds: Orders, Notes: notes}},
		Add: []Record{{ID: hashOf("order", 0), Seq: 7, Shelf: 1, Ref: ref, Mark: mark, Signer: 2, Size: 90, RawSize: 90, Kind: item.Erasure, Order: &order}}}}))
	r.reopen()
	if got, err := r.Order(1, 7); err != nil || !bytes.Equal(got.Encode(), order.Encode()) {
		t.Fatalf("it reads back with %d targets: %v", len(got.Targets), err)
	}
	if got := r.found.Shelves[0]; fmt.Sprint(got.Notes) != fmt.Sprint(notes) || got.Holds != Orders || got.Shares[2] != 90 || !r.found.Skip(ref, mark) {
		t.Errorf("the summary is %+v", got)
	}
	for _, want := range [][]Posting{{{1, 7}}, nil} {
		for _, target := range order.Targets {
			if got, err := r.Find(target.ID); err != nil || !slices.Equal(got, want) {
				t.Fatalf("a target is at %v: %v", got, err)
			}
		}
		r.drop(1)
	}
}

func TestAFileThatIsCutShortIsDiscardedBeforeItIsRead(t *testing.T) {
	r := newRig(t, nil)
	for range 12 { // Later changes reuse the first pages, so that a start may need none of the last.
		r.add(20, 1, 2)
	}
	var used int64
	r.must(r.file.Load().db.View(func(tx *bolt.Tx) error { used = tx.Size(); return nil }))
	r.must(r.Close())
	sound, page := r.bytes(), int64(os.Getpagesize())
	for size := used - page; size > 4*page; size -= page {
		r.must(os.WriteFile(path(r.dir, r.state), sound[:size], 0o600))
		if r.reopen(); r.found.Discarded == nil {
			t.Fatalf("a file with %d of its %d bytes was kept", size, used)
		}
	}
}
