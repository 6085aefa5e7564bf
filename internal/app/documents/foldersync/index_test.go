package foldersync

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline/internal/base/codec"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/internal/sync/store"
)

// Enough changes to compact the log leave, after reopening, just what was committed.
func TestTheIndexKeepsWhatWasCommitted(t *testing.T) {
	dir, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	x, err := openIndex(store.OS, dir, loosest, false)
	if err != nil {
		t.Fatal(err)
	}
	for round := range 30 {
		for range 400 {
			r := record{Name: fmt.Sprint("Dir/", random.IntN(500)), Resource: item.ResourceID{byte(random.IntN(256))}, Version: item.ID{byte(round)}}
			if old := x.at(loosest.key(r.Name)); old != nil && random.IntN(3) == 0 {
				x.forget(old)
			} else {
				x.put(r)
			}
		}
		if err := x.commit(); err != nil {
			t.Fatal(err)
		}
	}
	want, unsaved := maps.Clone(x.records[tracked]), x.unsaved
	x.put(record{Name: "never committed"})
	if err := x.log.Close(); err != nil {
		t.Fatal(err)
	}
	if x, err = openIndex(store.OS, dir, loosest, false); err != nil {
		t.Fatal(err)
	}
	defer x.log.Close()
	if !maps.EqualFunc(x.records[tracked], want, func(a, b *record) bool { return *a == *b }) {
		t.Errorf("%d records came back, of %d, or others", len(x.records[tracked]), len(want))
	}
	if len(x.byResource) != len(want) || x.dirs["dir"] != len(want) || x.unsaved != unsaved || len(x.garbage) > minGarbage+len(want) {
		t.Errorf("of %d records: %d by resource, %d counted, %d unsaved, %d superseded", len(want), len(x.byResource), x.dirs["dir"], x.unsaved, len(x.garbage))
	}
}

// Another folder may look at any moment, and sends a file that it does not find here.
func TestAFileIsNeverAbsentWhileItIsRenamedAndDeleted(t *testing.T) {
	x, err := openIndex(store.OS, t.TempDir(), loosest, false)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = x.log.Close() }()
	r := record{Name: "first", Resource: item.ResourceID{1}, Sum: sumOf([]byte("secret"))}
	x.put(r)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i := range 20_000 {
			r.Name = fmt.Sprint(i % 2)
			x.put(r)
			x.depart(x.byResource[r.Resource])
			x.put(r)
			x.forget(x.all(departed)[0])
		}
	}()
	absences := 0
	for {
		found := false
		x.eachForeign(vault.Scope{}, vault.Scope{ID: [32]byte{1}}, func(*record, vault.Scope) { found = true })
		if !found {
			absences++
		}
		select {
		case <-done:
			if absences > 0 {
				t.Errorf("the file was absent %d times", absences)
			}
			return
		default:
		}
	}
}

func TestAnIndexOfTheFirstReleaseOpens(t *testing.T) {
	dir := t.TempDir()
	log, err := store.Open(store.OS, dir)
	if err != nil {
		t.Fatal(err)
	}
	kept := firstRecord{Name: "dir/kept", Resource: item.ResourceID{1}, Version: item.ID{2}, Sum: sumOf([]byte("text")), Stamp: stamp{Size: 4}, Doubted: true}
	for _, r := range []firstRecord{
		kept, {Name: "gone", Resource: item.ResourceID{2}}, {Name: "gone", Void: true}, {Kind: held, Name: "secret", From: vault.Scope{ID: [32]byte{3}}},
	} {
		if _, err := log.Append(codec.Marshal(r)); err != nil {
			t.Fatal(err)
		}
	}
	if err := log.Close(); err != nil {
		t.Fatal(err)
	}
	x, err := openIndex(store.OS, dir, naming{}, false)
	if err != nil {
		t.Fatal(err)
	}
	defer x.log.Close()
	want := record{Name: kept.Name, Resource: kept.Resource, Version: kept.Version, Sum: kept.Sum, Stamp: kept.Stamp, Doubted: true, Fresh: true}
	if got := x.all(tracked); len(got) != 1 || *got[0] != want {
		t.Errorf("got %+v", got)
	}
	if r := x.records[held]["secret"]; r == nil || r.From.ID != [32]byte{3} || r.Hold == nil {
		t.Errorf("the hold is %+v", r)
	}
}

// A field that is written even when it is zero would make every earlier record unreadable.
func TestARecordFromBeforeItsLaterFieldsOpens(t *testing.T) {
	const stored = "\xa4\x02\x61a\x07\x85\x00\x00\x00\x00\xf4\x08\x82\x00\x00\x09\x82\x00\x00"
	if r, err := decodeRecord([]byte(stored)); err != nil || *r != (record{Name: "a"}) {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestTheHashesThatAnEarlierReleaseKeptLeaveTheDisk(t *testing.T) {
	dir, hash := t.TempDir(), []byte{0xc1, 0xe2, 0x4b, 0x07}
	x, err := openIndex(store.OS, dir, loosest, false)
	if err != nil {
		t.Fatal(err)
	}
	defer x.log.Close()
	onDisk := func() (found bool) {
		if err := errors.Join(x.commit(), x.compact()); err != nil {
			t.Fatal(err)
		}
		names, _ := filepath.Glob(filepath.Join(dir, "*"))
		return slices.ContainsFunc(names, func(name string) bool {
			data, _ := os.ReadFile(name)
			return bytes.Contains(data, hash)
		})
	}
	resource := item.ResourceID{1}
	if x.put(record{Kind: earlier, Resource: resource, Hashes: &[]length{{Bytes: int64(binary.BigEndian.Uint32(hash))}}}); !onDisk() {
		t.Fatal("the hash was never there")
	}
	if x.dropHashes(func(*record) ([]vault.Revision, error) { return []vault.Revision{{Size: 42}}, nil }); onDisk() || !x.hadLength(resource, 42) {
		t.Errorf("the hash is still there, or the lengths are %v", x.lengths(resource))
	}
}

func TestTheIndexForgetsNoFileThatHasGone(t *testing.T) {
	const files = 50_001
	x, err := openIndex(store.OS, t.TempDir(), loosest, false)
	if err != nil {
		t.Fatal(err)
	}
	defer x.log.Close()
	for i := range files {
		x.put(record{Kind: departed, Sum: sumOf(fmt.Append(nil, i))})
	}
	if err := x.commit(); err != nil || len(x.records[departed]) != files {
		t.Errorf("it has %d, %v", len(x.records[departed]), err)
	}
}
