// Package flat is the fixed binary layout of items, frames and the store's
// index: big-endian integers, 32-byte IDs and counted lists. Every value has
// exactly one encoding, and reading copies no payload.
package flat

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

// Key is any 32-byte identifier.
type Key interface{ ~[32]byte }

// AppendKey appends one identifier.
func AppendKey[K Key](b []byte, k K) []byte {
	raw := [32]byte(k)
	return append(b, raw[:]...)
}

// AppendKeys appends a list of fewer than 65,536 identifiers.
func AppendKeys[K Key](b []byte, keys []K) []byte {
	b = binary.BigEndian.AppendUint16(b, uint16(len(keys)))
	for _, k := range keys {
		b = AppendKey(b, k)
	}
	return b
}

// AppendBytes appends a length and then the bytes.
func AppendBytes(b, data []byte) []byte {
	return append(binary.BigEndian.AppendUint32(b, uint32(len(data))), data...)
}

// AppendBool appends 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// Reader reads fields in turn. After a short read every field is zero and
// Done reports false.
type Reader struct {
	s     cryptobyte.String
	short bool
}

// NewReader reads from b.
func NewReader(b []byte) Reader { return Reader{s: b} }

func (r *Reader) note(ok bool) {
	if !ok {
		r.s, r.short = nil, true
	}
}

// Take returns the next n bytes, without copying.
func (r *Reader) Take(n int) (b []byte) {
	r.note(r.s.ReadBytes(&b, n))
	return b[:len(b):len(b)]
}

// Uint8 reads one byte.
func (r *Reader) Uint8() (v uint8) { r.note(r.s.ReadUint8(&v)); return v }

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Flags(1) == 1 }

// Flags reads a byte, and refuses one with a bit that is not known.
func (r *Reader) Flags(known uint8) uint8 {
	v := r.Uint8()
	r.note(v&^known == 0)
	return v
}

// Uint16 reads two bytes.
func (r *Reader) Uint16() (v uint16) { r.note(r.s.ReadUint16(&v)); return v }

// Uint32 reads four bytes.
func (r *Reader) Uint32() (v uint32) { r.note(r.s.ReadUint32(&v)); return v }

// Uint64 reads eight bytes.
func (r *Reader) Uint64() (v uint64) { r.note(r.s.ReadUint64(&v)); return v }

// Key reads one identifier.
func (r *Reader) Key() (k [32]byte) { r.note(r.s.CopyBytes(k[:])); return k }

// Bytes reads what AppendBytes wrote, without copying.
func (r *Reader) Bytes() []byte { return r.Take(int(r.Uint32())) }

// Count reads a list's length, and refuses one that the input cannot hold at
// size bytes an element, so that a lying count allocates nothing.
func (r *Reader) Count(size int) int {
	n := int(r.Uint16())
	if n*size > len(r.s) {
		r.note(false)
		return 0
	}
	return n
}

// Rest returns all that is left, without copying.
func (r *Reader) Rest() []byte { return r.Take(len(r.s)) }

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.s) }

// Done reports whether the input was read exactly.
func (r *Reader) Done() bool { return !r.short && r.s.Empty() }

// Keys reads what AppendKeys wrote.
func Keys[K Key](r *Reader) []K {
	n := r.Count(32)
	if n == 0 {
		return nil
	}
	keys := make([]K, n)
	for i := range keys {
		keys[i] = r.Key()
	}
	return keys
}
