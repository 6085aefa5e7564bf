package identity

import (
	"bytes"
	"slices"
)

// A person who began in a browser stays within its reach: it has seen their recovery code, and its key can link
// devices. So the person is marked, and not the device. The code carries the mark, and puts it in the header of each
// chain that it certifies, where every signature covers it.

const (
	// browserSeed starts the secret of such a person. It leaves 192 random bits.
	browserSeed = "browser\x00"
	// browserBit is set in the last byte of their chains' header. It is the top bit of an X25519 key, which no key uses.
	browserBit = 0x80
)

// NewBrowserRecovery is [NewRecovery] for a program that came from a web server.
func NewBrowserRecovery() *Recovery {
	seed := NewSeed()
	copy(seed[:], browserSeed)
	return RecoveryFromSeed(seed)
}

// BeganInBrowser reports whether the person was made by [NewBrowserRecovery].
func (r *Recovery) BeganInBrowser() bool { return bytes.HasPrefix(r.seed[:], []byte(browserSeed)) }

// BeganInBrowser reports whether the chain's person was made by [NewBrowserRecovery].
func (c Chain) BeganInBrowser() bool { return c.keyAt(keySize)[keySize-1]&browserBit != 0 }

// BeganInBrowser reports whether any device on the card says that its person did.
func (c Card) BeganInBrowser() bool { return slices.ContainsFunc(c.Devices, Chain.BeganInBrowser) }
