package authority

import (
	"bytes"
	"sort"
)

// idList is 32-byte IDs in ascending order, end to end.
type idList []byte

const idSize = 32

func (l idList) len() int { return len(l) / idSize }

func (l idList) at(i int) [32]byte { return [32]byte(l[i*idSize:]) }

func (l idList) contains(id [32]byte) bool {
	_, found := sort.Find(l.len(), func(i int) int { return bytes.Compare(id[:], l[i*idSize:][:idSize]) })
	return found
}

func (l idList) valid() bool {
	for i := 2 * idSize; i <= len(l); i += idSize {
		if bytes.Compare(l[i-2*idSize:i-idSize], l[i-idSize:i]) >= 0 {
			return false
		}
	}
	return len(l)%idSize == 0
}

func unpack[T ~[32]byte](l idList) []T {
	var ids []T
	for i := range l.len() {
		ids = append(ids, l.at(i))
	}
	return ids
}
