package identity

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/base/codec"
)

const requestPrefix = "hlrequest1"

// Request asks to become one of a person's devices. Linking takes two public
// messages, so no secret travels:
//
//	request := NewRequest(seed)              // on the new device
//	certificate, err := old.Certify(request) // on a device of that person
//	device, err := Accept(seed, certificate) // on the new device
type Request struct {
	Device        DeviceID
	EncryptionKey EncryptionKey
}

// NewRequest returns the request of the device whose secret is seed.
func NewRequest(seed [32]byte) Request {
	k := newKeys(deviceRole, seed)
	return k.request()
}

func (k *keys) request() Request { return Request{k.public(), k.EncryptionKey()} }

func (r Request) marshal() []byte { return slices.Concat(r.Device[:], r.EncryptionKey[:]) }

// String returns the request as a pasteable word.
func (r Request) String() string { return codec.Armor(requestPrefix, r.marshal()) }

// ParseRequest reads what String wrote.
func ParseRequest(text string) (Request, error) {
	raw, err := codec.Find(requestPrefix, text)
	if err == nil && len(raw) != 2*keySize {
		err = codec.ErrEncoding
	}
	if err != nil {
		return Request{}, fmt.Errorf("read link request: %w", err)
	}
	return Request{DeviceID(raw), EncryptionKey(raw[keySize:])}, nil
}

// Certificate answers a Request: a chain that lacks only the new device's
// countersignature. Nothing in it is verified until Accept.
type Certificate struct{ raw string }

// certify extends above, the issuer's own chain or a person's header.
func (k *keys) certify(above []byte, r Request) Certificate {
	statement := slices.Concat(above, r.marshal())
	sig := k.Sign(certifyDomain, statement)
	return Certificate{string(statement) + string(sig[:])}
}

// MarshalBinary lets a Certificate be a field of a CBOR value.
func (c Certificate) MarshalBinary() ([]byte, error) { return []byte(c.raw), nil }

// UnmarshalBinary reads what MarshalBinary wrote.
func (c *Certificate) UnmarshalBinary(raw []byte) error {
	c.raw = string(raw)
	return nil
}

// OpenAnswer decrypts what was sealed to the key in the request of the device whose secret is seed.
func OpenAnswer(seed [32]byte, info, sealed []byte) ([]byte, error) {
	k := newKeys(deviceRole, seed)
	return k.Open(info, sealed)
}

// Accept countersigns a certificate, and returns the device whose secret is
// seed. The caller should show the user whose device it has become.
func Accept(seed [32]byte, c Certificate) (*Device, error) {
	k := newKeys(deviceRole, seed)
	statement := []byte(c.raw[:max(0, len(c.raw)-signatureSize)])
	if !slices.Equal(statement[max(0, len(statement)-2*keySize):], k.request().marshal()) {
		return nil, errors.New("the certificate is for another device; answer this device's own request")
	}
	sig := k.Sign(countersignDomain, statement)
	chain, err := ParseChain(append([]byte(c.raw), sig[:]...))
	if err != nil {
		return nil, err
	}
	return &Device{k, chain}, nil
}
