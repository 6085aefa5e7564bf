package identity

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"harborline/internal/base/codec"
)

// Someone in the middle picks a key for each side, so needs only a collision:
// about 2^50 tries for 30 digits. The rounds make each try cost 2^17 hashes.
const (
	safetyGroups = 6
	safetyRounds = 1 << 17
)

// SafetyCode returns the digits that two people compare to be sure that each
// has the other's key. It is the same in either order, and on all their devices.
func SafetyCode(a, b PersonID) string {
	if codec.CompareIDs(a, b) > 0 {
		a, b = b, a
	}
	sum := must(pbkdf2.Key(sha256.New, string(slices.Concat(a[:], b[:])), []byte("harborline safety code"), safetyRounds, sha256.Size))
	groups := make([]string, safetyGroups)
	for i := range groups {
		groups[i] = fmt.Sprintf("%05d", binary.BigEndian.Uint32(sum[4*i:])%100000)
	}
	return strings.Join(groups, " ")
}
