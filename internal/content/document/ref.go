package document

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"harborline/internal/base/flat"
	"harborline/internal/content/seal"
	"harborline/internal/sync/item"
)

// Ref locates and opens one blob: a chunk of content, or a page of more Refs.
type Ref struct {
	// Item carries the blob, at position Index. It is zero while that item is
	// still being built, because an item cannot contain its own hash.
	Item  item.ID
	Index uint16
	// Hash is set in public documents only. Members get it from the item.
	Hash item.BlobID
	Key  seal.Key
	// Length is the size of the chunk or page, without padding or compression.
	Length  uint32
	Packing Packing
	// Size and Chunks count the content below: for a chunk, Length and 1.
	Size   int64
	Chunks uint32
	// Hint is a chunk's CRC-32C. It only finds candidates for reuse.
	Hint uint32
}

func (ref *Ref) check() error {
	if ref.Length == 0 || ref.Length > MaxChunk || ref.Packing > Brotli || ref.Packing != Plain && ref.Length > maxCut ||
		ref.Packing == Brotli && ref.Length <= smallChunk || ref.Chunks == 0 || ref.Size < int64(ref.Chunks) || ref.Size > MaxSize {
		return fmt.Errorf("%w: a chunk or page has an impossible size", ErrInvalid)
	}
	return nil
}

// packingBits are the top two of a chunk's encoded length. They hold its [Packing], in reverse.
const packingBits = 3 << 30

var errBadList = fmt.Errorf("%w: bad list of chunks", ErrInvalid)

// itemsOf returns each distinct item that some Refs name.
func itemsOf(refs []Ref) []item.ID {
	items := make([]item.ID, 0, 16)
	for i := range refs {
		if id := refs[i].Item; id != (item.ID{}) && !slices.Contains(items, id) {
			items = append(items, id)
		}
	}
	return items
}

// pickItem returns the item with some number in an encoded list, which counts from 1. Zero is the list's own.
func pickItem(items []byte, number uint8, self item.ID) (item.ID, error) {
	switch at := 32 * int(number); {
	case at > len(items):
		return item.ID{}, fmt.Errorf("%w: a chunk is in an unlisted item", ErrInvalid)
	case at > 0:
		return item.ID(items[at-32:]), nil
	}
	return self, nil
}

// layout is how one list of Refs is encoded.
type layout struct {
	// depth is 0 for a list of chunks, 1 for a list of pages of chunks, and so on.
	depth  int
	public bool
}

func (l layout) below() layout { return layout{l.depth - 1, l.public} }

// appendRefs names each distinct item once, and then lists the Refs.
func (l layout) appendRefs(b []byte, refs []Ref) []byte {
	items := itemsOf(refs)
	b = slices.Grow(b, 3+32*len(items)+l.refSize()*len(refs))
	b = append(flat.AppendKeys(b, items), byte(len(refs)))
	for i := range refs {
		ref := &refs[i]
		b = append(b, byte(slices.Index(items, ref.Item)+1))
		b = binary.BigEndian.AppendUint16(b, ref.Index)
		b = binary.BigEndian.AppendUint32(flat.AppendKey(b, ref.Key), ref.Length|bits.Reverse32(uint32(ref.Packing)))
		if l.depth == 0 {
			b = binary.BigEndian.AppendUint32(b, ref.Hint)
		} else {
			b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, uint64(ref.Size)), ref.Chunks)
		}
		if l.public {
			b = flat.AppendKey(b, ref.Hash)
		}
	}
	return b
}

func (l layout) refSize() int {
	size := 1 + 2 + 32 + 4 + 4
	if l.depth > 0 {
		size += 8
	}
	if l.public {
		size += 32
	}
	return size
}

// parseRefs reads a list that the item self carries.
func (l layout) parseRefs(raw []byte, self item.ID, limit int) (_ []Ref, err error) {
	r := flat.NewReader(raw)
	items := r.Take(32 * r.Count(32))
	n := int(r.Uint8())
	if n > limit || r.Len() != n*l.refSize() {
		return nil, errBadList
	}
	refs := make([]Ref, n)
	for i := range refs {
		ref := &refs[i]
		if ref.Item, err = pickItem(items, r.Uint8(), self); err != nil {
			return nil, err
		}
		ref.Index, ref.Key, ref.Length = r.Uint16(), r.Key(), r.Uint32()
		if l.depth == 0 {
			ref.Packing, ref.Length = Packing(bits.Reverse32(ref.Length&packingBits)), ref.Length&^packingBits
			ref.Hint, ref.Size, ref.Chunks = r.Uint32(), int64(ref.Length), 1
		} else {
			ref.Size, ref.Chunks = int64(r.Uint64()), r.Uint32()
		}
		if l.public {
			ref.Hash = r.Key()
		}
		if err := ref.check(); err != nil {
			return nil, err
		}
	}
	if !r.Done() {
		return nil, fmt.Errorf("%w: truncated list of chunks", ErrInvalid)
	}
	return refs, nil
}

// total adds up the content below some Refs.
func total(refs []Ref) (size, chunks int64) {
	for i := range refs {
		size, chunks = size+refs[i].Size, chunks+int64(refs[i].Chunks)
	}
	return size, chunks
}

// Source returns the blobs of one resource.
type Source interface {
	// Blob returns the ciphertext that ref locates. The caller does not modify it.
	Blob(ref *Ref) ([]byte, error)
}

// open appends the plaintext of a blob to dst.
func (l layout) open(dst []byte, src Source, ref *Ref) ([]byte, error) {
	blob, err := src.Blob(ref)
	if err != nil {
		return nil, err
	}
	if l.public && item.HashBlob(blob) != ref.Hash {
		return nil, fmt.Errorf("%w: a blob does not match its hash", ErrInvalid)
	}
	plain, err := unpack(dst, ref, blob)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return plain, nil
}

// unpack appends exactly ref.Length bytes to dst. Its work is in proportion to that, whatever the blob holds.
func unpack(dst []byte, ref *Ref, blob []byte) ([]byte, error) {
	n, padded := int(ref.Length), len(blob)-seal.BlobOverhead
	if padded > mostPadded(n) || (padded < n && ref.Packing == Plain) {
		return nil, fmt.Errorf("a blob of %d bytes cannot hold %d", len(blob), n)
	}
	if ref.Packing != Plain {
		return ref.Packing.open(dst, ref.Key, blob, n)
	}
	plain, err := seal.OpenBlob(dst, ref.Key, blob)
	if err != nil {
		return nil, err
	}
	return plain[:len(dst)+n], nil
}

// page returns the Refs in a page that is listed with this layout.
func (l layout) page(src Source, ref *Ref) ([]Ref, error) {
	plain, err := l.open(nil, src, ref)
	if err != nil {
		return nil, err
	}
	refs, err := l.below().parseRefs(plain, ref.Item, maxPage)
	if err != nil {
		return nil, err
	}
	if size, chunks := total(refs); size != ref.Size || chunks != int64(ref.Chunks) {
		return nil, fmt.Errorf("%w: a page does not add up", ErrInvalid)
	}
	return refs, nil
}
