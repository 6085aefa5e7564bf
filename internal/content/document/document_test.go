package document

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"

	"harborline/internal/authority"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// shelf keeps the items of one resource in memory.
type shelf struct {
	items  map[item.ID]Batch
	secret *seal.Secret
	// sent counts the bytes of blobs, their accounts and manifests.
	sent, blobs int
	// typing makes its writes an editor's.
	typing bool
}

func newShelf() *shelf {
	return &shelf{items: map[item.ID]Batch{}, secret: seal.Domain{Purpose: seal.ForEpoch}.NewSecret()}
}

func (s *shelf) store(b Batch) (item.ID, error) {
	id := item.ID(sha256.Sum256(binary.AppendUvarint(nil, uint64(len(s.items)))))
	s.items[id] = b
	s.sent, s.blobs = s.sent+len(b.Payload)+36*len(b.Blobs), s.blobs+len(b.Blobs)
	return id, (&item.Body{Blobs: b.Blobs}).CheckPayload(b.Payload)
}

func (s *shelf) Blob(ref *Ref) ([]byte, error) {
	b := s.items[ref.Item]
	if int(ref.Index) >= len(b.Blobs) {
		return nil, fs.ErrNotExist
	}
	return b.Payload[(&item.Body{Blobs: b.Blobs}).BlobOffset(int(ref.Index)):][:b.Blobs[ref.Index].Size], nil
}

func (s *shelf) draft(base Content) Draft {
	s.sent, s.blobs = 0, 0
	return Draft{Base: base, Source: s, Sink: s.store, Typing: s.typing}
}

type failer interface{ Fatal(...any) }

// seal ends a write as a version, and returns the content as a reader gets it.
func (s *shelf) seal(t failer, w Written, err error) Content {
	if err != nil {
		t.Fatal(err)
	}
	version := &item.Item{}
	version.Sealed = (&Manifest{Meta{Path: "draft.md", Time: time.Now()}, w.Content}).Seal(s.secret, version.Nonce)
	s.sent += len(version.Sealed)
	if version.ID, err = s.store(w.Last); err != nil {
		t.Fatal(err)
	}
	m, err := Open(version, s.secret)
	if err != nil {
		t.Fatal(err)
	}
	return m.Content
}

func (s *shelf) write(t failer, base Content, data []byte) Content {
	w, err := s.draft(base).Write(bytes.NewReader(data))
	c := s.seal(t, w, err)
	s.expect(t, c, data)
	return c
}

func (s *shelf) commit(t failer, base Content, chunks []Chunk) Content {
	w, err := s.draft(base).Commit(chunks)
	return s.seal(t, w, err)
}

func (s *shelf) expect(t failer, c Content, want []byte) {
	var got bytes.Buffer
	if _, err := c.NewReader(s).WriteTo(&got); err != nil || !bytes.Equal(got.Bytes(), want) || c.Size() != int64(len(want)) {
		t.Fatal("read", got.Len(), "bytes that differ from the", len(want), "written:", err)
	}
	got.Reset()
	if n, err := c.CopyTo(&got, s.source); err != nil || n != c.Size() || !bytes.Equal(got.Bytes(), want) {
		t.Fatal("copied", n, "bytes that differ from the", len(want), "written:", err)
	}
}

func (s *shelf) source() Source { return s }

func noise(seed byte) io.Reader { return rand.NewChaCha8([32]byte{seed}) }

func random(seed byte, n int) []byte {
	data := make([]byte, n)
	_, _ = io.ReadFull(noise(seed), data)
	return data
}

func TestEverySizeReadsBackAndSeeks(t *testing.T) {
	for _, n := range []int{0, 1, minCut, minCut + 1, 16 << 10, maxCut, 400 << 10, window - 1, window, window + 1} {
		s, data := newShelf(), random(1, n)
		w, err := s.draft(Content{}).Write(iotest.DataErrReader(bytes.NewReader(data)))
		c := s.seal(t, w, err)
		s.expect(t, c, data)
		if n <= 400<<10 {
			if err := iotest.TestReader(c.NewReader(s), data); err != nil {
				t.Errorf("%d bytes: %v", n, err)
			}
		}
	}
}

