package seal

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"

	"golang.org/x/crypto/chacha20poly1305"

	"harborline/internal/authority"
)

// Purpose keeps secrets of different uses apart.
type Purpose string

// The purposes of a secret.
const (
	// ForEpoch is the secret of a key epoch.
	ForEpoch Purpose = "harborline epoch 1"
	// ForPublishing is the secret from which public documents' keys are derived.
	ForPublishing Purpose = "harborline publishing 1"
)

// Domain is where a secret is valid. A secret's commitment covers its domain, so
// an envelope copied into another scope does not open there, and nobody can be
// tricked into passing it on to that scope's readers.
type Domain struct {
	Purpose Purpose
	Space   authority.SpaceID
	Scope   authority.ScopeID
}

// Commitment names a secret without revealing it. Everyone who accepts a key
// for one commitment has the same key.
type Commitment [32]byte

// Secret is a key that is shared through envelopes. It is immutable.
type Secret struct {
	key        Key
	cipherKey  Key
	commitment Commitment
}

// NewSecret makes a fresh secret.
func (d Domain) NewSecret() *Secret { return d.secret(NewKey()) }

func (d Domain) secret(key Key) *Secret {
	out := must(hkdf.Expand(sha256.New, key[:], string(d.Purpose)+string(d.Space[:])+string(d.Scope[:]), 64))
	return &Secret{key: key, cipherKey: Key(out[:32]), commitment: Commitment(out[32:])}
}

// accept turns a received key into the secret that c commits to.
func (d Domain) accept(c Commitment, key []byte, err error) (*Secret, error) {
	if err != nil || len(key) != len(Key{}) {
		return nil, ErrInvalid
	}
	s := d.secret(Key(key))
	if s.commitment != c {
		return nil, ErrInvalid
	}
	return s, nil
}

// Commitment returns the secret's public name.
func (s *Secret) Commitment() Commitment { return s.commitment }

// Derive returns an independent key for each salt.
func (s *Secret) Derive(salt []byte) Key {
	return Key(must(hkdf.Expand(sha256.New, s.key[:], "harborline derived 1"+string(salt), len(Key{}))))
}

const (
	nonceSize = chacha20poly1305.NonceSizeX
	padMark   = 0x80
)

// Seal pads and encrypts a message. It opens only with the same context.
func (s *Secret) Seal(context, message []byte) []byte {
	padded := Padded(len(message) + 1)
	out := make([]byte, nonceSize+padded, nonceSize+padded+tagSize)
	nonce, body := out[:nonceSize], out[nonceSize:]
	rand.Read(nonce)
	body[copy(body, message)] = padMark
	return must(chacha20poly1305.NewX(s.cipherKey[:])).Seal(nonce, nonce, body, context)
}

// Open returns the message that Seal encrypted.
func (s *Secret) Open(context, sealed []byte) ([]byte, error) {
	if len(sealed) < nonceSize {
		return nil, ErrInvalid
	}
	return unpad(must(chacha20poly1305.NewX(s.cipherKey[:])).Open(nil, sealed[:nonceSize], sealed[nonceSize:], context))
}
