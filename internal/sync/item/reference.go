package item

import (
	"bytes"
	"cmp"
	"crypto/rand"
)

// Reference is the start of a document's ID, as the nonce of another document has it.
type Reference [12]byte

// Reference returns what stands for a document in a nonce.
func (r ResourceID) Reference() Reference { return Reference(r[:]) }

// replacesMark and a reference begin the nonce of a replacement, which was put at the path of a deleted document. The other half is random.
// sequelMark is for one that was put at the path of a renamed document.
const replacesMark, sequelMark = "over", "next"

// ReplacementNonce returns a fresh nonce for a document that takes the place of another.
func ReplacementNonce(old ResourceID) [32]byte { return nonceAfter(replacesMark, old) }

// SequelNonce returns one for a document that takes the path from which another has been renamed.
func SequelNonce(old ResourceID) [32]byte { return nonceAfter(sequelMark, old) }

func nonceAfter(mark string, old ResourceID) (nonce [32]byte) {
	rand.Read(nonce[:])
	copy(nonce[:], append([]byte(mark), old[:len(Reference{})]...))
	return nonce
}

// Replaced returns the document that a nonce says has been replaced, or nil.
func Replaced(nonce [32]byte) *Reference { return referenceAfter(replacesMark, nonce) }

// RefersTo returns the document that this item's own replaces, is the sequel of or is the margin of, or nil.
func (b *Body) RefersTo() *Reference {
	if b.InMargin() {
		return referenceAfter(marginMark, b.Nonce)
	}
	return cmp.Or(Replaced(b.Nonce), referenceAfter(sequelMark, b.Nonce))
}

func referenceAfter(mark string, nonce [32]byte) *Reference {
	if rest, is := bytes.CutPrefix(nonce[:], []byte(mark)); is {
		return new(Reference(rest))
	}
	return nil
}