func TestSmallEditOfLongDocumentSendsLittle(t *testing.T) {
	s, data := newShelf(), random(2, 10<<20)
	c := s.write(t, Content{}, data)
	if mean := len(data) / c.Chunks(); mean < 9000 || mean > 12500 || s.sent > len(data)*105/100 {
		t.Errorf("chunks average %d bytes, and %d bytes are sent", mean, s.sent)
	}
	for _, at := range []int{0, 5 << 20, len(data)} {
		data = slices.Insert(data, at, []byte("one more line\n")...)
		if c = s.write(t, c, data); s.sent >= 100_000 {
			t.Errorf("an edit at %d sent %d bytes", at, s.sent)
		}
	}
	if again := s.write(t, c, data); s.blobs != 0 || !again.Same(c) {
		t.Errorf("unchanged content added %d blobs", s.blobs)
	}
}

func TestEachDocumentIsCutDifferently(t *testing.T) {
	s, data := newShelf(), random(3, 100<<10)
	a, b := s.write(t, Content{}, data), s.write(t, Content{}, data)
	if slices.EqualFunc(a.root, b.root, func(x, y Ref) bool { return x.Length == y.Length }) {
		t.Error("two documents have the same chunk sizes")
	}
}

func TestRewritingRepairsADamagedChunk(t *testing.T) {
	s, data := newShelf(), random(4, 100<<10)
	c := s.write(t, Content{}, data)
	s.items[c.root[0].Item].Payload[0] ^= 1
	r := c.NewReader(s)
	for range 2 {
		if n, err := r.Read(make([]byte, 10)); n != 0 || !errors.Is(err, ErrInvalid) {
			t.Fatalf("read %d bytes of a damaged chunk: %v", n, err)
		}
	}
	if s.write(t, c, data); s.blobs != 1 {
		t.Errorf("the repair added %d blobs", s.blobs)
	}
}

func TestACopyStopsJustBeforeDamage(t *testing.T) {
	s, data := newShelf(), random(9, 4<<20)
	c := s.write(t, Content{}, data)
	var chunks []*Ref
	if err := c.EachRef(s, func(ref *Ref) error { chunks = append(chunks, ref); return nil }); err != nil {
		t.Fatal(err)
	}
	for _, ref := range []*Ref{chunks[0], chunks[len(chunks)/2], chunks[len(chunks)-1], &c.root[len(c.root)/2]} {
		blob, _ := s.Blob(ref)
		blob[0] ^= 1
		want, _ := io.ReadAll(c.NewReader(s))
		var got bytes.Buffer
		n, err := c.CopyTo(&got, s.source)
		if !errors.Is(err, ErrInvalid) || int(n) != len(want) || !bytes.Equal(got.Bytes(), data[:n]) {
			t.Errorf("copied %d bytes where a reader gets %d: %v", n, len(want), err)
		}
		blob[0] ^= 1
	}
}

func TestReadsOfAnySizeGetTheSameBytes(t *testing.T) {
	s, data := newShelf(), random(10, 200<<10)
	c := s.write(t, Content{}, data)
	first := int(c.root[0].Length)
	for _, size := range []int{1000, first - 1, first, seal.Padded(first), 50_000} {
		var got []byte
		r, buffer := c.NewReader(s), make([]byte, size)
		for n, err := r.Read(buffer); err == nil; n, err = r.Read(buffer) {
			got = append(got, buffer[:n]...)
			clear(buffer)
		}
		if !bytes.Equal(got, data) {
			t.Errorf("reads of %d bytes got %d that differ", size, len(got))
		}
	}
}

