package identity

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"harborline/internal/base/cost"
)

// SealOverhead is how much longer Seal's result is than its message.
const SealOverhead = 32 + 16

// keys is the pair of private keys that one secret stands for.
type keys struct {
	seed       [32]byte
	signing    ed25519.PrivateKey
	decryption hpke.PrivateKey
}

// newKeys derives both keys. role keeps a person's keys apart from a device's,
// should both ever be given the same seed.
func newKeys(role string, seed [32]byte) keys {
	signing, decryption := derive(seed, role+" signing"), derive(seed, role+" encryption")
	return keys{
		seed:       seed,
		signing:    ed25519.NewKeyFromSeed(signing[:]),
		decryption: must(hpke.NewDHKEMPrivateKey(must(ecdh.X25519().NewPrivateKey(decryption[:])))),
	}
}

// NewSeed returns a fresh random secret.
func NewSeed() (seed [32]byte) {
	must(rand.Read(seed[:]))
	return seed
}

func derive(seed [32]byte, label string) [32]byte {
	return [32]byte(must(hkdf.Key(sha256.New, seed[:], nil, "harborline "+label, 32)))
}

// must unwraps library calls that fail only on arguments of the wrong size.
func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("identity: %v", err))
	}
	return v
}

func (k *keys) public() [32]byte { return [32]byte(k.signing[ed25519.SeedSize:]) }

// SigningKey returns the key that Verify takes for this signer's signatures.
func (k *keys) SigningKey() DeviceID { return k.public() }

// EncryptionKey returns the key to seal to.
func (k *keys) EncryptionKey() EncryptionKey { return EncryptionKey(k.decryption.PublicKey().Bytes()) }

// Sign signs msg for one purpose. A signature never verifies in another domain.
func (k *keys) Sign(domain string, msg []byte) [64]byte {
	cost.Signing.Count()
	return [64]byte(ed25519.Sign(k.signing, signed(domain, msg)))
}

// Open decrypts what Seal produced for this key with the same info.
func (k *keys) Open(info, sealed []byte) ([]byte, error) {
	msg, err := hpke.Open(k.decryption, hpke.HKDFSHA256(), hpke.AES256GCM(), info, sealed)
	if err != nil {
		return nil, fmt.Errorf("open sealed message: %w", err)
	}
	return msg, nil
}

// signed returns the bytes that a signature covers. The fixed start also keeps
// them apart from the TLS transcripts and certificates that a device key signs.
func signed(domain string, msg []byte) []byte {
	return slices.Concat([]byte("harborline\x00"), []byte(domain), []byte{0}, msg)
}

// Seal encrypts msg to a key with HPKE (RFC 9180: X25519, HKDF-SHA256,
// AES-256-GCM). It fails on a low-order key, which a hostile device may publish.
func Seal(to EncryptionKey, info, msg []byte) ([]byte, error) {
	key := must(hpke.DHKEM(ecdh.X25519()).NewPublicKey(to[:]))
	sealed, err := hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), info, msg)
	if err != nil {
		return nil, fmt.Errorf("seal message: %w", err)
	}
	return sealed, nil
}
