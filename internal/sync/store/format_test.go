package store

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestEncodingsAreFixed(t *testing.T) {
	mark, e := salt{1, 2, 3, 4, 5, 6, 7, 8}, slot{ref: 9, off: 64, metaSize: 2, bodySize: 3}
	var head [headSize]byte
	putHead(&head, mark, e, []byte("me"), checksum([]byte("abc")))
	control := make([]byte, headerSize)
	header{incarnation: [16]byte{0xaa}, file: FileID{1, 2}, durable: 3, absent: 4, behind: format - 1}.put(control)
	current := make([]byte, headerSize)
	header{}.put(current)
	for _, c := range []struct {
		got  []byte
		want string
	}{
		{head[:], "010203040506070809000000000000000200000003000000b73f4b36a3ecae75"},
		{control[:36], "686172626f726c696e652073746f726501000000aa000000000000000000000000000000"},
		{current[:20], "686172626f726c696e652073746f726503000000"},
		{control[36:], "0100000000000000020000000000000003000000000000000400000000000000d1d57f28"},
		{index(nil).add(e, []byte("me")), "09000000000000004000000002000000030000006d65"},
		{intent{absent: 5, runs: runsOf([]Ref{2, 3, 4, 200})}.encode(), "0e000000050102c301008450577a"},
	} {
		if got := hex.EncodeToString(c.got); got != c.want {
			t.Errorf("the format changed: got %s, want %s", got, c.want)
		}
	}
	if got := (segmentID{first: 26, generation: 1, salt: mark}).name(logExt); got != "000000000000001a-00000001-0102030405060708.log" {
		t.Errorf("the format changed: got %s", got)
	}
}

func FuzzName(f *testing.F) {
	f.Add(segmentID{first: 1}.name(logExt))
	f.Add("1-2-3.idx")
	f.Fuzz(func(t *testing.T, name string) {
		if id, ext, ok := parseName(name); ok && (id.name(ext) != name || id.first == 0) {
			t.Fatalf("accepted %q", name)
		}
	})
}

// The checksums below are made to fit, so that fuzzing gets past them.

func FuzzHeader(f *testing.F) {
	sector := make([]byte, headerSize)
	header{durable: 7}.put(sector)
	f.Add(sector[:headerSize-4])
	f.Fuzz(func(t *testing.T, fields []byte) {
		control := appendSum(slices.Clone(fields))
		if h, ok, _ := parseHeader(control); ok {
			again := make([]byte, headerSize)
			if h.put(again); !bytes.Contains(control, again) {
				t.Fatal("the header does not encode to what was read")
			}
		}
	})
}

func FuzzIntent(f *testing.F) {
	f.Add([]byte{5, 1, 2, 0xc3, 1, 0})
	f.Fuzz(func(t *testing.T, numbers []byte) {
		size := len(numbers) + 8
		encoded := appendSum(append([]byte{byte(size), byte(size >> 8), 0, 0}, numbers...))
		in := parseIntent(append(make([]byte, atIntent), encoded...))
		var after Ref
		for _, r := range in.runs {
			if r.first <= after || r.last < r.first || r.last > maxRef {
				t.Fatalf("accepted %v", in.runs)
			}
			after = r.last
		}
		if again := parseIntent(append(make([]byte, atIntent), in.encode()...)); !slices.Equal(again.runs, in.runs) {
			t.Fatalf("%v came back as %v", in.runs, again.runs)
		}
	})
}

func FuzzIndex(f *testing.F) {
	f.Add([]byte(index(nil).add(slot{ref: 1, metaSize: 2}, []byte("me"))))
	f.Fuzz(func(t *testing.T, content []byte) {
		var again index
		err := index(content).each(func(e slot, meta []byte) error {
			again = again.add(e, meta)
			return nil
		})
		if !bytes.HasPrefix(content, again) || (err == nil) != (len(again) == len(content)) {
			t.Fatalf("read %d of %d bytes, %v", len(again), len(content), err)
		}
	})
}

func TestAStoreOfAnEarlierFormatOpensAndIsThenOfThisOne(t *testing.T) {
	dir := t.TempDir()
	reopen := func(before func(*Store)) header {
		s, err := Open(OS, dir)
		if err != nil {
			t.Fatal(err)
		}
		before(s)
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
		control, err := os.ReadFile(filepath.Join(dir, controlName))
		h, ok, _ := parseHeader(control)
		if err != nil || !ok {
			t.Fatalf("no header: %v", err)
		}
		return h
	}
	old := reopen(func(s *Store) {
		s.head.behind = 1
		if err := s.writeHeader(); err != nil {
			t.Fatal(err)
		}
	})
	if now := reopen(func(*Store) {}); old.behind != 1 || now.behind != 0 || now.incarnation != old.incarnation {
		t.Errorf("the header was %+v, and is %+v", old, now)
	}
}
