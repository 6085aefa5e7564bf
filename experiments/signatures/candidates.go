package main

import (
	"crypto/ed25519"

	circl "github.com/cloudflare/circl/sign/ed25519"
	"github.com/hdevalence/ed25519consensus"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"harborline/internal/base/sigcheck"
)

// claim is a signature with all that is needed to judge it.
type claim struct{ key, msg, sig []byte }

// candidate is one way to verify. prepare does the work that a cache would keep for a key.
type candidate struct {
	name    string
	prepare func(key []byte) func(claim) bool
}

var likeStandard = &voi.Options{Verify: voi.VerifyOptionsStdLib}

var candidates = []candidate{
	{"crypto/ed25519", uncached(standard)},
	{"circl", uncached(func(c claim) bool { return circl.Verify(c.key, c.msg, c.sig) })},
	{"ed25519consensus", uncached(func(c claim) bool { return ed25519consensus.Verify(c.key, c.msg, c.sig) })},
	{"voi, compatible", uncached(func(c claim) bool { return voi.VerifyWithOptions(c.key, c.msg, c.sig, likeStandard) })},
	{"voi, compatible, expanded key", expanded(likeStandard)},
	{"voi, cofactored, expanded key", expanded(&voi.Options{Verify: voi.VerifyOptionsZIP_215})},
	{"sigcheck, compatible, expanded key", func(key []byte) func(claim) bool {
		k := sigcheck.Expand(sigcheck.Key(key))
		return func(c claim) bool { return k.Verify(c.msg, sigcheck.Signature(c.sig)) }
	}},
}

func standard(c claim) bool { return ed25519.Verify(c.key, c.msg, c.sig) }

func uncached(verify func(claim) bool) func([]byte) func(claim) bool {
	return func([]byte) func(claim) bool { return verify }
}

func expanded(options *voi.Options) func([]byte) func(claim) bool {
	return func(key []byte) func(claim) bool {
		k, err := voi.NewExpandedPublicKey(key)
		return func(c claim) bool { return err == nil && voi.VerifyExpandedWithOptions(k, c.msg, c.sig, options) }
	}
}

// batch judges claims together, which only the cofactored equation allows.
func batch(claims []claim) bool {
	v := voi.NewBatchVerifierWithCapacity(len(claims))
	for _, c := range claims {
		v.AddWithOptions(c.key, c.msg, c.sig, &voi.Options{Verify: voi.VerifyOptionsZIP_215})
	}
	return v.VerifyBatchOnly(nil)
}