func TestBrokenUploadIsNotADocument(t *testing.T) {
	r := io.MultiReader(strings.NewReader("half"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := newShelf().draft(Content{}).Write(r); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatal(err)
	}
}

func TestCommitAddsOneBlobForEachNewChunk(t *testing.T) {
	s := newShelf()
	c := s.commit(t, Content{}, []Chunk{{Data: []byte("a")}, {Data: []byte("b")}, {Data: []byte("b")}, {Data: make([]byte, MaxChunk)}})
	if s.blobs != 4 {
		t.Fatalf("%d blobs", s.blobs)
	}
	s.expect(t, s.commit(t, c, []Chunk{{Keep: true, Index: 1}, {Data: []byte("c")}, {Keep: true}}), []byte("bca"))
	for _, bad := range []Chunk{{}, {Data: make([]byte, MaxChunk+1)}, {Keep: true, Index: 4}, {Keep: true, Index: -1}} {
		if _, err := s.draft(c).Commit([]Chunk{bad}); !errors.Is(err, ErrInvalid) {
			t.Errorf("chunk with index %d and %d bytes: %v", bad.Index, len(bad.Data), err)
		}
	}
}

func TestCommitsMatchAListOfChunks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, c := newShelf(), Content{}
		var model [][]byte
		for round := range rapid.IntRange(1, 3).Draw(t, "rounds") {
			from := rapid.IntRange(0, len(model)).Draw(t, "from")
			to := rapid.IntRange(from, len(model)).Draw(t, "to")
			fresh := make([][]byte, rapid.SampledFrom([]int{0, 1, 4, 32, 33, 200, 1500}).Draw(t, "new"))
			chunks := make([]Chunk, len(model))
			for i := range chunks {
				chunks[i] = Chunk{Keep: true, Index: i}
			}
			added := make([]Chunk, len(fresh))
			for i := range fresh {
				fresh[i] = bytes.Repeat([]byte{byte(round), byte(i)}, 1+i%200)
				added[i].Data = fresh[i]
			}
			before := len(s.items)
			old := make(map[item.ID]bool, before)
			for id := range s.items {
				old[id] = true
			}
			c, model = s.commit(t, c, slices.Replace(chunks, from, to, added...)), slices.Replace(model, from, to, fresh...)
			s.expect(t, c, bytes.Join(model, nil))
			next := from
			err := c.EachChunk(s, func(id item.ID) bool { return !old[id] }, func(i int, data []byte) error {
				if i != next || !bytes.Equal(data, model[i]) {
					t.Fatalf("added chunk %d came in place of %d", i, next)
				}
				next++
				return nil
			})
			if err != nil || next != from+len(fresh) {
				t.Fatalf("read %d of %d added chunks: %v", next-from, len(fresh), err)
			}
		}
	})
}

func TestMemoryDoesNotGrowWithTheStream(t *testing.T) {
	var parts int
	var heap []uint64
	_, err := Draft{Sink: func(Batch) (item.ID, error) {
		if parts++; parts%100 == 0 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			heap = append(heap, stats.HeapAlloc)
		}
		return item.ID{1, byte(parts), byte(parts >> 8)}, nil
	}}.Write(io.LimitReader(noise(5), 96<<20))
	if err != nil || len(heap) < 3 || slices.Max(heap) > 16<<20 {
		t.Fatalf("heap sizes %v, %v", heap, err)
	}
}

