// Package sigcheck checks Ed25519 signatures, and is over twice as quick for a key that it meets often.
//
// Its verdict is always that of crypto/ed25519, also on signatures that no honest signer makes. Both work out the
// point [S]B - [k]A exactly, and compare its encoding with the signature's first half. Only the order of the additions
// differs, and those are done by filippo.io/edwards25519, which is the standard library's own code.
// Everything that it handles is public, so its time may vary.
package sigcheck

import (
	"crypto/ed25519"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Key is a public key.
type Key = [ed25519.PublicKeySize]byte

// Signature is the point R, and then the scalar S.
type Signature = [ed25519.SignatureSize]byte

const (
	// maxKnown is the most keys that are kept expanded, at 10 KB each.
	maxKnown = 128
	// expandAfter is how many good signatures in quick succession earn a key its place. Expanding it costs about one more check.
	expandAfter = 3
)

// Verify reports whether sig is key's signature of message.
func Verify(key Key, message []byte, sig Signature) bool { return signers.verify(key, message, sig) }

var signers = newRegulars()

// regulars are the keys that sign often.
type regulars struct {
	mu    sync.Mutex
	known *simplelru.LRU[Key, *Expanded]
	// met counts the good signatures of the latest other keys. It is no longer than known,
	// so keys that come too seldom to stay there are not expanded.
	met *simplelru.LRU[Key, int]
}

func newRegulars() *regulars {
	r := new(regulars)
	r.known, _ = simplelru.NewLRU[Key, *Expanded](maxKnown, nil) // Only a size below 1 fails.
	r.met, _ = simplelru.NewLRU[Key, int](maxKnown, nil)
	return r
}

func (r *regulars) verify(key Key, message []byte, sig Signature) bool {
	if expanded := r.find(key); expanded != nil {
		return expanded.Verify(message, sig)
	}
	if !ed25519.Verify(key[:], message, sig[:]) {
		return false
	}
	if r.meet(key) {
		r.add(key, Expand(key))
	}
	return true
}

func (r *regulars) find(key Key) *Expanded {
	r.mu.Lock()
	defer r.mu.Unlock()
	expanded, _ := r.known.Get(key)
	return expanded
}

// meet counts a good signature, and reports whether its key is now to be expanded.
func (r *regulars) meet(key Key) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	times, _ := r.met.Peek(key)
	if times+1 == expandAfter {
		r.met.Remove(key)
		return true
	}
	r.met.Add(key, times+1)
	return false
}

func (r *regulars) add(key Key, expanded *Expanded) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.known.Add(key, expanded)
}
