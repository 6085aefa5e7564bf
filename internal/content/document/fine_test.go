package document

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/andybalholm/brotli"
	"pgregory.net/rapid"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// itemOverhead is what an item, its frame and TLS add to what a shelf counts.
const itemOverhead = 420

// english is 30 KB of real text, which has long passages twice.
func english(t testing.TB) []byte {
	text, err := os.ReadFile("../../../packaging/pdfium-licences.txt")
	if err != nil {
		t.Fatal(err)
	}
	return text[:30_000]
}

func TestAWordChangedAnywhereInANewTextSendsUnder2KB(t *testing.T) {
	s, text := newShelf(), english(t)
	c := s.write(t, Content{}, text)
	if s.sent+itemOverhead >= len(text)/2 {
		t.Errorf("the new text sent %d bytes", s.sent)
	}
	for at := 0; at < len(text); at += 997 {
		edited := slices.Replace(slices.Clone(text), at, at+1, []byte("source")...)
		if s.write(t, c, edited); s.sent+itemOverhead >= 2048 {
			t.Errorf("a change at %d sent %d bytes in %d blobs", at, s.sent, s.blobs)
		}
	}
	edited := slices.Clone(text)
	for at := 2000; at < len(text); at += 6000 {
		edited[at] = '#'
	}
	if s.write(t, c, edited); s.sent > 5*1500 {
		t.Errorf("five scattered changes sent %d bytes", s.sent)
	}
}

func TestATextThatCompressesBadlyIsCutLessFinelyToStayUnderHalf(t *testing.T) {
	s, text, r := newShelf(), prose(1, 30_000), rand.New(rand.NewPCG(1, 1))
	for range 1250 {
		text[r.IntN(len(text))] = byte('A' + r.IntN(26))
	}
	finest := weigh(text).total() / fineWeight
	if c := s.write(t, Content{}, text); s.sent+itemOverhead >= len(text)/2 || c.Chunks() < 2 || c.Chunks() >= finest {
		t.Errorf("it sent %d bytes in %d chunks, of a possible %d", s.sent, c.Chunks(), finest)
	}
}

func TestBulkAndPublicTextsAreCompressedQuickly(t *testing.T) {
	for _, d := range []Draft{{Bulk: true}, {Public: true}} {
		w, err := d.Write(bytes.NewReader(english(t)))
		if err != nil || len(w.Content.runs) > 0 || slices.ContainsFunc(w.Content.root, func(ref Ref) bool { return ref.Packing == Brotli }) {
			t.Errorf("%+v wrote %+v: %v", d, w.Content, err)
		}
	}
}

func TestATextInTooManyChunksForRunsKeepsItsPages(t *testing.T) {
	s, text, r := newShelf(), english(t), rand.New(rand.NewPCG(2, 2))
	c := s.write(t, Content{}, text)
	var blobs []int
	for s.typing = true; len(blobs) < 11; {
		text[r.IntN(len(text))] = '#'
		if c = s.write(t, c, text); c.Chunks() > 2*maxRoot {
			blobs = append(blobs, s.blobs)
		}
	}
	if slices.Sort(blobs); blobs[5] > 12 {
		t.Errorf("edits added %v blobs", blobs)
	}
}

// opens returns the blobs of the shelf that any key opens which can be had from a manifest's bytes, however it is split.
func (s *shelf) opens(c Content) (opened int) {
	var keys []seal.Key
	for _, r := range c.runs {
		level := []seal.Key{r.seed}
		for range 6 {
			var below []seal.Key
			for _, key := range level {
				first, second := key.Split()
				below = append(below, first, second)
			}
			keys, level = append(keys, level...), below
		}
	}
	for id, batch := range s.items {
		for i := range batch.Blobs {
			blob, _ := s.Blob(&Ref{Item: id, Index: uint16(i)})
			if slices.ContainsFunc(keys, func(key seal.Key) bool { _, err := seal.OpenBlob(nil, key, blob); return err == nil }) {
				opened++
			}
		}
	}
	return opened
}