func TestOutsiderVerifiesWithOnlyTheResourceID(t *testing.T) {
	s, data := newShelf(), random(6, 600<<10)
	draft := s.draft(Content{})
	draft.Public = true
	w, err := draft.Write(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	space, publishing := authority.SpaceID(random(7, 32)), seal.Domain{Purpose: seal.ForPublishing}.NewSecret()
	key, anchor := DerivePublicKey(publishing, [32]byte{1}), item.AnchorOf(space, space.Public())
	content := Publication{Manifest: &Manifest{Meta{Path: "story.md", Time: time.Now()}, w.Content}, Serial: 3}
	version := &item.Item{Resource: anchor.Resource(key.Nonce())}
	version.Body = item.Body{Stamp: item.Stamp{Space: space, Scope: space.Public()}, Kind: item.Version, Nonce: key.Nonce(), Sealed: key.Sign(anchor, content)}
	version.ID, _ = s.store(w.Last)

	if _, name, err := OpenPublic(version); err != nil || DerivePublicKey(publishing, name.Salt).Nonce() != key.Nonce() {
		t.Fatalf("another publisher cannot derive the key: %v", err)
	}
	proof := version.Proof()
	if commitment := publishing.Commitment(); bytes.Contains(proof, space[:]) || bytes.Contains(proof, commitment[:]) {
		t.Error("the proof links the document to its space")
	}
	p, err := VerifyProof(version.Resource, proof)
	if err != nil || p.Serial != 3 || p.Path != "story.md" {
		t.Fatal(p, err)
	}
	s.expect(t, p.Content, data)

	if _, err := VerifyProof(item.ResourceID{1}, proof); err == nil {
		t.Error("the proof verified for another resource")
	}
	proof[len(proof)-1] ^= 1
	if _, err := VerifyProof(version.Resource, proof); err == nil {
		t.Error("an altered proof verified")
	}
	// Everyone knows a public blob's key, so only the signed hash protects it.
	p.root[0].Hash[0] ^= 1
	if _, err := io.ReadAll(p.NewReader(s)); !errors.Is(err, ErrInvalid) {
		t.Errorf("a blob with another hash: %v", err)
	}
}

func TestPaths(t *testing.T) {
	for _, path := range []string{"a", "a/b c/ü.md", ".gitignore", "a..b", "تقرير.md", "12:30.txt"} {
		if err := CheckPath(path); err != nil {
			t.Error(err)
		}
	}
	for _, path := range []string{"", ".", "..", "/a", "a/", "a//b", "a/../b", `..\a`, "a\x00", "a\n", "\x1b[2J", "\xff", "a\u202egpj.exe",
		strings.Repeat("a", MaxName+1), strings.Repeat("a/", MaxPath/2) + "a"} {
		if err := CheckPath(path); !errors.Is(err, ErrBadPath) {
			t.Errorf("%q: %v", path, err)
		}
	}
}

// FuzzManifest reads hostile manifests over real pages and chunks.
func FuzzManifest(f *testing.F) {
	s := newShelf()
	for _, n := range []int{0, 5000, 500 << 10} {
		f.Add((&Manifest{Meta{Path: "a/b", Time: time.Unix(1, 0)}, s.write(f, Content{}, random(8, n))}).append(nil))
	}
	f.Add((&Manifest{Meta{Path: "a/b", Time: time.Unix(1, 0)}, s.write(f, Content{}, prose(8, 9000))}).append(nil))
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, err := parseManifest(raw, item.ID{1}, false)
		if err != nil {
			return
		}
		if CheckPath(m.Path) != nil {
			t.Fatalf("accepted the path %q", m.Path)
		}
		if n, err := m.NewReader(s).WriteTo(io.Discard); err == nil && n != m.Size() {
			t.Fatalf("read %d bytes of %d", n, m.Size())
		}
	})
}

func FuzzPage(f *testing.F) {
	f.Add(layout{}.appendRefs(nil, []Ref{chunkRef([]byte("a"))}), uint8(0), false)
	f.Fuzz(func(t *testing.T, raw []byte, depth uint8, public bool) {
		l := layout{int(depth % 2), public}
		refs, err := l.parseRefs(raw, item.ID{}, maxPage)
		if err != nil {
			return
		}
		if again, err := l.parseRefs(l.appendRefs(nil, refs), item.ID{}, maxPage); err != nil || !slices.Equal(again, refs) {
			t.Fatalf("a page changed when encoded again: %v", err)
		}
	})
}

func FuzzVerifyProof(f *testing.F) {
	f.Add(make([]byte, 200))
	f.Fuzz(func(t *testing.T, proof []byte) {
		if _, err := VerifyProof(item.ResourceID{1}, proof); !errors.Is(err, ErrInvalid) {
			t.Fatalf("got %v", err)
		}
	})
}

// BenchmarkEditLine reports what changing one line of a 10 MB file sends.
func BenchmarkEditLine(b *testing.B) {
	s, data := newShelf(), random(9, 10<<20)
	c := s.write(b, Content{}, data)
	var sent []int
	for b.Loop() {
		copy(data[rand.IntN(len(data)-80):], random(byte(len(sent)), 80))
		w, err := s.draft(c).Write(bytes.NewReader(data))
		c = s.seal(b, w, err)
		sent = append(sent, s.sent)
	}
	slices.Sort(sent)
	b.ReportMetric(float64(sent[len(sent)/2]), "median-bytes")
	b.ReportMetric(float64(sent[len(sent)-1]), "max-bytes")
	b.ReportMetric(float64(len(data)/c.Chunks()), "bytes/chunk")
}

func BenchmarkWrite(b *testing.B) {
	data := random(10, 64<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		if _, err := (Draft{Sink: func(Batch) (item.ID, error) { return item.ID{1}, nil }}).Write(bytes.NewReader(data)); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	s := newShelf()
	c := s.write(b, Content{}, random(11, 64<<20))
	b.SetBytes(c.Size())
	for b.Loop() {
		if _, err := c.NewReader(s).WriteTo(io.Discard); err != nil {
			b.Fatal(err)
		}
	}
}
