package seal

import (
	"encoding/binary"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"harborline/internal/base/flat"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// EnvelopeSize is the size of a secret sealed to one recipient.
const EnvelopeSize = len(Key{}) + identity.SealOverhead

// Recipient is the private side of an encryption key: a device or a recovery key.
type Recipient interface {
	EncryptionKey() identity.EncryptionKey
	Open(info, sealed []byte) ([]byte, error)
}

func envelopeInfo(c Commitment) []byte { return append([]byte("harborline envelope 1"), c[:]...) }

// Envelope seals the secret to one recipient. It fails for an unusable key.
func (s *Secret) Envelope(to identity.EncryptionKey) ([]byte, error) {
	return identity.Seal(to, envelopeInfo(s.commitment), s.key[:])
}

// OpenEnvelope returns the secret that c commits to, and nothing else.
func (d Domain) OpenEnvelope(c Commitment, envelope []byte, me Recipient) (*Secret, error) {
	key, err := me.Open(envelopeInfo(c), envelope)
	return d.accept(c, key, err)
}

// Address says whom an inline envelope is for. It is a hash of the encryption
// key, so that nobody can pick a key that shadows another's envelope.
type Address [8]byte

// AddressOf returns the address of an encryption key.
func AddressOf(key identity.EncryptionKey) Address { return item.AddressOf(key) }

// InlineSize is what each recipient adds to a Bundle.
const InlineSize = len(Address{}) + EnvelopeSize

// Bundle is a commitment with envelopes for a few recipients.
type Bundle struct {
	Commitment Commitment
	inline     []byte
}

// Bundle seals the secret to the first MaxInline recipients, in parallel. One
// whose key is unusable gets an envelope of zeros, and harms nobody else.
func (s *Secret) Bundle(to []identity.EncryptionKey) Bundle {
	to = to[:min(len(to), MaxInline)]
	inline := make([]byte, len(to)*InlineSize)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, key := range to {
		group.Go(func() error {
			address := AddressOf(key)
			envelope, _ := s.Envelope(key)
			copy(inline[i*InlineSize:], address[:])
			copy(inline[i*InlineSize+len(address):], envelope)
			return nil
		})
	}
	_ = group.Wait() // no task fails
	return Bundle{Commitment: s.commitment, inline: inline}
}

// Addresses lists whom the bundle claims to have envelopes for.
func (b Bundle) Addresses() []Address {
	addresses := make([]Address, len(b.inline)/InlineSize)
	for i := range addresses {
		addresses[i] = Address(b.inline[i*InlineSize:])
	}
	return addresses
}

// Open opens the first envelope addressed to me.
func (b Bundle) Open(d Domain, me Recipient) (*Secret, error) {
	mine := AddressOf(me.EncryptionKey())
	for rest := b.inline; len(rest) > 0; rest = rest[InlineSize:] {
		if Address(rest) == mine {
			return d.OpenEnvelope(b.Commitment, rest[len(mine):InlineSize], me)
		}
	}
	return nil, fmt.Errorf("%w: it has no envelope for this key", ErrInvalid)
}

// Append appends the bundle's encoding.
func (b Bundle) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint16(flat.AppendKey(dst, b.Commitment), uint16(len(b.inline)/InlineSize))
	return append(dst, b.inline...)
}

// ParseBundle decodes a bundle, which keeps raw.
func ParseBundle(raw []byte) (Bundle, error) {
	r := flat.NewReader(raw)
	b := Bundle{Commitment: r.Key()}
	n := r.Count(InlineSize)
	b.inline = r.Take(n * InlineSize)
	if !r.Done() || n > MaxInline {
		return Bundle{}, fmt.Errorf("%w: bad list of envelopes", ErrInvalid)
	}
	return b, nil
}
