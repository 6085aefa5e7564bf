package identity

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"harborline/internal/base/codec"
)

// ErrChain reports a certificate chain that is not valid.
var ErrChain = errors.New("invalid certificate chain")

const (
	keySize         = 32
	signatureSize   = 64
	headerSize      = 2 * keySize
	certificateSize = 2*keySize + 2*signatureSize

	certifyDomain     = "certificate"
	countersignDomain = "countersignature"
	chainPrefix       = "hlchain1"
)

// Chain proves that a device acts for a person. Its encoding is
//
//	person key, person's encryption key,
//	then for each device: signing key, encryption key, issuer's signature, own signature
//
// where the issuer is the key before. Both signatures cover every byte before
// the first of them, so a key cannot be placed in a chain without its consent.
//
// That of a [Chain.IsConfined] device has more at its end. One bit of the header says [Chain.BeganInBrowser].
//
// A Chain is immutable and comparable. The zero Chain has zero keys.
type Chain struct{ raw string }

// ParseChain decodes a chain and verifies all its signatures.
func ParseChain(raw []byte) (Chain, error) {
	c, err := ParseTrustedChain(raw)
	if err != nil {
		return Chain{}, err
	}
	hash := sha256.Sum256(raw)
	if verifiedChains.has(hash) {
		return c, nil
	}
	issuer := DeviceID(c.Person())
	earlier := []DeviceID{issuer}
	for i, device := range c.Devices() {
		if slices.Contains(earlier, device) {
			return Chain{}, fmt.Errorf("%w: a key appears twice", ErrChain)
		}
		end := headerSize + i*certificateSize + 2*keySize
		var ending []byte
		if i == c.Len()-1 {
			_, ending = splitPasses(raw)
		}
		signedBy := func(key DeviceID, domain string, at int) bool {
			domain, message := withPasses(domain, raw[:end], ending)
			return Verify(key, domain, message, [64]byte(raw[at:]))
		}
		if !signedBy(issuer, certifyDomain, end) || !signedBy(device, countersignDomain, end+signatureSize) {
			return Chain{}, fmt.Errorf("%w: certificate %d: %w", ErrChain, i+1, ErrSignature)
		}
		issuer, earlier = device, append(earlier, device)
	}
	verifiedChains.add(hash)
	return c, nil
}

// ParseTrustedChain decodes a chain that was verified before it was stored.
func ParseTrustedChain(raw []byte) (Chain, error) {
	certificates, ending := splitPasses(raw)
	n := (len(certificates) - headerSize) / certificateSize
	if n < 1 || len(certificates) != headerSize+n*certificateSize || len(ending)/passSize > MaxPasses {
		return Chain{}, fmt.Errorf("%w: %d bytes is not a whole number of certificates", ErrChain, len(raw))
	}
	if n > MaxChainLength {
		return Chain{}, fmt.Errorf("%w: more than %d certificates; certify the device with the recovery file", ErrChain, MaxChainLength)
	}
	return Chain{string(raw)}, nil
}

func (c Chain) keyAt(offset int) (key [32]byte) {
	if !c.IsZero() {
		copy(key[:], c.raw[offset:offset+keySize])
	}
	return key
}

// IsZero reports whether c is the zero Chain.
func (c Chain) IsZero() bool { return c.raw == "" }

// Len returns the number of certificates.
func (c Chain) Len() int { return c.end() / certificateSize }

// end returns where the last certificate ends.
func (c Chain) end() int {
	certificates, _ := splitPasses(c.raw)
	return len(certificates)
}

// Person returns whom the device acts for.
func (c Chain) Person() PersonID { return c.keyAt(0) }

// RecoveryKey returns the person's own encryption key.
func (c Chain) RecoveryKey() EncryptionKey {
	key := c.keyAt(keySize)
	key[keySize-1] &^= browserBit
	return key
}

// Device returns the device that the chain ends at.
func (c Chain) Device() DeviceID { return c.keyAt(c.end() - certificateSize) }

// EncryptionKey returns that device's encryption key.
func (c Chain) EncryptionKey() EncryptionKey { return c.keyAt(c.end() - certificateSize + keySize) }

// Devices returns every device in the chain, from the one that the person
// certified down to Device.
func (c Chain) Devices() []DeviceID {
	devices := make([]DeviceID, c.Len())
	for i := range devices {
		devices[i] = c.keyAt(headerSize + i*certificateSize)
	}
	return devices
}

// Contains reports whether the chain passes through or ends at device.
func (c Chain) Contains(device DeviceID) bool {
	for at, end := headerSize, c.end(); at < end; at += certificateSize {
		if c.raw[at:at+keySize] == string(device[:]) {
			return true
		}
	}
	return false
}

// Answers reports whether key has a say over the chain's device: it is that
// device, one above it, or the person.
func (c Chain) Answers(key DeviceID) bool { return c.Contains(key) || PersonID(key) == c.Person() }

// Marshal returns the encoding that ParseChain reads.
func (c Chain) Marshal() []byte { return []byte(c.raw) }

// MarshalBinary lets a Chain be a field of a CBOR value.
func (c Chain) MarshalBinary() ([]byte, error) { return c.Marshal(), nil }

// UnmarshalBinary is ParseChain, except that no bytes give the zero Chain.
func (c *Chain) UnmarshalBinary(raw []byte) (err error) {
	if *c = (Chain{}); len(raw) > 0 {
		*c, err = ParseChain(raw)
	}
	return err
}

// MarshalText lets a Chain be a field of a JSON value.
func (c Chain) MarshalText() ([]byte, error) {
	return []byte(codec.Armor(chainPrefix, c.Marshal())), nil
}

// UnmarshalText reads and verifies what MarshalText wrote.
func (c *Chain) UnmarshalText(text []byte) error {
	raw, err := codec.Dearmor(chainPrefix, string(text))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrChain, err)
	}
	return c.UnmarshalBinary(raw)
}
