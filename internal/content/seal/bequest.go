package seal

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"harborline/internal/authority"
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
	// Locked is set if the Links are sealed under what [Domain.Unlock] makes of that secret.
	Locked bool
}

// Bequest encodes one for this secret. There is one earlier secret for each of the epochs.
func (s *Secret) Bequest(epochs []item.ID, earlier []*Secret, to []identity.EncryptionKey) []byte {
	return s.Bundle(to).Append(s.links(bequestFormat, epochs, earlier))
}

// LockedBequest encodes one that its recipients can open only once they have a succession too.
func (d Domain) LockedBequest(until authority.Enactment, epochs []item.ID, earlier []*Secret, to []identity.EncryptionKey) []byte {
	s := d.NewSecret()
	return s.Bundle(to).Append(d.Unlock(s, until).links(lockedFormat, epochs, earlier))
}

// Unlock returns the secret that opens a locked bequest's links, if it was locked until that enactment.
func (d Domain) Unlock(s *Secret, with authority.Enactment) *Secret {
	return d.secret(Key(must(hkdf.Extract(sha256.New, with[:], s.key[:]))))
}

func (s *Secret) links(format byte, epochs []item.ID, earlier []*Secret) []byte {
	raw := binary.BigEndian.AppendUint16([]byte{format}, uint16(len(epochs)))
	for i, id := range epochs {
		raw = append(flat.AppendKey(raw, id), s.link(earlier[i])...)
	}
	return raw
}

// ParseBequest decodes a bequest, which keeps raw.
func ParseBequest(raw []byte) (b Bequest, err error) {
	r := flat.NewReader(raw)
	format := r.Uint8()
	if b.Locked = format == lockedFormat; !b.Locked && format != bequestFormat {
		return b, fmt.Errorf("%w: it is no bequest", ErrInvalid)
	}
	for range r.Count(len(item.ID{}) + linkSize) {
		b.Epochs, b.Links = append(b.Epochs, r.Key()), append(b.Links, r.Take(linkSize))
	}
	b.Bundle, err = ParseBundle(r.Take(r.Len()))
	return b, err
}
