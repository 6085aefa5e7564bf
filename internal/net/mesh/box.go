package mesh

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"

	"harborline/internal/identity"
)

var errNotForUs = errors.New("the box is not sealed to this key")

// box is a message sealed to several keys. It does not say which.
type box struct {
	_          struct{} `cbor:",toarray"`
	Keys       [][]byte // one fresh AES-256-GCM key, sealed to each recipient with HPKE
	Ciphertext []byte
}

const padUnit = 512

// opener is a device or a recovery key.
type opener interface {
	Open(info, sealed []byte) ([]byte, error)
}

func boxCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// boxInfo binds a box to its purpose and to the person that it is for.
func boxInfo(purpose string, person identity.PersonID) []byte {
	return append([]byte(purpose), person[:]...)
}

// sealBox skips a key that cannot be sealed to, so that one bad device locks no other out.
func sealBox(to []identity.EncryptionKey, info, message []byte) (box, error) {
	var b box
	key := identity.NewSeed()
	for _, recipient := range to {
		if sealed, err := identity.Seal(recipient, info, key[:]); err == nil {
			b.Keys = append(b.Keys, sealed)
		}
	}
	if len(b.Keys) == 0 {
		return box{}, errors.New("the card has no live device to seal to: ask for a current card")
	}
	aead, err := boxCipher(key[:])
	if err != nil {
		return box{}, err
	}
	b.Ciphertext = aead.Seal(nil, nil, pad(message), info)
	return b, nil
}

func (b box) open(with opener, info []byte) ([]byte, error) {
	for _, sealed := range b.Keys[:min(len(b.Keys), maxBoxKeys)] {
		key, err := with.Open(info, sealed)
		if err != nil {
			continue
		}
		aead, err := boxCipher(key)
		if err != nil {
			return nil, err
		}
		plain, err := aead.Open(nil, nil, b.Ciphertext, info)
		if err != nil {
			return nil, err
		}
		return unpad(plain), nil
	}
	return nil, errNotForUs
}

// pad hides the exact length of a message, with a 0x80 byte and then zeros (ISO/IEC 7816-4).
func pad(message []byte) []byte {
	out := make([]byte, (len(message)/padUnit+1)*padUnit)
	out[copy(out, message)] = 0x80
	return out
}

func unpad(padded []byte) []byte {
	return padded[:max(0, bytes.LastIndexByte(padded, 0x80))]
}

func encryptionKeys(chains []identity.Chain) []identity.EncryptionKey {
	keys := make([]identity.EncryptionKey, len(chains))
	for i, chain := range chains {
		keys[i] = chain.EncryptionKey()
	}
	return keys
}
