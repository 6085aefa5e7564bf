package codec

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
)

// FormatID returns an ID in lower-case hexadecimal.
func FormatID[T ~[32]byte](id T) string {
	var text [64]byte // on the stack, so that only the string is allocated
	return string(hex.AppendEncode(text[:0], id[:]))
}

// ParseID reads the form that FormatID writes. what names the kind of ID in
// the error, as in "person ID".
func ParseID[T ~[32]byte](what, text string) (T, error) {
	var id [32]byte
	if len(text) == hex.EncodedLen(len(id)) {
		if _, err := hex.Decode(id[:], []byte(text)); err == nil {
			return id, nil
		}
	}
	return T{}, fmt.Errorf("%w: a %s is 64 hexadecimal digits", ErrEncoding, what)
}

// UnmarshalID is ParseID in the shape of an UnmarshalText method.
func UnmarshalID[T ~[32]byte](id *T, what string, text []byte) (err error) {
	*id, err = ParseID[T](what, string(text))
	return err
}

// CompareIDs orders IDs bytewise.
func CompareIDs[T ~[32]byte](a, b T) int {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return cmp.Compare(x, y)
	}
	return bytes.Compare(a[:], b[:])
}

// SortIDs sorts ids in place and drops repeats.
func SortIDs[T ~[32]byte](ids []T) []T {
	slices.SortFunc(ids, CompareIDs)
	return slices.Compact(ids)
}

// IsIDSet reports whether ids is strictly ascending, as SortIDs leaves it.
func IsIDSet[T ~[32]byte](ids []T) bool {
	for i := 1; i < len(ids); i++ {
		if CompareIDs(ids[i-1], ids[i]) >= 0 {
			return false
		}
	}
	return true
}
