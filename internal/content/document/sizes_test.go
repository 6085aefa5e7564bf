package document

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"

	"github.com/andybalholm/brotli"
	"pgregory.net/rapid"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
	"harborline/tools/slow"
)

// prose is made-up words, some far more common than others.
func prose(seed uint64, n int) []byte {
	r := rand.New(rand.NewPCG(seed, 0))
	words := make([][]byte, 3000)
	for i := range words {
		for range 2 + r.IntN(7) {
			words[i] = append(words[i], "etaoinshrdlucmfw"[r.IntN(16)])
		}
	}
	var text []byte
	for pick := rand.NewZipf(r, 1.2, 2, uint64(len(words)-1)); len(text) < n; {
		text = append(append(text, words[pick.Uint64()]...), ' ')
	}
	return text[:n]
}

// unpaged adds up the padded lengths of all the shelf's blobs but the pages of c.
func (s *shelf) unpaged(t *testing.T, c Content) (sum int) {
	for _, b := range s.items {
		sum += len(b.Payload) - seal.BlobOverhead*len(b.Blobs)
	}
	walk := c.cursor(s)
	walk.opened = func(page *Ref, _ []Ref) { sum -= seal.Padded(int(page.Length)) }
	if err := walk.each(func(*Ref) error { return nil }); err != nil {
		t.Fatal(err)
	}
	return sum
}

func TestTextIsCompressedAndNoiseIsBarelyLarger(t *testing.T) {
	for _, n := range []int{30_000, 3 << 20} {
		s := newShelf()
		if s.write(t, Content{}, prose(1, n)); s.sent > n/2 {
			t.Errorf("%d bytes of text sent %d", n, s.sent)
		}
		if s.write(t, Content{}, random(1, n)); s.sent > n*106/100 {
			t.Errorf("%d bytes of noise sent %d", n, s.sent)
		}
	}
}

func TestChunksThatAnApplicationCutsAreNotCompressed(t *testing.T) {
	s := newShelf()
	c := s.commit(t, Content{}, []Chunk{{Data: make([]byte, 5000)}})
	if blob, _ := s.Blob(&c.root[0]); s.blobs != 1 || len(blob) != seal.BlobSize(5000) {
		t.Errorf("%d blobs, the first of %d bytes", s.blobs, len(blob))
	}
}

func TestTheSizeOfASmallChunkSaysNothingOfItsWords(t *testing.T) {
	s := newShelf()
	s.write(t, Content{}, make([]byte, smallChunk))
	same := s.sent
	if s.write(t, Content{}, prose(1, smallChunk)); s.sent != same {
		t.Errorf("%d bytes were sent for one, and %d for the other", same, s.sent)
	}
}

// Larger writes are for TestCoarseSizesMakeFilesOfOneClassAlike.
func TestTheSumOfAWritesBlobsGivesOnlyItsSizeClass(t *testing.T) {
	for _, n := range []int{1, 700, 11_000, 100_000, 240_000} {
		for _, data := range [][]byte{random(2, n), prose(2, n)} {
			s := newShelf()
			if sum := s.unpaged(t, s.write(t, Content{}, data)); sum != seal.Padded(sum) {
				t.Errorf("the blobs of %d bytes add up to %d, short of %d", n, sum, seal.Padded(sum))
			}
		}
	}
}

// Where a text is cut depends on its random key, so the cost is judged over several. Of 150 keys, the
// median save sent 1,424 to 1,756 bytes, and over 1,700 with two. The fourth here is one of those.
func TestEditsInOnePlaceSendLittleAndLeaveFewChunks(t *testing.T) {
	slow.Test(t)
	var medians []int
	for key := range uint64(6) {
		cryptotest.SetGlobalRandom(t, key+1)
		medians = append(medians, typeInOnePlace(t))
	}
	slices.Sort(medians)
	if last := len(medians) - 1; medians[last-1] > 1700 || medians[last] > 1800 {
		t.Errorf("the median saves sent %v bytes", medians)
	}
}

