package digest

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
)

// key is a member of a set, or the inclusive upper bound of a span of members.
// Keys are ordered by rank and then by ID.
type key struct {
	rank uint64
	id   [32]byte
}

const (
	rankBits = 64
	keyBits  = rankBits + 256
)

func (k key) compare(other key) int {
	if k.rank != other.rank {
		return cmp.Compare(k.rank, other.rank)
	}
	return bytes.Compare(k.id[:], other.id[:])
}

// bit returns the key's i-th bit, counted from the most significant.
func (k key) bit(i int) int {
	if i < rankBits {
		return int(k.rank >> (rankBits - 1 - i) & 1)
	}
	i -= rankBits
	return int(k.id[i/8] >> (7 - i%8) & 1)
}

// sharedBits returns how many leading bits two keys have in common.
func sharedBits(a, b key) int {
	if a.rank != b.rank {
		return bits.LeadingZeros64(a.rank ^ b.rank)
	}
	for i := range a.id {
		if x := a.id[i] ^ b.id[i]; x != 0 {
			return rankBits + 8*i + bits.LeadingZeros8(x)
		}
	}
	return keyBits
}

// ceiling returns the greatest key of a rank whose ID starts with prefix.
func ceiling(rank uint64, prefix []byte) key {
	k := key{rank: rank}
	for i := copy(k.id[:], prefix); i < len(k.id); i++ {
		k.id[i] = 0xff
	}
	return k
}

// greatest returns the key that no other exceeds.
func greatest() key { return ceiling(math.MaxUint64, nil) }

// between returns a bound with a short encoding that is at least a and below b.
func between(a, b key) key {
	if a.rank != b.rank {
		return ceiling(a.rank, nil)
	}
	return ceiling(a.rank, a.id[:(sharedBits(a, b)-rankBits)/8+1])
}
