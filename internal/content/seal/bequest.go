package seal

import (
	"encoding/binary"
	"fmt"

	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Bequest gives the secrets of existing epochs to a few more keys. It is the sealed part
// of an Epoch item with no parents, and nothing is written under it.
type Bequest struct {
	// Links has the secret of each of the Epochs, sealed under the Bundle's.
	Epochs []item.ID
	Links  []Link
	Bundle
}

// Bequest encodes one for this secret. There is one earlier secret for each of the epochs.
func (s *Secret) Bequest(epochs []item.ID, earlier []*Secret, to []identity.EncryptionKey) []byte {
	raw := binary.BigEndian.AppendUint16([]byte{bequestFormat}, uint16(len(epochs)))
	for i, id := range epochs {
		raw = append(flat.AppendKey(raw, id), s.link(earlier[i])...)
	}
	return s.Bundle(to).Append(raw)
}

// ParseBequest decodes a bequest, which keeps raw.
func ParseBequest(raw []byte) (b Bequest, err error) {
	r := flat.NewReader(raw)
	if r.Uint8() != bequestFormat {
		return b, fmt.Errorf("%w: it is no bequest", ErrInvalid)
	}
	for range r.Count(len(item.ID{}) + linkSize) {
		b.Epochs, b.Links = append(b.Epochs, r.Key()), append(b.Links, r.Take(linkSize))
	}
	b.Bundle, err = ParseBundle(r.Take(r.Len()))
	return b, err
}
