package item

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"harborline/internal/identity"
)

// A stub stands in for an item that its receiver may not have. It has the item's ID and place, so that all holders
// of a scope still compare equal sets, and none of its content or keys. Nothing signs it, so it is never passed on.

// What this package knows of the sealed part of an Epoch, which package seal lays out.
const (
	// PlainEpoch and HistoryEpoch are its first byte, unless it is a bequest.
	PlainEpoch   = 1
	HistoryEpoch = 2
	// LinkSize is what each parent then takes. A commitment follows, and a counted list of envelopes.
	LinkSize       = 104
	commitmentSize = 32
)

// AddressOf returns what marks an envelope in that list as one for a key.
func AddressOf(key identity.EncryptionKey) [8]byte {
	sum := sha256.Sum256(key[:])
	return [8]byte(sum[:])
}

// SealedTo reports whether an Epoch has an envelope for a key.
func (b *Body) SealedTo(key identity.EncryptionKey) bool {
	address := AddressOf(key)
	return bytes.Contains(b.Sealed, address[:])
}

// ForHistory reports whether an Epoch is one that only readers with history have.
func (b *Body) ForHistory() bool { return len(b.Sealed) > 0 && b.Sealed[0] == HistoryEpoch }

// HasStub reports whether the item is of a sort that a stub can stand for: an epoch, or part of a public document.
func (b *Body) HasStub() bool {
	return b.Kind == Epoch || b.Kind.OfDocument() && b.Epoch == ID{} && b.Scope == b.Space.Public()
}

// AsStub returns the stub of such an item. Its ID is where the signature would be.
func (it *Item) AsStub() *Item {
	stub := *it
	stub.Stub, stub.Blobs, stub.Sealed = true, nil, it.sealedOfStub()
	stub.Raw = slices.Concat(encode(it.Author, &stub.Body), it.ID[:], make([]byte, ed25519.SignatureSize-len(it.ID)))
	return &stub
}

// sealedOfStub keeps an epoch with an empty list of envelopes, and the ID that a blind salvage has copied.
func (b *Body) sealedOfStub() []byte {
	switch list := 1 + len(b.Parents)*LinkSize + commitmentSize; {
	case b.Kind == Epoch && len(b.Sealed) >= list && (b.Sealed[0] == PlainEpoch || b.ForHistory()):
		return append(b.Sealed[:list:list], 0, 0)
	case b.Blind():
		return b.Sealed[OriginSize*len(b.Blobs):]
	}
	return nil
}

func (b *Body) isProperStub() bool {
	return b.HasStub() && len(b.Blobs) == 0 && bytes.Equal(b.Sealed, b.sealedOfStub())
}
