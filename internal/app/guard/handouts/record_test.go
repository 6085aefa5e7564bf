package handouts

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/sync/item"
	"harborline/tools/crashfs"
)

func open(t *testing.T, disk *crashfs.Mem) *Record {
	t.Helper()
	r, err := Open(disk, "read", false, func(error) {})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func numbered(scope byte, n int) Handout {
	doc := vault.Doc{Scope: vault.Scope{ID: authority.ScopeID{scope}}, Resource: item.ResourceID{1, byte(n), byte(n >> 8)}}
	return Handout{Origin{Doc: doc, Version: item.ID{1}}, HeadOf(fmt.Append(nil, scope, n))}
}

func (r *Record) has(out Handout) bool { return slices.Contains(r.Find(out.Head), out.Origin) }

func add(t *testing.T, r *Record, list ...Handout) {
	t.Helper()
	if err := r.Add(list...); err != nil {
		t.Error(err)
	}
}

func TestEveryHandoutOutlastsAPowerCutHoweverManyFollowIt(t *testing.T) {
	const readers, each = 32, 1000
	disk := crashfs.New(1)
	r := open(t, disk)
	var all sync.WaitGroup
	for reader := range byte(readers) {
		all.Go(func() {
			for n := range each {
				add(t, r, numbered(reader/2, n)) // Two read each.
			}
		})
	}
	all.Wait()
	disk.Crash()
	if r = open(t, disk); r.Len() != readers/2*each {
		t.Errorf("it has %d", r.Len())
	}
	for n := range readers / 2 * each {
		if !r.has(numbered(byte(n/each), n%each)) {
			t.Fatalf("number %d is forgotten", n)
		}
	}
	for n := range 20 {
		add(t, r, numbered(99, n))
		disk.Crash()
		if r = open(t, disk); !r.has(numbered(99, n)) {
			t.Fatal("one was read before it was stored")
		}
	}
}

func TestWhatAFullDiskRefusedIsKnownMeanwhileAndStoredLater(t *testing.T) {
	for _, before := range []int{0, 3} {
		disk := crashfs.New(1)
		r := open(t, disk)
		for n := range 6 {
			if n == before {
				disk.SetFault(func(op crashfs.Op, _ string) error {
					return map[bool]error{true: errors.New("no room")}[op == crashfs.Create || op == crashfs.Write]
				})
			}
			if err := r.Add(numbered(1, n)); (err != nil) != (n >= before) || !r.has(numbered(1, n)) {
				t.Fatalf("number %d of %d: %v", n, before, err)
			}
		}
		disk.SetFault(nil)
		if err := r.Forget(func(vault.Scope) Fate { return Fate{} }, nil); err != nil {
			t.Fatal(err)
		}
		disk.Crash()
		if r = open(t, disk); r.Len() != 6 {
			t.Errorf("%d of 6 were stored", r.Len())
		}
	}
}

func TestForgettingLeavesNoHeadOnTheDisk(t *testing.T) {
	disk := crashfs.New(1)
	r, erased, other, lost, unsent := open(t, disk), numbered(1, 1), numbered(1, 2), numbered(2, 1), numbered(2, 2)
	unsent.Unsent = true
	add(t, r, erased, other, lost, unsent)
	if err := r.Forget(func(scope vault.Scope) Fate {
		return Fate{scope == lost.Scope, map[item.ResourceID]bool{erased.Resource: true, other.Resource: true}}
	}, func(from Origin) bool { return from == erased.Origin }); err != nil {
		t.Fatal(err)
	}
	for out, stays := range map[Handout]bool{erased: false, other: true, lost: false, unsent: true} {
		onDisk := false
		for _, file := range disk.Files() {
			onDisk = onDisk || bytes.Contains(file, out.Head[:])
		}
		if r.has(out) != stays || onDisk != stays {
			t.Errorf("%+v: found %t, on the disk %t", out.Origin, r.has(out), onDisk)
		}
	}
}

func TestCopiesPastThoseThatAreToldApartStillNameTheirScopes(t *testing.T) {
	r, head := open(t, crashfs.New(1)), HeadOf([]byte("a logo"))
	for n := range 2 * maxAlike {
		add(t, r, Handout{numbered(1, n).Origin, head})
	}
	last := numbered(2, 0).Origin
	add(t, r, Handout{last, head})
	if found := r.Find(head); len(found) != maxAlike+2 || !found[maxAlike].Inexact || found[maxAlike+1] != last {
		t.Errorf("found %+v", found)
	}
}

func TestNoDamageMakesAHandoutLookAbsent(t *testing.T) {
	whole, all := crashfs.New(1), []Handout{numbered(1, 1), numbered(1, 2), numbered(2, 3)}
	r := open(t, whole)
	if err := errors.Join(r.Add(all...), r.Close()); err != nil {
		t.Fatal(err)
	}
	for name, content := range whole.Files() {
		try := func(how string, at int, harm func(*crashfs.Mem) error) {
			disk := whole.Copy()
			if err := harm(disk); err != nil {
				t.Fatal(err)
			}
			open(t, disk)
			disk.Crash()
			r := open(t, disk)
			if lacks := slices.ContainsFunc(all, func(out Handout) bool { return !r.has(out) }); lacks && !r.HasLoss() {
				t.Fatalf("%s, %s at %d: a handout is forgotten", name, how, at)
			} else if err := r.AcceptLoss(); err != nil {
				t.Fatal(err)
			}
			if disk.Crash(); open(t, disk).HasLoss() {
				t.Fatalf("%s, %s at %d: the loss that was accepted is back", name, how, at)
			}
		}
		try("removed", 0, func(disk *crashfs.Mem) error { return disk.Remove(name) })
		for at := range min(len(content), 1024) {
			try("flipped", at, func(disk *crashfs.Mem) error { disk.Rot(name, at); return nil })
			try("cut", at, func(disk *crashfs.Mem) error {
				file, err := disk.Open(name)
				if err != nil {
					return err
				}
				return errors.Join(file.Truncate(int64(at)), file.Sync(), file.Close())
			})
		}
	}
}

func TestAWriteThatACrashToreIsNoLoss(t *testing.T) {
	for seed := range uint64(50) {
		disk := crashfs.New(seed)
		r := open(t, disk)
		add(t, r, numbered(1, 0))
		disk.SetFault(func(op crashfs.Op, _ string) error {
			return map[bool]error{true: errors.New("no power")}[op == crashfs.Sync]
		})
		var torn []Handout
		for n := range 20 {
			torn = append(torn, numbered(2, n))
		}
		if r.Add(torn...) == nil {
			t.Fatal("they were stored")
		}
		disk.Crash()
		disk.SetFault(nil)
		if r = open(t, disk); r.HasLoss() || !r.has(numbered(1, 0)) {
			t.Fatalf("seed %d: it has %d, and reports a loss: %t", seed, r.Len(), r.HasLoss())
		}
	}
}

func TestDamageToTheLastHandoutBeforeAPowerCutIsALoss(t *testing.T) {
	for seed := range uint64(50) {
		disk, last := crashfs.New(seed), numbered(1, 1)
		r := open(t, disk)
		add(t, r, numbered(1, 0))
		add(t, r, last)
		disk.Crash()
		for name, content := range disk.Files() {
			if strings.HasSuffix(name, ".log") {
				disk.Rot(name, len(content)-1)
			}
		}
		if r = open(t, disk); r.has(last) || !r.HasLoss() {
			t.Fatalf("seed %d: it has %d, and reports a loss: %t", seed, r.Len(), r.HasLoss())
		}
	}
}
