package sealedlog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, fsys store.FS, dir string) *store.Store {
	t.Helper()
	s, err := store.Open(fsys, dir)
	must(t, err)
	return s
}

func body(meta string, size int) []byte { return bytes.Repeat([]byte(meta), 1+size/len(meta)) }

// entries reads a whole store, and checks that each body goes with its meta.
func entries(t *testing.T, s *store.Store) map[store.Ref]string {
	t.Helper()
	all := map[store.Ref]string{}
	must(t, s.Replay(func(ref store.Ref, meta []byte) error {
		all[ref] = string(meta)
		return nil
	}))
	for ref, meta := range all {
		got, err := s.Read(ref)
		if must(t, err); !bytes.Equal(got, body(meta, len(got)-1)) {
			t.Fatalf("entry %d has another body", ref)
		}
	}
	return all
}

func TestASealedStoreSurvivesCrashesAndShowsNothing(t *testing.T) {
	for seed := range uint64(20) {
		random, disk := rand.New(rand.NewPCG(seed, 1)), crashfs.New(seed)
		sealed := Over(disk, atrest.NewKey())
		durable, erased := map[store.Ref]string{}, map[store.Ref]bool{}
		for round := range 6 {
			s := open(t, sealed, "log")
			found := entries(t, s)
			for ref, meta := range durable {
				if found[ref] != meta {
					t.Fatalf("seed %d: entry %d was synced, and is now %q", seed, ref, found[ref])
				}
			}
			for ref := range erased {
				if found[ref] != "" {
					t.Fatalf("seed %d: entry %d was erased, and is back", seed, ref)
				}
			}
			for i := range 40 {
				meta := fmt.Sprintf("Secretname %d.%d ", round, i)
				ref, err := s.Append([]byte(meta), body(meta, random.IntN(40_000)))
				must(t, errors.Join(err, s.Flush()))
				if found[ref] = meta; random.IntN(8) > 0 {
					continue
				}
				var doomed []store.Ref
				for ref := range s.Last() {
					if found[ref] != "" && random.IntN(3) == 0 {
						doomed, erased[ref] = append(doomed, ref), true
						delete(found, ref)
					}
				}
				_, err = s.Sync()
				must(t, errors.Join(err, s.Erase(doomed)))
				durable = maps.Clone(found)
			}
			for name, content := range disk.Files() {
				if bytes.Contains(content, []byte("Secretname")) {
					t.Fatalf("seed %d: %s is readable", seed, name)
				}
			}
			disk.Crash()
		}
	}
}

func TestConversionKeepsEveryEntryAndTheIncarnation(t *testing.T) {
	dir, key := t.TempDir(), atrest.NewKey()
	s := open(t, store.OS, dir)
	for i := range 5 { // more than one segment, so there is an index too
		meta := fmt.Sprint("Secretname ", i)
		_, err := s.Append([]byte(meta), body(meta, 9<<20))
		must(t, err)
	}
	must(t, s.Close())
	s = open(t, store.OS, dir)
	want, incarnation := entries(t, s), s.Incarnation()
	must(t, s.Close())
	for _, to := range []atrest.State{atrest.Sealed, atrest.Plain} {
		must(t, Convert(dir, key, to))
		s = open(t, map[atrest.State]store.FS{atrest.Sealed: Over(store.OS, key), atrest.Plain: store.OS}[to], dir)
		if len(want) != 5 || !maps.Equal(entries(t, s), want) || s.Incarnation() != incarnation {
			t.Fatalf("sealed %v: %v, %+v", to, entries(t, s), s.Recovery())
		}
		must(t, s.Close())
		files, _ := filepath.Glob(filepath.Join(dir, "0*"))
		for _, file := range files {
			if content, _ := os.ReadFile(file); atrest.State(!bytes.Contains(content, []byte("Secretname"))) != to {
				t.Errorf("sealed %v: %s is not", to, file)
			}
		}
		if len(files) < 3 {
			t.Fatalf("only %v", files)
		}
	}
}

func BenchmarkLog(b *testing.B) {
	for name, key := range map[string]*atrest.Key{"plain": nil, "sealed": atrest.NewKey()} {
		for _, size := range []int{6 << 10, 256 << 10} {
			s, err := store.Open(Over(store.OS, key), b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			data := make([]byte, size)
			run := func(what string, step func() error) {
				b.Run(fmt.Sprintf("%s/%s/%d", what, name, size), func(b *testing.B) {
					for b.SetBytes(int64(size)); b.Loop(); {
						if err := step(); err != nil {
							b.Fatal(err)
						}
					}
				})
			}
			run("append", func() error {
				_, err := s.Append(nil, data)
				return errors.Join(err, s.Flush())
			})
			run("read", func() error {
				_, err := s.Read(1)
				return err
			})
			_ = s.Close()
		}
	}
}
