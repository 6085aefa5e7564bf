package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"sync"
)

// ErrSignature reports a signature that does not verify.
var ErrSignature = errors.New("bad signature")

// Verify reports whether sig is key's signature of msg in domain.
func Verify(key DeviceID, domain string, msg []byte, sig [64]byte) bool {
	return ed25519.Verify(key[:], signed(domain, msg), sig[:])
}

// verifiedChains gives each entry one place, where it replaces the last. So it never
// grows, and crowding an entry out costs only the work that it saved.
var verifiedChains chainCache

// chainCache holds the hashes of whole chains that verified. A peer meets the same
// chain in each connection, card and space of a device.
type chainCache struct {
	mu     sync.Mutex
	hashes [cachedChains]chainHash
}

type chainHash [sha256.Size]byte

func (c *chainCache) place(h chainHash) *chainHash {
	return &c.hashes[(int(h[0])<<8|int(h[1]))%cachedChains]
}

func (c *chainCache) has(h chainHash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *c.place(h) == h
}

func (c *chainCache) add(h chainHash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*c.place(h) = h
}