// typeInOnePlace returns the bytes that the median save sent.
func typeInOnePlace(t *testing.T) int {
	s, text := newShelf(), prose(3, 30_000)
	s.typing = true
	c := s.write(t, Content{}, text)
	var sent []int
	for i, word := range slices.Collect(slices.Chunk(prose(4, 6000), 6)) {
		text = slices.Insert(text, 12_000+6*i, word...)
		c = s.write(t, c, text)
		sent = append(sent, s.sent)
	}
	if c.Chunks() > 50 {
		t.Errorf("%d chunks are left", c.Chunks())
	}
	if again := s.write(t, c, text); s.blobs != 0 || !again.Same(c) {
		t.Errorf("unchanged text added %d blobs", s.blobs)
	}
	slices.Sort(sent)
	return sent[len(sent)/2]
}

func TestAMuchEditedTextHasFewChunksAndIsFetchedInFewRounds(t *testing.T) {
	s, text, r := newShelf(), prose(5, 60_000), rand.New(rand.NewPCG(5, 5))
	c := s.write(t, Content{}, text)
	for range 300 {
		text[r.IntN(len(text))] = '#'
		if c = s.write(t, c, text); c.Chunks() > maxRecutChunks+8 {
			t.Fatalf("%d chunks", c.Chunks())
		}
		rounds, asked := 0, map[item.ID]bool{}
		err := c.EachLevel(s, func(items []item.ID) {
			rounds++
			for _, id := range items {
				asked[id] = true
			}
		})
		err = errors.Join(err, c.EachRef(s, func(ref *Ref) error {
			if !asked[ref.Item] {
				return errors.New("a chunk's item was not asked for")
			}
			return nil
		}))
		if err != nil || rounds > 5 {
			t.Fatalf("fetching takes %d rounds: %v", rounds, err)
		}
	}
}

// brotliEnd finds where the padding after a stream begins.
func brotliEnd(padded []byte) int {
	end := len(bytes.TrimRight(padded, "\x00"))
	for ; end < len(padded); end++ {
		if _, err := io.ReadAll(brotli.NewReader(bytes.NewReader(padded[:end]))); err == nil {
			break
		}
	}
	return end
}

// What a version's keys open, padding included, is all that a reader of that version alone can learn.
func TestAVersionsKeysOpenItsTextAndNothingElse(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, c := newShelf(), Content{}
		text := prose(6, rapid.SampledFrom([]int{0, 300, 5000, 40_000}).Draw(t, "size"))
		for round := range rapid.IntRange(1, 12).Draw(t, "edits") {
			from := rapid.IntRange(0, len(text)).Draw(t, "from")
			to := rapid.IntRange(from, len(text)).Draw(t, "to")
			passage := slices.Clone(text[from:to])
			switch rapid.SampledFrom([]string{"replace", "move", "repeat"}).Draw(t, "edit") {
			case "replace":
				text = slices.Replace(text, from, to, prose(uint64(round), rapid.SampledFrom([]int{0, 5, 600}).Draw(t, "new"))...)
			case "move":
				text = append(slices.Delete(text, from, to), passage...)
			case "repeat":
				text = slices.Insert(text, 0, passage...)
			}
			c = s.write(t, c, text)
			var opened []byte
			err := c.EachRef(s, func(ref *Ref) error {
				blob, _ := s.Blob(ref)
				all, err := seal.OpenBlob(nil, ref.Key, blob)
				rest := bytes.NewReader(all)
				chunk := io.LimitReader(rest, int64(ref.Length))
				switch ref.Packing {
				case Deflate:
					chunk = flate.NewReader(rest)
				case Brotli:
					chunk = brotli.NewReader(io.LimitReader(rest, int64(brotliEnd(all))))
				case Plain:
				}
				data, readErr := io.ReadAll(chunk)
				if opened = append(opened, data...); len(bytes.Trim(all[len(all)-rest.Len():], "\x00")) > 0 {
					t.Fatal("the padding holds something")
				}
				return errors.Join(err, readErr)
			})
			if err != nil || !bytes.Equal(opened, text) {
				t.Fatalf("the keys open %d bytes for a text of %d: %v", len(opened), len(text), err)
			}
		}
	})
}

