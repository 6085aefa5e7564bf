package identity

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
)

// SecretWith returns a secret for one purpose that only this device and the holder of another key can work out.
// It fails on a low-order key, which a hostile device may publish.
func (d *Device) SecretWith(other EncryptionKey, purpose string) ([32]byte, error) {
	own := must(ecdh.X25519().NewPrivateKey(must(d.decryption.Bytes())))
	shared, err := own.ECDH(must(ecdh.X25519().NewPublicKey(other[:])))
	if err != nil {
		return [32]byte{}, fmt.Errorf("agree on a secret: %w", err)
	}
	return [32]byte(must(hkdf.Key(sha256.New, shared, nil, "harborline pair "+purpose, 32))), nil
}
