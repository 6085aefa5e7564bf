package seal

import (
	"bytes"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"

	"harborline/internal/identity"
)

// Opener opens sealed messages. A [Secret] opens all of its own, and a [MessageKey] one.
type Opener interface {
	Open(context, sealed []byte) ([]byte, error)
	OpenNote(author identity.DeviceID, sealed []byte) (Note, error)
}

// MessageKey opens one sealed message, and tells nothing of the secret or of its other messages.
// It is the subkey that XChaCha20-Poly1305 derives from the secret and the start of the nonce.
// The message's tag still has to match, so whoever passes the key on cannot change what it says.
type MessageKey Key

const subkeyNonceSize = 16

// MessageKey returns the key of a message that this secret sealed.
func (s *Secret) MessageKey(sealed []byte) (MessageKey, error) {
	if len(sealed) < nonceSize {
		return MessageKey{}, ErrInvalid
	}
	return MessageKey(must(chacha20.HChaCha20(s.cipherKey[:], sealed[:subkeyNonceSize]))), nil
}

// Open returns the message that [Secret.Seal] encrypted.
func (k MessageKey) Open(context, sealed []byte) ([]byte, error) {
	if len(sealed) < nonceSize {
		return nil, ErrInvalid
	}
	var nonce [chacha20poly1305.NonceSize]byte
	copy(nonce[len(nonce)-(nonceSize-subkeyNonceSize):], sealed[subkeyNonceSize:nonceSize])
	return unpad(must(chacha20poly1305.New(k[:])).Open(nil, nonce[:], sealed[nonceSize:], context))
}

func unpad(body []byte, err error) ([]byte, error) {
	message, marked := bytes.CutSuffix(bytes.TrimRight(body, "\x00"), []byte{padMark})
	if err != nil || !marked {
		return nil, ErrInvalid
	}
	return message, nil
}
