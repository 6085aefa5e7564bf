package gate

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/sync/protocol"
)

// An inquiry asks one peer whether it hosts one space. It is the space's fingerprint, and then the asker's key and
// signature, sealed under a key that is derived from the space's ID. So a peer that does not know the space does not learn who asks.

const inquiryDomain = "inquiry"

func inquiryCipher(space authority.SpaceID, host identity.DeviceID) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, space[:], host[:], "harborline inquiry", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Inquire returns a device's inquiry about a space, for one peer.
func Inquire(device *identity.Device, space authority.SpaceID, host identity.DeviceID) ([]byte, error) {
	aead, err := inquiryCipher(space, host)
	if err != nil {
		return nil, err
	}
	fingerprint, asker, signature := FingerprintOf(space, host), device.ID(), device.Sign(inquiryDomain, slices.Concat(space[:], host[:]))
	return aead.Seal(fingerprint[:], nil, slices.Concat(asker[:], signature[:]), nil), nil
}

// inquirer opens the sealed part of an inquiry, and returns the device that signed it.
func inquirer(sealed []byte, space authority.SpaceID, self identity.DeviceID) (asker identity.DeviceID, ok bool) {
	aead, err := inquiryCipher(space, self)
	if err != nil {
		return asker, false
	}
	plain, err := aead.Open(nil, nil, sealed, nil)
	if err != nil || len(plain) != len(asker)+64 {
		return asker, false
	}
	asker = identity.DeviceID(plain)
	return asker, identity.Verify(asker, inquiryDomain, slices.Concat(space[:], self[:]), [64]byte(plain[len(asker):]))
}

// Answer returns the fingerprints of the spaces that some inquiries are about, if this peer hosts them and may name them to the asker.
func (w Window) Answer(inquiries [][]byte, self identity.DeviceID) (list []Fingerprint) {
	sealed := map[Fingerprint][]byte{}
	for _, inquiry := range inquiries {
		if size := len(Fingerprint{}); len(inquiry) > size {
			sealed[Fingerprint(inquiry)] = inquiry[size:]
		}
	}
	w.holdings.WithHosted(func(v View) {
		fingerprint := FingerprintOf(v.Graph.Space(), self)
		if sealed[fingerprint] == nil {
			return
		}
		if asker, ok := inquirer(sealed[fingerprint], v.Graph.Space(), self); ok && Decide(asker, v, &protocol.Open{}) == Send {
			list = append(list, fingerprint)
		}
	})
	return list
}
