package identity

import (
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"harborline/internal/base/sigcheck"
)

// The cases come from experiments/signatures. Each must keep the verdict that peers have always
// given, whatever the version of Go: peers that differ on one record split their space.
func TestEdgeCasesKeepTheirVerdicts(t *testing.T) {
	file := must(os.Open("testdata/edges.txt"))
	defer file.Close()
	verdicts := map[bool]int{}
	for lines := bufio.NewScanner(file); lines.Scan(); {
		f := strings.Fields(lines.Text())
		want, msg := f[0] == "accept", []byte(f[1])
		key, sig := DeviceID(must(hex.DecodeString(f[2]))), [64]byte(must(hex.DecodeString(f[3])))
		if got := Verify(key, "edge", msg, sig); got != want {
			t.Errorf("%s: Verify says %v", lines.Text(), got)
		}
		if got := sigcheck.Expand(key).Verify(signed("edge", msg), sig); got != want {
			t.Errorf("%s: an expanded key says %v", lines.Text(), got)
		}
		verdicts[want]++
	}
	if verdicts[true] == 0 || verdicts[false] == 0 {
		t.Fatalf("the cases are one-sided: %v", verdicts)
	}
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
