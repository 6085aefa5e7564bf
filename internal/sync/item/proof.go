package item

import (
	"crypto/ed25519"
	"encoding/binary"

	"harborline/internal/base/flat"
)

// KeyNameSize is the length of the start of a public version's sealed part, which only members may see.
const KeyNameSize = 64

// Proof returns all that an outsider needs to verify a version of a public document, given only its
// resource ID. It names no space, author, parent or other document. Any other item has none, and gives nil.
func (it *Item) Proof() []byte {
	if it.Kind != Version || it.Scope != it.Space.Public() || len(it.Sealed) < KeyNameSize {
		return nil
	}
	proof := flat.AppendKey(nil, AnchorOf(it.Space, it.Scope))
	proof = flat.AppendKey(flat.AppendKey(proof, it.Nonce), it.ID)
	return append(proof, it.Sealed[KeyNameSize:]...)
}

// flagsAt is where the flags of a public version's manifest are: after the signature, the serial and the format.
const flagsAt = KeyNameSize + ed25519.SignatureSize + 8 + 1

// Serial returns that of a public version, or zero for a stub. Of two concurrent versions, the one with the higher is shown.
func (it *Item) Serial() uint64 {
	if len(it.Sealed) <= flagsAt {
		return 0
	}
	return binary.BigEndian.Uint64(it.Sealed[KeyNameSize+ed25519.SignatureSize:])
}

// FlagDeleted is the one among them that marks a deletion.
const FlagDeleted = 1

// Withdraws reports whether a version of a public document is its deletion.
func (it *Item) Withdraws() bool {
	return len(it.Sealed) > flagsAt && it.Sealed[flagsAt]&FlagDeleted != 0
}