func TestNoSeedOfAVersionOpensAChunkThatItHasLost(t *testing.T) {
	s, text, r := newShelf(), english(t), rand.New(rand.NewPCG(1, 1))
	c := s.write(t, Content{}, text)
	for range 8 {
		from := r.IntN(len(text) - 3000)
		text = slices.Delete(text, from, from+1+r.IntN(3000))
		if c = s.write(t, c, text); s.opens(c) != c.Chunks() {
			t.Fatalf("its seeds open %d blobs, and it has %d", s.opens(c), c.Chunks())
		}
	}
}

func TestRunsGiveExactlyTheKeysThatAreLeft(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		whole := run{seal.NewKey(), rapid.IntRange(1, maxRoot).Draw(t, "chunks")}
		var refs []Ref
		for i, key := range whole.appendKeys(nil) {
			refs = append(refs, Ref{Item: item.ID{1}, Index: uint16(i), Key: key, Length: 1, Size: 1, Chunks: 1})
		}
		for range rapid.IntRange(0, 4).Draw(t, "edits") {
			from, to := rapid.IntRange(0, len(refs)-1).Draw(t, "from"), rapid.IntRange(0, len(refs)-1).Draw(t, "to")
			if refs[to] = refs[from]; len(refs) > 1 && rapid.Bool().Draw(t, "moved") {
				refs = slices.Delete(refs, from, from+1)
			}
		}
		if read, _, err := parseRuns(appendRuns(nil, refs, gather(refs, []run{whole})), item.ID{2}); err != nil || !slices.Equal(read, refs) {
			t.Fatalf("%d chunks read back as %d: %v", len(refs), len(read), err)
		}
	})
}

func TestABrotliChunkYieldsItsLengthOrAnError(t *testing.T) {
	squeeze := func(n, window int) []byte {
		var out bytes.Buffer
		w := brotli.NewWriterOptions(&out, brotli.WriterOptions{Quality: 5, LGWin: window})
		_, _ = w.Write(make([]byte, n))
		_ = w.Close()
		return out.Bytes()
	}
	read := func(packed []byte, length uint32) ([]byte, error) {
		blob, key := seal.AppendBlob(nil, packed, len(packed))
		s := newShelf()
		id, _ := s.store(Batch{Blobs: []item.Blob{account(blob)}, Payload: blob})
		refs, _, err := parseRuns(appendRuns(nil, []Ref{{Length: length, Packing: Brotli}}, []run{{key, 1}}), id)
		if err != nil {
			return nil, err
		}
		return io.ReadAll(Content{root: refs}.NewReader(s))
	}
	bomb := squeeze(4<<20, brotliWindow)
	for name, bad := range map[string]struct {
		packed []byte
		length uint32
	}{
		"too long": {bomb, maxCut + 1}, "too small to be worth a reader": {squeeze(10, brotliWindow), 10}, "short": {squeeze(1000, brotliWindow), 1001},
		"a large window": {squeeze(1000, 24), 1000}, "noise": {append([]byte{0}, random(1, 500)...), 1000}, "empty": {nil, 1000},
	} {
		if _, err := read(bad.packed, bad.length); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
		if got, err := read(bomb, 5000); err != nil || len(got) != 5000 { // The reader is used again.
			t.Errorf("after %s, a bomb yielded %d bytes: %v", name, len(got), err)
		}
	}
}

func BenchmarkShortText(b *testing.B) {
	for name, bulk := range map[string]bool{"fine": false, "bulk": true} {
		s, text := newShelf(), english(b)
		write := func(base Content, text []byte) (Written, error) {
			return Draft{Bulk: bulk, Base: base, Source: s}.Write(bytes.NewReader(text))
		}
		w, err := write(Content{}, text)
		c, edited := s.seal(b, w, err), slices.Insert(slices.Clone(text), 12_000, '#')
		for job, do := range map[string]func() error{
			"write": func() error { _, err := write(Content{}, text); return err },
			"edit":  func() error { _, err := write(c, edited); return err },
			"read":  func() error { _, err := c.NewReader(s).WriteTo(io.Discard); return err },
		} {
			b.Run(name+"/"+job, func(b *testing.B) {
				for b.Loop() {
					if err := do(); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
