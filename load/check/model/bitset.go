package model

import (
	"iter"
	"math/bits"
	"slices"
)

// bitset is a set of small integers. The zero value is empty.
type bitset []uint64

func (b bitset) has(i int) bool { return i>>6 < len(b) && b[i>>6]&(1<<(i&63)) != 0 }

func (b *bitset) add(i int) {
	for i>>6 >= len(*b) {
		*b = append(*b, 0)
	}
	(*b)[i>>6] |= 1 << (i & 63)
}

func (b bitset) contains(other bitset) bool {
	for i, word := range other {
		if word != 0 && (i >= len(b) || word&^b[i] != 0) {
			return false
		}
	}
	return true
}

// union changes neither operand, and returns one of them where it can.
func (b bitset) union(other bitset) bitset {
	if b.contains(other) {
		return b
	}
	if other.contains(b) {
		return other
	}
	if len(other) > len(b) {
		b, other = other, b
	}
	out := slices.Clone(b)
	for i, word := range other {
		out[i] |= word
	}
	return out
}

func (b bitset) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(i<<6 + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}
