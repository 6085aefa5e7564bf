package identity

import (
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"harborline/internal/base/cost"
	"harborline/internal/base/sigcheck"
)

// ErrSignature reports a signature that does not verify.
var ErrSignature = errors.New("bad signature")

// Verify reports whether sig is key's signature of msg in domain.
func Verify(key DeviceID, domain string, msg []byte, sig [64]byte) bool {
	cost.Verifying.Count()
	message := signed(domain, msg)
	if verifiedSignatures == nil {
		return sigcheck.Verify(key, message, sig)
	}
	h := cachedHash(sha256.Sum256(slices.Concat(key[:], sig[:], message)))
	if cache := &verifiedSignatures[h[len(h)-1]]; !cache.has(h) {
		if !sigcheck.Verify(key, message, sig) {
			return false
		}
		cache.add(h)
	}
	return true
}

// RememberSignatures makes Verify check a good signature only once. It saves a tenth of the time of a
// simulation, whose peers share a process (journal/seeds.md). A real peer seldom meets a signature twice,
// so it is off there. Call it before any other goroutine starts.
func RememberSignatures() { verifiedSignatures = new([256]hashCache) }

// verifiedSignatures has a cache for each last byte of a hash, so that the records of a large space fit.
var verifiedSignatures *[256]hashCache

// verifiedChains has whole chains. A peer meets the same one in each connection, card and space of a device.
var verifiedChains hashCache

// hashCache holds the hashes of things that verified. Each has one place, where it replaces the last.
// So it never grows, and crowding an entry out costs only the work that it saved.
type hashCache struct {
	mu     sync.Mutex
	hashes [cachedChains]cachedHash
}

type cachedHash [sha256.Size]byte

func (c *hashCache) place(h cachedHash) *cachedHash {
	return &c.hashes[(int(h[0])<<8|int(h[1]))%cachedChains]
}

func (c *hashCache) has(h cachedHash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return *c.place(h) == h
}

func (c *hashCache) add(h cachedHash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*c.place(h) = h
}
