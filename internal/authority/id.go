package authority

import (
	"crypto/sha256"

	"harborline/internal/base/codec"
)

// RecordID is the hash of a record's body, without its signature.
type RecordID [32]byte

// SpaceID is the ID of a space's genesis record.
type SpaceID [32]byte

// ScopeID names a space's root, its public scope, or a group. A group's is the
// ID of the record that made it.
type ScopeID [32]byte

// Root returns the scope that is the space itself.
func (id SpaceID) Root() ScopeID { return ScopeID(id) }

// Public returns the space's public scope.
func (id SpaceID) Public() ScopeID {
	const domain = "harborline\x00public scope\x00"
	var input [len(domain) + len(id)]byte
	copy(input[copy(input[:], domain):], id[:])
	return sha256.Sum256(input[:])
}

// ParseRecordID reads the form that String writes.
func ParseRecordID(text string) (RecordID, error) { return codec.ParseID[RecordID]("record ID", text) }

// String returns lower-case hexadecimal.
func (id RecordID) String() string { return codec.FormatID(id) }

// MarshalText implements encoding.TextMarshaler.
func (id RecordID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *RecordID) UnmarshalText(text []byte) error { return codec.UnmarshalID(id, "record ID", text) }

// ParseSpaceID reads the form that String writes.
func ParseSpaceID(text string) (SpaceID, error) { return codec.ParseID[SpaceID]("space ID", text) }

// String returns lower-case hexadecimal.
func (id SpaceID) String() string { return codec.FormatID(id) }

// MarshalText implements encoding.TextMarshaler.
func (id SpaceID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *SpaceID) UnmarshalText(text []byte) error { return codec.UnmarshalID(id, "space ID", text) }

// ParseScopeID reads the form that String writes.
func ParseScopeID(text string) (ScopeID, error) { return codec.ParseID[ScopeID]("scope ID", text) }

// String returns lower-case hexadecimal.
func (id ScopeID) String() string { return codec.FormatID(id) }

// MarshalText implements encoding.TextMarshaler.
func (id ScopeID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ScopeID) UnmarshalText(text []byte) error { return codec.UnmarshalID(id, "scope ID", text) }
