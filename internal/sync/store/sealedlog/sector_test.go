package sealedlog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"harborline/internal/base/atrest"
	"harborline/internal/sync/store"
	"harborline/tools/crashfs"
)

func TestASealedFileReadsAsAPlainOne(t *testing.T) {
	f, err := Over(crashfs.New(1), atrest.NewKey()).Create("log/1.log")
	must(t, err)
	var want []byte
	random, filler := rand.New(rand.NewPCG(1, 1)), rand.NewChaCha8([32]byte{})
	// Ranges often start or end at the edge of a sector.
	upTo := func(n int) int {
		return min(n, random.IntN(n+capacity)/capacity*capacity+random.IntN(2)*random.IntN(capacity))
	}
	for step := range 1000 {
		off := upTo(len(want))
		if random.IntN(5) == 0 {
			must(t, f.Truncate(int64(off)))
			want = want[:off]
		} else {
			data := make([]byte, upTo(5*capacity))
			if step%200 == 0 {
				data = make([]byte, (batchSectors+2)*capacity)
			}
			_, _ = filler.Read(data)
			_, err := f.WriteAt(data, int64(off))
			must(t, err)
			want = slices.Replace(want, off, min(len(want), off+len(data)), data...)
		}
		off = upTo(len(want))
		got := make([]byte, upTo(len(want)+capacity))
		n, err := f.ReadAt(got, int64(off))
		size, _ := f.Size()
		if size != int64(len(want)) || !bytes.Equal(got[:n], want[off:min(len(want), off+len(got))]) || errors.Is(err, io.EOF) != (n < len(got)) {
			t.Fatalf("step %d: read %d of %d bytes at %d (%v); the size is %d, not %d", step, n, len(got), off, err, size, len(want))
		}
	}
}

// Whatever is written twice at one place, as after a crash, two images of the disk are unrelated.
func TestNothingIsSealedTheSameWayTwice(t *testing.T) {
	for _, name := range []string{"log/1.log", "log/1.idx", "log/1.tmp", "log/control"} {
		disk := crashfs.New(1)
		f, err := Over(disk, atrest.NewKey()).Create(name)
		must(t, err)
		var images [][]byte
		for range 2 {
			_, err = f.WriteAt(make([]byte, 2000), 0)
			must(t, err)
			for _, content := range disk.Files() {
				images = append(images, bytes.Clone(content))
			}
			must(t, f.Truncate(100))
		}
		for at := 0; at < len(images[0]); at += 8 {
			if bytes.Equal(images[0][at:at+8], images[1][at:at+8]) {
				t.Fatalf("%s: both images have %x at %d", name, images[0][at:at+8], at)
			}
		}
	}
}

func TestAChangedLogIsNeverBelieved(t *testing.T) {
	for name, change := range map[string]func(file []byte){
		// This pattern is a multiple of the CRC-32C polynomial, so a checksum under a stream cipher misses it.
		"bits flipped to keep the checksum": func(file []byte) {
			for i, b := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} {
				file[3*sectorSize+100+i] ^= b
			}
		},
		"a sector moved":   func(file []byte) { copy(file[3*sectorSize:], file[2*sectorSize:3*sectorSize]) },
		"a sector blanked": func(file []byte) { clear(file[3*sectorSize : 4*sectorSize]) },
	} {
		dir, sealed := t.TempDir(), Over(store.OS, atrest.NewKey())
		s := open(t, sealed, dir)
		for range 2 {
			_, err := s.Append(nil, make([]byte, 4000))
			must(t, err)
		}
		must(t, s.Close())
		rewrite(t, dir, "*.log.sealed-*", change)
		s = open(t, sealed, dir)
		_, changed := s.Read(1)
		if _, other := s.Read(2); !errors.Is(changed, store.ErrCorrupt) || other != nil {
			t.Errorf("%s: that entry reads with %v, and the other with %v", name, changed, other)
		}
		must(t, s.Close())
	}
}

func rewrite(t *testing.T, dir, pattern string, change func([]byte)) {
	t.Helper()
	files, _ := filepath.Glob(filepath.Join(dir, pattern))
	content, err := os.ReadFile(files[0])
	must(t, err)
	change(content)
	must(t, os.WriteFile(files[0], content, 0o600))
}

// The control file says how many entries there should be. With a forged one, a loss would pass unnoticed.
func TestAForgedControlFileIsNeverBelieved(t *testing.T) {
	dir, key := t.TempDir(), atrest.NewKey()
	s := open(t, store.OS, dir)
	_, err := s.Append([]byte("a revocation"))
	must(t, errors.Join(err, s.Close()))
	plain, err := os.ReadFile(filepath.Join(dir, controlName))
	must(t, errors.Join(err, Convert(dir, key, atrest.Sealed)))
	rewrite(t, dir, controlName, func(file []byte) { copy(file, plain) })
	s = open(t, Over(store.OS, key), dir)
	if must(t, s.Close()); !s.Recovery().Restored {
		t.Errorf("the store found %+v", s.Recovery())
	}
}

func TestACrashWhileTheControlFileIsConvertedKeepsTheIncarnation(t *testing.T) {
	dir, key := t.TempDir(), atrest.NewKey()
	s, control := open(t, store.OS, dir), filepath.Join(dir, controlName)
	must(t, errors.Join(s.Close(), newFS(store.OS, key).recode(control, filepath.Join(dir, nextControlName), atrest.Sealed)))
	rewrite(t, dir, controlName, func(file []byte) { clear(file) })
	must(t, Convert(dir, key, atrest.Sealed))
	again := open(t, Over(store.OS, key), dir)
	if must(t, again.Close()); again.Incarnation() != s.Incarnation() {
		t.Errorf("the store found %+v", again.Recovery())
	}
}

func TestEntriesThatShareASectorAreReadWrittenAndErasedAtOnce(t *testing.T) {
	s := open(t, Over(store.OS, atrest.NewKey()), t.TempDir())
	defer s.Close()
	var writers sync.WaitGroup
	for w := range 4 {
		writers.Go(func() {
			for i := range 200 {
				text := fmt.Append(nil, "entry ", w, i)
				ref, err := s.Append(nil, text)
				flushed := s.Flush()
				got, read := s.Read(ref)
				if i%50 == w {
					err = errors.Join(err, s.Erase([]store.Ref{ref}))
				}
				if err := errors.Join(err, flushed, read); err != nil || !bytes.Equal(got, text) {
					t.Errorf("%q reads as %q: %v", text, got, err)
					return
				}
			}
		})
	}
	writers.Wait()
}
