package identity

import (
	"errors"
	"fmt"
	"slices"

	"harborline/internal/base/codec"
)

const (
	requestPrefix = "hlrequest1"
	phonePrefix   = "hlphone1"
)

// Request asks to become one of a person's devices. Linking takes two public
// messages, so no secret travels:
//
//	request := NewRequest(seed)              // on the new device
//	certificate, err := old.Certify(request) // on a device of that person
//	device, err := Accept(seed, certificate) // on the new device
type Request struct {
	Device        DeviceID
	EncryptionKey EncryptionKey
	// Phone asks to be confined, as a device whose code comes from a web server must be.
	Phone bool
}

// NewRequest returns the request of the device whose secret is seed.
func NewRequest(seed [32]byte) Request {
	k := newKeys(deviceRole, seed)
	return k.request()
}

func (k *keys) request() Request {
	return Request{Device: k.public(), EncryptionKey: k.EncryptionKey()}
}

func (r Request) marshal() []byte { return slices.Concat(r.Device[:], r.EncryptionKey[:]) }

// String returns the request as a pasteable word.
func (r Request) String() string {
	if r.Phone {
		return codec.Armor(phonePrefix, r.marshal())
	}
	return codec.Armor(requestPrefix, r.marshal())
}

// ParseRequest reads what String wrote.
func ParseRequest(text string) (Request, error) {
	prefix := requestPrefix
	if codec.Mentions(phonePrefix, text) {
		prefix = phonePrefix
	}
	raw, err := codec.Find(prefix, text)
	if err == nil && len(raw) != 2*keySize {
		err = codec.ErrEncoding
	}
	if err != nil {
		return Request{}, fmt.Errorf("read link request: %w", err)
	}
	return Request{DeviceID(raw), EncryptionKey(raw[keySize:]), prefix == phonePrefix}, nil
}

// Certificate answers a Request: a chain that lacks only the new device's
// countersignature. Nothing in it is verified until Accept.
type Certificate struct{ raw string }

// certify extends above, the issuer's own chain or a person's header.
func (k *keys) certify(above []byte, r Request, ending ...byte) Certificate {
	statement := slices.Concat(above, r.marshal())
	sig := k.Sign(withPasses(certifyDomain, statement, ending))
	return Certificate{string(statement) + string(sig[:]) + string(ending)}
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
	certificates, ending := splitPasses([]byte(c.raw))
	statement := certificates[:max(0, len(certificates)-signatureSize)]
	if !slices.Equal(statement[max(0, len(statement)-2*keySize):], k.request().marshal()) {
		return nil, errors.New("the certificate is for another device; answer this device's own request")
	}
	sig := k.Sign(withPasses(countersignDomain, statement, ending))
	chain, err := ParseChain(slices.Concat(certificates, sig[:], ending))
	if err != nil {
		return nil, err
	}
	return &Device{k, chain}, nil
}
