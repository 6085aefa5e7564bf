package item

import (
	"bytes"

	"harborline/internal/authority"
)

// marginMark begins the nonce of every margin, which is the resource that has a document's comments. The start of the document's ID follows.
const marginMark = "\x00margin\x01"

// MarginNonce returns the nonce of a document's margin.
func MarginNonce(subject ResourceID) (nonce [32]byte) {
	copy(nonce[copy(nonce[:], marginMark):], subject[:])
	return nonce
}

// InMargin reports whether this is a version of a margin. The public scope, whose versions name no epoch, has none.
func (b *Body) InMargin() bool {
	return b.Kind == Version && bytes.HasPrefix(b.Nonce[:], []byte(marginMark)) && b.Epoch != ID{}
}

// IsRemark reports whether this is a version of a margin that stands alone, and so can neither replace nor revive another.
func (b *Body) IsRemark() bool {
	return b.InMargin() && len(b.Parents)+len(b.Needs)+len(b.Blobs) == 0
}

// Level returns the level that the author needs.
func (b *Body) Level() authority.Level {
	if b.IsRemark() {
		return authority.Comment
	}
	return b.Kind.Level()
}
