package item

import (
	"bytes"
	"crypto/rand"
)

// Reference is the start of a document's ID, as the nonce of another document has it.
type Reference [12]byte

// Reference returns what stands for a document in a nonce.
func (r ResourceID) Reference() Reference { return Reference(r[:]) }

// replacesMark and a reference begin the nonce of a replacement, which was put at the path of a deleted document. The other half is random.
const replacesMark = "over"

// ReplacementNonce returns a fresh nonce for a document that takes the place of another.
func ReplacementNonce(old ResourceID) (nonce [32]byte) {
	rand.Read(nonce[:])
	copy(nonce[:], append([]byte(replacesMark), old[:len(Reference{})]...))
	return nonce
}

// Replaced returns the document that a nonce says has been replaced, or nil.
func Replaced(nonce [32]byte) *Reference { return referenceAfter(replacesMark, nonce) }

// RefersTo returns the document that this item's own replaces or is the margin of, or nil.
func (b *Body) RefersTo() *Reference {
	if b.InMargin() {
		return referenceAfter(marginMark, b.Nonce)
	}
	return Replaced(b.Nonce)
}

func referenceAfter(mark string, nonce [32]byte) *Reference {
	if rest, is := bytes.CutPrefix(nonce[:], []byte(mark)); is {
		return new(Reference(rest))
	}
	return nil
}
