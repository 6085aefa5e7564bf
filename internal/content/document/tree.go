package document

import (
	"crypto/rand"
	"fmt"
	"slices"

	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// Batch is the blobs of one item.
type Batch struct {
	Blobs   []item.Blob
	Payload []byte
	// Long is set on a Part if much more of the write is still to come.
	Long bool
}

// Sink stores a Batch as the next Part of a large write, and returns its ID.
// It may keep the Batch.
type Sink func(Batch) (item.ID, error)

// Draft says what a write starts from and where its blobs go.
type Draft struct {
	// Public is set for a document of the public scope.
	Public bool
	// Bulk is set for one of many writes, which are to take little time. Typing is set for an editor's save.
	Bulk, Typing bool
	// Base is the content of an earlier version of the same resource, if any,
	// and Source has its blobs. Source must be goroutine-safe.
	Base   Content
	Source Source
	Sink   Sink
}

// Written is the end of a write. The Version that carries Content must carry
// Last, and must come after every Part that went to the Sink.
type Written struct {
	Content Content
	Last    Batch
}

// tree packs blobs into items and builds the pages over them, bottom up. It
// holds one unfinished page of each level.
type tree struct {
	Draft
	content Content
	base    *base
	paging  paging
	levels  [][]Ref
	batch   Batch
	// padder is nil if an application cuts the chunks.
	padder *padder
	// runs is set for a short text. It has those that the chunks may belong to.
	runs []run
	// expected is how many more bytes of blobs are known to be coming, and unread is set if there may be others.
	expected     int
	unread       bool
	size, chunks int64
}

func newTree(d Draft) *tree {
	t := &tree{Draft: d, base: newBase(d.Base, d.Source), paging: widePages, levels: make([][]Ref, 1, 4)}
	t.content = Content{layout: layout{public: d.Public}, cutKey: d.Base.cutKey}
	if t.content.cutKey == (cutKey{}) {
		rand.Read(t.content.cutKey[:])
	}
	return t
}

// makeRoom starts a new item unless this one can take a blob of that size.
func (t *tree) makeRoom(size int) error {
	if n := len(t.batch.Blobs); n == item.MaxBlobs || (n > 0 && len(t.batch.Payload)+size > item.TargetPayload) {
		t.batch.Long = t.unread || len(t.batch.Payload)+t.expected > longWrite
		id, err := t.Sink(t.batch)
		if err != nil {
			return err
		}
		t.batch = Batch{}
		for _, level := range t.levels {
			for i := range level {
				if level[i].Item == (item.ID{}) {
					level[i].Item = id
				}
			}
		}
	}
	if t.batch.Payload == nil {
		t.batch.Payload = make([]byte, 0, max(size, min(t.expected, item.TargetPayload)))
	}
	t.expected -= size
	return nil
}

// list accounts for the blob at the end of the payload, and points ref at it.
func (t *tree) list(ref *Ref, blob item.Blob) {
	ref.Index = uint16(len(t.batch.Blobs))
	if t.Public {
		ref.Hash = blob.ID
	}
	t.batch.Blobs = append(t.batch.Blobs, blob)
	if t.padder != nil {
		t.padder.note(int(blob.Size) - seal.BlobOverhead)
	}
}

func account(blob []byte) item.Blob {
	return item.Blob{ID: item.HashBlob(blob), Size: uint32(len(blob))}
}

// encrypt adds a blob to the item, which must have room.
func (t *tree) encrypt(ref *Ref, plain []byte) {
	start := len(t.batch.Payload)
	ref.Length = uint32(len(plain))
	t.batch.Payload, ref.Key = seal.AppendBlob(t.batch.Payload, plain, seal.Padded(len(plain)))
	t.list(ref, account(t.batch.Payload[start:]))
}

// ErrTooLargeToFollow is the refusal of a public document above [MaxPublicSize].
var ErrTooLargeToFollow = fmt.Errorf("a public document can have at most %d GiB", MaxPublicSize>>30)

// add appends a chunk to the content.
func (t *tree) add(ref Ref) error {
	if t.size, t.chunks = t.size+ref.Size, t.chunks+1; t.size > MaxSize || t.chunks > MaxChunks {
		return fmt.Errorf("%w: a document holds at most %d GiB in %d chunks", ErrInvalid, MaxSize>>30, MaxChunks)
	} else if t.Public && t.size > MaxPublicSize {
		return ErrTooLargeToFollow
	}
	return t.push(0, ref)
}

func (t *tree) push(depth int, ref Ref) error {
	t.levels[depth] = append(t.levels[depth], ref)
	if depth == len(t.levels)-1 {
		if len(t.levels[depth]) <= t.paging.root {
			return nil
		}
		t.levels = append(t.levels, nil)
	}
	for n := t.paging.end(t.levels[depth]); n > 0; n = t.paging.end(t.levels[depth]) {
		if err := t.closePage(depth, n); err != nil {
			return err
		}
	}
	return nil
}

// paging is how many Refs a writer puts in the root and in each page.
type paging struct {
	root, least, most int
	// oneIn keys ends a page.
	oneIn byte
}

var (
	// widePages are the fewest to read.
	widePages = paging{root: maxRoot, least: minPage, most: maxPage, oneIn: 32}
	// narrowPages are the least to send again with each edit of a text.
	narrowPages = paging{root: 6, least: 3, most: 8, oneIn: 4}
)

// end returns the length of the first complete page, or 0. Keys are random and
// stay with their blobs, so an insertion moves no boundary but the ones beside it.
func (p paging) end(refs []Ref) int {
	for n := p.least; n <= len(refs); n++ {
		if refs[n-1].Key[0]%p.oneIn == 0 || n == p.most {
			return n
		}
	}
	return 0
}

// closePage turns the first n Refs of a level into one Ref of the next.
func (t *tree) closePage(depth, n int) error {
	refs := t.levels[depth][:n]
	var page Ref
	if old, ok := t.base.page(refs); ok {
		page = *old
	} else {
		// Room comes first: a new item changes what the Refs say.
		l := layout{depth, t.Public}
		if err := t.makeRoom(n * (l.refSize() + 32)); err != nil {
			return err
		}
		size, chunks := total(refs)
		page.Size, page.Chunks = size, uint32(chunks)
		t.encrypt(&page, l.appendRefs(nil, refs))
		if t.padder != nil {
			t.padder.pages += seal.Padded(int(page.Length))
		}
	}
	t.levels[depth] = slices.Delete(t.levels[depth], 0, n)
	return t.push(depth+1, page)
}

func (t *tree) finish() (Written, error) {
	for depth := 0; depth < len(t.levels)-1; depth++ {
		if n := len(t.levels[depth]); n > 0 {
			if err := t.closePage(depth, n); err != nil {
				return Written{}, err
			}
		}
	}
	t.content.depth = len(t.levels) - 1
	t.content.root = t.levels[t.content.depth]
	if len(t.runs) > 0 && t.content.depth == 0 {
		t.content.runs = gather(t.content.root, t.runs)
	}
	return Written{t.content, t.batch}, nil
}
