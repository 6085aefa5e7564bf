package identity

import (
	"bufio"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
)

// The cases come from experiments/signatures. Each is tried with its key in the
// cache and out of it, and must keep the verdict that peers have always given.
func TestEdgeCasesAreJudgedAsByTheStandardLibrary(t *testing.T) {
	file := must(os.Open("testdata/edges.txt"))
	defer file.Close()
	verdicts := map[bool]int{}
	for lines := bufio.NewScanner(file); lines.Scan(); {
		f := strings.Fields(lines.Text())
		want, msg := f[0] == "accept", []byte(f[1])
		key, sig := DeviceID(must(hex.DecodeString(f[2]))), [64]byte(must(hex.DecodeString(f[3])))
		place := &recentKeys[key[0]%cachedKeys]
		place.expanded.Store(nil)
		place.missed.Store(1)
		got := []bool{ed25519.Verify(key[:], signed("edge", msg), sig[:])}
		for range 3 {
			got = append(got, Verify(key, "edge", msg, sig))
		}
		if slices.Contains(got, !want) {
			t.Errorf("%s: the standard library, and Verify at first sight, on expanding and from the cache, say %v", lines.Text(), got)
		}
		verdicts[want]++
	}
	if verdicts[true] == 0 || verdicts[false] == 0 {
		t.Fatalf("the cases are one-sided: %v", verdicts)
	}
}

func FuzzVerifyAgreesWithTheStandardLibrary(f *testing.F) {
	key, sig := laptop.ID(), laptop.Sign("fuzz", []byte("text"))
	f.Add(slices.Concat(key[:], sig[:], []byte("text")))
	f.Add(make([]byte, keySize+signatureSize))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if len(raw) < keySize+signatureSize {
			return
		}
		key, sig, msg := DeviceID(raw), [64]byte(raw[keySize:]), raw[keySize+signatureSize:]
		if got := Verify(key, "fuzz", msg, sig); got != ed25519.Verify(key[:], signed("fuzz", msg), sig[:]) {
			t.Fatalf("Verify alone says %v", got)
		}
	})
}

// There are more signers than places in the cache.
func TestACachedKeyStandsForNoOther(t *testing.T) {
	signers := manySigners(cachedKeys + 1)
	var group sync.WaitGroup
	for _, signer := range signers {
		group.Go(func() {
			sig := signer.Sign("test", nil)
			for range 3 {
				Verify(signer.SigningKey(), "test", nil, sig)
			}
			for _, claimed := range signers {
				key := claimed.SigningKey()
				if key[0]%cachedKeys == signer.SigningKey()[0]%cachedKeys && Verify(key, "test", nil, sig) != (claimed == signer) {
					t.Errorf("wrong verdict on %v's signature under %v", signer.SigningKey(), key)
				}
			}
		})
	}
	group.Wait()
}

func TestOnlyAChainThatVerifiedIsRemembered(t *testing.T) {
	good := phone.Chain().Marshal()
	bad := slices.Clone(good)
	bad[len(bad)-1] ^= 1
	for range 2 {
		if chain, err := ParseChain(good); err != nil || chain != phone.Chain() {
			t.Fatalf("a good chain was refused: %v", err)
		}
		must(ParseTrustedChain(bad))
		if _, err := ParseChain(bad); !errors.Is(err, ErrSignature) {
			t.Fatalf("a bad chain: got %v", err)
		}
	}
}

func manySigners(n int) (signers []*Recovery) {
	for i := range n {
		signers = append(signers, RecoveryFromSeed([32]byte{byte(i), byte(i >> 8), 7}))
	}
	return signers
}

func BenchmarkVerify(b *testing.B) {
	for _, authors := range []int{3, 2000} {
		signers, msg := manySigners(authors), make([]byte, 32)
		var sigs [][64]byte
		for _, signer := range signers {
			sigs = append(sigs, signer.Sign("item", msg))
		}
		b.Run(fmt.Sprint("authors=", authors), func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if !Verify(signers[i%authors].SigningKey(), "item", msg, sigs[i%authors]) {
					b.Fatal("refused")
				}
			}
		})
	}
}

func BenchmarkParseChainAgain(b *testing.B) {
	raw := laptop.Chain().Marshal()
	for b.Loop() {
		must(ParseChain(raw))
	}
}
