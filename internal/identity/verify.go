package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ErrSignature reports a signature that does not verify.
var ErrSignature = errors.New("bad signature")

// likeStandard accepts exactly what crypto/ed25519 does. The library's default and
// its batches do not, and peers that differ on one record split their space.
var likeStandard = &ed25519.Options{Verify: ed25519.VerifyOptionsStdLib}

// Verify reports whether sig is key's signature of msg in domain.
func Verify(key DeviceID, domain string, msg []byte, sig [64]byte) bool {
	if expanded := recentKeys[key[0]%cachedKeys].expand(key); expanded != nil {
		return ed25519.VerifyExpandedWithOptions(expanded, signed(domain, msg), sig[:], likeStandard)
	}
	return ed25519.VerifyWithOptions(key[:], signed(domain, msg), sig[:], likeStandard)
}

// Both caches give each entry one place, where it replaces the last. So they never
// grow, and crowding an entry out costs only the work that it saved.
var (
	recentKeys     [cachedKeys]keyPlace
	verifiedChains chainCache
)

// keyPlace keeps one key in a form that verifies faster.
type keyPlace struct {
	expanded atomic.Pointer[ed25519.ExpandedPublicKey]
	missed   atomic.Uint64 // part of the last key that was not found here
}

// expand returns nil unless key is here, or was also the last to be missed.
// Expanding a key that is used once costs more than it saves.
func (p *keyPlace) expand(key DeviceID) *ed25519.ExpandedPublicKey {
	if known := p.expanded.Load(); known != nil && DeviceID(known.CompressedY()) == key {
		return known
	}
	if part := binary.LittleEndian.Uint64(key[:]); p.missed.Swap(part) != part {
		return nil
	}
	expanded, err := ed25519.NewExpandedPublicKey(key[:])
	if err != nil {
		return nil
	}
	p.expanded.Store(expanded)
	return expanded
}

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
