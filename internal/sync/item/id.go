package item

import (
	"crypto/sha256"
	"encoding/hex"

	"harborline/internal/authority"
	"harborline/internal/base/codec"
)

// ID names an item: the hash of its encoding without the signature.
type ID [32]byte

// BlobID names a blob: the SHA-256 of its ciphertext.
type BlobID [32]byte

// ResourceID names a document. It commits to the space and the scope.
type ResourceID [32]byte

// Anchor stands for a space and scope in a ResourceID without naming them, so
// that an outsider can check the ID of a public document.
type Anchor [32]byte

// AnchorOf returns the anchor of a scope.
func AnchorOf(space authority.SpaceID, scope authority.ScopeID) Anchor {
	return hashPair("harborline anchor 1", space, scope)
}

// Resource returns the ID of the document with this nonce under the anchor.
func (a Anchor) Resource(nonce [32]byte) ResourceID {
	return hashPair("harborline resource 1", a, nonce)
}

func hashPair(domain string, a, b [32]byte) [32]byte {
	var buf [96]byte
	copy(buf[:32], domain)
	copy(buf[32:], a[:])
	copy(buf[64:], b[:])
	return sha256.Sum256(buf[:])
}

// HashBlob returns the ID of a blob.
func HashBlob(ciphertext []byte) BlobID { return sha256.Sum256(ciphertext) }

func (id ID) String() string         { return codec.FormatID(id) }
func (id BlobID) String() string     { return codec.FormatID(id) }
func (id ResourceID) String() string { return codec.FormatID(id) }

// MarshalText writes the ID as lower-case hex.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// MarshalText writes the ID as lower-case hex.
func (id BlobID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// MarshalText writes the ID as lower-case hex.
func (id ResourceID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *ID) UnmarshalText(text []byte) error { return codec.UnmarshalID(id, "version ID", text) }

// UnmarshalText reads what MarshalText wrote.
func (id *BlobID) UnmarshalText(text []byte) error { return codec.UnmarshalID(id, "blob hash", text) }

// UnmarshalText reads what MarshalText wrote.
func (id *ResourceID) UnmarshalText(text []byte) error {
	return codec.UnmarshalID(id, "resource ID", text)
}

// ParseID reads a version ID from hex.
func ParseID(s string) (ID, error) { return codec.ParseID[ID]("version ID", s) }

// ParseResourceID reads a resource ID from hex.
func ParseResourceID(s string) (ResourceID, error) {
	return codec.ParseID[ResourceID]("resource ID", s)
}
