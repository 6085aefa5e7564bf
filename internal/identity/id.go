// Package identity defines people, their devices, and the certificates that
// join the two.
//
// A person is a public key whose private half, the [Recovery] key, stays off
// their devices. A [Device] acts for a person through a [Chain] of
// certificates, until a [Retirement] ends it. A [Card] carries all of a
// person's public part in one pasteable word.
package identity

import "harborline/internal/base/codec"

// PersonID is a person's Ed25519 public key.
type PersonID [32]byte

// DeviceID is a device's Ed25519 public key, which is also its TLS identity.
type DeviceID [32]byte

// EncryptionKey is an X25519 public key, for [Seal].
type EncryptionKey [32]byte

// ParsePersonID reads the form that String writes.
func ParsePersonID(text string) (PersonID, error) { return codec.ParseID[PersonID]("person ID", text) }

// String returns lower-case hexadecimal.
func (id PersonID) String() string { return codec.FormatID(id) }

// MarshalText implements encoding.TextMarshaler.
func (id PersonID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *PersonID) UnmarshalText(text []byte) error { return codec.UnmarshalID(id, "person ID", text) }

// ParseDeviceID reads the form that String writes.
func ParseDeviceID(text string) (DeviceID, error) { return codec.ParseID[DeviceID]("device ID", text) }

// String returns lower-case hexadecimal.
func (id DeviceID) String() string { return codec.FormatID(id) }

// MarshalText implements encoding.TextMarshaler.
func (id DeviceID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *DeviceID) UnmarshalText(text []byte) error { return codec.UnmarshalID(id, "device ID", text) }

// String returns lower-case hexadecimal.
func (id EncryptionKey) String() string { return codec.FormatID(id) }

// MarshalText implements encoding.TextMarshaler.
func (id EncryptionKey) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *EncryptionKey) UnmarshalText(text []byte) error {
	return codec.UnmarshalID(id, "public key", text)
}
