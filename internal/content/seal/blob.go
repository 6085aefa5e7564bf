// Package seal is the encryption of a scope: blobs under random keys, the
// secrets of key epochs, the envelopes that carry them, and sealed notes.
//
// It only combines standard constructions: AES-256-GCM, XChaCha20-Poly1305,
// HKDF-SHA-256 and HPKE. It does no I/O and keeps no state.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
)

// ErrInvalid is wrapped by every refusal of sealed bytes.
var ErrInvalid = errors.New("sealed data is malformed or was made with another key")

// Key is a random 256-bit key.
type Key [32]byte

// NewKey returns a fresh key.
func NewKey() (k Key) {
	rand.Read(k[:])
	return k
}

const tagSize = 16

// BlobOverhead is what encryption adds to a padded blob.
const BlobOverhead = tagSize

// Padded returns the length to which n bytes are padded. It is the Padmé rule,
// which adds at most 12% and about 2% to a typical chunk, in steps of at least
// 64 bytes.
func Padded(n int) int {
	e := bits.Len(uint(n)) - 1
	step := padUnit
	if e > 0 {
		step = max(step, 1<<(e-bits.Len(uint(e))))
	}
	return (max(n, 1) + step - 1) / step * step
}

// BlobSize returns the size of the blob that holds n bytes, padded by [Padded].
func BlobSize(n int) int { return Padded(n) + tagSize }

// AppendBlob pads plain with zeros to the given length, encrypts it under a fresh key, and
// appends the blob to dst. The blob does not record the length of plain: keep it with the key.
func AppendBlob(dst, plain []byte, padded int) ([]byte, Key) {
	key := NewKey()
	return key.AppendBlob(dst, plain, padded), key
}

// Split derives two keys, neither of which says anything of k or of the other. A key that is split is used for nothing else.
func (k Key) Split() (Key, Key) {
	both := must(hkdf.Expand(sha256.New, k[:], "harborline split 1", 2*len(k)))
	return Key(both), Key(both[len(k):])
}

// AppendBlob is [AppendBlob] under a key that the caller made, which must encrypt nothing else.
func (k Key) AppendBlob(dst, plain []byte, padded int) []byte {
	start := len(dst)
	dst = append(slices.Grow(dst, padded+tagSize), plain...)[:start+padded]
	clear(dst[start+len(plain):])
	var nonce [12]byte // each key encrypts one message
	return blobCipher(k).Seal(dst[:start], nonce[:], dst[start:], nil)
}

// OpenBlob decrypts a blob, and appends what it holds to dst, padding included.
func OpenBlob(dst []byte, key Key, blob []byte) ([]byte, error) {
	var nonce [12]byte
	out, err := blobCipher(key).Open(dst, nonce[:], blob, nil)
	if err != nil {
		return nil, ErrInvalid
	}
	return out, nil
}

func blobCipher(key Key) cipher.AEAD {
	return must(cipher.NewGCM(must(aes.NewCipher(key[:]))))
}

// must is for library calls that fail only on a wrong key size.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