func TestRewritingRepairsADamagedText(t *testing.T) {
	s, text := newShelf(), prose(7, 100_000)
	c := s.write(t, Content{}, text)
	s.items[c.root[0].Item].Payload[0] ^= 1
	if s.write(t, c, text); s.blobs != 1 {
		t.Errorf("the repair added %d blobs", s.blobs)
	}
}

func TestACompressedChunkYieldsItsLengthOrAnError(t *testing.T) {
	zeros, _ := Deflate.compress(nil, make([]byte, 16<<20))
	short, _ := Deflate.compress(nil, make([]byte, 1000))
	read := func(packed []byte, length int) ([]byte, error) {
		blob, key := seal.AppendBlob(nil, packed, len(packed))
		s := newShelf()
		id, _ := s.store(Batch{Blobs: []item.Blob{account(blob)}, Payload: blob})
		ref := Ref{Item: id, Key: key, Length: uint32(length), Packing: Deflate}
		refs, err := layout{}.parseRefs(layout{}.appendRefs(nil, []Ref{ref}), id, 1)
		if err != nil {
			return nil, err
		}
		return io.ReadAll(Content{root: refs}.NewReader(s))
	}
	if got, err := read(zeros, maxCut); err != nil || len(got) != maxCut {
		t.Errorf("a bomb yielded %d bytes: %v", len(got), err)
	}
	for name, bad := range map[string]struct {
		packed []byte
		length int
	}{"too long": {zeros, maxCut + 1}, "a large blob for a small chunk": {zeros, 10}, "short": {short, 1001}, "empty": {[]byte{3, 0}, 5}, "noise": {random(1, 500), 1000}} {
		if _, err := read(bad.packed, bad.length); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAPlainChunkCannotLieAboutItsLength(t *testing.T) {
	blob, key := seal.AppendBlob(nil, random(1, 5000), 5000)
	for length, valid := range map[uint32]bool{5000: true, 5001: false, 26: false} {
		if plain, err := unpack(nil, &Ref{Key: key, Length: length}, blob); (err == nil) != valid || valid && len(plain) != 5000 {
			t.Errorf("taken for %d bytes, it gives %d: %v", length, len(plain), err)
		}
	}
}

func TestTheTopBitOfALengthMarksACompressedChunk(t *testing.T) {
	raw := layout{}.appendRefs(nil, []Ref{{Length: 0x0102, Packing: Deflate, Hint: 7}})
	if !bytes.HasSuffix(raw, []byte{0x80, 0, 1, 2, 0, 0, 0, 7}) {
		t.Errorf("encoded as %x", raw)
	}
}

func BenchmarkText(b *testing.B) {
	s, text := newShelf(), prose(8, 16<<20)
	c := s.write(b, Content{}, text)
	b.Run("write", func(b *testing.B) {
		b.SetBytes(c.Size())
		for b.Loop() {
			if _, err := (Draft{Sink: func(Batch) (item.ID, error) { return item.ID{1}, nil }}).Write(bytes.NewReader(text)); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("read", func(b *testing.B) {
		b.SetBytes(c.Size())
		for b.Loop() {
			if _, err := c.CopyTo(io.Discard, s.source); err != nil {
				b.Fatal(err)
			}
		}
	})
}

// BenchmarkReadEdited reads a text of 30 KB after 2,000 edits all over it.
func BenchmarkReadEdited(b *testing.B) {
	s, text := newShelf(), prose(9, 30_000)
	c := s.write(b, Content{}, text)
	for range 2000 {
		text[rand.IntN(len(text))] = '#'
		c = s.write(b, c, text)
	}
	for b.Loop() {
		if _, err := c.NewReader(s).WriteTo(io.Discard); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(c.Chunks()), "chunks")
}
