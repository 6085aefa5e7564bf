package main

import (
	"bytes"
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// edgeDomain is what identity.Verify puts before a message in the domain "edge".
const edgeDomain = "harborline\x00edge\x00"

// edgeCases returns signatures that no honest signer makes, and on which libraries are known to differ.
func edgeCases() (claims []claim) {
	odd := oddPoints()
	for i := range 8 { // Whether the equation holds depends on the hash modulo 8.
		msg := fmt.Append([]byte(edgeDomain), i)
		for _, key := range odd {
			for _, r := range odd {
				claims = append(claims, claim{key, msg, slices.Concat(r, make([]byte, 32))})
			}
		}
		for _, inKey := range curve.EIGHT_TORSION {
			for _, inR := range curve.EIGHT_TORSION {
				c := signWithTorsion(msg, inKey, inR)
				claims = append(claims, c, withLargeS(c, 1), withLargeS(c, 15))
			}
		}
	}
	return claims
}

// printVectors writes the cases that internal/identity's tests keep: all that the
// standard library accepts, the same with a large S, and a sample of the rest,
// denser where another library accepts them.
func printVectors() {
	for i, c := range edgeCases() {
		verdict := "refuse"
		disputed := slices.ContainsFunc(candidates, func(other candidate) bool { return other.prepare(c.key)(c) })
		if standard(c) {
			verdict = "accept"
		} else if i%97 != 0 && (!disputed || i%11 != 0) && !standard(withLargeS(c, -1)) {
			continue
		}
		fmt.Printf("%s %s %x %x\n", verdict, c.msg[len(edgeDomain):], c.key, c.sig)
	}
}

// oddPoints returns the points of small order, and every y that is not reduced, each with either sign bit.
func oddPoints() (points [][]byte) {
	for _, p := range curve.EIGHT_TORSION {
		points = append(points, must(p.MarshalBinary()))
	}
	for low := 0xed; low <= 0xff; low++ {
		points = append(points, slices.Concat([]byte{byte(low)}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	for _, p := range points {
		points = append(points, append(p[:31:31], p[31]^0x80))
	}
	slices.SortFunc(points, bytes.Compare)
	return slices.CompactFunc(points, bytes.Equal)
}

// signWithTorsion signs as usual, but adds points of small order to the key and to R.
func signWithTorsion(msg []byte, inKey, inR *curve.EdwardsPoint) claim {
	hash := func(parts ...[]byte) *scalar.Scalar {
		sum := sha512.Sum512(slices.Concat(parts...))
		return must(scalar.NewFromBytesModOrderWide(sum[:]))
	}
	point := func(s *scalar.Scalar, torsion *curve.EdwardsPoint) []byte {
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		return must(p.Add(p, torsion).MarshalBinary())
	}
	secret, nonce := hash([]byte("secret")), hash(msg)
	key, r := point(secret, inKey), point(nonce, inR)
	s := hash(r, key, msg)
	return claim{key, msg, slices.Concat(r, must(s.Add(s.Mul(s, secret), nonce).MarshalBinary()))}
}

// withLargeS adds a multiple of the group's order to S, modulo 2^256.
func withLargeS(c claim, times int64) claim {
	reversed := func(b []byte) []byte { b = slices.Clone(b); slices.Reverse(b); return b }
	s := new(big.Int).SetBytes(reversed(must(scalar.BASEPOINT_ORDER.MarshalBinary())))
	s.Mul(s, big.NewInt(times)).Add(s, new(big.Int).SetBytes(reversed(c.sig[32:])))
	c.sig = slices.Concat(c.sig[:32], reversed(s.Mod(s, new(big.Int).Lsh(big.NewInt(1), 256)).FillBytes(make([]byte, 32))))
	return c
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
