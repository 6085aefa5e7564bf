package sigcheck

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"
)

type claim struct {
	key     Key
	message []byte
	sig     Signature
}

func honest(signer, message int) claim {
	seed := [ed25519.SeedSize]byte{byte(signer), byte(signer >> 8)}
	key, text := ed25519.NewKeyFromSeed(seed[:]), fmt.Append(nil, message)
	return claim{Key(key[ed25519.SeedSize:]), text, Signature(ed25519.Sign(key, text))}
}

// The signatures that no honest signer makes are in the tests of package identity.
func TestAnExpandedKeyAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 300 {
		good := honest(i, i)
		badKey, badSig, badMessage := good, good, good
		badKey.key[random.IntN(len(Key{}))] ^= 1 << random.IntN(8)
		badSig.sig[random.IntN(len(Signature{}))] ^= 1 << random.IntN(8)
		badMessage.message = []byte("another")
		for j, c := range []claim{good, badKey, badSig, badMessage} {
			got, standard := Expand(c.key).Verify(c.message, c.sig), ed25519.Verify(c.key[:], c.message, c.sig[:])
			if got != standard || got != (j == 0) {
				t.Fatalf("signer %d, case %d: expanded says %v, and the standard library %v", i, j, got, standard)
			}
		}
	}
}

func TestOnlyAKeyThatOftenSignsWellIsExpanded(t *testing.T) {
	r, regular := newRegulars(), honest(0, 0)
	for range 2 * expandAfter {
		if r.verify(regular.key, []byte("forged"), regular.sig) || r.known.Len() > 0 {
			t.Fatal("a bad signature counted")
		}
	}
	for i := range expandAfter * (maxKnown + 1) {
		if c := honest(i%(maxKnown+1), i); !r.verify(c.key, c.message, c.sig) || r.known.Len() > 0 {
			t.Fatalf("after %d signatures of more keys than fit, %d are expanded", i, r.known.Len())
		}
	}
	for i := range 2 * expandAfter {
		if c := honest(0, i); !r.verify(c.key, c.message, c.sig) || r.verify(c.key, []byte("forged"), c.sig) {
			t.Fatalf("signature %d was misjudged", i)
		}
	}
	if r.find(regular.key) == nil {
		t.Fatal("a regular's key was not expanded")
	}
}

func BenchmarkVerify(b *testing.B) {
	for _, authors := range []int{3, 200, 2000} {
		claims, random := make([]claim, 4096), rand.New(rand.NewPCG(1, 2))
		for i := range claims {
			claims[i] = honest(random.IntN(authors), i)
		}
		for _, way := range []struct {
			name   string
			verify func(Key, []byte, Signature) bool
		}{
			{"standard", func(key Key, message []byte, sig Signature) bool { return ed25519.Verify(key[:], message, sig[:]) }},
			{"sigcheck", newRegulars().verify},
		} {
			b.Run(fmt.Sprint("authors=", authors, "/", way.name), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					if c := claims[i%len(claims)]; !way.verify(c.key, c.message, c.sig) {
						b.Fatal("refused")
					}
				}
			})
		}
	}
}

func BenchmarkExpand(b *testing.B) {
	key := honest(0, 0).key
	for b.Loop() {
		Expand(key)
	}
}
