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

// An inquiry asks one peer whether it hosts one space. It is the space's fingerprint, and then the asker's signature and
// chain, sealed under a key that is derived from the space's ID. So a peer that does not know the space does not learn who asks.

const inquiryDomain = "inquiry"

func inquiryCipher(secret [32]byte, host identity.DeviceID) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, secret[:], host[:], "harborline inquiry", 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// sealInquiry returns a secret's fingerprint, and then a text that only those who know the secret can open.
func sealInquiry(secret [32]byte, host identity.DeviceID, plain []byte) ([]byte, error) {
	aead, err := inquiryCipher(secret, host)
	if err != nil {
		return nil, err
	}
	fingerprint := FingerprintOf(secret, host)
	return aead.Seal(fingerprint[:], nil, plain, nil), nil
}

// openInquiry returns the text that follows the fingerprint, or nil if it was not sealed so.
func openInquiry(secret [32]byte, self identity.DeviceID, sealed []byte) []byte {
	aead, err := inquiryCipher(secret, self)
	if err != nil {
		return nil
	}
	plain, _ := aead.Open(nil, nil, sealed, nil) // it is nil on failure
	return plain
}

// Inquire returns a device's inquiry about a space, for one peer.
func Inquire(device *identity.Device, space authority.SpaceID, host identity.DeviceID) ([]byte, error) {
	signature := device.Sign(inquiryDomain, slices.Concat(space[:], host[:]))
	return sealInquiry(space, host, slices.Concat(signature[:], device.Chain().Marshal()))
}

// inquirer opens the sealed part of an inquiry, and returns the chain of the device that signed it.
func inquirer(sealed []byte, space authority.SpaceID, self identity.DeviceID) (asker identity.Chain, ok bool) {
	const signatureSize = 64
	plain := openInquiry(space, self, sealed)
	if len(plain) < signatureSize {
		return asker, false
	}
	asker, err := identity.ParseChain(plain[signatureSize:])
	return asker, err == nil && identity.Verify(asker.Device(), inquiryDomain, slices.Concat(space[:], self[:]), [signatureSize]byte(plain))
}

// mayFind reports whether a device may learn that this peer hosts a space. One that a member has just recovered
// is in no record yet, and would be enrolled as soon as it called.
func (v View) mayFind(asker identity.Chain) bool {
	if Decide(asker.Device(), v, &protocol.Open{}) == Send {
		return true
	}
	_, enrols := v.Graph.Enrol(asker)
	return enrols
}

// OutOf is a host's answer to a device that the space does not know, and whose person has been removed from it.
func OutOf(space authority.SpaceID, host identity.DeviceID) Fingerprint {
	return FingerprintOf(sha256.Sum256(append([]byte("harborline\x00out\x00"), space[:]...)), host)
}

// hasRemoved reports whether a device's person once had a grant and now has no access. A host without a lease may be behind, and does not say.
func (v View) hasRemoved(asker identity.Chain) bool {
	g, person := v.Graph, authority.Audience{Person: asker.Person()}
	return v.Lease.Held() && !g.Retired(asker) && (len(g.GrantsTo(person)) > 0 || g.WasOwner(person.Person)) &&
		len(g.LiveGrantsTo(person)) == 0 && !slices.Contains(g.Owners(), person.Person)
}

// Answer returns the fingerprints of the spaces that some inquiries are about, if this peer hosts them and may name them to the asker.
// For one that the asker's person has lost, it returns [OutOf].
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
		if asker, ok := inquirer(sealed[fingerprint], v.Graph.Space(), self); ok && v.mayFind(asker) {
			list = append(list, fingerprint)
		} else if ok && v.hasRemoved(asker) {
			list = append(list, OutOf(v.Graph.Space(), self))
		}
	})
	return list
}
