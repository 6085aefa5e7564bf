package sigcheck

import (
	"crypto/sha512"
	"math/bits"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// Expanded is a public key with some of its multiples worked out. It is immutable.
type Expanded struct {
	key Key
	// negated is nil if the key is no point of the curve.
	negated *comb
}

// Expand prepares a key for many checks.
func Expand(key Key) *Expanded {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return &Expanded{key: key}
	}
	return &Expanded{key, newComb(point.Negate(point), keyTeeth)}
}

// Verify reports whether sig is the key's signature of message.
func (e *Expanded) Verify(message []byte, sig Signature) bool {
	r, s := sig[:32], sig[32:]
	if _, err := new(edwards25519.Scalar).SetCanonicalBytes(s); err != nil || e.negated == nil {
		return false
	}
	hash := sha512.New()
	hash.Write(r)
	hash.Write(e.key[:])
	hash.Write(message)
	k, _ := new(edwards25519.Scalar).SetUniformBytes(hash.Sum(make([]byte, 0, sha512.Size))) // Only another length fails.
	ofBase, ofKey := columnsOf(s), columnsOf(k.Bytes())
	sum, base := edwards25519.NewIdentityPoint(), baseComb()
	for column := rowBits - 1; column >= 0; column-- {
		sum.Double(sum)
		base.addTo(sum, ofBase[column])
		e.negated.addTo(sum, ofKey[column])
	}
	return slices.Equal(sum.Bytes(), r)
}

// A scalar is read as 16 rows of 16 bits, which is the comb method of Lim and Lee. A column then stands for a sum of
// points that can be looked up, and a product takes 16 doublings in place of 253.
const (
	rows, rowBits = 16, 16
	// One table covers this many rows. A key's four take 10 KB, and the base point's two take 80 KB.
	keyTeeth, baseTeeth = 4, 8
)

var baseComb = sync.OnceValue(func() *comb { return newComb(edwards25519.NewGeneratorPoint(), baseTeeth) })

// columnsOf transposes a little-endian scalar: bit i of column j is its bit i*rowBits + j.
func columnsOf(scalar []byte) (columns [rowBits]uint16) {
	for i := range rows * rowBits {
		columns[i%rowBits] |= uint16(scalar[i/8]>>(i%8)&1) << (i / rowBits)
	}
	return columns
}

// comb has the multiples of a point P that columns stand for. Row i stands for [2^(i*rowBits)]P.
type comb struct {
	teeth int
	// sums has a table for each run of that many rows, with the sum of each subset of them.
	sums []edwards25519.Point
}

func newComb(point *edwards25519.Point, teeth int) *comb {
	c := &comb{teeth, make([]edwards25519.Point, rows/teeth<<teeth)}
	row := new(edwards25519.Point).Set(point)
	for table := range slices.Chunk(c.sums, 1<<teeth) {
		for subset := 1; subset < len(table); subset++ {
			if highest := 1 << (bits.Len(uint(subset)) - 1); subset != highest {
				table[subset].Add(&table[highest], &table[subset-highest])
				continue
			}
			table[subset].Set(row)
			for range rowBits {
				row.Double(row)
			}
		}
	}
	return c
}

// addTo adds what a column stands for.
func (c *comb) addTo(sum *edwards25519.Point, column uint16) {
	for table := 0; column != 0; table, column = table+1<<c.teeth, column>>c.teeth {
		if subset := int(column) & (1<<c.teeth - 1); subset != 0 {
			sum.Add(sum, &c.sums[table+subset])
		}
	}
}
